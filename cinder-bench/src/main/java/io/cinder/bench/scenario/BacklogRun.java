package io.cinder.bench.scenario;

import com.google.common.base.CaseFormat;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.cinder.bench.workload.CheckedPush;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesBatch;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/// Loads a backlog into one table beside live pushes and queries, and measures that from the fault, if there is one.
final class BacklogRun {
    private static final int LIVE_PUSHES_PER_SECOND = 10;

    /// The time that latency may take to become normal, and the length of each measurement of normal latency.
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(5);

    /// A run that is slower than this has collapsed, and ends with unloaded batches.
    private static final long MIN_BYTES_PER_SECOND = 50_000_000;

    private static final Duration MIN_TIMEOUT = Duration.ofMinutes(2);

    /// The fault occurs when this share of the backlog's bytes is loaded.
    private static final double FAULT_PROGRESS = 0.2;

    enum Fault {
        NONE,
        KILL_NODE,
        KILL_ALL;

        @Override
        public String toString() {
            return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
        }
    }

    record Entry(SalesBatch batch, String authorization, boolean isSlow) {}

    /// @param batches the acknowledged entries, by their `authorization`
    /// @param earlierPushes live pushes before the backlog
    /// @param laterPushes live pushes from [#RECOVERY_TIME] after the backlog
    record Result(
            ListMultimap<String, RequestSample> batches,
            double megabytesPerSecond,
            double megabytesPerCpuSecond,
            double uncommittedWorkRatio,
            RequestSamples livePushes,
            RequestSamples queries,
            RequestSamples earlierPushes,
            RequestSamples laterPushes) {
        RequestSamples getAllBatches() {
            return new RequestSamples(List.copyOf(batches.values()));
        }
    }

    private record Progress(long nanoTime, long loadedBytes, double cpuSeconds) {}

    private final BenchContext context;
    private final Fault fault;
    private final SalesTable table;
    private final List<Entry> entries;
    private final ListMultimap<String, RequestSample> batches =
            Multimaps.synchronizedListMultimap(ArrayListMultimap.create());
    private final AtomicLong loadedBytes = new AtomicLong();
    private final AtomicLong remainingFastCount;
    private final long totalBytes;
    private final Duration timeout;
    private final int survivorCount;
    private volatile int nodeCount;
    private long deadlineNanos;

    BacklogRun(BenchContext context, SalesTable table, List<Entry> entries) {
        this.context = context;
        this.fault = context.options().fault;
        this.table = table;
        this.entries = entries;
        remainingFastCount =
                new AtomicLong(entries.stream().filter(entry -> !entry.isSlow()).count());
        totalBytes = entries.stream()
                .mapToLong(entry -> entry.batch().getBody().remaining())
                .sum();
        timeout = Comparators.max(MIN_TIMEOUT, Duration.ofSeconds(totalBytes / MIN_BYTES_PER_SECOND));
        survivorCount = context.database().getNodeCount() - (fault == Fault.KILL_NODE ? 1 : 0);
        nodeCount = context.localCluster()
                .map(cluster -> (int) cluster.getNodes().stream()
                        .filter(LocalProcess::isRunning)
                        .count())
                .orElse(survivorCount);
    }

    /// The measurement ends with the last fast upload, because the links of the slow ones then limit the rate.
    Result loadBacklog(int concurrency, SalesBatch liveBatch) {
        // Preparing a push takes the lock of the answer checkers, which would delay the measured requests.
        Queue<Runnable> unsent =
                entries.stream().map(this::prepareEntry).collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
        Traffic live = context.createTraffic(table, context.getNodeIndexes().subList(0, survivorCount));
        long backlogNanos;
        Progress start;
        Progress end;
        long recoveredNanos;
        ClusterMonitor.Metrics startMetrics = context.monitor().fetchNodeMetrics(survivorCount);
        try (live) {
            live.startOpenLoopPushes(
                    LIVE_PUSHES_PER_SECOND,
                    () -> table.prepareCopy(liveBatch, context.database().getAuthorization()));
            live.startDayQueries(
                    context.options().queriesPerSecond, context.options().getDayCount());
            live.runFor(RECOVERY_TIME.multipliedBy(2));
            backlogNanos = System.nanoTime();
            // Virtual threads are not preempted, so uploads on them would delay the measured requests too.
            try (var gateways = new TaskGroup(Thread.ofPlatform().factory())) {
                start = measureProgress();
                startGateways(gateways, unsent, concurrency);
                if (fault != Fault.NONE) {
                    Waits.pollCondition(
                            timeout,
                            () -> (double) loadedBytes.get() / (double) totalBytes >= FAULT_PROGRESS
                                    || gateways.hasFailed());
                    injectFault();
                    start = measureProgress();
                }
                Waits.pollCondition(timeout, () -> remainingFastCount.get() == 0 || gateways.hasFailed());
                end = measureProgress();
            }
            recoveredNanos = System.nanoTime() + RECOVERY_TIME.toNanos();
            live.runFor(RECOVERY_TIME.multipliedBy(2));
        }
        RequestSamples pushes = live.getPushes();
        double megabytes = (double) (end.loadedBytes() - start.loadedBytes()) / 1e6
                + pushes.selectEnded(start.nanoTime(), end.nanoTime()).getMegabytes();
        // No request can succeed while all processes are down.
        long availableNanos = fault == Fault.KILL_ALL ? start.nanoTime() : backlogNanos;
        return new Result(
                batches,
                megabytes * 1e9 / (double) (end.nanoTime() - start.nanoTime()),
                megabytes / (end.cpuSeconds() - start.cpuSeconds()),
                measureUncommittedWork(startMetrics),
                pushes.selectScheduled(availableNanos, end.nanoTime()),
                live.getQueries().selectScheduled(availableNanos, end.nanoTime()),
                pushes.selectEnded(backlogNanos - RECOVERY_TIME.toNanos(), backlogNanos),
                pushes.selectScheduled(recoveredNanos, Long.MAX_VALUE));
    }

    private void startGateways(TaskGroup gateways, Queue<Runnable> unsent, int concurrency) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();

        for (int index = 0; index < concurrency; index++) {
            gateways.startTask(() -> {
                for (Runnable entry = unsent.poll(); entry != null; entry = unsent.poll()) {
                    entry.run();
                }
            });
        }
    }

    private Runnable prepareEntry(Entry entry) {
        CheckedPush push = table.prepareCopy(entry.batch(), entry.authorization());
        return () -> sendEntry(entry, push);
    }

    private void sendEntry(Entry entry, CheckedPush push) {
        var gateway = new Gateway(push, () -> nodeCount, context.options().requestTimeout, deadlineNanos);
        Optional<RequestSample> answer = entry.isSlow() ? gateway.sendBatchSlowly() : gateway.sendBatch();
        answer.ifPresent(sample -> {
            batches.put(entry.authorization(), sample);
            loadedBytes.addAndGet(sample.bodyBytes());
        });
        if (!entry.isSlow()) {
            remainingFastCount.decrementAndGet();
        }
    }

    private void injectFault() {
        LocalCluster cluster = context.requireLocalCluster();
        if (fault == Fault.KILL_NODE) {
            cluster.getNodes().getLast().kill();
            nodeCount = survivorCount;
        } else {
            cluster.killAll();
            context.closeNodeConnections();
            cluster.start();
        }
    }

    /// Returns the share of the time to hash, parse and encode that attempts without a commit took.
    private double measureUncommittedWork(ClusterMonitor.Metrics start) {
        ClusterMonitor.Metrics end = context.monitor().fetchNodeMetrics(survivorCount);
        // The counters of a restarted node begin at zero.
        ToDoubleFunction<String> getIncrease = series -> end.getValues(series).sum()
                - (fault == Fault.KILL_ALL ? 0 : start.getValues(series).sum());
        return getIncrease.applyAsDouble("cinder_push_wasted_worker_seconds_total")
                / getIncrease.applyAsDouble("cinder_push_worker_seconds_total");
    }

    private Progress measureProgress() {
        long nanoTime = System.nanoTime();
        long byteCount = loadedBytes.get();
        double cpuSeconds = context.localCluster()
                .map(BacklogRun::measureCpuSeconds)
                .orElseGet(() -> context.monitor().fetchAllMetrics().getCpuSeconds());
        return new Progress(nanoTime, byteCount, cpuSeconds);
    }

    /// Asks the operating system, because a collapsed server may not answer a request for its metrics.
    private static double measureCpuSeconds(LocalCluster cluster) {
        long cpuMillis = cluster.getProcesses().stream()
                .filter(LocalProcess::isRunning)
                .flatMap(process -> ProcessHandle.of(process.getPid()).stream())
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
        return (double) cpuMillis / 1e3;
    }
}
