package io.cinder.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;

/// Compares the latency on the healthy nodes during a node's fault, and while it recovers, with its [LatencyBaseline]
/// and with a [ControlRun].
///
/// The measured clients use only the healthy nodes throughout. If they also used the faulty one, they would wait for
/// it and so relieve the others. A separate client with one push a second measures retries after the faulty node.
record NodeFaultScenario(BenchContext context) {
    private static final int MAX_FIXED_RATE_P99_MILLIS = 100;
    private static final int MAX_READY_SECONDS = 5;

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
        List<Integer> healthyIndexes = context.getNodeIndexes().subList(0, faultyIndex);
        BenchReport report = context.report();
        try (Traffic traffic = context.startTraffic(context.table(), healthyIndexes, Long.MAX_VALUE);
                Traffic probe = context.createTraffic(context.table(), List.of(faultyIndex))) {
            probe.startOpenLoopPushes(1, Long.MAX_VALUE);
            var baseline = LatencyBaseline.measure(context, traffic);
            report.addFigure("healthyLoadsPerSecond", traffic.getPushes().getRatePerSecond());

            long faultNanos = System.nanoTime();
            fault.run();
            long recoveryNanos = System.nanoTime();
            long readyNanos = context.measureRecovery(recovery);
            report.addWithMaximum("readySeconds", (readyNanos - recoveryNanos) / 1e9, MAX_READY_SECONDS);
            long endNanos = readyNanos + LatencyBaseline.RECOVERY_WINDOW.toNanos();
            Waits.sleepUntil(endNanos);
            traffic.stop();
            probe.stop();

            double maxMillis = context.options().hasFixedRate() ? MAX_FIXED_RATE_P99_MILLIS : Double.MAX_VALUE;
            baseline.reportHealthyPhase();
            baseline.reportWindow("Fault", faultNanos, recoveryNanos, maxMillis);
            baseline.reportWindow("Recovery", recoveryNanos, endNanos, maxMillis);
            var control = ControlRun.run(
                    context, traffic, endNanos, table -> context.startTraffic(table, healthyIndexes, Long.MAX_VALUE));
            control.reportWindow("Fault", faultNanos, recoveryNanos, maxMillis);
            control.reportWindow("Recovery", recoveryNanos, endNanos, maxMillis);
            report.addFigure("pushMaxMs", traffic.getPushes().getPercentileMillis(100));
            report.addExpectingZero("retryCount", traffic.getPushes().getFailureCount());
            report.addExpectingZero("failedQueryCount", traffic.getQueries().getFailureCount());
            RequestSamples retries = probe.getPushes().selectFinalRetries();
            if (retries.getCount() > 0) {
                report.addWithMaximum(
                        "retryOnOtherNodeP99Ms",
                        retries.getPercentileMillis(99),
                        Math.min(maxMillis, baseline.getPushLimitMillis()));
            }
        }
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
