package io.cinder.bench.scenario;

import io.cinder.bench.workload.ColdTable;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.cluster.ProcessStatistics;
import io.cinder.tools.support.Waits;
import java.time.Duration;

/// Compares a cluster with many replicas that hold data with the same cluster when it was empty.
record ManyReplicasScenario(BenchContext context) {
    private static final int MAX_RESTART_SECONDS = 20;
    private static final Duration IDLE_PERIOD = Duration.ofSeconds(10);

    /// What counts as no growth when the replica count grows some hundred times.
    private static final double MAX_GROWTH_RATIO = 1.5;

    private record Measurement(double pushP99Millis, double idleCpuCores, double openFileCount) {}

    void run() {
        LocalProcess node = context.requireLocalCluster().getNodes().getLast();
        Measurement empty = measureCluster();
        var coldTable = new ColdTable(context.database(), context.options().coldReplicaCount);
        coldTable.createAndFill();
        Measurement full = measureCluster();
        BenchReport report = context.report();
        report.addCount("replicaCount", context.options().coldReplicaCount);
        report.addFigure("emptyPushP99Ms", empty.pushP99Millis());
        report.addWithMaximum("pushP99Ms", full.pushP99Millis(), 1.5 * empty.pushP99Millis() + 20);
        report.addFigure("emptyIdleCpuCores", empty.idleCpuCores());
        report.addWithMaximum("idleCpuCores", full.idleCpuCores(), MAX_GROWTH_RATIO * empty.idleCpuCores());
        report.addFigure("emptyOpenFileCount", empty.openFileCount());
        report.addWithMaximum("openFileCount", full.openFileCount(), MAX_GROWTH_RATIO * empty.openFileCount());

        node.kill();
        long startNanos = System.nanoTime();
        context.requireLocalCluster().start();
        coldTable.checkAllReplicas();
        report.addWithMaximum("restartToFullReadSeconds", Waits.getSecondsSince(startNanos), MAX_RESTART_SECONDS);
        context.reportPeakMemory();
    }

    private Measurement measureCluster() {
        Traffic traffic = context.startTraffic();
        try (traffic) {
            traffic.runFor(context.options().getDuration());
        }
        context.monitor().waitUntilSettled();
        double openFileCount = context.monitor()
                .fetchAllMetrics()
                .getValues("process_open_fds")
                .sum();
        double startCpuSeconds = getServerCpuSeconds();
        Waits.sleepFor(IDLE_PERIOD);
        return new Measurement(
                traffic.getPushes().getPercentileMillis(99),
                (getServerCpuSeconds() - startCpuSeconds) / IDLE_PERIOD.toSeconds(),
                openFileCount);
    }

    /// A request for metrics would itself use a noticeable part of an idle server's CPU time.
    private double getServerCpuSeconds() {
        return context.requireLocalCluster().getProcesses().stream()
                .mapToLong(LocalProcess::getPid)
                .mapToDouble(ProcessStatistics::getCpuSeconds)
                .sum();
    }
}
