package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.testkit.SimulatedProcess;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScanRoutingTest {
    private static final String TOTALS_QUERY = "SELECT COUNT(*), SUM(id) FROM t";
    private static final String TOTALS = "4000|7998000";

    @Test
    void sendsOnlyShadowScansToSlowNodeUntilItKeepsUp() {
        SimulatedQueryCluster cluster = createCluster();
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

    /// The user in a request names the queue and the backlog of its scan.
    @Test
    void queuesScanOfOneTabletApartFromWideScanOfSameText() {
        SimulatedQueryCluster cluster = createCluster();
        Set<Boolean> isNarrow = new HashSet<>();
        cluster.simulation.getNetwork().setFrameFilter(frame -> {
            String text = StandardCharsets.ISO_8859_1
                    .decode(ByteBuffer.wrap(frame.bytes()))
                    .toString();
            if (text.contains("root")) {
                isNarrow.add(text.contains("root (narrow)"));
            }
            return true;
        });

        for (int round = 0; round < 3; round++) {
            isNarrow.clear();
            for (int id = 0; id < 10; id++) {
                assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE id IN (%d)".formatted(id)))
                        .containsExactly("1");
            }
            assertThat(isNarrow).containsExactly(true);
            isNarrow.clear();
            assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE id IN (1, 2, 3, 4, 5, 6)"))
                    .containsExactly("6");
            assertThat(isNarrow).containsExactly(false);
        }
    }

    private static void runTotalsQueries(SimulatedQueryCluster cluster, int queryCount) {
        for (int index = 0; index < queryCount; index++) {
            assertThat(cluster.queryRows(TOTALS_QUERY)).containsExactly(TOTALS);
        }
    }

    private static SimulatedQueryCluster createCluster() {
        var cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);
        cluster.tables.createTable("CREATE TABLE t (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 16");
        cluster.tables.loadRows(
                "t", LongStream.range(0, 4_000).mapToObj(List::of).toList());
        return cluster;
    }
}
