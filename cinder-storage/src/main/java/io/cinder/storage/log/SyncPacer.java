package io.cinder.storage.log;

import io.cinder.core.runtime.Scheduler;
import java.time.Duration;

/// Decides how long a write of the [SegmentLog] waits for further appends. It belongs to the event loop.
///
/// A sync costs far more CPU time than a small record. So a write waits for as many appends as were recently
/// outstanding at once. The appends of a lone client never overlap, so it never waits.
final class SyncPacer {
    /// About the time of a sync, which an append would otherwise often wait for.
    private static final long DELAY_NANOS_PER_APPEND = 1_000_000;

    /// Adds at most 5 ms to a push.
    private static final int MAX_COUNTED_APPENDS = Integer.getInteger("cinder.syncDelayMillis", 5);

    /// Several pushes of each concurrent client.
    private static final long PEAK_LIFETIME_NANOS = Duration.ofMillis(100).toNanos();

    /// Writing this much costs several times the sync.
    private static final long MAX_DELAYED_BYTES = 1 << 20;

    private final Scheduler scheduler;
    private int peakCount;
    private long peakNanos;

    SyncPacer(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /// @param outstandingCount the appends that are queued or being written, the new one included
    void recordAppend(int outstandingCount) {
        long nowNanos = scheduler.getNanoTime();
        if (outstandingCount >= peakCount || nowNanos - peakNanos > PEAK_LIFETIME_NANOS) {
            boolean wasIdle = nowNanos - peakNanos > 2 * PEAK_LIFETIME_NANOS;
            peakCount = Math.max(outstandingCount, wasIdle ? 0 : peakCount * 3 / 4);
            peakNanos = nowNanos;
        }
    }

    Duration computeDelay(int queuedCount, long queuedBytes) {
        return queuedCount >= peakCount || queuedBytes >= MAX_DELAYED_BYTES
                ? Duration.ZERO
                : Duration.ofNanos(DELAY_NANOS_PER_APPEND * Math.min(peakCount - 1, MAX_COUNTED_APPENDS));
    }
}
