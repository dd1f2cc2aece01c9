package io.cinder.bench.scenario;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.bench.workload.BodyFormat;
import io.cinder.bench.workload.SalesFiles;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.support.Waits;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/// Compares a file load with a tenth of itself, with 10 MB pushes at saturation, and with itself beside the peak
/// rate of pushes.
record FileLoadScenario(BenchContext context) {
    private static final long DEFAULT_TOTAL_BYTES = 20_000_000_000L;
    private static final SalesTable.Shape LARGE_SHAPE = new SalesTable.Shape(256, BodyFormat.CSV, 10_000_000);
    private static final int SIZE_RATIO = 10;
    private static final int PEAK_PUSHES_PER_SECOND = 67;

    /// 3 TB in 30 minutes on 240 nodes.
    private static final double MIN_MEGABYTES_PER_NODE_SECOND = 3e6 / 1_800 / 240;

    /// Time counts as linear if it grows at most this much faster than the size.
    private static final double LINEARITY_TOLERANCE = 1.2;

    /// @param cpuSeconds of all servers, until the cluster has settled
    private record Cost(double megabytes, double seconds, double cpuSeconds) {
        double getMegabytesPerSecond() {
            return megabytes / seconds;
        }
    }

    void run() {
        Path directory = context.requireLocalCluster()
                .getImportDirectory()
                .resolve(context.database().getName());
        long totalBytes = Objects.requireNonNullElse(context.options().totalBytes, DEFAULT_TOTAL_BYTES);
        try (var files = new SalesFiles(directory, totalBytes, context.options().seed + 1)) {
            measureAlone(files);
            measureBesidePushes(files);
        }
    }

    private void measureAlone(SalesFiles files) {
        BenchReport report = context.report();
        int smallFileCount = files.getFileCount() / SIZE_RATIO;
        measureLoad("files_warmup", table -> files.loadInto(context.database(), table, smallFileCount));
        Cost small = measureLoad("files_small", table -> files.loadInto(context.database(), table, smallFileCount));
        report.addFigure("smallInputMb", small.megabytes());
        report.addFigure("smallSeconds", small.seconds());
        report.addFigure("smallPeakResidentMb", context.requireLocalCluster().getPeakResidentBytes() / 1e6);

        Cost full = measureLoad("files_full", table -> files.loadInto(context.database(), table, files.getFileCount()));
        report.addFigure("inputMb", full.megabytes());
        report.addWithMaximum(
                "elapsedSeconds",
                full.seconds(),
                LINEARITY_TOLERANCE * full.megabytes() / small.getMegabytesPerSecond());
        context.reportPeakMemory();
        report.addWithMaximum(
                "maxSegmentsPerReplica",
                context.monitor().fetchAllMetrics().getMaxSegmentCount(),
                BenchContext.MAX_SETTLED_SEGMENT_COUNT);

        Cost pushes = measureLoad("large_pushes", table -> pushAtSaturation(table, full.megabytes()));
        report.addWithMinimum("mbPerSecond", full.getMegabytesPerSecond(), pushes.getMegabytesPerSecond());
        report.addWithMinimum(
                "mbPerCpuSecond", full.megabytes() / full.cpuSeconds(), pushes.megabytes() / pushes.cpuSeconds());
    }

    private void measureBesidePushes(SalesFiles files) {
        SalesTable table = context.database().createTable("files_beside_pushes", LARGE_SHAPE, context.options().seed);
        try (Traffic traffic = startPeakTraffic(context.table())) {
            var baseline = LatencyBaseline.measure(context, traffic);
            long startNanos = System.nanoTime();
            double megabytes = files.loadInto(context.database(), table, files.getFileCount());
            long commitNanos = System.nanoTime();
            context.report()
                    .addWithMinimum(
                            "mbPerSecondBesidePushes",
                            megabytes / Waits.getSecondsSince(startNanos),
                            MIN_MEGABYTES_PER_NODE_SECOND * context.database().getNodeCount());
            traffic.runFor(LatencyBaseline.RECOVERY_WINDOW);
            long endNanos = System.nanoTime();
            traffic.stop();
            table.checkAllReplicas();

            baseline.reportHealthyPhase();
            baseline.reportWindow("", startNanos, commitNanos, Double.MAX_VALUE);
            baseline.reportWindow("Recovery", commitNanos, endNanos, Double.MAX_VALUE);
            var control = ControlRun.run(context, traffic, endNanos, this::startPeakTraffic);
            control.reportWindow("", startNanos, commitNanos, Double.MAX_VALUE);
            control.reportWindow("Recovery", commitNanos, endNanos, Double.MAX_VALUE);
            context.report().addExpectingZero("retryCount", traffic.getPushes().getFailureCount());
            context.report()
                    .addExpectingZero("failedQueryCount", traffic.getQueries().getFailureCount());
        }
    }

    /// @param load fills a new table, and returns the megabytes of its input
    private Cost measureLoad(String tableName, ToDoubleFunction<SalesTable> load) {
        SalesTable table = context.database().createTable(tableName, LARGE_SHAPE, context.options().seed);
        double initialCpuSeconds = context.monitor().fetchAllMetrics().getCpuSeconds();
        long startNanos = System.nanoTime();
        double megabytes = load.applyAsDouble(table);
        double seconds = Waits.getSecondsSince(startNanos);
        checkState(
                context.monitor().waitUntilSettled(), "The cluster did not settle after loading table=%s", tableName);
        double cpuSeconds = context.monitor().fetchAllMetrics().getCpuSeconds() - initialCpuSeconds;
        table.checkAllReplicas();
        table.drop();
        return new Cost(megabytes, seconds, cpuSeconds);
    }

    private double pushAtSaturation(SalesTable table, double megabytes) {
        long pushCount = (long) Math.ceil(megabytes * 1e6 / LARGE_SHAPE.batchBytes());
        Traffic traffic = context.createTraffic(table, context.getNodeIndexes());
        try (traffic) {
            traffic.startClosedLoopPushes(context.options().getClientCount(), pushCount);
            traffic.waitForPushes(pushCount);
        }
        return traffic.getPushes().getMegabytes();
    }

    private Traffic startPeakTraffic(SalesTable table) {
        Traffic traffic = context.createTraffic(table, context.getNodeIndexes());
        traffic.startOpenLoopPushes(
                context.options().isOpenLoop() ? context.options().pushesPerSecond : PEAK_PUSHES_PER_SECOND,
                Long.MAX_VALUE);
        traffic.startQueries(context.options().queriesPerSecond);
        return traffic;
    }
}
