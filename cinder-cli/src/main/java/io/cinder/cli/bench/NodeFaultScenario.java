package io.cinder.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.cli.cluster.LocalProcess;
import io.cinder.cli.support.Waits;
import io.cinder.cli.workload.RequestSamples;
import io.cinder.cli.workload.Traffic;
import java.time.Duration;
import java.util.List;

/// Compares the latency on the healthy nodes before a node's fault, during it, and while the node recovers.
///
/// The measured clients use only the healthy nodes throughout. If they also used the faulty one, they would wait for
/// it and so relieve the others. A separate client with one push a second measures retries after the faulty node.
record NodeFaultScenario(BenchContext context) {
    private static final int MAX_OPEN_LOOP_P99_MILLIS = 100;

    /// A tenth of the normal speed, with pauses short enough for heartbeats to continue.
    private static final Duration SLOW_PAUSED_TIME = Duration.ofMillis(180);

    private static final Duration SLOW_RUNNING_TIME = Duration.ofMillis(20);

    void runPause() {
        runPhases(() -> pauseFor(context.options().getDuration()), getNode()::waitUntilReady);
    }

    void runSlowdown() {
        runPhases(this::runDutyCycle, getNode()::waitUntilReady);
    }

    void runKill() {
        LocalProcess node = getNode();
        Runnable fault = () -> {
            node.killWithDisk(context.options().diskState);
            Waits.sleepFor(context.options().getDuration());
        };
        runPhases(fault, context.requireLocalCluster()::start);
    }

    private void runPhases(Runnable fault, Runnable recovery) {
        int faultyIndex = context.database().getNodeCount() - 1;
        checkArgument(faultyIndex >= 2, "--scenario=%s needs at least 3 nodes", context.options().scenario);
        Duration phaseDuration = context.options().getDuration();
        try (Traffic traffic = context.startTraffic(
                        context.table(), context.getNodeIndexes().subList(0, faultyIndex), Long.MAX_VALUE);
                Traffic probe = context.createTraffic(context.table(), List.of(faultyIndex))) {
            probe.startOpenLoopPushes(1, Long.MAX_VALUE);
            traffic.runFor(phaseDuration);
            RequestSamples healthyPushes = traffic.getPushes();
            RequestSamples healthyQueries = traffic.getQueries();
            long faultNanos = System.nanoTime();
            fault.run();
            long recoveryNanos = System.nanoTime();
            long endNanos = recoveryNanos + phaseDuration.toNanos();
            context.measureRecovery(recovery);
            Waits.sleepUntil(endNanos);
            traffic.stop();
            probe.stop();

            double maxPushMillis = limitOpenLoop(1.5 * healthyPushes.getPercentileMillis(99) + 20);
            double maxQueryMillis = limitOpenLoop(2 * healthyQueries.getPercentileMillis(99) + 100);
            BenchReport report = context.report();
            report.addFigure("healthyLoadsPerSecond", healthyPushes.getRatePerSecond());
            report.addFigure("healthyPushP99Ms", healthyPushes.getPercentileMillis(99));
            reportPhases("PushP99Ms", traffic.getPushes(), faultNanos, recoveryNanos, maxPushMillis);
            report.addFigure("pushMaxMs", traffic.getPushes().getPercentileMillis(100));
            report.addFigure("healthyQueryP99Ms", healthyQueries.getPercentileMillis(99));
            reportPhases("QueryP99Ms", traffic.getQueries(), faultNanos, recoveryNanos, maxQueryMillis);
            report.addExpectingZero("retryCount", traffic.getPushes().getFailureCount());
            report.addExpectingZero("failedQueryCount", traffic.getQueries().getFailureCount());
            RequestSamples retries = probe.getPushes().selectFinalRetries();
            if (retries.getCount() > 0) {
                report.addWithMaximum("retryOnOtherNodeP99Ms", retries.getPercentileMillis(99), maxPushMillis);
            }
        }
    }

    private void reportPhases(
            String suffix, RequestSamples samples, long faultNanos, long recoveryNanos, double maxMillis) {
        context.report()
                .addWithMaximum(
                        "fault" + suffix,
                        samples.selectOverlapping(faultNanos, recoveryNanos).getPercentileMillis(99),
                        maxMillis);
        context.report()
                .addWithMaximum(
                        "recovery" + suffix,
                        samples.selectOverlapping(recoveryNanos, Long.MAX_VALUE).getPercentileMillis(99),
                        maxMillis);
    }

    private double limitOpenLoop(double maxMillis) {
        return context.options().isOpenLoop() ? Math.min(maxMillis, MAX_OPEN_LOOP_P99_MILLIS) : maxMillis;
    }

    private void runDutyCycle() {
        long endNanos = System.nanoTime() + context.options().getDuration().toNanos();
        while (System.nanoTime() < endNanos) {
            pauseFor(SLOW_PAUSED_TIME);
            Waits.sleepFor(SLOW_RUNNING_TIME);
        }
    }

    private void pauseFor(Duration duration) {
        getNode().pause();
        Waits.sleepFor(duration);
        getNode().resume();
    }

    private LocalProcess getNode() {
        return context.requireLocalCluster().getNodes().getLast();
    }
}
