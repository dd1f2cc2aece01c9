package io.cinder.query.scan;

import java.time.Duration;

/// What decides the order of a query's scans. It is the same on all nodes, so that they work on the same queries.
///
/// @param expectedNanos the time for which one scan of such a query has earlier used a thread, or 0
/// @param startEpochMicros when the query arrived; a wrong clock changes only the order
public record ScanPriority(String user, long expectedNanos, long startEpochMicros) {
    /// For the scans of the system itself, and of release 0.3.0. They run in the order of their arrival.
    public static final ScanPriority DEFAULT = new ScanPriority("", 0, 0);

    /// A query is *short* if it uses each node for less than this.
    public static final long MAX_SHORT_NANOS = Duration.ofMillis(50).toNanos();

    /// A scan that was expected to be short becomes long after this time. The margin keeps it from doing so on only
    /// the slower nodes.
    private static final long DEMOTION_NANOS = 4 * MAX_SHORT_NANOS;

    public boolean isLong() {
        return expectedNanos > MAX_SHORT_NANOS;
    }

    /// Returns whether a scan that has used a thread for `usedNanos` counts as long.
    boolean isLongAfter(long usedNanos) {
        return isLong() || usedNanos > DEMOTION_NANOS;
    }
}
