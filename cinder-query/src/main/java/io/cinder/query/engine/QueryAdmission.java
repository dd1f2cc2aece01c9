package io.cinder.query.engine;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.Semaphore;

/// Makes queries wait while so many run that their fixed costs fill half of the memory pool. Thread-safe.
final class QueryAdmission {
    /// Charged to each query for its physical plan and for the buffers that encode its result.
    static final long BASE_QUERY_BYTES = 1 << 20;

    private final Semaphore permits;

    QueryAdmission(QueryConfig config) {
        long fixedBytes = BASE_QUERY_BYTES + config.routing().windowBytes();
        permits = new Semaphore((int) Math.ceilDiv(config.maxTotalMemoryBytes() / 2, fixedBytes), true);
    }

    int getWaitingCount() {
        return permits.getQueueLength();
    }

    /// Blocks until the query may run, or throws when it is cancelled or times out.
    void acquirePermit(QueryDeadline deadline) {
        while (!Uninterruptibles.tryAcquireUninterruptibly(permits, QueryDeadline.CANCELLATION_CHECK_INTERVAL)) {
            deadline.checkActive();
        }
    }

    void releasePermit() {
        permits.release();
    }
}
