package io.cinder.storage.compaction;

import java.time.Duration;

/// Decides whether a stream of writes has ended, so that the work that was put off for further ones should start.
///
/// No fixed delay fits: among hundreds of nodes, a hot replica gets a load only every few seconds.
public final class IdleDetector {
    /// Random arrivals pause this many mean intervals once in 20,000 times.
    private static final int IDLE_INTERVAL_COUNT = 10;

    private static final int SMOOTHING_SAMPLE_COUNT = 8;

    /// Covers one tablet's share of 4,000 pushes a minute on 400 nodes.
    private static final long MAX_DELAY_NANOS = Duration.ofMinutes(1).toNanos();

    private final long minDelayNanos;
    private long lastWriteNanos;
    private long meanIntervalNanos;

    public IdleDetector(Duration minDelay, long nowNanos) {
        minDelayNanos = minDelay.toNanos();
        lastWriteNanos = nowNanos;
    }

    /// Ignores a write that is not after the last one.
    public void recordWrite(long writeNanos) {
        long intervalNanos = writeNanos - lastWriteNanos;
        if (intervalNanos > 0) {
            meanIntervalNanos +=
                    (Math.min(intervalNanos, getDelayNanos()) - meanIntervalNanos) / SMOOTHING_SAMPLE_COUNT;
            lastWriteNanos = writeNanos;
        }
    }

    public boolean isIdle(long nowNanos) {
        return nowNanos - lastWriteNanos >= getDelayNanos();
    }

    /// Returns whether the pause exceeds any delay, so that the past intervals say nothing about the next one.
    public boolean isExpired(long nowNanos) {
        return nowNanos - lastWriteNanos >= MAX_DELAY_NANOS;
    }

    private long getDelayNanos() {
        return Math.max(minDelayNanos, Math.min(IDLE_INTERVAL_COUNT * meanIntervalNanos, MAX_DELAY_NANOS));
    }
}
