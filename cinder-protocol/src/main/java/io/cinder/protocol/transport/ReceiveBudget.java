package io.cinder.protocol.transport;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import java.time.Duration;
import java.util.function.LongSupplier;

/// Bounds the incomplete frames of all connections. Runs on the event loop.
///
/// A frame that does not fit starts anyway once no other is advancing, so a sender that pauses within a frame blocks
/// no other sender. The limit is thus exceeded by one frame, and by one more for each paused sender.
final class ReceiveBudget {
    /// Many round trips, and too short to delay a push noticeably.
    private static final long MAX_SILENCE_NANOS = Duration.ofMillis(50).toNanos();

    private final MemoryReservation memory;
    private final LongSupplier nanoClock;
    private long exclusiveUntilNanos;

    ReceiveBudget(MemoryPool pool, LongSupplier nanoClock) {
        this.memory = pool.openReservation("incomplete frames");
        this.nanoClock = nanoClock;
        exclusiveUntilNanos = nanoClock.getAsLong();
    }

    /// Returns false if the connection must wait. A small frame never waits, because that would hold a larger buffer.
    boolean tryStartFrame(int frameBytes) {
        if (isSmall(frameBytes)) {
            return true;
        }
        if (!memory.tryAddBytes(frameBytes)) {
            if (nanoClock.getAsLong() - exclusiveUntilNanos < 0) {
                return false;
            }
            memory.forceAddBytes(frameBytes);
        }
        recordProgress(frameBytes);
        return true;
    }

    void recordProgress(int frameBytes) {
        if (!isSmall(frameBytes)) {
            exclusiveUntilNanos = nanoClock.getAsLong() + MAX_SILENCE_NANOS;
        }
    }

    void endFrame(int frameBytes) {
        if (!isSmall(frameBytes)) {
            memory.addBytes(-frameBytes);
            exclusiveUntilNanos = nanoClock.getAsLong();
        }
    }

    private static boolean isSmall(int frameBytes) {
        return frameBytes <= SendQueue.CHUNK_BYTES;
    }
}
