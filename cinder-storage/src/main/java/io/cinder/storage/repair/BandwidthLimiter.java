package io.cinder.storage.repair;

import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.replica.RepairPriority;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/// Limits the bytes per second of a node's repairs in one direction. It belongs to the event loop.
///
/// A repair is charged after a message, and delays its next request. So no request waits in a queue, where it would
/// hold memory, reach its timeout or cause a hedge, however many repairs share the limit.
final class BandwidthLimiter {
    /// Bandwidth that was unused for this long is still available, which evens out the latency of single messages.
    private static final long BURST_NANOS = Duration.ofMillis(50).toNanos();

    private final Scheduler scheduler;
    private final long bytesPerSecond;
    /// When the bytes so far would have passed at the limit.
    private long totalEndNanos;
    /// The same for urgent bytes alone, which wait for no others.
    private long urgentEndNanos;

    BandwidthLimiter(Scheduler scheduler, long bytesPerSecond) {
        this.scheduler = scheduler;
        this.bytesPerSecond = bytesPerSecond;
        totalEndNanos = scheduler.getNanoTime() - BURST_NANOS;
        urgentEndNanos = totalEndNanos;
    }

    /// Returns the delay before the next request of the repair that has transferred `byteCount`.
    Duration chargeBytes(long byteCount, RepairPriority priority) {
        if (byteCount == 0) {
            return Duration.ZERO;
        }
        long nowNanos = scheduler.getNanoTime();
        long costNanos = TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        long delayNanos = Math.max(totalEndNanos - nowNanos, -BURST_NANOS) + costNanos;
        totalEndNanos = nowNanos + delayNanos;
        if (priority == RepairPriority.URGENT) {
            delayNanos = Math.max(urgentEndNanos - nowNanos, -BURST_NANOS) + costNanos;
            urgentEndNanos = nowNanos + delayNanos;
        }
        return Duration.ofNanos(Math.max(0, delayNanos));
    }
}
