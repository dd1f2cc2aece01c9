package io.cinder.bench.scenario;

import io.cinder.bench.workload.CheckedPush;
import io.cinder.bench.workload.DashboardQuery;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/// Many tiny loads into one tablet: compaction must keep up, and leave the table as fast as one loaded at once.
record TinyLoadsScenario(BenchContext context) {
    private static final int DEFAULT_LOAD_COUNT = 5_000;
    private static final int MIN_LOADS_PER_SECOND = 500;
    private static final int MAX_PEAK_SEGMENT_COUNT = 200;
    private static final int MAX_COMPACTION_SECONDS = 30;
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

    void run() {
        BenchReport report = context.report();
        int loadCount = Math.toIntExact(context.options().getPushCount().orElse(DEFAULT_LOAD_COUNT));
        var peakSegmentCount = new AtomicInteger();
        Traffic traffic = context.startTraffic(context.table(), context.getNodeIndexes(), loadCount);
        try (traffic) {
            traffic.startLoop(() -> {
                Waits.sleepFor(SAMPLE_INTERVAL);
                peakSegmentCount.accumulateAndGet(fetchMaxSegmentCount(), Math::max);
            });
            traffic.waitForPushes(loadCount);
        }
        long endNanos = System.nanoTime();
        Waits.pollCondition(
                Duration.ofSeconds(2L * MAX_COMPACTION_SECONDS),
                () -> fetchMaxSegmentCount() <= BenchContext.MAX_SETTLED_SEGMENT_COUNT);
        report.addWithMaximum("secondsUntil20Segments", (System.nanoTime() - endNanos) / 1e9, MAX_COMPACTION_SECONDS);
        report.addWithMaximum("peakSegmentsPerReplica", peakSegmentCount.get(), MAX_PEAK_SEGMENT_COUNT);
        report.addCount("loadCount", loadCount);
        report.addWithMinimum("loadsPerSecond", traffic.getPushes().getRatePerSecond(), MIN_LOADS_PER_SECOND);
        report.addExpectingZero("retryCount", traffic.getPushes().getFailureCount());
        compareWithSingleLoad(loadCount);
    }

    private void compareWithSingleLoad(int loadCount) {
        SalesTable reference =
                context.database().createTable("loaded_once", context.options().getShape(), context.options().seed);
        try (CheckedPush push = reference.preparePush(reference.getGenerator().concatenateBatches(loadCount))) {
            push.sendUntilAcknowledged(0, System.nanoTime(), context.options().requestTimeout);
        }
        double referenceMillis = context.measureQueryMillis(reference, DashboardQuery.CATEGORY_TOTALS);
        context.report().addFigure("singleLoadQueryMs", referenceMillis);
        context.report()
                .addWithMaximum(
                        "queryMs",
                        context.measureQueryMillis(context.table(), DashboardQuery.CATEGORY_TOTALS),
                        2 * referenceMillis + 10);
    }

    private int fetchMaxSegmentCount() {
        return context.monitor().fetchNodeMetrics().getMaxSegmentCount();
    }
}
