package io.cinder.core.runtime.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Limits how many bulk tasks run at once while they compete with clients' work for processors. Thread-safe.
///
/// A low priority is not enough. On a saturated machine, every thread that a request wakes waits for a time slice, and
/// every safepoint waits for the bulk threads that were preempted. So the limit falls while bulk threads wait in the
/// run queue and clients are active, and rises otherwise. It is at least 1.
final class BulkThrottle {
    /// The second field is the calling thread's total time in the run queue, in nanoseconds. Only Linux has the file.
    private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

    private static final boolean HAS_SCHEDULER_STATISTICS = Files.exists(SCHEDULER_STATISTICS);

    private static final long RECENT_WORK_NANOS = Duration.ofSeconds(1).toNanos();

    /// The task time between two changes of the limit: a few tasks, and dozens of time slices.
    private static final long SAMPLE_NANOS = Duration.ofMillis(100).toNanos();

    /// Above this share of their time in the run queue, tasks no longer use only idle processors.
    private static final double MAX_WAIT_RATIO = 0.2;

    /// After this time a task raises the limit, because the running ones may be blocked on a slow source.
    private static final long PERMIT_TIMEOUT_SECONDS = 1;

    private final int threadCount;
    private final LongSupplier nanoTime;
    private final LongSupplier runQueueNanos;
    private final Semaphore permits;
    private volatile long lastClientWorkNanos;
    private int limit;
    private long sampleElapsedNanos;
    private long sampleWaitNanos;

    /// @param runQueueNanos supplies the calling thread's total time in the run queue
    BulkThrottle(int threadCount, LongSupplier nanoTime, LongSupplier runQueueNanos) {
        this.threadCount = threadCount;
        this.nanoTime = nanoTime;
        this.runQueueNanos = runQueueNanos;
        this.permits = new Semaphore(threadCount, /* fair= */ true);
        this.lastClientWorkNanos = nanoTime.getAsLong() - RECENT_WORK_NANOS;
        this.limit = threadCount;
    }

    static long readRunQueueNanos() {
        try {
            return HAS_SCHEDULER_STATISTICS
                    ? Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", 3)[1])
                    : 0;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    void recordClientWork() {
        lastClientWorkNanos = nanoTime.getAsLong();
    }

    synchronized int getLimit() {
        return limit;
    }

    <T extends @Nullable Object> T runTask(Callable<T> task) throws Exception {
        while (!permits.tryAcquire(PERMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            permits.release(changeLimit(1));
        }
        int limitChange = 0;
        try {
            long startNanos = nanoTime.getAsLong();
            long initialWaitNanos = runQueueNanos.getAsLong();
            T value = task.call();
            limitChange = recordTask(nanoTime.getAsLong() - startNanos, runQueueNanos.getAsLong() - initialWaitNanos);
            return value;
        } finally {
            permits.release(1 + limitChange);
        }
    }

    /// Returns the change of the limit.
    private synchronized int recordTask(long elapsedNanos, long waitNanos) {
        sampleElapsedNanos += elapsedNanos;
        sampleWaitNanos += waitNanos;
        if (sampleElapsedNanos < SAMPLE_NANOS) {
            return 0;
        }
        boolean isContended = sampleWaitNanos > MAX_WAIT_RATIO * sampleElapsedNanos
                && nanoTime.getAsLong() - lastClientWorkNanos < RECENT_WORK_NANOS;
        sampleElapsedNanos = 0;
        sampleWaitNanos = 0;
        return changeLimit(isContended ? -1 : 1);
    }

    /// Returns the part of `change` that was within the bounds.
    private synchronized int changeLimit(int change) {
        int previousLimit = limit;
        limit = Math.clamp((long) limit + change, 1, threadCount);
        return limit - previousLimit;
    }
}
