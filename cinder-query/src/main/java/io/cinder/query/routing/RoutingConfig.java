package io.cinder.query.routing;

import java.time.Duration;

/// The settings of replica selection.
///
/// @param hedgeDelay how long a node may lag behind the others in a scan before its tablets are also requested
///     elsewhere
/// @param avoidanceTime how long other replicas are preferred to those of a node that was slow or failed
/// @param maxFailureCount the failed requests for one tablet after which the scan fails
/// @param maxCombinedResultBytes above this, a result of several tablets is requested again, tablet by tablet
/// @param maxBufferedResultBytes above this, a result of one tablet is streamed, so its node cannot be replaced
public record RoutingConfig(
        Duration hedgeDelay,
        Duration avoidanceTime,
        Duration retryDelay,
        int maxFailureCount,
        long maxCombinedResultBytes,
        long maxBufferedResultBytes) {
    /// The hedge delay exceeds ordinary GC pauses and is too short to notice on a dashboard. A paused node then delays
    /// about 2% of queries. Retries last 3 s, which covers a reconnection. A combined result holds
    /// about 400,000 groups and is cheap to discard. The buffered tablets of a scan fit half of a query's memory.
    public static final RoutingConfig DEFAULT = new RoutingConfig(
            Duration.ofMillis(40),
            Duration.ofSeconds(2),
            Duration.ofMillis(100),
            30,
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 64),
            Runtime.getRuntime().maxMemory() / 32);

    public RoutingConfig withResultLimits(long combinedBytes, long bufferedBytes) {
        return new RoutingConfig(hedgeDelay, avoidanceTime, retryDelay, maxFailureCount, combinedBytes, bufferedBytes);
    }
}
