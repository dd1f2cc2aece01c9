package io.cinder.cli.bench;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.cli.support.Waits;
import io.cinder.cli.workload.BodyFormat;
import io.cinder.cli.workload.SalesFiles;
import io.cinder.cli.workload.SalesTable;
import io.cinder.cli.workload.Traffic;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/// Compares a file load with a tenth of itself, with 10 MB pushes at saturation, and with itself beside the peak
/// rate of pushes.
record FileLoadScenario(BenchContext context) {
    private static final long DEFAULT_TOTAL_BYTES = 20_000_000_000L;
    private static final SalesTable.Shape LARGE_SHAPE = new SalesTable.Shape(256, BodyFormat.CSV, 10_000_000);
    private static final int SIZE_RATIO = 10;
    private static final int PEAK_PUSHES_PER_SECOND = 67;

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
            Cost alone = measureAlone(files);
            measureBesidePushes(files, alone);
        }
    }

    private Cost measureAlone(SalesFiles files) {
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
        return full;
    }

    private void measureBesidePushes(SalesFiles files, Cost alone) {
        Traffic baseline = startPeakTraffic(context.table());
        try (baseline) {
            baseline.runFor(context.options().getDuration());
        }
        SalesTable table = context.database().createTable("files_beside_pushes", LARGE_SHAPE, context.options().seed);
        Traffic beside = startPeakTraffic(context.table());
        double megabytesPerSecond;
        try (beside) {
            long startNanos = System.nanoTime();
            megabytesPerSecond =
                    files.loadInto(context.database(), table, files.getFileCount()) / Waits.getSecondsSince(startNanos);
        }
        table.checkAllReplicas();
        BenchReport report = context.report();
        report.addWithMinimum("mbPerSecondBesidePushes", megabytesPerSecond, alone.getMegabytesPerSecond() / 2);
        report.addWithMaximum(
                "pushP99Ms",
                beside.getPushes().getPercentileMillis(99),
                2 * baseline.getPushes().getPercentileMillis(99));
        report.addWithMaximum(
                "queryP99Ms",
                beside.getQueries().getPercentileMillis(99),
                2 * baseline.getQueries().getPercentileMillis(99));
        measureControl(Duration.ofSeconds((long) Math.ceil(beside.getPushes().getElapsedSeconds())));
    }

    /// Repeats both phases on a new table, without the file load. The pushes make the queried table several times
    /// larger than it was in the baseline, and these figures show what that costs by itself.
    private void measureControl(Duration loadDuration) {
        SalesTable table =
                context.database().createTable("control", context.options().getShape(), context.options().seed);
        Traffic control = startPeakTraffic(table);
        long startNanos;
        try (control) {
            control.runFor(context.options().getDuration());
            startNanos = System.nanoTime();
            control.runFor(loadDuration);
        }
        context.report()
                .addFigure(
                        "controlPushP99Ms",
                        control.getPushes()
                                .selectOverlapping(startNanos, Long.MAX_VALUE)
                                .getPercentileMillis(99));
        context.report()
                .addFigure(
                        "controlQueryP99Ms",
                        control.getQueries()
                                .selectOverlapping(startNanos, Long.MAX_VALUE)
                                .getPercentileMillis(99));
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
        context.database().getClient().executeQuery(context.database().getName(), "DROP TABLE IF EXISTS " + tableName);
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
