package io.cinder.bench.workload;

/// The timing of one push or query, in `System.nanoTime` values.
///
/// @param scheduledNanos when it was due; latency counts from here, so that a delayed send hides no waiting
/// @param failureCount attempts that failed; a push then had one more, and a query is not retried
public record RequestSample(
        long scheduledNanos, long lastAttemptNanos, long endNanos, int failureCount, int bodyBytes) {
    /// Returns the sample of a request that succeeded at its first attempt, and whose body size is not measured.
    public static RequestSample ofInterval(long startNanos, long endNanos) {
        return new RequestSample(startNanos, startNanos, endNanos, 0, 0);
    }

    public double getLatencyMillis() {
        return (endNanos - scheduledNanos) / 1e6;
    }
}
