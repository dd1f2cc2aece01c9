package io.cinder.query.routing;

import java.time.Duration;

/// The settings of replica selection.
///
/// @param hedgeDelay how long a node may lag behind the others in a scan before its tablets are also requested
///     elsewhere
/// @param avoidanceTime how long other replicas are preferred to those of a node that was slow or failed
/// @param maxFailureCount the failed requests for one tablet after which the scan fails
public record RoutingConfig(Duration hedgeDelay, Duration avoidanceTime, Duration retryDelay, int maxFailureCount) {
    /// The hedge delay exceeds ordinary GC pauses and is too short to notice on a dashboard. A paused node then delays
    /// about 2% of queries. Retries last 3 s, which covers a reconnection.
    public static final RoutingConfig DEFAULT =
            new RoutingConfig(Duration.ofMillis(40), Duration.ofSeconds(2), Duration.ofMillis(100), 30);
}
