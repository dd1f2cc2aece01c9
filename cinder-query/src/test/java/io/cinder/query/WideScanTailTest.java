package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.testkit.SimulatedProcess;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/// Lookups read one tablet per node, beside dashboards, on hosts that all stall at random. Some stall far longer.
class WideScanTailTest {
    private static final int NODE_COUNT = Integer.getInteger("cinder.nodeCount", 80);
    private static final Duration RUN_TIME = Duration.ofSeconds(Integer.getInteger("cinder.seconds", 20));
    private static final double MEDIAN_STALL_MILLIS = 40;
    private static final String USER = "support";

    private final CostedQueryCluster cluster = new CostedQueryCluster(
            Long.getLong("cinder.seed", 1), NODE_COUNT, Duration.ofMillis(4L * NODE_COUNT), _ -> 1);

    @Test
    void waitsNeitherForSlowNodesNorForLastAnswers() {
        startStalls();
        cluster.offerLookups(NODE_COUNT, 20 * NODE_COUNT);
        cluster.offerQueries(USER, 20);

        cluster.simulation.runFor(RUN_TIME);

        List<Duration> latencies = listLatencies(USER);
        if (Boolean.getBoolean("cinder.benchmark")) {
            printResults();
        }
        assertThat(latencies).hasSizeGreaterThan(200);
        assertThat(getPercentile(latencies, 50)).isLessThan(Duration.ofMillis(260));
        assertThat(getPercentile(latencies, 99)).isLessThan(Duration.ofMillis(800));
        Map<String, Double> rates = computeRequestRates();
        assertThat(rates.getOrDefault("shadow", 0.0)).isLessThan(rates.get("first") / 30);
        assertThat(rates.get("hedge")).isLessThan(rates.get("first") / 6);
    }

    /// The mean stalls of the nodes have a log-normal distribution, as their task delays had on 240 machines.
    private void startStalls() {
        Map<NodeId, Integer> percentByNode = new HashMap<>();
        for (int index = 0; index < NODE_COUNT; index++) {
            double slowdown =
                    StrictMath.exp(0.5 * cluster.simulation.getRandom().nextGaussian());
            if (slowdown >= 1.5) {
                percentByNode.put(new NodeId(index), (int) (100 * slowdown));
            }
            stallRepeatedly(cluster.nodes.get(index).process, MEDIAN_STALL_MILLIS * slowdown);
        }
        var slowNodes = new SlowNodes(percentByNode, Map.of(), 10_000);
        cluster.nodes.forEach(node -> node.peerHealth.setSlowNodes(slowNodes));
    }

    private void stallRepeatedly(SimulatedProcess process, double meanMillis) {
        RandomGenerator random = cluster.simulation.getRandom();
        Duration stall = Duration.ofNanos((long) (1e6 * meanMillis * StrictMath.exp(random.nextGaussian() - 0.5)));
        process.pause();
        cluster.simulation.schedule(stall, process::resume);
        cluster.simulation.schedule(
                stall.plusMillis(random.nextInt(1, 120)), () -> stallRepeatedly(process, meanMillis));
    }

    private void printResults() {
        for (String user : List.of(USER, "dashboard")) {
            List<Duration> latencies = listLatencies(user);
            System.out.printf(
                    "%s: count=%d p50=%d p99=%d%n",
                    user,
                    latencies.size(),
                    getPercentile(latencies, 50).toMillis(),
                    getPercentile(latencies, 99).toMillis());
        }
        System.out.println("Requests per second: " + computeRequestRates());
    }

    private Map<String, Double> computeRequestRates() {
        Map<String, Double> countsByReason = new TreeMap<>();
        cluster.nodes.stream()
                .flatMap(node -> node.registry.scrape("cinder_query_scan_requests"::equals).stream())
                .flatMap(metric -> ((CounterSnapshot) metric).getDataPoints().stream())
                .forEach(point -> countsByReason.merge(
                        point.getLabels().get("reason"), point.getValue() / RUN_TIME.toSeconds(), Double::sum));
        return countsByReason;
    }

    private List<Duration> listLatencies(String user) {
        return cluster.outcomes.stream()
                .filter(outcome -> outcome.user().equals(user) && outcome.error() == null)
                .filter(outcome -> outcome.startNanos() > RUN_TIME.toNanos() / 4)
                .map(CostedQueryCluster.Outcome::getLatency)
                .sorted()
                .toList();
    }

    private static Duration getPercentile(List<Duration> sortedLatencies, int percent) {
        return sortedLatencies.get(sortedLatencies.size() * percent / 100);
    }
}
