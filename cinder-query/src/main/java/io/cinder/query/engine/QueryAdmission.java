package io.cinder.query.engine;

import com.google.common.util.concurrent.Monitor;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.scan.ScanConfig;
import java.time.Duration;

/// Makes queries wait while so many run that their fixed costs fill half of the memory that queries can get now, or
/// while those of one more do not fit. Thread-safe.
final class QueryAdmission {
    /// Charged to each query for its physical plan and for the buffers that encode its result.
    static final long BASE_QUERY_BYTES = 1 << 20;

    /// A query whose reader has not asked for rows for this long does not count as running.
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(1);

    private final Monitor monitor = new Monitor(/* fair= */ true);
    private final Monitor.Guard hasCapacity;

    /// Long queries leave a quarter of the permits to the others.
    private final Monitor.Guard hasCapacityForLongQuery;

    private final QueryMemoryPool pool;
    private final MemoryArbiter arbiter;
    private final long fixedBytes;

    QueryAdmission(QueryConfig config, QueryMemoryPool pool, MemoryArbiter arbiter) {
        this.pool = pool;
        this.arbiter = arbiter;
        fixedBytes = BASE_QUERY_BYTES + config.routing().windowBytes();
        hasCapacity = monitor.newGuard(() -> arbiter.getQueryCount() == 0 || (hasPermit(1) && hasMemory()));
        hasCapacityForLongQuery =
                monitor.newGuard(() -> arbiter.getQueryCount() == 0 || (hasPermit(0.75) && hasMemory()));
    }

    int getWaitingCount() {
        return monitor.getWaitQueueLength(hasCapacity) + monitor.getWaitQueueLength(hasCapacityForLongQuery);
    }

    /// Blocks until the query may run, or throws when it is cancelled or times out.
    void acquirePermit(QueryResources query, boolean isLong) {
        Monitor.Guard guard = isLong ? hasCapacityForLongQuery : hasCapacity;
        while (!monitor.enterWhenUninterruptibly(guard, QueryDeadline.CANCELLATION_CHECK_INTERVAL)) {
            query.getDeadline().checkRemainingTime();
            if (!hasMemory()) {
                arbiter.evictUnreadResult();
            }
        }
        arbiter.addQuery(query);
        monitor.leave();
    }

    /// Returns false instead of waiting.
    boolean tryAcquirePermit(QueryResources query) {
        if (!monitor.enterIf(hasCapacity)) {
            return false;
        }
        boolean isFirst = getWaitingCount() == 0;
        if (isFirst) {
            arbiter.addQuery(query);
        }
        monitor.leave();
        return isFirst;
    }

    /// Blocks for at most as long as a short query waits for its start.
    boolean tryAcquireLongPermit(QueryResources query) {
        if (!monitor.enterWhenUninterruptibly(hasCapacityForLongQuery, ScanConfig.MAX_SHORT_BACKLOG)) {
            return false;
        }
        arbiter.addQuery(query);
        monitor.leave();
        return true;
    }

    void releasePermit(QueryResources query) {
        monitor.enter();
        arbiter.removeQuery(query);
        monitor.leave();
    }

    /// Returns how many queries may run at once.
    long getPermitCount() {
        return countPermits(1);
    }

    private long countPermits(double share) {
        return Math.ceilDiv((long) (share * pool.getCapacityBytes()) / 2, fixedBytes);
    }

    private boolean hasPermit(double share) {
        long maxCount = countPermits(share);
        return arbiter.getQueryCount() < maxCount
                || arbiter.getQueryCount() - arbiter.countInactiveQueries(MAX_IDLE_TIME) < maxCount;
    }

    private boolean hasMemory() {
        return fixedBytes < pool.getAvailableBytes() / 2;
    }
}
