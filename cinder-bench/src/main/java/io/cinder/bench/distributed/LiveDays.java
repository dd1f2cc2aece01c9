package io.cinder.bench.distributed;

import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/// Advances the live day during a run whose rows would not fit the disks, and drops the earlier days. Thread-safe.
final class LiveDays {
    private final AtomicInteger liveIndex = new AtomicInteger();

    /// Returns the number of days since the first.
    int getLiveIndex() {
        return liveIndex.get();
    }

    /// Blocks until the last day of the run has started.
    ///
    /// @param retireDay gets the index of each ended day once its requests have ended, and must not block
    void advanceDays(long startNanos, long endNanos, Duration dayLength, Duration requestTime, IntConsumer retireDay) {
        for (long nanos = startNanos + dayLength.toNanos(); nanos - endNanos < 0; nanos += dayLength.toNanos()) {
            Waits.sleepUntil(nanos);
            int endedIndex = liveIndex.getAndIncrement();
            Waits.sleepFor(requestTime);
            retireDay.accept(endedIndex);
        }
    }
}
