package io.cinder.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;

/// Measures the rebuild of a lost node's replicas, and the latency on the other nodes before and during it.
///
/// With `--url`, the operator stops a node that is not among the URLs.
record NodeLossScenario(BenchContext context) {
    private static final Duration TIMEOUT = Duration.ofHours(1);
    private static final Duration OBSERVATION_AFTER_REBUILD = Duration.ofSeconds(10);

    void run() {
        List<Integer> nodeIndexes = context.getNodeIndexes();
        if (context.localCluster().isPresent()) {
            nodeIndexes = nodeIndexes.subList(0, nodeIndexes.size() - 1);
        }
        checkArgument(nodeIndexes.size() >= 3, "--scenario=node-loss needs 3 nodes beside the lost one");
        BenchReport report = context.report();
        double initialBytes;
        try (Traffic traffic = context.startTraffic(context.table(), nodeIndexes, Long.MAX_VALUE)) {
            traffic.runFor(context.options().getDuration());
            RequestSamples healthyPushes = traffic.getPushes();
            RequestSamples healthyQueries = traffic.getQueries();
            initialBytes = fetchRepairedBytes();
            context.localCluster()
                    .ifPresentOrElse(
                            cluster -> cluster.getNodes().getLast().wipeDisk(),
                            () -> context.progressOutput().println("Now stop a node that is not in --url."));
            Waits.waitUntil("a node with replicas is dead", TIMEOUT, this::hasLostReplicas);
            long startNanos = System.nanoTime();
            Waits.waitUntil("no dead node has replicas", TIMEOUT, () -> !hasLostReplicas());
            report.addFigure("rebuildSeconds", Waits.getSecondsSince(startNanos));
            traffic.runFor(OBSERVATION_AFTER_REBUILD);
            traffic.stop();
            reportTailLatency("Push", healthyPushes, traffic.getPushes().selectOverlapping(startNanos, Long.MAX_VALUE));
            reportTailLatency(
                    "Query", healthyQueries, traffic.getQueries().selectOverlapping(startNanos, Long.MAX_VALUE));
            report.addExpectingZero("retryCount", traffic.getPushes().getFailureCount());
            report.addExpectingZero("failedQueryCount", traffic.getQueries().getFailureCount());
        }
        context.localCluster().ifPresent(LocalCluster::start);
        report.addFigure("rebuiltMb", (fetchRepairedBytes() - initialBytes) / 1e6);
    }

    private void reportTailLatency(String kind, RequestSamples healthy, RequestSamples rebuilding) {
        double healthyMillis = healthy.getPercentileMillis(99);
        context.report().addFigure("healthy" + kind + "P99Ms", healthyMillis);
        context.report()
                .addWithMaximum(
                        "rebuild" + kind + "P99Ms", rebuilding.getPercentileMillis(99), 1.5 * healthyMillis + 20);
    }

    /// A dead node loses its last replica only after all current replicas of that tablet are complete.
    private boolean hasLostReplicas() {
        return context.monitor()
                .fetchStatus()
                .required("nodes")
                .valueStream()
                .anyMatch(node -> node.path("state").asText().equals("DEAD")
                        && node.path("replicaCount").asInt() > 0);
    }

    private double fetchRepairedBytes() {
        return context.monitor()
                .fetchNodeMetrics()
                .getValues("cinder_storage_repaired_bytes_total")
                .sum();
    }
}
