package io.cinder.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.bench.workload.Traffic;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Changes to the set of running processes, under load.
record MaintenanceScenario(BenchContext context) {
    /// Outlasts the default grace period and removal delay together.
    private static final Duration TIMEOUT = Duration.ofMinutes(20);

    /// The balancer leaves nodes within 5% of each other.
    private static final double MIN_BALANCED_SHARE = 0.9;

    void runRollingRestart() {
        runUnderLoad("rollingRestartSeconds", cluster -> {
            for (LocalProcess process : cluster.getProcesses()) {
                Waits.waitUntil(process + " is safe to stop", TIMEOUT, () -> isSafeToStop(process));
                process.stop();
                process.launch();
                process.waitUntilReady();
            }
        });
    }

    /// A dead node loses its last replica only after all current replicas of that tablet are complete.
    void runRackLoss() {
        String rack = fetchNodeStatuses().findFirst().orElseThrow().path("rack").asText();
        List<String> lostNames = fetchNodeStatuses()
                .filter(node -> node.path("rack").asText().equals(rack))
                .map(node -> node.path("name").asText())
                .toList();
        checkArgument(
                context.database().getNodeCount() - lostNames.size()
                        >= context.database().getReplicaCount(),
                "Too few nodes would remain without %s",
                lostNames);
        context.report().addCount("lostNodeCount", lostNames.size());
        runUnderLoad("redundancyRestoredSeconds", cluster -> {
            cluster.getNodes().stream()
                    .filter(node -> lostNames.contains(node.getName()))
                    .forEach(LocalProcess::wipeDisk);
            Waits.waitUntil(lostNames + " have no replicas", TIMEOUT, () -> countReplicas(lostNames::contains) == 0);
        });
        context.requireLocalCluster().start();
    }

    /// Adds a node, waits until it has its share, and decommissions the first node.
    void runNodeReplacement() {
        runUnderLoad("replacementSeconds", cluster -> {
            String addedName = cluster.addNode(Map.of()).getName();
            cluster.start();
            double share =
                    (double) countReplicas(_ -> true) / cluster.getNodes().size();
            Waits.waitUntil(
                    addedName + " has its share",
                    TIMEOUT,
                    () -> countReplicas(addedName::equals) >= Math.floor(MIN_BALANCED_SHARE * share));
            String leavingName = cluster.getNodes().getFirst().getName();
            context.database()
                    .getClient()
                    .executeQuery(null, "ALTER SYSTEM DECOMMISSION NODE '%s'".formatted(leavingName));
            Waits.waitUntil(leavingName + " has no replicas", TIMEOUT, () -> countReplicas(leavingName::equals) == 0);
        });
    }

    private void runUnderLoad(String durationName, Consumer<LocalCluster> change) {
        LocalCluster cluster = context.requireLocalCluster();
        BenchReport report = context.report();
        Traffic traffic = context.startTraffic();
        long startNanos;
        try (traffic) {
            traffic.runFor(context.options().getDuration());
            report.addFigure("healthyPushP99Ms", traffic.getPushes().getPercentileMillis(99));
            startNanos = System.nanoTime();
            change.accept(cluster);
            report.addFigure(durationName, Waits.getSecondsSince(startNanos));
        }
        RequestSamples pushes = traffic.getPushes().selectOverlapping(startNanos, Long.MAX_VALUE);
        report.addFigure("pushP99Ms", pushes.getPercentileMillis(99));
        report.addFigure("pushMaxMs", pushes.getPercentileMillis(100));
        report.addCount("retryCount", pushes.getFailureCount());
        report.addCount("failedQueryAttemptCount", traffic.getQueries().getFailureCount());
    }

    private boolean isSafeToStop(LocalProcess process) {
        return "true"
                .equals(context.database()
                        .getClient()
                        .executeQuery(null, "ADMIN CHECK SAFE TO STOP '%s'".formatted(process))
                        .rows()
                        .getFirst()
                        .getFirst());
    }

    private int countReplicas(Predicate<String> includesName) {
        return fetchNodeStatuses()
                .filter(node -> includesName.test(node.path("name").asText()))
                .mapToInt(node -> node.path("replicaCount").asInt())
                .sum();
    }

    private Stream<JsonNode> fetchNodeStatuses() {
        return context.requireLocalCluster().fetchStatus().required("nodes").valueStream();
    }
}
