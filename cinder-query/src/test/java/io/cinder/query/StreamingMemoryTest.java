package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.query.engine.QueryConfig;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Queries that need to hold few rows succeed although their input exceeds the memory of a query.
class StreamingMemoryTest {
    private static final int ROW_COUNT = 400_000;

    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, QueryConfig.forHeap(64 << 20));

    StreamingMemoryTest() {
        createTable("sales", ROW_COUNT);
        createTable("refunds", 3);
    }

    @Test
    void countsRowsWithoutReadingColumns() {
        assertThat(cluster.queryRows("EXPLAIN SELECT COUNT(*) FROM sales").getLast())
                .contains("TabletScan columns=[] ");
    }

    @Test
    void startsInputsOfUnionOneAfterAnother() {
        String union = joinTexts(24, "SELECT id, id + %d n FROM sales WHERE id < 60000", " UNION ALL ");
        assertThat(cluster.queryRows("SELECT COUNT(id), MAX(n) FROM (%s) x".formatted(union)))
                .containsExactly("1440000|60022");
    }

    @Test
    void chargesOneResultForAllConditions() {
        for (String condition : List.of(
                "id NOT IN (%s)".formatted(joinTexts(500, "%d", ", ")), joinTexts(500, "id + 0 <> %d", " AND "))) {
            assertThat(cluster.queryRows("SELECT COUNT(*) FROM sales WHERE id < 5000 AND " + condition))
                    .containsExactly("4500");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM refunds WHERE id IN (SELECT id FROM sales)",
                "SELECT id FROM sales WHERE id + 0 < 3 AND id IN (SELECT id FROM sales)",
                "SELECT id FROM sales r WHERE id + 0 < 3 AND EXISTS (SELECT 1 FROM sales s WHERE s.id = r.id)",
                "SELECT id FROM sales WHERE id + 0 < 3 AND id NOT IN (SELECT id + 3 FROM sales)",
                "SELECT (SELECT MAX(s.id) FROM sales s WHERE s.id = r.id) FROM sales r WHERE id + 0 < 3",
                "SELECT id FROM refunds r WHERE EXISTS (SELECT 1 FROM sales s WHERE s.id = r.id)",
                "SELECT id FROM refunds WHERE id NOT IN (SELECT id + 3 FROM sales)",
                "SELECT (SELECT MAX(s.id) FROM sales s WHERE s.id = r.id) FROM refunds r",
                "SELECT (SELECT s.id FROM sales s WHERE s.id = r.id) + (SELECT COUNT(*) - 1 FROM sales s WHERE s.id = r.id + 1) FROM refunds r"
            })
    void groupsSubqueryOnlyForKeysOfSmallOuterInput(String sql) {
        assertThat(cluster.queryRows(sql)).containsExactlyInAnyOrder("0", "1", "2");
    }

    @Test
    void streamsLargeInputThatIsJoinedWithGroups() {
        assertThat(cluster.queryRows("""
                SELECT COUNT(*) FROM (SELECT id FROM sales UNION ALL SELECT 0) x
                WHERE id % 1000 IN (SELECT id FROM refunds) OR id IN (SELECT id + 399990 FROM refunds)
                """)).containsExactly("1204");
    }

    private void createTable(String name, long rowCount) {
        cluster.tables.createTable("CREATE TABLE %s (id BIGINT) DISTRIBUTED BY HASH (id) BUCKETS 4".formatted(name));
        cluster.tables.loadRows(
                name, LongStream.range(0, rowCount).mapToObj(List::of).toList());
    }

    private static String joinTexts(int count, String template, String separator) {
        return IntStream.range(0, count).mapToObj(template::formatted).collect(Collectors.joining(separator));
    }
}
