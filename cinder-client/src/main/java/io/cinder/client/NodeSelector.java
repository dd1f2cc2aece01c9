package io.cinder.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/// Selects nodes round-robin, and skips those that failed recently. Thread-safe.
final class NodeSelector {
    /// A paused node costs a whole attempt timeout, so it is tried again about once per default timeout.
    private static final Duration EXCLUSION_PERIOD = Duration.ofSeconds(30);

    private final List<URI> nodeUrls;
    private final Map<URI, Long> failureNanoTimes = new HashMap<>();
    private int index;

    NodeSelector(List<URI> nodeUrls) {
        this.nodeUrls = nodeUrls;
        index = new Random().nextInt(nodeUrls.size());
    }

    /// If all nodes failed recently, the search wraps around to the successor of the previous selection.
    synchronized URI selectNode() {
        for (int step = 0; step <= nodeUrls.size(); step++) {
            index = (index + 1) % nodeUrls.size();
            Long failureNanoTime = failureNanoTimes.get(nodeUrls.get(index));
            if (failureNanoTime == null || System.nanoTime() - failureNanoTime > EXCLUSION_PERIOD.toNanos()) {
                break;
            }
        }
        return nodeUrls.get(index);
    }

    synchronized void recordFailure(URI nodeUrl) {
        failureNanoTimes.put(nodeUrl, System.nanoTime());
    }

    synchronized void recordSuccess(URI nodeUrl) {
        failureNanoTimes.remove(nodeUrl);
    }
}
