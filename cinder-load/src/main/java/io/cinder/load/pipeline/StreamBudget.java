package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/// Bounds the memory that input streams cannot release while they wait for their clients: prefetched bytes, an
/// incomplete record and decompressor state. It thereby bounds the number of loads. It belongs to the event loop.
///
/// Nothing waits for this budget. When it is full, the streams that have been stalled for longest are evicted.
final class StreamBudget {
    /// A client that is silent for less may only be recovering from packet loss.
    private static final long MIN_EVICTION_IDLE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Scheduler scheduler;
    private final long maxBytes;
    private final Set<Lease> idleLeases = new LinkedHashSet<>();
    private long usedBytes;

    StreamBudget(Scheduler scheduler, long maxBytes) {
        this.scheduler = scheduler;
        this.maxBytes = maxBytes;
    }

    /// @param onRevoked fails the load, which closes the lease
    Lease openLease(Consumer<CinderException> onRevoked) {
        return new Lease(onRevoked);
    }

    /// The memory of one stream.
    final class Lease {
        private final Consumer<CinderException> onRevoked;
        private long sizeBytes;
        private long idleSinceNanos;

        private Lease(Consumer<CinderException> onRevoked) {
            this.onRevoked = onRevoked;
        }

        /// Makes room by revoking stalled leases, or else this one.
        void setSize(long newSizeBytes) {
            usedBytes += newSizeBytes - sizeBytes;
            sizeBytes = newSizeBytes;
            while (usedBytes > maxBytes && usedBytes > sizeBytes) {
                Lease oldest =
                        idleLeases.isEmpty() ? this : idleLeases.iterator().next();
                Lease revoked =
                        scheduler.getNanoTime() - oldest.idleSinceNanos >= MIN_EVICTION_IDLE_NANOS ? oldest : this;
                revoked.close();
                revoked.onRevoked.accept(new CinderException(
                        ErrorCode.OVERLOADED,
                        "The unfinished uploads on this node exceed maxStreamBytes=%d".formatted(maxBytes)));
                if (revoked.equals(this)) {
                    return;
                }
            }
        }

        /// @param idle the stream waits for its client
        void setIdle(boolean idle) {
            if (!idle) {
                idleLeases.remove(this);
            } else if (idleLeases.add(this)) {
                idleSinceNanos = scheduler.getNanoTime();
            }
        }

        void close() {
            idleLeases.remove(this);
            usedBytes -= sizeBytes;
            sizeBytes = 0;
        }
    }
}
