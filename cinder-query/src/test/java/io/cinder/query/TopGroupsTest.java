package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.Test;

/// Each of three nodes has one row of every group.
class TopGroupsTest {
    private static final int REPLICA_COUNT = 3;
    private static final int GROUP_COUNT = 20_000;
    private static final long ROW_COUNT = (long) REPLICA_COUNT * GROUP_COUNT;
    private static final String QUERY =
            "SELECT name, COUNT(*), SUM(amount) total FROM t GROUP BY name ORDER BY total DESC, name LIMIT 3";

    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    @Test
    void readsOnlyCandidatesInSecondScan() {
        loadRows((_, group) -> 1_000_000 / (group + 1));
        cluster.setTimePerClockRead(Duration.ofMillis(20));

        assertThat(cluster.queryRows(QUERY)).containsExactly("NULL|3|3000000", "g1|3|1500000", "g2|3|999999");
        assertThat(cluster.listGatheredRowCounts(QUERY, "t")).containsExactly(1_500L, 9L);
    }

    @Test
    void addsValuesThatReplicasHaveOmitted() {
        loadRows((node, group) -> {
            if (group == 9_000) {
                return node == 0 ? 299_400 : 400;
            }
            return group < 3 ? 100_000 : Math.max(0, 1_000 - group);
        });

        assertThat(cluster.queryRows(QUERY)).containsExactly("g9000|3|300200", "NULL|3|300000", "g1|3|300000");
        assertThat(cluster.listGatheredRowCounts(QUERY, "t")).containsExactly(1_500L, 12L);
    }

    @Test
    void subtractsNegativeValuesThatReplicasHaveOmitted() {
        loadRows((node, group) -> node == 0 && group == 1 ? -600_000 : 1_000_000 / (group + 1));

        assertThat(cluster.queryRows(QUERY)).containsExactly("NULL|3|3000000", "g2|3|999999", "g3|3|750000");
        assertThat(cluster.listGatheredRowCounts(QUERY, "t").getLast()).isLessThan(100);
    }

    @Test
    void findsGroupThatEveryReplicaHasOmitted() {
        loadRows((node, group) -> {
            if (group == 9_000) {
                return 40;
            }
            return group % REPLICA_COUNT == node ? Math.max(50, 100 - group) : 0;
        });

        assertThat(cluster.queryRows(QUERY)).containsExactly("g9000|3|120", "NULL|3|100", "g1|3|99");
        assertThat(cluster.listGatheredRowCounts(QUERY, "t").getLast()).isEqualTo(ROW_COUNT);
    }

    @Test
    void breaksTiesAmongAllGroups() {
        loadRows((_, _) -> 0);

        assertThat(cluster.queryRows(QUERY)).containsExactly("NULL|3|0", "g1|3|0", "g10|3|0");
    }

    @Test
    void ranksTotalsBeyondRangeOfLong() {
        loadRows((_, group) -> group < 10 ? Long.MAX_VALUE / 2 + group : 1);

        assertThat(cluster.queryRows(QUERY)).map(row -> row.substring(0, 2)).containsExactly("g9", "g8", "g7");
    }

    private void loadRows(LongBinaryOperator computeAmount) {
        cluster.tables.createTable(
                "CREATE TABLE t (day DATE, name STRING, amount BIGINT) DUPLICATE KEY (day) PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH (day) BUCKETS 1");
        List<List<Object>> rows = new ArrayList<>();
        for (int node = 0; node < REPLICA_COUNT; node++) {
            for (int group = 0; group < GROUP_COUNT; group++) {
                rows.add(Arrays.asList(
                        LocalDate.ofEpochDay(node),
                        group == 0 ? null : "g" + group,
                        computeAmount.applyAsLong(node, group)));
            }
        }
        cluster.tables.loadRows("t", rows);
    }
}
