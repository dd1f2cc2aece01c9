package io.cinder.coordinator.transaction;

import io.cinder.core.id.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/// Derives the interval that nodes leave between their messages about pushes. Confined to the event loop.
///
/// A packet costs the leader more than the request in it. If `N` nodes have `R` requests a second, a node that waits
/// for `N / maxRate - N / R` seconds and then for its next request sends about its share of `maxRate`. So the interval
/// is zero up to that rate, and grows without a step beyond it.
final class PushPacer {
    /// Long enough to see each node of a busy cluster.
    private static final long WINDOW_MILLIS = 250;

    /// A push waits for up to two intervals.
    private static final double MAX_INTERVAL_SECONDS = 0.1;

    /// A reservation and a commit.
    private static final int REQUESTS_PER_PUSH = 2;

    private final int maxMessagesPerSecond;
    private final Set<NodeId> windowNodeIds = new HashSet<>();
    private long windowStartMillis;
    private long windowPushCount;
    private Duration interval = Duration.ZERO;

    PushPacer(int maxMessagesPerSecond, long logTimeMillis) {
        this.maxMessagesPerSecond = maxMessagesPerSecond;
        this.windowStartMillis = logTimeMillis;
    }

    void recordPush(NodeId nodeId) {
        windowNodeIds.add(nodeId);
        windowPushCount++;
    }

    Duration getInterval(long logTimeMillis) {
        long elapsedMillis = logTimeMillis - windowStartMillis;
        // A new leader or a sudden burst must not wait for a whole window.
        boolean isBurst =
                interval.isZero() && REQUESTS_PER_PUSH * windowPushCount * 1_000 > maxMessagesPerSecond * WINDOW_MILLIS;
        if (elapsedMillis >= WINDOW_MILLIS || (isBurst && elapsedMillis > 0)) {
            double requestsPerSecond = Math.max(1, REQUESTS_PER_PUSH * windowPushCount) * 1e3 / (double) elapsedMillis;
            double seconds = windowNodeIds.size() * (1.0 / maxMessagesPerSecond - 1 / requestsPerSecond);
            interval = Duration.ofNanos((long) (Math.clamp(seconds, 0, MAX_INTERVAL_SECONDS) * 1e9));
            windowStartMillis = logTimeMillis;
            windowPushCount = 0;
            windowNodeIds.clear();
        }
        return interval;
    }
}
