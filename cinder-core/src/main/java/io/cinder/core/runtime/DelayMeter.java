package io.cinder.core.runtime;

import java.time.Duration;

/// The mean of recent delays, in which a sample's weight decays exponentially with its age. Thread-safe.
public final class DelayMeter {
    /// A host's other tenants come and go within seconds, and a node runs tens of tasks in that time.
    private static final double DECAY_NANOS = 5e9;

    /// The weight of an assumed sample of zero, toward which the mean falls while no samples arrive.
    private static final double PRIOR_WEIGHT = 3;

    /// The samples of a process that was paused would otherwise dominate for a minute.
    private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

    private double weightSum;
    private double delayNanosSum;
    private long updateNanos;

    public synchronized void recordDelay(long delayNanos, long nowNanos) {
        decaySums(nowNanos);
        weightSum++;
        delayNanosSum += Math.clamp(delayNanos, 0, MAX_SAMPLE_NANOS);
    }

    public synchronized Duration getMeanDelay(long nowNanos) {
        decaySums(nowNanos);
        return Duration.ofNanos((long) (delayNanosSum / (weightSum + PRIOR_WEIGHT)));
    }

    private void decaySums(long nowNanos) {
        double factor = StrictMath.exp(-Math.max(0, nowNanos - updateNanos) / DECAY_NANOS);
        weightSum *= factor;
        delayNanosSum *= factor;
        updateNanos = nowNanos;
    }
}
