package io.cinder.query.operator;

import java.util.IdentityHashMap;
import java.util.Objects;

/// The limits of one tree of operators. One thread at a time.
public final class ExecutionContext implements AutoCloseable {
    private final QueryMemoryPool memoryPool;
    private final Runnable activityCheck;
    private final IdentityHashMap<Object, Long> sizesBytes = new IdentityHashMap<>();
    private long usedBytes;

    /// @param activityCheck throws once the query is cancelled or has timed out
    public ExecutionContext(QueryMemoryPool memoryPool, Runnable activityCheck) {
        this.memoryPool = memoryPool;
        this.activityCheck = activityCheck;
    }

    public void checkActive() {
        activityCheck.run();
    }

    /// Records the memory that `owner` now holds, and throws if that exceeds a limit.
    public void setMemoryUsage(Object owner, long sizeBytes) {
        long deltaBytes = sizeBytes - Objects.requireNonNullElse(sizesBytes.put(owner, sizeBytes), 0L);
        if (deltaBytes != 0) {
            usedBytes += deltaBytes;
            memoryPool.changeUsage(deltaBytes, usedBytes);
        }
    }

    @Override
    public void close() {
        memoryPool.changeUsage(-usedBytes, 0);
        usedBytes = 0;
        sizesBytes.clear();
    }
}
