package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Dashboards read one of a view's 16 tablets, at 20 queries a second on each node. The latency is that of the scan.
class LookupTailTest {
    private static final int NODE_COUNT = Integer.getInteger("cinder.nodeCount", 64);
    private static final int TABLET_COUNT = NODE_COUNT / 15;
    private static final Duration RUN_TIME = Duration.ofSeconds(Integer.getInteger("cinder.seconds", 20));

    private final CostedQueryCluster cluster =
            new CostedQueryCluster(Long.getLong("cinder.seed", 1), NODE_COUNT, Duration.ofMillis(NODE_COUNT), _ -> 1);

    @Test
    void spreadsTabletOverItsReplicas() {
        // One replica has time for 2,000 queries a second.
        cluster.offerLookups(1, 3_000);

        assertThat(measureP99(Duration.ofSeconds(2))).isLessThan(Duration.ofMillis(20));
    }

    @Test
    void avoidsPausedAndKilledNode() {
        cluster.offerLookups(TABLET_COUNT, 20 * NODE_COUNT);
        cluster.simulation.schedule(Duration.ofSeconds(1), () -> {
            selectReplica(0).process.pause();
            selectReplica(2).process.kill();
        });

        assertThat(measureP99(RUN_TIME)).isLessThan(Duration.ofMillis(20));
    }

    /// Such a node answers its probes in time, so no suspicion lasts.
    @Test
    void avoidsNodesThatStallBriefly() {
        cluster.offerLookups(TABLET_COUNT, 20 * NODE_COUNT);
        for (int tabletIndex = 0; tabletIndex < TABLET_COUNT; tabletIndex += 4) {
            stallRepeatedly(selectReplica(tabletIndex).process);
        }

        assertThat(measureP99(RUN_TIME)).isLessThan(Duration.ofMillis(20));
    }

    private CostedQueryCluster.Node selectReplica(int tabletIndex) {
        CostedQueryCluster.Node node = cluster.nodes.get(
                cluster.targets.get(tabletIndex).nodeIds().getFirst().value());
        node.isReceiving = false;
        return node;
    }

    private void stallRepeatedly(SimulatedProcess process) {
        process.pause();
        cluster.simulation.schedule(Duration.ofMillis(80), process::resume);
        cluster.simulation.schedule(Duration.ofMillis(100), () -> stallRepeatedly(process));
    }

    /// Returns that of the second half.
    private Duration measureP99(Duration runTime) {
        cluster.simulation.runFor(runTime);
        assertThat(cluster.outcomes).allMatch(outcome -> outcome.error() == null);
        List<Duration> latencies = cluster.outcomes.stream()
                .filter(outcome -> outcome.startNanos() > runTime.toNanos() / 2)
                .map(CostedQueryCluster.Outcome::getLatency)
                .sorted()
                .toList();
        return latencies.get(latencies.size() * 99 / 100);
    }
}
