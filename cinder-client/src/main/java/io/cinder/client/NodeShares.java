package io.cinder.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The reduced shares of requests that slow nodes should get, according to the latest response, and the nodes that
/// have failed a request. Thread-safe.
public final class NodeShares {
    /// Its value has a `HOST:PORT=PERCENT` for each slow node, separated by commas.
    public static final String HEADER = "cinder-slow-nodes";

    private static final Pattern ENTRY = Pattern.compile("([^,= ]+)=(\\d{1,3})");
    private static final int FULL_PERCENT = 100;

    /// A paused node costs a whole attempt timeout, so it is tried again about once per default timeout.
    private static final Duration EXCLUSION_PERIOD = Duration.ofSeconds(30);

    private record Header(String value, Map<String, Integer> percentByAuthority) {}

    private final Map<URI, Long> failureNanoTimes = new ConcurrentHashMap<>();
    private volatile Header latest = new Header("", Map.of());

    /// @param headerValue the value of [#HEADER] in a response; empty if that has none
    public void recordResponse(URI nodeUrl, String headerValue) {
        failureNanoTimes.remove(nodeUrl);
        if (!headerValue.equals(latest.value())) {
            Map<String, Integer> percentByAuthority = new HashMap<>();
            for (Matcher entry = ENTRY.matcher(headerValue.toLowerCase(Locale.ROOT)); entry.find(); ) {
                percentByAuthority.put(entry.group(1), Integer.parseInt(entry.group(2)));
            }
            latest = new Header(headerValue, percentByAuthority);
        }
    }

    /// Records a request that got no response.
    public void recordFailure(URI nodeUrl) {
        failureNanoTimes.put(nodeUrl, System.nanoTime());
    }

    public boolean hasFailedRecently(URI nodeUrl) {
        Long failureNanoTime = failureNanoTimes.get(nodeUrl);
        return failureNanoTime != null && System.nanoTime() - failureNanoTime <= EXCLUSION_PERIOD.toNanos();
    }

    /// Returns true for a node that is not slow, and otherwise with the probability of its share.
    public boolean drawAcceptance(URI nodeUrl) {
        String authority = String.valueOf(nodeUrl.getAuthority()).toLowerCase(Locale.ROOT);
        return ThreadLocalRandom.current().nextInt(FULL_PERCENT)
                < latest.percentByAuthority().getOrDefault(authority, FULL_PERCENT);
    }
}
