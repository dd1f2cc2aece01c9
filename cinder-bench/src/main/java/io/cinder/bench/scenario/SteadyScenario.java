package io.cinder.bench.scenario;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Iterables;
import io.cinder.bench.workload.DashboardQuery;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesGenerator.ReceiptSample;
import io.cinder.bench.workload.Traffic;
import io.cinder.client.SqlResult;
import io.cinder.tools.cluster.ProcessStatistics;
import java.util.List;
import java.util.OptionalLong;

/// Load without faults: latency, throughput and CPU cost, then queries and stored bytes of the settled table.
record SteadyScenario(BenchContext context) {
    private static final long LARGE_SEGMENT_BYTES = 8 << 20;
    private static final int MAX_OPEN_LOOP_PUSH_P99_MILLIS = 50;
    private static final int MAX_OPEN_LOOP_QUERY_P99_MILLIS = 100;

    void run() {
        BenchReport report = context.report();
        ClusterMonitor.Metrics before = context.monitor().fetchAllMetrics();
        long clientPid = ProcessHandle.current().pid();
        double initialClientCpuSeconds = ProcessStatistics.getCpuSeconds(clientPid);
        Traffic traffic = runTraffic();
        double clientCpuSeconds = ProcessStatistics.getCpuSeconds(clientPid) - initialClientCpuSeconds;
        long endNanos = System.nanoTime();
        boolean isSteady = context.monitor().waitUntilSteady();
        ClusterMonitor.Metrics steady = context.monitor().fetchAllMetrics();
        boolean settled = isSteady
                && (!context.monitor().startDeferredMerges()
                        || context.monitor().waitUntilSteady());
        double settleSeconds = (System.nanoTime() - endNanos) / 1e9;
        ClusterMonitor.Metrics after = context.monitor().fetchAllMetrics();

        reportRequests(traffic);
        double inputMegabytes = traffic.getPushes().getMegabytes();
        double cpuSeconds = after.getCpuSeconds() - before.getCpuSeconds();
        report.addFigure("serverCpuSeconds", cpuSeconds);
        report.addFigure("mbPerCpuSecond", inputMegabytes / cpuSeconds);
        report.addFigure(
                "mbPerCpuSecondBeforeDeferredMerges",
                inputMegabytes / (steady.getCpuSeconds() - before.getCpuSeconds()));
        report.addFigure("clientCpuSeconds", clientCpuSeconds);
        report.addWithMinimum("settled", settled ? 1 : 0, 1);
        report.addFigure("settleSeconds", settleSeconds);

        double storedMegabytes = (after.getStoredMegabytes() - before.getStoredMegabytes())
                / context.database().getReplicaCount();
        // The limit is for small segments, and the size of the largest tablet bounds the number of large ones.
        report.addWithMaximum("maxSegmentsPerReplica", after.getMaxSegmentCount(), (double)
                (BenchContext.MAX_SETTLED_SEGMENT_COUNT + Math.floorDiv(fetchMaxTabletBytes(), LARGE_SEGMENT_BYTES)));
        report.addFigure("storedMbPerCopy", storedMegabytes);
        report.addFigure("storedToInputRatio", storedMegabytes / inputMegabytes);
        report.addFigure(
                "rewritesPerRow",
                (after.getCompactedRowCount() - before.getCompactedRowCount())
                        / context.table().getAcknowledgedTotal().rowCount());
        for (DashboardQuery query : DashboardQuery.values()) {
            report.addFigure(
                    CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, query.name()) + "QueryMs",
                    context.measureQueryMillis(context.table(), query));
        }
        List<ReceiptSample> receipts = context.table()
                .getGenerator()
                .sampleReceipts(traffic.getPushes().getCount());
        report.addFigure(
                "receiptLookupMs",
                context.measureMedianMillis(
                        "Receipt lookup",
                        index -> context.table()
                                .sendReceiptLookup(
                                        receipts.get(index % receipts.size()),
                                        index,
                                        context.options().requestTimeout)));
        context.reportPeakMemory();
    }

    private long fetchMaxTabletBytes() {
        SqlResult tablets = context.database()
                .getClient()
                .executeQuery(
                        context.database().getName(),
                        "SHOW TABLETS FROM " + context.table().getName());
        int sizeIndex =
                Iterables.indexOf(tablets.columns(), column -> column.name().equals("DataSize"));
        return tablets.rows().stream()
                .mapToLong(row -> row.get(sizeIndex) instanceof Number size ? size.longValue() : 0)
                .max()
                .orElse(0);
    }

    private Traffic runTraffic() {
        OptionalLong pushCount = context.options().getPushCount();
        try (Traffic traffic =
                context.startTraffic(context.table(), context.getNodeIndexes(), pushCount.orElse(Long.MAX_VALUE))) {
            pushCount.ifPresentOrElse(
                    traffic::waitForPushes,
                    () -> traffic.runFor(context.options().getDuration()));
            return traffic;
        }
    }

    private void reportRequests(Traffic traffic) {
        BenchReport report = context.report();
        RequestSamples pushes = traffic.getPushes();
        report.addCount("loadCount", pushes.getCount());
        report.addFigure("inputMb", pushes.getMegabytes());
        report.addFigure("elapsedSeconds", pushes.getElapsedSeconds());
        report.addFigure("loadsPerSecond", pushes.getRatePerSecond());
        report.addFigure("mbPerSecond", pushes.getMegabytes() / pushes.getElapsedSeconds());
        report.addFigure("pushP50Ms", pushes.getPercentileMillis(50));
        reportTailLatency("pushP99Ms", pushes, MAX_OPEN_LOOP_PUSH_P99_MILLIS);
        report.addFigure("pushMaxMs", pushes.getPercentileMillis(100));
        report.addCount("duplicateCount", traffic.getDuplicateCount());
        report.addExpectingZero("retryCount", pushes.getFailureCount());
        RequestSamples queries = traffic.getQueries();
        report.addCount("queryCount", queries.getCount());
        report.addFigure("queryP50Ms", queries.getPercentileMillis(50));
        reportTailLatency("queryP99Ms", queries, MAX_OPEN_LOOP_QUERY_P99_MILLIS);
        report.addExpectingZero("failedQueryCount", queries.getFailureCount());
    }

    /// At saturation, latency follows from the number of clients, so only runs at a fixed rate have a target.
    private void reportTailLatency(String name, RequestSamples samples, int maxOpenLoopMillis) {
        if (context.options().hasFixedRate()) {
            context.report().addWithMaximum(name, samples.getPercentileMillis(99), maxOpenLoopMillis);
        } else {
            context.report().addFigure(name, samples.getPercentileMillis(99));
        }
    }
}
