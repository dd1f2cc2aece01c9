package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.query.engine.QueryConfig;
import io.cinder.query.routing.RoutingConfig;
import io.cinder.query.scan.ScanConfig;
import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScanRoutingTest {
    private static final String TOTALS_QUERY = "SELECT COUNT(*), SUM(id) FROM t";
    private static final String GROUPS_QUERY =
            "SELECT COUNT(*), SUM(s) FROM (SELECT id, SUM(id) AS s FROM t GROUP BY id) g";
    private static final String TOTALS = "4000|7998000";
    private static final int CLUSTER_SIZE = 32;

    /// The groups of all nodes exceed both limits, and those of four nodes neither.
    private static final RoutingConfig SMALL_BUFFER =
            SimulatedQueryCluster.CONFIG.routing().withResultLimits(800, 24_000, 12_000);

    @Test
    void sendsOnlyShadowScansToSlowNodeUntilItKeepsUp() {
        SimulatedQueryCluster cluster = createCluster(1);
        SimulatedProcess slowNode = cluster.processes.get(1);
        slowNode.setMaxWorkerDelay(Duration.ofSeconds(10));
        runTotalsQueries(cluster, 1);
        double firstHedgeCount = cluster.countScanRequests("hedge");
        runTotalsQueries(cluster, 10);
        assertThat(cluster.countScanRequests("shadow")).isEqualTo(10);
        assertThat(cluster.countScanRequests("hedge"))
                .as("only the first query waits")
                .isPositive()
                .isEqualTo(firstHedgeCount);

        slowNode.setMaxWorkerDelay(Duration.ofMillis(1));
        runTotalsQueries(cluster, 10);
        assertThat(cluster.countScanRequests("shadow")).isEqualTo(13);
        assertThat(cluster.tables.getOpenSnapshotCount()).isZero();
    }

    @Test
    void pausesLargeAggregateInsteadOfRepeatingIt() {
        SimulatedQueryCluster cluster = createCluster(1);

        assertThat(cluster.queryRows(GROUPS_QUERY)).containsExactly(TOTALS);
        assertThat(cluster.countScanRequests("split")).isZero();
        assertThat(cluster.countScanRequests("hedge")).isZero();
    }

    @Test
    void completesPausedAggregateWhenNodeStopsAfterAnyPage() {
        for (int frameCount = 1; frameCount < 12; frameCount++) {
            for (Consumer<SimulatedProcess> fault :
                    List.<Consumer<SimulatedProcess>>of(SimulatedProcess::pause, SimulatedProcess::kill)) {
                SimulatedQueryCluster cluster = createCluster(frameCount);
                cluster.injectFaultAfterFrames(frameCount, fault);

                assertThat(cluster.queryRows(GROUPS_QUERY))
                        .as("frameCount=%d", frameCount)
                        .containsExactly(TOTALS);
            }
        }
    }

    private static void runTotalsQueries(SimulatedQueryCluster cluster, int queryCount) {
        for (int index = 0; index < queryCount; index++) {
            assertThat(cluster.queryRows(TOTALS_QUERY)).containsExactly(TOTALS);
        }
    }

    private static SimulatedQueryCluster createCluster(long seed) {
        var cluster = new SimulatedQueryCluster(
                seed,
                new QueryConfig(1 << 26, 1 << 26, new ScanConfig(1 << 20, 100), SMALL_BUFFER),
                Collections.nCopies(CLUSTER_SIZE, 0));
        cluster.tables.createTable(
                "CREATE TABLE t (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS " + CLUSTER_SIZE);
        cluster.tables.loadRows(
                "t", LongStream.range(0, 4_000).mapToObj(List::of).toList());
        return cluster;
    }
}
