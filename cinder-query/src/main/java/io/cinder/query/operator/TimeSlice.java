package io.cinder.query.operator;

import java.time.Duration;
import java.util.function.LongSupplier;

/// The time for which a scan's task keeps a worker thread. Afterwards, operators that would loop return an empty batch,
/// so that the task can queue behind those of other queries. One thread at a time.
public final class TimeSlice {
    /// Far longer than the two thread switches that each slice costs.
    private static final long DURATION_NANOS = Duration.ofMillis(20).toNanos();

    private final LongSupplier nanoClock;
    private long startNanos;

    public TimeSlice(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    static TimeSlice createUnlimited() {
        return new TimeSlice(() -> 0);
    }

    public void restart() {
        startNanos = nanoClock.getAsLong();
    }

    public void expire() {
        startNanos = nanoClock.getAsLong() - DURATION_NANOS;
    }

    public boolean isExpired() {
        return nanoClock.getAsLong() - startNanos >= DURATION_NANOS;
    }
}
