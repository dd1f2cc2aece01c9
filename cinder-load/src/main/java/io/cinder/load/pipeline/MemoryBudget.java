package io.cinder.load.pipeline;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/// Bounds the input and the segments that a node's loads hold. It belongs to the event loop.
///
/// A load waits only before it reads more input. Every later step takes what it needs without waiting and ends by
/// itself, so held memory always drains and the budget cannot deadlock. The oldest load is served first: under
/// overload, started loads finish and new ones wait.
final class MemoryBudget {
    private record Waiter(Account account, long sizeBytes, Runnable onGranted) {}

    private final long maxBytes;
    private final NavigableMap<Long, Waiter> waitersByAge = new TreeMap<>();
    /// Atomic only for the metrics thread.
    private final AtomicLong usedBytes = new AtomicLong();
    private long accountCount;
    private boolean granting;

    MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    Account openAccount() {
        return new Account(accountCount++);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    boolean hasWaiters() {
        return !waitersByAge.isEmpty();
    }

    /// Optional read-ahead stops at half of the budget, so that large loads never keep a small one waiting.
    boolean hasSpareCapacity() {
        return getUsedBytes() < maxBytes / 2;
    }

    /// The last grant may exceed the limit, so a request of any size is served eventually.
    private void grantRequests() {
        if (granting) {
            return;
        }
        granting = true;
        while (hasWaiters() && getUsedBytes() < maxBytes) {
            Waiter waiter = requireNonNull(waitersByAge.pollFirstEntry()).getValue();
            waiter.account().addBytes(waiter.sizeBytes());
            waiter.onGranted().run();
        }
        granting = false;
    }

    /// The memory of one load.
    final class Account {
        private final long sequenceNumber;
        private long heldBytes;
        private boolean closed;

        private Account(long sequenceNumber) {
            this.sequenceNumber = sequenceNumber;
        }

        long getHeldBytes() {
            return heldBytes;
        }

        /// Adds `sizeBytes` and runs `onGranted`, now or when memory is free. One request can wait at a time.
        void requestBytes(long sizeBytes, Runnable onGranted) {
            Waiter previous = waitersByAge.put(sequenceNumber, new Waiter(this, sizeBytes, onGranted));
            checkState(previous == null && !closed, "The account is closed or already waits");
            grantRequests();
        }

        /// Never waits.
        ///
        /// @param deltaBytes negative to release
        void addBytes(long deltaBytes) {
            if (!closed) {
                heldBytes += deltaBytes;
                usedBytes.addAndGet(deltaBytes);
                grantRequests();
            }
        }

        /// Releases everything, and ignores later changes.
        void close() {
            waitersByAge.remove(sequenceNumber);
            addBytes(-heldBytes);
            closed = true;
        }
    }
}
