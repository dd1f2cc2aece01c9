package io.cinder.query.operator;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/// The memory of all queries on a node. Thread-safe.
public final class QueryMemoryPool {
    private final long maxTotalBytes;
    private final long maxQueryBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public QueryMemoryPool(long maxTotalBytes, long maxQueryBytes) {
        this.maxTotalBytes = maxTotalBytes;
        this.maxQueryBytes = maxQueryBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /// Records the change even if it throws, because the memory is already allocated.
    void changeUsage(long deltaBytes, long queryBytes) {
        long totalBytes = usedBytes.addAndGet(deltaBytes);
        if (queryBytes > maxQueryBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The query needs more than maxQueryMemoryBytes=%d; add a filter or a LIMIT, or put the smaller table of a join last"
                            .formatted(maxQueryBytes));
        }
        if (deltaBytes > 0 && totalBytes > maxTotalBytes) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "The queries on this node need more than maxTotalMemoryBytes=" + maxTotalBytes);
        }
    }
}
