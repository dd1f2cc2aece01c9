package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.query.engine.QueryConfig;
import io.cinder.sql.planner.SessionValues;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryEngineTest {
    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, QueryConfig.forHeap(32 << 20));
    private final QuerySession session = SimulatedQueryCluster.createSession(null);

    QueryEngineTest() {
        cluster.tables.createTable(
                "CREATE TABLE t (value INT NOT NULL, day DATE) DUPLICATE KEY (value) PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH (value) BUCKETS 4");
        loadRange(0, 300);
    }

    @Test
    void usesNewLiteralsWithCachedPlan() {
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE value < 10")).containsExactly("10");
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE value < 20.5"))
                .containsExactly("21");
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM DB.T WHERE value < ?", session, "5"))
                .containsExactly("5");
    }

    @Test
    void plansAgainWhenTableWasReplaced() {
        assertThat(cluster.queryRows("SELECT * FROM t")).hasSize(300);
        cluster.tables.createTable(
                "CREATE TABLE t (name STRING) DUPLICATE KEY (name) DISTRIBUTED BY HASH (name) BUCKETS 1");
        cluster.tables.loadRows("t", List.of(List.of("new")));
        assertThat(cluster.queryRows("SELECT * FROM t")).containsExactly("new");
    }

    @Test
    void prunesPartitionsAndBuckets() {
        assertThat(cluster.queryRows("EXPLAIN SELECT * FROM t").getFirst()).endsWith("tablets=12");
        assertThat(cluster.queryRows("EXPLAIN SELECT * FROM t WHERE day >= '2027-01-02'")
                        .getFirst())
                .endsWith("tablets=8");
        assertThat(cluster.queryRows("EXPLAIN SELECT * FROM t WHERE day = '2027-01-02' AND value = 4")
                        .getFirst())
                .endsWith("tablets=1");
    }

    @Test
    void namesColumnsBySourceTextAndKeepsTypesOfEmptyResult() {
        try (QueryResult result = cluster.engine.executeQuery(
                "SELECT day, sum( value ), 1 AS 'one' FROM t WHERE value IS NULL AND value = ? GROUP BY 1 LIMIT 0",
                List.of(1L),
                session)) {
            assertThat(result.getColumns())
                    .extracting(column -> column.name() + ":" + column.type())
                    .containsExactly("day:DATE", "sum( value ):BIGINT", "one:INT");
        }
    }

    @Test
    void keepsOneSketchPerGroupBesideDistinctAggregate() {
        loadRange(300, 4_000);
        String calls =
                "PERCENTILE_APPROX(value % 3, 0.5), APPROX_COUNT_DISTINCT(value % 5), COUNT(*), MAX_BY(value, -value)";

        assertThat(cluster.queryRows("SELECT COUNT(DISTINCT CONCAT('a', value)), " + calls + " FROM t"))
                .containsExactly("4000|1.0|5|4000|0");
        assertThat(cluster.queryRows("SELECT value % 2, COUNT(DISTINCT value), " + calls + " FROM t GROUP BY 1"))
                .containsExactlyInAnyOrder("0|2000|1.0|5|2000|0", "1|2000|1.0|5|2000|1");
        assertThat(cluster.queryRows("SELECT COUNT(DISTINCT value), " + calls + " FROM t WHERE value < 0"))
                .containsExactly("0|NULL|0|0|NULL");
    }

    @Test
    void prefersColumnToAliasInGroupBy() {
        assertThat(cluster.queryRows("SELECT value % 2 AS value FROM t WHERE value < 4 GROUP BY value"))
                .hasSize(4);
        assertThat(
                        cluster.queryRows(
                                "SELECT MONTH(day) AS day, SUM(value) AS value FROM t GROUP BY MONTH(day) HAVING SUM(value) > 0 ORDER BY value"))
                .containsExactly("1|44850");
    }

    @Test
    void returnsTransactionOfEachRowBeforeAndAfterMerge() throws IOException {
        TransactionId transactionId = loadRange(1000, 1005);
        String sql = "SELECT COUNT(*), MIN(value) FROM t WHERE _txn_id = " + transactionId;
        assertThat(cluster.queryRows(sql)).containsExactly("5|1000");
        cluster.tables.mergeSegments();
        assertThat(cluster.queryRows(sql)).containsExactly("5|1000");
    }

    @Test
    void readsKeyRangeAcrossBlocksAndRowGroups() throws IOException {
        cluster.tables.createTable(
                "CREATE TABLE big (name STRING, id INT) DUPLICATE KEY (name) DISTRIBUTED BY HASH (id) BUCKETS 1");
        for (int load = 0; load < 2; load++) {
            cluster.tables.loadRows(
                    "big",
                    LongStream.range(100_000, 150_000)
                            .mapToObj(id -> List.of("n" + id, id))
                            .toList());
        }
        cluster.tables.mergeSegments();
        assertThat(cluster.queryRows("SELECT COUNT(*), MAX(id) FROM big WHERE name > 'n120000' AND id <= 140000"))
                .containsExactly("40000|140000");
        assertThat(cluster.queryRows("SELECT name FROM big ORDER BY id DESC LIMIT 1, 2"))
                .containsExactly("n149999", "n149998");
    }

    @Test
    void checksAccessToSubqueryTableWhenPlanIsCached() {
        String sql = "SELECT (SELECT MAX(value) FROM t)";
        assertThat(cluster.queryRows(sql)).containsExactly("299");
        assertThatThrownBy(() -> cluster.queryRows(sql, createUnprivilegedSession()))
                .hasMessage("db.t");
    }

    @Test
    void revealsNoTableOrColumnWithoutPrivilege() {
        QuerySession restricted = createUnprivilegedSession();
        for (String sql : List.of(
                "SELECT missing FROM t",
                "SELECT * FROM db.t GROUP BY day",
                "WITH t AS (SELECT missing FROM t) SELECT 1 FROM t",
                "SELECT EXISTS (SELECT missing FROM t)")) {
            assertThatThrownBy(() -> cluster.queryRows(sql, restricted)).as(sql).hasMessage("db.t");
        }
        assertThatThrownBy(() -> cluster.queryRows("SELECT 1 FROM missing", restricted))
                .hasMessage("db.missing");
        assertThat(cluster.queryRows("WITH t AS (SELECT 1 AS one) SELECT * FROM t", restricted))
                .containsExactly("1");
    }

    @Test
    void omitsTransactionColumnFromStar() {
        assertThat(cluster.queryRows("SELECT * FROM t WHERE _txn_id > 0 ORDER BY _txn_id, 1 LIMIT 1"))
                .containsExactly("0|2027-01-01");
        assertThat(cluster.queryRows("SELECT * FROM (SELECT _txn_id, t.* FROM t) x WHERE value = 0"))
                .containsExactly("101|0|2027-01-01");
        assertThat(cluster.queryRows("SELECT * FROM t a JOIN t b USING (value) WHERE a._txn_id > 0 AND a.value = 0"))
                .containsExactly("0|2027-01-01|2027-01-01");
        assertThatThrownBy(() -> cluster.queryRows("SELECT a._txn_id FROM t a NATURAL JOIN t b"))
                .hasMessageContaining("NATURAL");
    }

    @Test
    void failsOnInvalidConstantOnlyIfItsBranchIsTaken() {
        String sql =
                "SELECT SUM(CASE WHEN value < %d THEN CAST('x' AS INT) + (9223372036854775807 + 1) ELSE 1 END) FROM t";
        assertThat(cluster.queryRows(sql.formatted(0))).containsExactly("300");
        assertThatThrownBy(() -> cluster.queryRows(sql.formatted(1))).hasMessageContaining("value='x'");
        assertThatThrownBy(() -> cluster.queryRows("SELECT 1 FROM t WHERE value < 0 AND day = 'x'"))
                .hasMessageContaining("value='x'");
    }

    @Test
    void computesVarianceOfValuesWithLargeMean() {
        String sql =
                "SELECT VARIANCE(value + 1000000000000), STDDEV(value * 0.5), VAR_SAMP(value) FROM t WHERE value < ?";
        assertThat(cluster.queryRows(sql, session, 7L)).containsExactly("4.0|1.0|" + 28.0 / 6);
        assertThat(cluster.queryRows(sql, session, 1L)).containsExactly("0.0|0.0|NULL");
        assertThat(cluster.queryRows(sql, session, 0L)).containsExactly("NULL|NULL|NULL");
        assertThatThrownBy(() -> cluster.queryRows("SELECT STDDEV(value / 2) FROM t"))
                .hasMessageContaining("type=DOUBLE");
        assertThatThrownBy(() -> cluster.queryRows("SELECT STDDEV(value) OVER () FROM t"))
                .hasMessageContaining("OVER");
    }

    @Test
    void returnsEachGroupOnceAfterParallelMerge() {
        var large = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);
        large.tables.createTable("CREATE TABLE big (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 8");
        large.tables.loadRows(
                "big", LongStream.range(0, 90_000).mapToObj(List::of).toList());
        for (String key : List.of("k", "CONCAT(k)", "CAST(k AS DECIMAL(30, 2)), CONCAT(k % 7)", "LPAD(k, 300, 'x')")) {
            assertThat(large.queryRows("SELECT COUNT(*), MIN(n), MAX(n), SUM(s) FROM (SELECT COUNT(*) n, SUM(id) s "
                            + "FROM (SELECT id, NULLIF(id % 30000, 0) k FROM big) x GROUP BY " + key + ") y"))
                    .as(key)
                    .containsExactly("30000|3|3|4049955000");
        }
    }

    @Test
    void prefersColumnToAliasInAggregateOfOrderBy() {
        for (String key : List.of("SUM(value)", "MAX(value) + COUNT(*)", "value")) {
            assertThat(cluster.queryRows(
                            "SELECT SUM(value) AS value FROM t GROUP BY day ORDER BY %s DESC LIMIT 1".formatted(key)))
                    .as(key)
                    .containsExactly("15050");
        }
    }

    @Test
    void refusesBatchOfHugeStrings() {
        assertThatThrownBy(() -> cluster.queryRows(
                        "SELECT MAX(LENGTH(LPAD(a.value, 1000000, 'x'))) FROM t a, t b WHERE b.value = 0"))
                .hasMessageContaining("maxQueryMemoryBytes");
    }

    @Test
    void refusesSubqueriesThatExpandExponentially() {
        String sql = "SELECT value + value AS value FROM (".repeat(40) + "SELECT value FROM t" + ") s".repeat(40);
        assertThatThrownBy(() -> cluster.queryRows(sql)).hasMessageContaining("maxNodeCount");
    }

    @Test
    void waitsWhileOtherQueriesHoldAllPermits() {
        List<QueryResult> running = Stream.generate(() -> cluster.engine.executeQuery("SELECT 1", List.of(), session))
                .limit(3)
                .toList();
        QuerySession cancelled = SimulatedQueryCluster.createSession(null);
        cancelled.cancellation().cancel();
        assertThatThrownBy(() -> cluster.engine.executeQuery("SELECT 1", List.of(), cancelled))
                .hasMessageContaining("cancelled");
        running.getFirst().close();
        assertThat(cluster.queryRows("SELECT 1")).containsExactly("1");
    }

    @Test
    void acceptsNumberAsCondition() {
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE 1")).containsExactly("300");
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE 0")).containsExactly("0");
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE 1 AND value < 5"))
                .containsExactly("5");
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t WHERE value % 3 HAVING COUNT(*)"))
                .containsExactly("200");
        assertThat(cluster.queryRows("SELECT COUNT(*) FROM t a JOIN t b ON 1 WHERE a.value"))
                .containsExactly("89700");
    }

    @Test
    void advisesAnExportOnlyForAJoinThatExceedsTheLimit() {
        String pairs = "(SELECT a.value x, b.value y, a.day, b.day z FROM t a, t b LIMIT 1000000)";
        assertThatThrownBy(
                        () -> cluster.queryRows("SELECT * FROM %1$s l FULL JOIN %1$s r USING (x, y)".formatted(pairs)))
                .hasMessageContainingAll("maxQueryMemoryBytes", "INSERT INTO FILES");
        assertThatThrownBy(() -> cluster.queryRows("SELECT * FROM t a, t b ORDER BY 1"))
                .hasMessageContaining("maxQueryMemoryBytes")
                .hasMessageNotContaining("join");
    }

    @Test
    void releasesMemoryAfterQueryExceedsLimit() {
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> cluster.queryRows("SELECT * FROM t a, t b ORDER BY 1"))
                    .hasMessageContaining("maxQueryMemoryBytes");
        }
        assertThat(cluster.queryRows("SELECT * FROM t ORDER BY 1")).hasSize(300);
    }

    @Test
    void stopsWhenCancelledOrTimedOut() {
        try (QueryResult result = cluster.engine.executeQuery("SELECT * FROM t a, t b", List.of(), session)) {
            assertThat(result.readBatch()).isNotNull();
            cluster.simulation.runFor(session.timeout());
            assertThatThrownBy(result::readBatch).hasMessageContaining("timeoutMillis");
            session.cancellation().cancel();
            assertThatThrownBy(result::readBatch).hasMessageContaining("cancelled");
        }
    }

    @Test
    void namesCauseOfInvalidQuery() {
        assertThatThrownBy(() -> cluster.queryRows("SELECT * FROM missing"))
                .hasMessageContaining("'missing' not found");
        assertThatThrownBy(() -> cluster.queryRows("SELECT 1\nFROM t t t")).hasMessageContaining("line 2, column 10");
        assertThatThrownBy(() -> cluster.queryRows("SELECT (SELECT value FROM t)"))
                .hasMessageContaining("more than one row");
        assertThatThrownBy(() -> cluster.queryRows("SELECT 1 = ALL (SELECT value FROM t)"))
                .hasMessageContaining("not supported");
    }

    private QuerySession createUnprivilegedSession() {
        return new QuerySession(
                "db",
                "guest",
                ZoneOffset.UTC,
                null,
                session.timeout(),
                (database, table, _) -> {
                    throw new CinderException(ErrorCode.ACCESS_DENIED, database + "." + table);
                },
                SessionValues.NONE,
                new QueryCancellation(),
                false,
                Set.of(),
                null);
    }

    private TransactionId loadRange(long start, long end) {
        return cluster.tables.loadRows(
                "t",
                LongStream.range(start, end)
                        .mapToObj(
                                value -> List.of(value, LocalDate.of(2027, 1, 1).plusDays(value % 3)))
                        .toList());
    }
}
