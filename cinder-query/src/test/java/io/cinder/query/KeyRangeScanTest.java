package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// Reads key ranges that start and end anywhere in the blocks and row groups of one tablet.
class KeyRangeScanTest {
    private static final long SEED = 1;
    private static final int ROW_COUNT = 70_000;
    private static final int ROWS_PER_KEY = 7;

    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(SEED, SimulatedQueryCluster.CONFIG);
    private final Random random = new Random(SEED);
    private final List<List<Object>> rows =
            LongStream.range(0, ROW_COUNT).mapToObj(this::generateRow).toList();

    KeyRangeScanTest() {
        cluster.tables.createTable("""
                CREATE TABLE t (k INT, id BIGINT, optional INT, wide DECIMAL(30,0), name STRING)
                DUPLICATE KEY (k, id) DISTRIBUTED BY HASH (id) BUCKETS 1""");
        cluster.tables.shareTablets();
        cluster.tables.loadRows("t", rows);
        // Slow workers make a scan add a task, which shares the tablet.
        cluster.processes.forEach(process -> process.setMaxWorkerDelay(Duration.ofMillis(10)));
    }

    @Test
    void returnsExactlyRowsOfRange() {
        for (int repetition = 0; repetition < 100; repetition++) {
            int startKey = random.nextInt(ROW_COUNT / ROWS_PER_KEY);
            int endKey = startKey + random.nextInt(1 << random.nextInt(12));
            String sql = "SELECT * FROM t WHERE k >= %d AND k < %d ORDER BY id".formatted(startKey, endKey);
            try (QueryResult result =
                    cluster.engine.executeQuery(sql, List.of(), SimulatedQueryCluster.createSession(null))) {
                assertThat(SimulatedQueryCluster.readRows(result))
                        .as(sql)
                        .isEqualTo(rows.subList(startKey * ROWS_PER_KEY, Math.min(ROW_COUNT, endKey * ROWS_PER_KEY)));
            }
        }
    }

    @Test
    void excludesNullsAndBoundsFromRangeThatCoversAllOtherValues() {
        long valueCount = rows.stream().filter(row -> row.get(2) != null).count();

        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE optional >= 0 AND k >= 0"))
                .containsExactly(Long.toString(valueCount));
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE id > 0 AND id < " + (ROW_COUNT - 1)))
                .containsExactly(Integer.toString(ROW_COUNT - 2));
    }

    @Test
    void groupsStringsThatDifferInOneByteOrInLength() {
        Map<Object, Long> expected = rows.stream().collect(Collectors.groupingBy(List::getLast, Collectors.counting()));
        assertThat(cluster.queryRows("SELECT name, COUNT(*) FROM t GROUP BY name"))
                .containsExactlyInAnyOrderElementsOf(expected.entrySet().stream()
                        .map(group -> group.getKey() + "|" + group.getValue())
                        .toList());
    }

    private List<Object> generateRow(long id) {
        char[] name = new char[random.nextInt(20)];
        if (name.length > 0) {
            name[random.nextInt(name.length)] = (char) random.nextInt(3);
        }
        Long optional = id % 3000 < 1000 && random.nextBoolean() ? null : (Long) random.nextLong(1000);
        return Arrays.asList(
                id / ROWS_PER_KEY, id, optional, new BigDecimal(new BigInteger(90, random)), new String(name));
    }
}
