package io.cinder.query;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
/// Sums the time for which threads work for one query. That includes their waits for a processor or a disk, because the
/// JVM has no CPU clock for virtual threads. Thread-safe.

public final class CpuMeter {
    private final long queryId;
    private final LongSupplier nanoClock;
    private int activeThreadCount;
    private long lastChangeNanos;
    private long cpuNanos;

    public CpuMeter(long queryId, LongSupplier nanoClock) {
        this.queryId = queryId;
        this.nanoClock = nanoClock;
    }

    public long getQueryId() {
        return queryId;
    }

    public <T extends @Nullable Object> T measureWork(Supplier<T> work) {
        return runWithThreadDelta(1, work);
    }

    /// Call this only from within [#measureWork].
    public <T extends @Nullable Object> T excludeWait(Supplier<T> wait) {
        return runWithThreadDelta(-1, wait);
    }

    public synchronized void addNanos(long addedNanos) {
        cpuNanos += addedNanos;
    }

    /// Includes the work in progress.
    public synchronized QueryUsage getUsage(long memoryBytes) {
        changeThreadCount(0);
        return new QueryUsage(queryId, cpuNanos, memoryBytes);
    }

    private <T extends @Nullable Object> T runWithThreadDelta(int delta, Supplier<T> action) {
        changeThreadCount(delta);
        try {
            return action.get();
        } finally {
            changeThreadCount(-delta);
        }
    }

    private synchronized void changeThreadCount(int delta) {
        long nowNanos = nanoClock.getAsLong();
        cpuNanos += activeThreadCount * (nowNanos - lastChangeNanos);
        lastChangeNanos = nowNanos;
        activeThreadCount += delta;
    }
}
