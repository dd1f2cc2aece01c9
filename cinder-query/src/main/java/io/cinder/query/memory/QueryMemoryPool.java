package io.cinder.query.memory;

import com.google.common.util.concurrent.AtomicLongMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;

/// Divides a [MemoryPool] among the queries on a node, and the scans that it runs for other nodes. Thread-safe.
///
/// It refuses rather than waits, because queries that hold memory while they wait for more would deadlock.
public final class QueryMemoryPool {
    /// Starts the refusal of a query whose own parts fill a node. Other nodes recognize it, so it must not change.
    private static final String OVERSIZED_PREFIX = "The query and its scans on one node need more than ";
    private static final String QUERY_LIMIT_PREFIX = "The query needs more than maxQueryMemoryBytes=";

    private final MemoryPool pool;
    private final AtomicLongMap<Long> bytesByQueryId = AtomicLongMap.create();
    private final long maxQueryBytes;

    /// A query must leave as much free as it holds, up to this part of the guarantee. So neither larger queries nor
    /// other pools can take the memory of a dashboard query.
    private final long reservedBytes;

    public QueryMemoryPool(MemoryPool pool, long maxQueryBytes) {
        this.pool = pool;
        this.maxQueryBytes = maxQueryBytes;
        reservedBytes = Math.clamp(pool.getLimitBytes() - maxQueryBytes, 0, pool.getGuaranteedBytes() / 2);
    }

    /// Returns an account that belongs to no query.
    public MemoryAccount openAccount(String owner) {
        return openAccount(owner, 0);
    }

    /// Returns the account of a new query or scan.
    ///
    /// @param queryId 0 if it is unknown
    public MemoryAccount openAccount(String owner, long queryId) {
        return new MemoryAccount(this, pool.openReservation(owner), queryId, null);
    }

    /// Returns the error for the client of a query that has ended with `failure`. A scan that its own query leaves no
    /// memory may still fit another replica, but a retry of the whole query would end alike.
    public static CinderException toFinalError(CinderException failure) {
        String message = String.valueOf(failure.getMessage());
        return failure.getCode() == ErrorCode.OVERLOADED && message.startsWith(OVERSIZED_PREFIX)
                ? new CinderException(ErrorCode.LIMIT_EXCEEDED, message, failure)
                : failure;
    }

    /// Returns `failure` with `advice` if it means that the query itself is too large, and otherwise unchanged.
    public static CinderException addAdvice(CinderException failure, String advice) {
        String message = String.valueOf(failure.getMessage());
        boolean isOversized = message.startsWith(QUERY_LIMIT_PREFIX) || message.startsWith(OVERSIZED_PREFIX);
        return isOversized && !message.endsWith(advice)
                ? new CinderException(failure.getCode(), message + ". " + advice, failure)
                : failure;
    }

    public long getUsedBytes() {
        return pool.getUsedBytes();
    }

    public long getAvailableBytes() {
        return pool.getAvailableBytes();
    }

    /// Returns what all queries together could hold now, which falls while other pools borrow.
    public long getCapacityBytes() {
        return pool.getUsedBytes() + pool.getAvailableBytes();
    }

    /// Returns whether at least half of the capacity is free, so that buffers which only save time may grow.
    public boolean hasSpareBytes() {
        return pool.getAvailableBytes() >= pool.getUsedBytes();
    }

    /// Like [#hasSpareBytes], without the memory of one query.
    public boolean hasSpareBytesBeside(long queryId) {
        return pool.getAvailableBytes() >= pool.getUsedBytes() - 2 * bytesByQueryId.get(queryId);
    }

    long getMaxQueryBytes() {
        return maxQueryBytes;
    }

    /// Changes the reservation of a query, or throws and changes nothing.
    synchronized void changeUsage(MemoryReservation reservation, long queryId, long deltaBytes) {
        long neededBytes = reservation.getSizeBytes() + deltaBytes;
        if (neededBytes > maxQueryBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s%d; add a filter or a LIMIT, or select fewer columns"
                            .formatted(QUERY_LIMIT_PREFIX, maxQueryBytes));
        }
        boolean needsReserve =
                deltaBytes > 0 && deltaBytes > pool.getAvailableBytes() - Math.min(neededBytes, reservedBytes);

        if (needsReserve || !reservation.tryAddBytes(deltaBytes)) {
            long maxNodeBytes = pool.getLimitBytes() - Math.min(neededBytes, reservedBytes);
            if (queryId != 0 && bytesByQueryId.get(queryId) + deltaBytes > maxNodeBytes) {
                throw new CinderException(
                        ErrorCode.OVERLOADED,
                        "%smaxTotalMemoryBytes=%d; add a filter, or select fewer columns"
                                .formatted(OVERSIZED_PREFIX, maxNodeBytes));
            }
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "The query needs %d bytes, but other queries on the node hold %d of the maxTotalMemoryBytes=%d that other work leaves them"
                            .formatted(neededBytes, getUsedBytes() - reservation.getSizeBytes(), getCapacityBytes()));
        }
        bytesByQueryId.addAndGet(queryId, deltaBytes);
        bytesByQueryId.removeIfZero(queryId);
    }
}
