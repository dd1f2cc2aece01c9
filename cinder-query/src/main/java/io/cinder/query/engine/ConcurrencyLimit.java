package io.cinder.query.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.query.scan.ScanConfig;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;

/// Limits the short queries that run on this node at once, to as many as finish within a target time. Thread-safe.
///
/// Scan queues show no overload of the other steps: planning, messages and merging. So this measures the whole time.
/// The limit shrinks with each slow query, and grows with each quick one, up to twice what is in use.
///
/// It stays above the number of queries whose CPU time cannot be the cause of that delay. Cheap queries that wait for a
/// busy leader or a slow replica therefore do not exclude others.
final class ConcurrencyLimit {
    /// The target time of a query, and the longest wait for its start. The wait absorbs a burst, and keeps a client
    /// that retries at once from using the processors for refusals.
    private static final Duration TARGET_TIME = ScanConfig.MAX_SHORT_BACKLOG;

    /// A query mostly waits for other nodes, so fewer would leave processors idle.
    private static final int MIN_QUERIES_PER_THREAD = 4;

    /// The CPU time per thread that the running queries may always have together. It leaves time to loads.
    private static final long MIN_CPU_NANOS_PER_THREAD = TARGET_TIME.toNanos() / 4;

    /// The cost of a query's request, messages and response, which its meter omits.
    private static final long UNMETERED_NANOS = Duration.ofMillis(1).toNanos();

    private static final int MEAN_SAMPLE_COUNT = 8;

    private static final class User {
        final SequencedSet<CountDownLatch> waiters = new LinkedHashSet<>();
        int runningCount;
    }

    private final int threadCount;
    private final LongSupplier getPermitCount;
    private final Map<String, User> users = new LinkedHashMap<>();
    private double limit;
    private double meanCpuNanos = (double) MIN_CPU_NANOS_PER_THREAD / MIN_QUERIES_PER_THREAD;
    private long progressCount;
    private boolean wasLastQuerySlow;
    private int runningCount;
    private int waitingCount;

    /// @param getPermitCount returns the queries that fit the memory; further ones would wait without a refusal
    ConcurrencyLimit(int threadCount, LongSupplier getPermitCount) {
        this.getPermitCount = getPermitCount;
        this.threadCount = threadCount;
        limit = 2 * MIN_QUERIES_PER_THREAD * threadCount;
    }

    synchronized int getWaitingCount() {
        return waitingCount;
    }

    /// Blocks for up to the target time, and returns whether the query may run.
    boolean tryStartQuery(String userName) {
        long earlierCount = getProgressCount();
        CountDownLatch start = requestStart(userName);
        return Uninterruptibles.awaitUninterruptibly(start, TARGET_TIME) || endWait(userName, start, earlierCount);
    }

    /// Returns whether the query may run without a wait.
    synchronized boolean tryStartAtOnce(String userName) {
        boolean isFree = waitingCount == 0 && runningCount < (int) limit;
        if (isFree) {
            addRunningQueries(userName, 1);
        }
        return isFree;
    }

    /// The result opens when the query may run.
    synchronized CountDownLatch requestStart(String userName) {
        var start = new CountDownLatch(1);
        users.computeIfAbsent(userName, _ -> new User()).waiters.add(start);
        waitingCount++;
        startWaiters();
        return start;
    }

    /// Records that a running query has finished a step.
    synchronized void recordProgress() {
        progressCount++;
    }

    synchronized long getProgressCount() {
        return progressCount;
    }

    /// Ends the wait for `start`, and returns whether the query may run after all. It may if quick queries have
    /// stopped advancing: they wait for a leader or a replica, which is no overload.
    ///
    /// @param earlierCount the result of [#getProgressCount] before the wait
    synchronized boolean endWait(String userName, CountDownLatch start, long earlierCount) {
        startWaiters();
        if (start.getCount() == 0) {
            return true;
        }
        boolean isStalled = progressCount == earlierCount && !wasLastQuerySlow;
        requireNonNull(users.get(userName)).waiters.remove(start);
        waitingCount--;
        addRunningQueries(userName, isStalled ? 1 : 0);
        return isStalled;
    }

    /// Counts a query again, or no longer, without letting another start. A result that nobody reads must not
    /// count.
    synchronized void addRunningQueries(String userName, int delta) {
        User user = users.computeIfAbsent(userName, _ -> new User());
        user.runningCount += delta;
        runningCount += delta;
        if (user.runningCount == 0 && user.waiters.isEmpty()) {
            users.remove(userName);
        }
    }

    /// Moves the limit halfway to the one that would have given the target time, once all running queries have
    /// ended.
    ///
    /// @param cpuNanos that of the query on all nodes
    synchronized void recordDuration(Duration duration, long cpuNanos) {
        meanCpuNanos += (UNMETERED_NANOS + cpuNanos - meanCpuNanos) / MEAN_SAMPLE_COUNT;
        double minLimit = Math.max(
                threadCount * MIN_QUERIES_PER_THREAD,
                Math.min((double) getPermitCount.getAsLong(), threadCount * MIN_CPU_NANOS_PER_THREAD / meanCpuNanos));
        double speedRatio = (double) TARGET_TIME.toNanos() / Math.max(1, duration.toNanos());
        double baseLimit = speedRatio < 1 ? Math.min(limit, runningCount) : limit;
        double maxLimit = 2.0 * Math.max(minLimit, runningCount);
        limit = Math.clamp(baseLimit + Math.min(1, (speedRatio - 1) / 2), minLimit, maxLimit);
        wasLastQuerySlow = speedRatio < 1;
        progressCount++;
    }

    /// Starts waiting queries, first those of the user with the fewest running ones.
    synchronized void startWaiters() {
        while (waitingCount > 0 && runningCount < (int) limit) {
            Map.Entry<String, User> next = users.entrySet().stream()
                    .filter(entry -> !entry.getValue().waiters.isEmpty())
                    .min(Comparator.comparingInt(entry -> entry.getValue().runningCount))
                    .orElseThrow();
            CountDownLatch start = next.getValue().waiters.removeFirst();
            waitingCount--;
            addRunningQueries(next.getKey(), 1);
            start.countDown();
        }
    }
}
