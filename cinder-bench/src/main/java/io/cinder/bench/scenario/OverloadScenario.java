package io.cinder.bench.scenario;

import io.cinder.bench.workload.CheckedPush;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Measures the capacity, then schedules three times as many pushes, with slow uploads among them.
record OverloadScenario(BenchContext context) {
    private static final int OVERLOAD_FACTOR = 3;
    private static final double MIN_GOODPUT_RATIO = 0.8;
    private static final int SLOW_CLIENT_COUNT = 16;
    private static final Duration UPLOAD_STALL = Duration.ofSeconds(3);

    void run() {
        LocalCluster cluster = context.requireLocalCluster();
        long termBefore = fetchTerm();
        double capacity = runTraffic(traffic ->
                        traffic.startClosedLoopPushes(context.options().getClientCount(), Long.MAX_VALUE))
                .getRatePerSecond();
        context.monitor().waitUntilSettled();
        RequestSamples pushes = runTraffic(traffic -> {
            traffic.startOpenLoopPushes(OVERLOAD_FACTOR * capacity, Long.MAX_VALUE);
            IntStream.range(0, SLOW_CLIENT_COUNT)
                    .forEach(nodeIndex -> traffic.startLoop(() -> uploadSlowly(nodeIndex)));
        });
        BenchReport report = context.report();
        report.addFigure("capacityLoadsPerSecond", capacity);
        report.addWithMinimum("goodputLoadsPerSecond", pushes.getRatePerSecond(), MIN_GOODPUT_RATIO * capacity);
        report.addCount("retryCount", pushes.getFailureCount());
        report.addFigure(
                "backlogDrainSeconds",
                pushes.getElapsedSeconds() - context.options().getDuration().toMillis() / 1e3);
        report.addExpectingZero("electionCount", fetchTerm() - termBefore);
        report.addExpectingZero(
                "exitedProcessCount",
                cluster.getProcesses().stream()
                        .filter(process -> !process.isRunning())
                        .count());
        context.reportPeakMemory();
    }

    private RequestSamples runTraffic(Consumer<Traffic> startPushes) {
        Traffic traffic = context.createTraffic(context.table(), context.getNodeIndexes());
        try (traffic) {
            startPushes.accept(traffic);
            traffic.startQueries(context.options().queriesPerSecond);
            traffic.runFor(context.options().getDuration());
        }
        return traffic.getPushes();
    }

    private void uploadSlowly(int nodeIndex) {
        Duration timeout = context.options().requestTimeout;
        try (CheckedPush push = context.table().prepareNextPush()) {
            if (!push.sendStalledAttempt(nodeIndex, 0.5, () -> Waits.sleepFor(UPLOAD_STALL), timeout)
                    .hasSucceeded()) {
                push.sendUntilAcknowledged(nodeIndex + 1, System.nanoTime(), timeout);
            }
        }
    }

    private long fetchTerm() {
        return (long) context.monitor()
                .fetchAllMetrics()
                .getValues("cinder_raft_term")
                .max()
                .orElseThrow();
    }
}
