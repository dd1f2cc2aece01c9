package io.cinder.bench.scenario;

import com.google.common.base.CaseFormat;
import com.google.common.collect.ImmutableMap;
import io.cinder.bench.workload.DashboardQuery;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.Traffic;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/// The latency of the healthy phase of some traffic, which sets the limits for its later phases.
///
/// Pushes enlarge the table, and with it every query's work, so these limits are stricter than those of a table of
/// constant size. To keep that bias small, the scenario warms up on the same table.
///
/// @param endNanos the end of the healthy phase
record LatencyBaseline(BenchContext context, Traffic traffic, long endNanos) {
    /// The limits also apply for this time after a disturbance.
    static final Duration RECOVERY_WINDOW = Duration.ofSeconds(10);

    private static final double MAX_P99_RATIO = 1.5;
    private static final double P99_TOLERANCE_MILLIS = 20;
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    /// Unmeasured time on both sides of the phase. New connections, and requests that last into the fault, would raise
    /// the limits.
    private static final Duration MARGIN = Duration.ofSeconds(1);

    /// Runs the healthy phase of `traffic`, which has just started.
    static LatencyBaseline measure(BenchContext context, Traffic traffic) {
        traffic.runFor(MARGIN.multipliedBy(2).plus(context.options().getDuration()));
        return new LatencyBaseline(context, traffic, System.nanoTime() - MARGIN.toNanos());
    }

    double getPushLimitMillis() {
        return computeLimitMillis(traffic.getPushes()::selectOverlapping);
    }

    /// Reports the healthy phase, and prints the timeline of the stopped traffic.
    void reportHealthyPhase() {
        listSelectors()
                .forEach((kind, selector) ->
                        context.report().addFigure("healthy" + kind + "P99Ms", getHealthyP99Millis(selector)));
        printTimelines(context, "", traffic);
    }

    /// @param prefix precedes each kind of request
    static void printTimelines(BenchContext context, String prefix, Traffic traffic) {
        printTimeline(context, traffic, prefix + "push", traffic.getPushes());
        printTimeline(context, traffic, prefix + "query", traffic.getQueries());
        printTimeline(context, traffic, prefix + "selective query", traffic.getSelectiveQueries());
    }

    /// Reports the p99 of each kind of request in a later interval.
    ///
    /// @param prefix starts the name of each figure, and may be empty
    /// @param maxMillis a limit that applies whatever the healthy latency
    void reportWindow(String prefix, long windowStartNanos, long windowEndNanos, double maxMillis) {
        listSelectors()
                .forEach((kind, selector) -> context.report()
                        .addWithMaximum(
                                CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_CAMEL, prefix + kind) + "P99Ms",
                                selector.selectWindow(windowStartNanos, windowEndNanos)
                                        .getPercentileMillis(99),
                                Math.min(maxMillis, computeLimitMillis(selector))));
    }

    private ImmutableMap<String, WindowSelector> listSelectors() {
        RequestSamples queries = traffic.getQueries();
        return ImmutableMap.of(
                "Push", traffic.getPushes()::selectOverlapping,
                "Query", (start, end) -> queries.selectWholePeriods(start, end, DashboardQuery.MIX_PERIOD),
                "SelectiveQuery", traffic.getSelectiveQueries()::selectOverlapping);
    }

    private double computeLimitMillis(WindowSelector selector) {
        return computeLimitMillis(getHealthyP99Millis(selector));
    }

    static double computeLimitMillis(double healthyP99Millis) {
        return MAX_P99_RATIO * healthyP99Millis + P99_TOLERANCE_MILLIS;
    }

    private double getHealthyP99Millis(WindowSelector selector) {
        return selector.selectWindow(endNanos - context.options().getDuration().toNanos(), endNanos)
                .getPercentileMillis(99);
    }

    private static void printTimeline(BenchContext context, Traffic traffic, String kind, RequestSamples samples) {
        String maxima = LongStream.range(0, (long) samples.getElapsedSeconds())
                .map(second -> traffic.getCreationNanos() + second * SECOND_NANOS)
                .mapToObj(startNanos -> samples.selectScheduled(startNanos, startNanos + SECOND_NANOS))
                .map(selected -> "%.0f".formatted(selected.getPercentileMillis(100)))
                .collect(Collectors.joining(" "));
        context.progressOutput().printf("Slowest %s of each second, ms: %s%n", kind, maxima);
    }

    private interface WindowSelector {
        RequestSamples selectWindow(long startNanos, long endNanos);
    }
}
