package io.cinder.load.kafka;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/// The memory that a node's consumers use beyond the reservations of their batches. Thread-safe.
///
/// The oldest owner may exceed the limit, and the others wait. So the largest record fits, and owners that need more
/// while they hold some do not deadlock.
public final class LargeRecordBudget {
    /// A waiting task holds the reservation of a batch, which the oldest owner may need.
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);

    private final long limitBytes;
    private final MemoryReservation reservation;

    /// Those that hold memory or wait for it, oldest first.
    private final SequencedMap<Object, Long> bytesByOwner = new LinkedHashMap<>();

    private long usedBytes;
    private int waitingCount;

    /// @param loadPool of whose guarantee the batches take the other half
    public LargeRecordBudget(MemoryPool loadPool) {
        limitBytes = loadPool.getGuaranteedBytes() / 2;
        reservation = loadPool.openReservation("large Kafka records");
    }

    /// Blocks until `owner` has `sizeBytes`. Throws `OVERLOADED` after a timeout or a cancellation.
    synchronized void setSizeBytes(Object owner, long sizeBytes, BooleanSupplier isCancelled) {
        long deltaBytes = sizeBytes - bytesByOwner.computeIfAbsent(owner, _ -> 0L);
        try {
            if (deltaBytes > 0) {
                waitForMemory(owner, deltaBytes, isCancelled);
            }
            bytesByOwner.put(owner, sizeBytes);
            usedBytes += deltaBytes;
            // A charged overdraft could keep its own task from reserving the batch at whose start it ends.
            reservation.forceAddBytes(Math.min(usedBytes, limitBytes) - reservation.getSizeBytes());
        } finally {
            bytesByOwner.remove(owner, 0L);
            notifyAll();
        }
    }

    public synchronized boolean hasWaitingOwner() {
        return waitingCount > 0;
    }

    synchronized void notifyCancellation() {
        notifyAll();
    }

    private void waitForMemory(Object owner, long deltaBytes, BooleanSupplier isCancelled) {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        waitingCount++;
        try {
            while (usedBytes + deltaBytes > limitBytes
                    && !owner.equals(bytesByOwner.sequencedKeySet().getFirst())) {
                long remainingNanos = deadlineNanos - System.nanoTime();
                if (remainingNanos <= 0 || isCancelled.getAsBoolean()) {
                    throw new CinderException(
                            ErrorCode.OVERLOADED,
                            "A large Kafka record needs sizeBytes=%d, but this node's jobs have usedBytes=%d of limitBytes=%d"
                                    .formatted(deltaBytes, usedBytes, limitBytes));
                }
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            }
        } catch (InterruptedException failure) {
            Thread.currentThread().interrupt();
            throw CinderException.from(failure);
        } finally {
            waitingCount--;
        }
    }
}
