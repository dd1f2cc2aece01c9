package io.cinder.bench.scenario;

import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import java.util.function.Consumer;

/// Faults that stop all commits for a time: the loss of the coordinators' leader, or of every process.
record OutageScenario(BenchContext context) {
    private static final int MAX_GAP_AFTER_PAUSE_MILLIS = 800;
    private static final int MAX_GAP_AFTER_KILL_MILLIS = 200;

    void runLeaderPause() {
        runLeaderFault(LocalProcess::pause, LocalProcess::resume, MAX_GAP_AFTER_PAUSE_MILLIS);
    }

    void runLeaderKill() {
        runLeaderFault(
                leader -> leader.killWithDisk(context.options().diskState),
                LocalProcess::launch,
                MAX_GAP_AFTER_KILL_MILLIS);
    }

    /// The final check of every run shows whether an acknowledged batch was lost.
    void runClusterKill() {
        LocalCluster cluster = context.requireLocalCluster();
        Traffic traffic = context.startTraffic();
        try (traffic) {
            traffic.runFor(context.options().getDuration());
            cluster.killAll();
            context.measureRecovery(cluster::start);
            traffic.runFor(context.options().getDuration());
        }
        context.report().addCount("loadCount", traffic.getPushes().getCount());
        context.report().addFigure("longestCommitGapMs", traffic.getPushes().getLongestGapMillis());
        context.report()
                .addExpectingZero(
                        "lostRowCount",
                        context.table().getAcknowledgedTotal().rowCount()
                                - context.table().fetchTotal(0).rowCount());
    }

    private void runLeaderFault(Consumer<LocalProcess> fault, Consumer<LocalProcess> recovery, int maxGapMillis) {
        LocalCluster cluster = context.requireLocalCluster();
        Traffic traffic = context.startTraffic();
        try (traffic) {
            traffic.runFor(context.options().getDuration());
            LocalProcess leader = cluster.findLeader();
            fault.accept(leader);
            traffic.runFor(context.options().getDuration());
            context.measureRecovery(
                    () -> recovery.andThen(LocalProcess::waitUntilReady).accept(leader));
        }
        BenchReport report = context.report();
        RequestSamples pushes = traffic.getPushes();
        report.addCount("loadCount", pushes.getCount());
        report.addWithMaximum("longestCommitGapMs", pushes.getLongestGapMillis(), maxGapMillis);
        report.addFigure("pushMaxMs", pushes.getPercentileMillis(100));
        report.addExpectingZero("retryCount", pushes.getFailureCount());
        report.addExpectingZero("failedQueryCount", traffic.getQueries().getFailureCount());
    }
}
