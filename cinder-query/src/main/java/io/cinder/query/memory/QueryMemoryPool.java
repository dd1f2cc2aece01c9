package io.cinder.query.memory;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;

/// The memory of all queries on a node, and of the scans that it runs for other nodes. Thread-safe.
///
/// It refuses rather than waits, because queries that hold memory while they wait for more would deadlock.
public final class QueryMemoryPool {
    private final long maxTotalBytes;
    private final long maxQueryBytes;

    /// Only queries of up to this size may use this last part of the pool, so large ones cannot starve dashboards.
    private final long smallQueryBytes;

    private long usedBytes;

    public QueryMemoryPool(long maxTotalBytes, long maxQueryBytes) {
        this.maxTotalBytes = maxTotalBytes;
        this.maxQueryBytes = maxQueryBytes;
        this.smallQueryBytes = (maxTotalBytes - maxQueryBytes) / 2;
    }

    /// Returns the account of a new query or scan.
    public MemoryAccount openAccount() {
        return new MemoryAccount(this, null);
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    long getMaxQueryBytes() {
        return maxQueryBytes;
    }

    /// Changes the usage of a query that holds `queryBytes`, or throws and changes nothing.
    synchronized void changeUsage(long queryBytes, long deltaBytes) {
        long neededBytes = queryBytes + deltaBytes;
        if (neededBytes > maxQueryBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The query needs more than maxQueryMemoryBytes=%d; add a filter or a LIMIT, or put the smaller table of a join last"
                            .formatted(maxQueryBytes));
        }
        long limitBytes = maxTotalBytes - (neededBytes > smallQueryBytes ? smallQueryBytes : 0);
        if (deltaBytes > 0 && usedBytes + deltaBytes > limitBytes) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "The query needs %d bytes, but other queries on the node hold %d of maxTotalMemoryBytes=%d"
                            .formatted(neededBytes, usedBytes - queryBytes, maxTotalBytes));
        }
        usedBytes += deltaBytes;
    }
}
