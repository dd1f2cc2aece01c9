package io.cinder.cli.workload;

/// The timing of one push or query, in `System.nanoTime` values.
///
/// @param scheduledNanos when it was due; latency counts from here, so that a delayed send hides no waiting
/// @param failureCount attempts that failed; a push then had one more, and a query is not retried
public record RequestSample(
        long scheduledNanos, long lastAttemptNanos, long endNanos, int failureCount, int bodyBytes) {
    public double getLatencyMillis() {
        return (endNanos - scheduledNanos) / 1e6;
    }
}
