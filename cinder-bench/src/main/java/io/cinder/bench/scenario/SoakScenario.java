package io.cinder.bench.scenario;

import com.google.common.math.Quantiles;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Directories;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/// Long steady load. It compares the last quarter of the run with the second, by which heaps and caches have filled.
record SoakScenario(BenchContext context) {
    private static final int SAMPLES_PER_QUARTER = 30;

    /// What counts as flat, given the noise between quarters.
    private static final double MAX_GROWTH_RATIO = 1.25;

    /// Compaction holds inputs and outputs at once, and the segment log holds recent loads again.
    private static final double MAX_DISK_TO_STORED_RATIO = 2;

    private record Quarter(List<ClusterMonitor.Metrics> samples, long startNanos, long endNanos) {
        double getPercentile(String series, int percentile) {
            return Quantiles.percentiles()
                    .index(percentile)
                    .compute(samples.stream()
                            .mapToDouble(sample -> sample.getValues(series).sum())
                            .toArray());
        }
    }

    void run() {
        List<LocalProcess> nodes = context.requireLocalCluster().getNodes();
        Traffic traffic = context.startTraffic();
        List<Quarter> quarters;
        try (traffic) {
            quarters = Stream.generate(() -> runQuarter(traffic)).limit(4).toList();
        }
        RequestSamples pushes = traffic.getPushes();
        context.report().addFigure("loadsPerSecond", pushes.getRatePerSecond());
        // Heap use rises and falls with each collection; its low values approximate the live objects.
        reportTrend(
                "HeapMb", quarters, quarter -> quarter.getPercentile("jvm_memory_used_bytes{area=\"heap\"}", 10) / 1e6);
        reportTrend(
                "ResidentMb", quarters, quarter -> quarter.getPercentile("process_resident_memory_bytes", 50) / 1e6);
        reportTrend("OpenFileCount", quarters, quarter -> quarter.getPercentile("process_open_fds", 50));
        reportTrend(
                "PushP99Ms",
                quarters,
                quarter -> pushes.selectOverlapping(quarter.startNanos(), quarter.endNanos())
                        .getPercentileMillis(99));
        double diskMegabytes = nodes.stream()
                        .mapToLong(node -> Directories.getSizeBytes(node.getDataDirectory()))
                        .sum()
                / 1e6;
        context.report()
                .addWithMaximum(
                        "diskToStoredRatio",
                        diskMegabytes / context.monitor().fetchNodeMetrics().getStoredMegabytes(),
                        MAX_DISK_TO_STORED_RATIO);
        context.report().addExpectingZero("retryCount", pushes.getFailureCount());
        context.report()
                .addExpectingZero("failedQueryCount", traffic.getQueries().getFailureCount());
    }

    private Quarter runQuarter(Traffic traffic) {
        long startNanos = System.nanoTime();
        List<ClusterMonitor.Metrics> samples = new ArrayList<>();
        while (samples.size() < SAMPLES_PER_QUARTER) {
            traffic.runFor(context.options().getDuration().dividedBy(4L * SAMPLES_PER_QUARTER));
            samples.add(context.monitor().fetchAllMetrics());
        }
        return new Quarter(samples, startNanos, System.nanoTime());
    }

    private void reportTrend(String suffix, List<Quarter> quarters, ToDoubleFunction<Quarter> getValue) {
        double earlyValue = getValue.applyAsDouble(quarters.get(1));
        context.report().addFigure("early" + suffix, earlyValue);
        context.report()
                .addWithMaximum(
                        "late" + suffix, getValue.applyAsDouble(quarters.getLast()), MAX_GROWTH_RATIO * earlyValue);
    }
}
