package io.cinder.bench.workload;

import io.cinder.tools.support.RawResponse;
import java.time.Duration;

/// One query that was sent to one node.
public record QueryAttempt(DashboardQuery query, int nodeIndex, long startNanos, RawResponse response) {
    public Duration getLatency() {
        return Duration.ofNanos(response.endNanos() - startNanos);
    }

    /// An error is always a failure. So is a late or missing response, unless the receiving node itself was down.
    public boolean hasFailed(Duration maxLatency, boolean wasNodeDown) {
        if (!response.hasSucceeded() && response.status() != RawResponse.NO_STATUS) {
            return true;
        }
        return !wasNodeDown && (!response.hasSucceeded() || getLatency().compareTo(maxLatency) > 0);
    }
}
