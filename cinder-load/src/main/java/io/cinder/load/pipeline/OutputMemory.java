package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import java.util.concurrent.locks.ReentrantLock;

/// The memory for segments that exceed their task's input. One worker uses it, until the task ends.
///
/// A refusal would discard all earlier work of the load, and on a busy node each retry would end alike. So one task at
/// a time may overdraw the pool. The others block, but only for a running task, which itself waits for nothing.
final class OutputMemory implements AutoCloseable {
    /// A refusal of `neededBytes`.
    static final class RefusalException extends CinderException {
        private final long neededBytes;

        private RefusalException(CinderException refusal, long neededBytes) {
            super(refusal.getCode(), String.valueOf(refusal.getMessage()));
            this.neededBytes = neededBytes;
        }

        /// Returns `LIMIT_EXCEEDED` if the task needs more than `maxBytes`, so that no retry would succeed.
        CinderException applyLimit(long maxBytes) {
            return neededBytes > maxBytes
                    ? new CinderException(ErrorCode.LIMIT_EXCEEDED, String.valueOf(getMessage()), this)
                    : this;
        }
    }

    private final MemoryReservation reservation;
    private final ReentrantLock overdraftLock;

    /// A tenth of the heap, which fits the part that the budget leaves free.
    private final long maxOverdraftBytes;

    /// @param overdraftLock shared by all tasks of the node
    OutputMemory(MemoryPool pool, ReentrantLock overdraftLock) {
        this.reservation = pool.openReservation("the segments of a chunk");
        this.overdraftLock = overdraftLock;
        this.maxOverdraftBytes = pool.getGuaranteedBytes() / 2;
    }

    /// Throws if `sizeBytes` exceeds both the free memory and the overdraft.
    void setSizeBytes(long sizeBytes) {
        long deltaBytes = sizeBytes - reservation.getSizeBytes();
        if (reservation.tryAddBytes(deltaBytes)) {
            return;
        }
        if (!overdraftLock.isHeldByCurrentThread()) {
            overdraftLock.lock();
        }
        if (sizeBytes <= maxOverdraftBytes) {
            reservation.forceAddBytes(deltaBytes);
            return;
        }
        try {
            reservation.addBytes(deltaBytes);
        } catch (CinderException refusal) {
            throw new RefusalException(refusal, sizeBytes);
        }
    }

    @Override
    public void close() {
        reservation.close();
        if (overdraftLock.isHeldByCurrentThread()) {
            overdraftLock.unlock();
        }
    }
}
