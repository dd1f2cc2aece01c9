package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.query.engine.QueryConfig;
import io.cinder.query.routing.RoutingConfig;
import io.cinder.query.scan.ScanConfig;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScanFaultTest {
    private static final String TOTALS_QUERY = "SELECT COUNT(*), SUM(id) FROM t";
    private static final String TOTALS = "1000|499500";
    private static final QueryConfig SMALL_PAGES =
            new QueryConfig(1 << 24, 1 << 24, new ScanConfig(1 << 20, 100, 100), RoutingConfig.DEFAULT);

    @Test
    void answersWhenOneNodeIsPausedAndAnotherIsKilled() {
        SimulatedQueryCluster cluster = createCluster(1);
        cluster.processes.get(1).pause();
        cluster.processes.get(2).kill();
        assertThat(cluster.queryRows(TOTALS_QUERY)).containsExactly(TOTALS);
        assertThat(cluster.queryRows("SELECT id FROM t")).hasSize(1000).doesNotHaveDuplicates();
    }

    @Test
    void countsEachTabletOnceWhenHedgesRaceWithOriginals() {
        for (int seed = 0; seed < 30; seed++) {
            SimulatedQueryCluster cluster = createCluster(seed);
            cluster.processes.forEach(process -> process.setMaxWorkerDelay(
                    Duration.ofMillis(1L << cluster.simulation.getRandom().nextInt(12))));
            assertThat(cluster.queryRows("SELECT id FROM t"))
                    .as("seed=%d", seed)
                    .hasSize(1000)
                    .doesNotHaveDuplicates();
            for (int repetition = 0; repetition < 10; repetition++) {
                assertThat(cluster.queryRows(TOTALS_QUERY)).as("seed=%d", seed).containsExactly(TOTALS);
            }
        }
    }

    @Test
    void failsWithoutFallbackWhenFixedReplicaIsDown() {
        SimulatedQueryCluster cluster = createCluster(1);
        assertThat(cluster.queryRows(TOTALS_QUERY, SimulatedQueryCluster.createSession(2)))
                .containsExactly(TOTALS);
        cluster.processes.get(1).kill();
        assertThatThrownBy(() -> cluster.queryRows(TOTALS_QUERY, SimulatedQueryCluster.createSession(2)))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNREACHABLE));
    }

    @Test
    void releasesSnapshotsWhenResultIsClosedEarly() {
        SimulatedQueryCluster cluster = createCluster(1);
        try (QueryResult result =
                cluster.engine.executeQuery("SELECT id FROM t", List.of(), SimulatedQueryCluster.createSession(null))) {
            result.readBatch();
            assertThat(cluster.tables.getOpenSnapshotCount()).isPositive();
        }
        assertThat(cluster.tables.getOpenSnapshotCount()).isZero();
    }

    private static SimulatedQueryCluster createCluster(long seed) {
        var cluster = new SimulatedQueryCluster(seed, SMALL_PAGES);
        cluster.tables.createTable("CREATE TABLE t (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 16");
        cluster.tables.loadRows(
                "t", LongStream.range(0, 1000).mapToObj(List::of).toList());
        return cluster;
    }
}
