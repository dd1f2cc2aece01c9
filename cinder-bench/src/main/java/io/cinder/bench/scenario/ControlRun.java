package io.cinder.bench.scenario;

import com.google.common.base.CaseFormat;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.SalesTable;
import io.cinder.bench.workload.Traffic;
import java.time.Duration;
import java.util.function.Function;

/// A repetition of disturbed traffic on a new table of the healthy cluster, which sets limits for its latency.
///
/// Unlike a [LatencyBaseline], it has a table of the same size at each moment. The limits of both apply.
record ControlRun(BenchContext context, Traffic disturbed, Traffic control) {
    /// Runs the traffic of `startTraffic` for as long as `disturbed` ran until `endNanos`.
    static ControlRun run(
            BenchContext context, Traffic disturbed, long endNanos, Function<SalesTable, Traffic> startTraffic) {
        SalesTable table =
                context.database().createTable("control", context.options().getShape(), context.options().seed);
        try (Traffic filling = context.createTraffic(table, context.getNodeIndexes())) {
            filling.startClosedLoopPushes(context.options().getClientCount(), disturbed.getInitialBatchCount());
            filling.waitForPushes(disturbed.getInitialBatchCount());
        }
        // A degraded control would raise the limits.
        context.report()
                .addWithMinimum("settledBeforeControl", context.monitor().waitUntilSettled() ? 1 : 0, 1);
        Traffic control = startTraffic.apply(table);
        try (control) {
            control.runFor(Duration.ofNanos(endNanos - disturbed.getCreationNanos()));
        }
        context.report()
                .addExpectingZero(
                        "controlFailureCount",
                        control.getPushes().getFailureCount()
                                + control.getQueries().getFailureCount());
        LatencyBaseline.printTimelines(context, "control ", control);
        return new ControlRun(context, disturbed, control);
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
                        CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_CAMEL, name) + "P99AgainstControlMs",
                        getSamples
                                .apply(disturbed)
                                .selectOverlapping(startNanos, endNanos)
                                .getPercentileMillis(99),
                        Math.min(maxMillis, LatencyBaseline.computeLimitMillis(controlMillis)));
    }
}
