package io.cinder.server.memory;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;

/// Bounds the statement text that a process holds for all its connections. Thread-safe.
///
/// It refuses rather than waits, because partly received statements that wait for each other would deadlock.
public final class StatementBudget {
    /// Each reservation gets this much outside the budget, so that large statements cannot block dashboard queries.
    /// The connection limits bound the total.
    public static final int UNCOUNTED_BYTES = 4 << 10;
    /// Buffer growth, decoding and parsing hold several copies of each byte.
    private static final int HEAP_DIVISOR = 32;

    private final long capacityBytes;
    private long usedBytes;

    public StatementBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /// Returns a budget that follows the heap size, and fits at least one statement of `maxStatementBytes`.
    public static StatementBudget createForHeap(int maxStatementBytes) {
        return new StatementBudget(
                Math.max(maxStatementBytes, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR));
    }

    public Reservation openReservation() {
        return new Reservation();
    }

    private synchronized void addUsedBytes(long byteCount) {
        if (usedBytes + byteCount > capacityBytes) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "The statement needs %d more bytes, but statements hold usedBytes=%d of capacityBytes=%d on this node"
                            .formatted(byteCount, usedBytes, capacityBytes));
        }
        usedBytes += byteCount;
    }

    /// The bytes of one request or connection. One thread at a time uses it.
    public final class Reservation implements AutoCloseable {
        private long countedBytes;

        private Reservation() {}

        /// Changes the reserved size, or throws `OVERLOADED` and changes nothing.
        public void setSizeBytes(long sizeBytes) {
            long newCountedBytes = Math.max(0, sizeBytes - UNCOUNTED_BYTES);
            if (newCountedBytes != countedBytes) {
                addUsedBytes(newCountedBytes - countedBytes);
                countedBytes = newCountedBytes;
            }
        }

        @Override
        public void close() {
            setSizeBytes(0);
        }
    }
}
