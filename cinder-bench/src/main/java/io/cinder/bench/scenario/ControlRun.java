package io.cinder.bench.scenario;

import com.google.common.base.CaseFormat;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/// A repetition of disturbed traffic on a new table of the healthy cluster, which sets the limits for its latency.
///
/// The time before the disturbance cannot set them, because pushes enlarge the table, and with it every query's work.
record ControlRun(BenchContext context, Traffic disturbed, Traffic control) {
    /// The limits also apply for this time after a disturbance.
    static final Duration RECOVERY_WINDOW = Duration.ofSeconds(10);

    private static final double MAX_P99_RATIO = 1.5;
    private static final double P99_TOLERANCE_MILLIS = 20;
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    /// Runs the traffic of `startTraffic` for as long as `disturbed` ran until `endNanos`.
    static ControlRun run(
            BenchContext context, Traffic disturbed, long endNanos, Function<SalesTable, Traffic> startTraffic) {
        // A degraded control would raise the limits.
        context.report()
                .addWithMinimum("settledBeforeControl", context.monitor().waitUntilSettled() ? 1 : 0, 1);
        Traffic control = startTraffic.apply(
                context.database().createTable("control", context.options().getShape(), context.options().seed));
        try (control) {
            control.runFor(Duration.ofNanos(endNanos - disturbed.getCreationNanos()));
        }
        context.report()
                .addExpectingZero(
                        "controlFailureCount",
                        control.getPushes().getFailureCount()
                                + control.getQueries().getFailureCount());
        var run = new ControlRun(context, disturbed, control);
        run.printTimeline("push", Traffic::getPushes);
        run.printTimeline("query", Traffic::getQueries);
        run.printTimeline("selective query", Traffic::getSelectiveQueries);
        return run;
    }

    static double computeLimitMillis(double healthyP99Millis) {
        return MAX_P99_RATIO * healthyP99Millis + P99_TOLERANCE_MILLIS;
    }

    /// Reports the p99 of each kind of request in an interval of the disturbed traffic.
    ///
    /// @param prefix starts the name of each figure, and may be empty
    /// @param maxMillis a limit that applies whatever the control's latency
    void reportWindow(String prefix, long startNanos, long endNanos, double maxMillis) {
        reportP99(prefix + "Push", Traffic::getPushes, startNanos, endNanos, maxMillis);
        reportP99(prefix + "Query", Traffic::getQueries, startNanos, endNanos, maxMillis);
        reportP99(prefix + "SelectiveQuery", Traffic::getSelectiveQueries, startNanos, endNanos, maxMillis);
    }

    private void reportP99(
            String name,
            Function<Traffic, RequestSamples> getSamples,
            long startNanos,
            long endNanos,
            double maxMillis) {
        long offsetNanos = control.getCreationNanos() - disturbed.getCreationNanos();
        double controlMillis = getSamples
                .apply(control)
                .selectOverlapping(startNanos + offsetNanos, endNanos + offsetNanos)
                .getPercentileMillis(99);
        context.report().addFigure("control" + name + "P99Ms", controlMillis);
        context.report()
                .addWithMaximum(
                        CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_CAMEL, name) + "P99Ms",
                        getSamples
                                .apply(disturbed)
                                .selectOverlapping(startNanos, endNanos)
                                .getPercentileMillis(99),
                        Math.min(maxMillis, computeLimitMillis(controlMillis)));
    }

    private void printTimeline(String kind, Function<Traffic, RequestSamples> getSamples) {
        context.progressOutput()
                .printf(
                        "Slowest %s of each second, ms: %s%n  in the control: %s%n",
                        kind,
                        formatMaxima(getSamples.apply(disturbed), disturbed.getCreationNanos()),
                        formatMaxima(getSamples.apply(control), control.getCreationNanos()));
    }

    private static String formatMaxima(RequestSamples samples, long originNanos) {
        return LongStream.range(0, (long) samples.getElapsedSeconds())
                .map(second -> originNanos + second * SECOND_NANOS)
                .mapToObj(startNanos -> samples.selectScheduled(startNanos, startNanos + SECOND_NANOS))
                .map(selected -> "%.0f".formatted(selected.getPercentileMillis(100)))
                .collect(Collectors.joining(" "));
    }
}
