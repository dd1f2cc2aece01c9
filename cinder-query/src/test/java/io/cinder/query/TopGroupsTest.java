package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.query.engine.QueryConfig;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/// Each of three nodes has one row of every group. Each test ranks the groups by a column of its own.
class TopGroupsTest {
    private static final int REPLICA_COUNT = 3;
    private static final int GROUP_COUNT = 135_000;
    private static final int RARE_GROUP = 9_000;
    private static final SimulatedQueryCluster CLUSTER = new SimulatedQueryCluster(1, QueryConfig.forHeap(2L << 30));

    @BeforeAll
    static void loadRows() {
        CLUSTER.setTimePerClockRead(Duration.ofMillis(20));
        CLUSTER.tables.createTable("""
                CREATE TABLE t (
                    day DATE, name STRING, skewed INT, uneven INT, refunded INT, spread INT, tied INT, huge BIGINT)
                DUPLICATE KEY (day) PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH (day) BUCKETS 1""");
        for (int node = 0; node < REPLICA_COUNT; node++) {
            List<List<Object>> rows = new ArrayList<>();
            for (long group = 0; group < GROUP_COUNT; group++) {
                rows.add(createRow(node, group));
            }
            CLUSTER.tables.loadRows("t", rows);
        }
    }

    private static List<Object> createRow(int node, long group) {
        long skewed = 1_000_000 / (group + 1);
        long uneven = group < 3 ? 100_000 : Math.max(0, 1_000 - group);
        long spread = group % REPLICA_COUNT == node ? Math.max(50, 100 - group) : 0;
        if (group == RARE_GROUP) {
            uneven = node == 0 ? 299_400 : 400;
            spread = 40;
        }
        long refunded = node == 0 && group == 1 ? -600_000 : skewed;
        long huge = group < 10 ? Long.MAX_VALUE / 2 + group : 1;
        return Arrays.asList(
                LocalDate.ofEpochDay(node),
                group == 0 ? null : "g" + group,
                skewed,
                uneven,
                refunded,
                spread,
                0L,
                huge);
    }

    @Test
    void readsOnlyCandidatesInSecondScan() {
        assertThat(queryTopGroups("skewed")).containsExactly("NULL|3|3000000", "g1|3|1500000", "g2|3|999999");
        assertThat(listGatheredRowCounts("skewed")).hasSize(2).endsWith(9L);
    }

    @Test
    void addsValuesThatReplicasHaveOmitted() {
        assertThat(queryTopGroups("uneven")).containsExactly("g9000|3|300200", "NULL|3|300000", "g1|3|300000");
        assertThat(listGatheredRowCounts("uneven")).hasSize(2).endsWith(12L);
    }

    @Test
    void subtractsNegativeValuesThatReplicasHaveOmitted() {
        assertThat(queryTopGroups("refunded")).containsExactly("NULL|3|3000000", "g2|3|999999", "g3|3|750000");
        assertThat(listGatheredRowCounts("refunded").getLast()).isLessThan(100);
    }

    @Test
    void findsGroupThatEveryReplicaHasOmitted() {
        assertThat(queryTopGroups("spread")).containsExactly("g9000|3|120", "NULL|3|100", "g1|3|99");
        assertThat(listGatheredRowCounts("spread")).hasSize(2).endsWith((long) REPLICA_COUNT * GROUP_COUNT);
    }

    @Test
    void breaksTiesAmongAllGroups() {
        assertThat(queryTopGroups("tied")).containsExactly("NULL|3|0", "g1|3|0", "g10|3|0");
    }

    @Test
    void ranksTotalsBeyondRangeOfLong() {
        assertThat(queryTopGroups("huge")).map(row -> row.substring(0, 3)).containsExactly("g9|", "g8|", "g7|");
    }

    private static List<String> queryTopGroups(String column) {
        return CLUSTER.queryRows(formatQuery(column));
    }

    private static List<Long> listGatheredRowCounts(String column) {
        return CLUSTER.listGatheredRowCounts(formatQuery(column), "t");
    }

    private static String formatQuery(String column) {
        return "SELECT name, COUNT(*), SUM(%s) total FROM t GROUP BY name ORDER BY total DESC, name LIMIT 3"
                .formatted(column);
    }
}
