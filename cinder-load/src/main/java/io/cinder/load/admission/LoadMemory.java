package io.cinder.load.admission;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.function.Consumer;

/// Divides the loads' part of the node's memory budget among them. It belongs to the event loop.
///
/// Nothing waits for memory, so it cannot deadlock. There are four kinds:
///
/// - Work in progress is always charged, because [LoadAdmission] bounds it.
/// - Read-ahead is optional. It lets a body arrive whole before its client's timeout.
/// - Stream state cannot be released without the client: prefetched bytes, an incomplete record and a decompressor.
///   When it reaches its limit, the streams that have been stalled for longest are evicted, and then the newest
///   large ones, whose retries repeat the least work.
/// - Late writes are the unanswered prepares beyond a majority. No load waits for them, so without a limit a paused
///   node would pin a copy of everything that is loaded during its pause.
public final class LoadMemory {
    /// A client that is silent for less may only be recovering from packet loss.
    private static final long MIN_EVICTION_IDLE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Scheduler scheduler;
    private final MemoryPool pool;
    private final long maxBytes;
    private final long maxStateBytes;
    private final LinkedHashSet<Account> idleAccounts = new LinkedHashSet<>();
    /// The accounts with stream state, in the order of their first charge.
    private final LinkedHashSet<Account> streamAccounts = new LinkedHashSet<>();
    private final long maxLateWriteBytes;
    private final MemoryReservation lateWrites;
    private long usedBytes;
    private long totalStateBytes;

    public LoadMemory(Scheduler scheduler, MemoryPool pool, long maxBytes, long maxLateWriteBytes) {
        this.scheduler = scheduler;
        this.pool = pool;
        this.maxBytes = maxBytes;
        this.maxStateBytes = maxBytes / 2;
        this.maxLateWriteBytes = maxLateWriteBytes;
        this.lateWrites = pool.openReservation("prepares beyond the majority");
    }

    /// @param owner names the load in the leak check
    /// @param onEvicted fails the load, whose account is already closed
    public Account openAccount(Object owner, Consumer<CinderException> onEvicted) {
        return new Account(pool.openReservation(owner), onEvicted);
    }

    public long getPoolLimitBytes() {
        return pool.getLimitBytes();
    }

    /// Returns whether loads must pass on their segments instead of collecting them.
    public boolean isExhausted() {
        return usedBytes >= maxBytes;
    }

    /// @param deltaBytes negative to release
    public void addLateWriteBytes(long deltaBytes) {
        lateWrites.forceAddBytes(deltaBytes);
    }

    /// Returns whether a node may get a write that no majority needs. One slow node has half of the limit, so that the
    /// others still get all their copies.
    ///
    /// @param nodeLateBytes the late writes to that node
    public boolean allowsLateWrite(long nodeLateBytes) {
        return nodeLateBytes == 0
                || (nodeLateBytes < maxLateWriteBytes / 2 && lateWrites.getSizeBytes() < maxLateWriteBytes);
    }

    /// The memory of one load.
    public final class Account {
        private final MemoryReservation reservation;
        private final Consumer<CinderException> onEvicted;
        private long heldBytes;
        private long stateBytes;
        private long idleSinceNanos;
        private boolean isClosed;

        private Account(MemoryReservation reservation, Consumer<CinderException> onEvicted) {
            this.reservation = reservation;
            this.onEvicted = onEvicted;
        }

        /// Returns whether the load holds less than remains free, beside the quarter for work in progress.
        public boolean isWithinShare() {
            return heldBytes < maxBytes - maxBytes / 4 - usedBytes;
        }

        public long getStateBytes() {
            return stateBytes;
        }

        /// Charges read-ahead, unless the load has used its share.
        public boolean tryAddBytes(long sizeBytes) {
            boolean isGranted = isWithinShare() && reservation.tryAddBytes(sizeBytes);
            if (isGranted) {
                recordChange(sizeBytes);
            }
            return isGranted;
        }

        /// Charges work in progress.
        ///
        /// @param deltaBytes negative to release that or read-ahead
        public void addBytes(long deltaBytes) {
            reservation.forceAddBytes(deltaBytes);
            recordChange(deltaBytes);
        }

        /// Charges the stream state. It makes room by evicting stalled or newer loads, or else this one.
        public void setStateBytes(long sizeBytes) {
            long deltaBytes = sizeBytes - stateBytes;
            while (!isClosed && !tryAddStateBytes(deltaBytes)) {
                Account evicted = !idleAccounts.isEmpty()
                                && scheduler.getNanoTime() - idleAccounts.getFirst().idleSinceNanos
                                        >= MIN_EVICTION_IDLE_NANOS
                        ? idleAccounts.getFirst()
                        : findNewerStream(sizeBytes);
                evicted.close();
                evicted.onEvicted.accept(new CinderException(
                        ErrorCode.OVERLOADED,
                        "The unfinished uploads on this node exceed maxStreamBytes=%d or the free memory"
                                .formatted(maxStateBytes)));
            }
        }

        /// @param isIdle the stream waits for its client
        public void setIdle(boolean isIdle) {
            if (!isIdle) {
                idleAccounts.remove(this);
            } else if (!isClosed && idleAccounts.add(this)) {
                idleSinceNanos = scheduler.getNanoTime();
            }
        }

        /// Releases everything, and ignores later changes.
        public void close() {
            idleAccounts.remove(this);
            streamAccounts.remove(this);
            reservation.close();
            recordChange(-heldBytes);
            totalStateBytes -= stateBytes;
            stateBytes = 0;
            isClosed = true;
        }

        /// Returns the newest stream after this one, or this one. It spares those with far less state than `sizeBytes`,
        /// so that one large stream cannot fail many small pushes.
        private Account findNewerStream(long sizeBytes) {
            return streamAccounts.contains(this)
                    ? streamAccounts.reversed().stream()
                            .filter(account -> account.equals(this) || account.stateBytes >= sizeBytes / 4)
                            .findFirst()
                            .orElse(this)
                    : this;
        }

        /// A stream that is alone may exceed `maxStateBytes`, so that a small node accepts the longest record.
        private boolean tryAddStateBytes(long deltaBytes) {
            boolean fitsLimit =
                    deltaBytes <= 0 || totalStateBytes + deltaBytes <= maxStateBytes || totalStateBytes == stateBytes;
            if (!fitsLimit || !reservation.tryAddBytes(deltaBytes)) {
                return false;
            }
            recordChange(deltaBytes);
            stateBytes += deltaBytes;
            if (stateBytes > 0) {
                streamAccounts.add(this);
            } else {
                streamAccounts.remove(this);
            }
            totalStateBytes += deltaBytes;
            return true;
        }

        private void recordChange(long deltaBytes) {
            if (!isClosed) {
                heldBytes += deltaBytes;
                usedBytes += deltaBytes;
            }
        }
    }
}
