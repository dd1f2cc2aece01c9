package io.cinder.core.memory;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;

/// The bytes that one owner holds in a [MemoryPool]. The owner adds bytes before it allocates them. Thread-safe.
///
/// In all methods, a negative `deltaBytes` releases memory and never fails. A closed reservation ignores changes, so
/// a task that outlives its cancelled owner cannot leak.
public final class MemoryReservation implements AutoCloseable {
    private final MemoryPool pool;
    private final Object owner;
    private long sizeBytes;
    private boolean isClosed;

    MemoryReservation(MemoryPool pool, Object owner) {
        this.pool = pool;
        this.owner = owner;
    }

    public long getSizeBytes() {
        synchronized (pool.getLock()) {
            return sizeBytes;
        }
    }

    /// Returns false, and changes nothing, if the memory is not available.
    public boolean tryAddBytes(long deltaBytes) {
        return changeSize(deltaBytes, /* isForced= */ false);
    }

    /// Like [#tryAddBytes], but throws `OVERLOADED`, or `LIMIT_EXCEEDED` if the size would not fit the empty pool.
    public void addBytes(long deltaBytes) {
        if (!tryAddBytes(deltaBytes)) {
            long neededBytes = getSizeBytes() + deltaBytes;
            throw new CinderException(
                    neededBytes > pool.getLimitBytes() ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED,
                    "Not enough memory for %s: neededBytes=%d, but pool=%s has availableBytes=%d of limitBytes=%d"
                            .formatted(
                                    owner,
                                    neededBytes,
                                    pool.getName(),
                                    pool.getAvailableBytes(),
                                    pool.getLimitBytes()));
        }
    }

    /// Adds bytes even beyond the limits. Until they are released, other requests get only their guarantees.
    ///
    /// This is for a step that must run for memory to be released, and whose size its caller has bounded.
    public void forceAddBytes(long deltaBytes) {
        changeSize(deltaBytes, /* isForced= */ true);
    }

    /// Adds as much of `maxBytes` as is available, but at least `minBytes`, and returns that size.
    public long addAvailableBytes(long minBytes, long maxBytes) {
        long addedBytes = Math.min(maxBytes, Math.max(minBytes, pool.getAvailableBytes()));
        forceAddBytes(addedBytes);
        return addedBytes;
    }

    /// Like [#addBytes], for an owner that uses the reservation on one thread at a time.
    public void setSizeBytes(long newSizeBytes) {
        addBytes(newSizeBytes - getSizeBytes());
    }

    @Override
    public void close() {
        synchronized (pool.getLock()) {
            changeSize(-sizeBytes, /* isForced= */ false);
            isClosed = true;
        }
    }

    @Override
    public String toString() {
        return "pool=%s owner=%s sizeBytes=%d".formatted(pool.getName(), owner, getSizeBytes());
    }

    private boolean changeSize(long deltaBytes, boolean isForced) {
        synchronized (pool.getLock()) {
            if (isClosed || deltaBytes == 0) {
                return true;
            }
            if (deltaBytes > 0 && !isForced && deltaBytes > pool.getAvailableBytes()) {
                return false;
            }
            checkState(sizeBytes + deltaBytes >= 0, "Cannot add deltaBytes=%s to %s", deltaBytes, this);
            pool.recordResize(this, sizeBytes, sizeBytes + deltaBytes);
            sizeBytes += deltaBytes;
            if (deltaBytes < 0 || pool.getOverdraftBytes() == 0) {
                return true;
            }
        }
        // The charge precedes the eviction, so that a cache cannot take the freed memory again.
        pool.reclaimOverdraft();
        return true;
    }
}
