package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PruningTest {
    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DATETIME(6) | date_trunc('day', ts) = '2027-01-02' | 1 | 24
            DATETIME(0) | date_trunc(ts, 'day') IN ('2027-01-02', '2027-01-09') | 2 | 48
            DATETIME(0) | date_trunc('hour', ts) = '2027-01-02 23:00:00' | 1 | 1
            DATETIME(0) | date_trunc('week', ts) <= '2027-01-04' | 10 | 240
            DATETIME(0) | date_trunc('week', ts) BETWEEN '0000-01-01' AND '9999-12-31' | 12 | 288
            DATETIME(0) | date_trunc('day', ts) <> '2027-01-02' | 12 | 264
            DATE | date_trunc('week', ts) = '2027-01-04' | 7 | 168
            DATE | ts < '2027-01-02' OR ts >= '2027-01-12' | 2 | 48
            DATE | ts < '0000-01-01' | 0 | 0
            DATE | ts < '2027-01-02 00:00:01' | 2 | 48
            DATETIME(0) | (ts >= '2027-01-02' AND ts < '2027-01-03') OR DATE(ts) = '2027-01-09' | 2 | 48
            DATETIME(0) | ts < '2027-01-02 01:00:00' OR ts > '2027-01-02 23:00:00' | 12 | 266
            DATETIME(0) | ts < '2027-01-02' OR id = 100 | 12 | 25
            """)
    void prunesPartitions(String type, String condition, int tabletCount, String rowCount) {
        cluster.tables.createTable(
                "CREATE TABLE t (ts %s, id INT) DUPLICATE KEY (ts) PARTITION BY date_trunc('day', ts) DISTRIBUTED BY HASH (id) BUCKETS 1"
                        .formatted(type));
        cluster.tables.loadRows(
                "t",
                LongStream.range(0, 12 * 24)
                        .mapToObj(id -> {
                            LocalDateTime time =
                                    LocalDateTime.of(2027, 1, 1, 0, 59, 59).plusHours(id);
                            return List.<Object>of(type.equals("DATE") ? time.toLocalDate() : time, id);
                        })
                        .toList());

        assertScan(condition, tabletCount, rowCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            id = 1.7E1 | 1 | 1
            id = CAST(17 AS DOUBLE) | 1 | 1
            id = '17' | 1 | 1
            id = 17.0 | 1 | 1
            id < 1.75E1 | 4 | 18
            id = CAST(9007199254740992 AS DOUBLE) | 4 | 1
            """)
    void prunesBucketsForEveryParameterType(String condition, int tabletCount, String rowCount) {
        cluster.tables.createTable("CREATE TABLE t (id BIGINT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 4");
        cluster.tables.loadRows(
                "t",
                LongStream.concat(LongStream.range(0, 100), LongStream.of((1L << 53) + 1))
                        .mapToObj(List::of)
                        .toList());

        assertScan(condition, tabletCount, rowCount);
    }

    private void assertScan(String condition, int tabletCount, String rowCount) {
        assertThat(cluster.queryRows("EXPLAIN SELECT * FROM t WHERE " + condition)
                        .getFirst())
                .endsWith("tablets=" + tabletCount);
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE " + condition))
                .containsExactly(rowCount);
    }
}
