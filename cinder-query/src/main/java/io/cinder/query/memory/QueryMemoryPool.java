package io.cinder.query.memory;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;

/// Divides a [MemoryPool] among the queries on a node, and the scans that it runs for other nodes. Thread-safe.
///
/// It refuses rather than waits, because queries that hold memory while they wait for more would deadlock.
public final class QueryMemoryPool {
    /// Several times what a dashboard query needs, on the node that receives it or on one that scans for it.
    private static final long MAX_SMALL_QUERY_BYTES = 8 << 20;

    private final MemoryPool pool;
    private final long maxQueryBytes;

    /// Large queries leave this part of the guarantee free, so neither they nor other pools can starve dashboards.
    private final long reservedBytes;

    private final long smallQueryBytes;

    public QueryMemoryPool(MemoryPool pool, long maxQueryBytes) {
        this.pool = pool;
        this.maxQueryBytes = maxQueryBytes;
        reservedBytes = Math.clamp(pool.getLimitBytes() - maxQueryBytes, 0, pool.getGuaranteedBytes() / 2);
        smallQueryBytes = Math.clamp(MAX_SMALL_QUERY_BYTES, reservedBytes / 8, reservedBytes);
    }

    /// Returns the account of a new query or scan.
    public MemoryAccount openAccount(String owner) {
        return new MemoryAccount(this, pool.openReservation(owner), null);
    }

    public long getUsedBytes() {
        return pool.getUsedBytes();
    }

    /// Returns what all queries together could hold now, which falls while other pools borrow.
    public long getCapacityBytes() {
        return pool.getUsedBytes() + pool.getAvailableBytes();
    }

    long getMaxQueryBytes() {
        return maxQueryBytes;
    }

    /// Changes the reservation of a query, or throws and changes nothing.
    synchronized void changeUsage(MemoryReservation reservation, long deltaBytes) {
        long neededBytes = reservation.getSizeBytes() + deltaBytes;
        if (neededBytes > maxQueryBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The query needs more than maxQueryMemoryBytes=%d; add a filter or a LIMIT, or put the smaller table of a join last"
                            .formatted(maxQueryBytes));
        }
        boolean needsReserve = deltaBytes > 0
                && neededBytes > smallQueryBytes
                && deltaBytes > pool.getAvailableBytes() - reservedBytes;
        if (needsReserve || !reservation.tryAddBytes(deltaBytes)) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "The query needs %d bytes, but other queries on the node hold %d of the maxTotalMemoryBytes=%d that other work leaves them"
                            .formatted(neededBytes, getUsedBytes() - reservation.getSizeBytes(), getCapacityBytes()));
        }
    }
}
