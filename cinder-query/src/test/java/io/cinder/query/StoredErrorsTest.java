package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The queries of an `INSERT` whose first column is exact. `id - large` is 4, but 0 in floating point.
class StoredErrorsTest {
    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    StoredErrorsTest() {
        cluster.tables.createTable(
                "CREATE TABLE t (id BIGINT, large DOUBLE, one INT, million INT) DISTRIBUTED BY HASH (id) BUCKETS 2");
        cluster.tables.loadRows("t", List.of(List.of((1L << 60) + 4, 0x1p60, 1L, 1_000_000L)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ROUND((id - large) / %s) FROM t",
                "SELECT ROUND(IFNULL(id - large, 0) / %s) FROM t",
                "SELECT ROUND((id - large) * (1e6 / %s) / 1e6) FROM t",
                "SELECT MAX(ROUND(ABS(id - large) / %s)) FROM t",
                "SELECT ROUND(MIN(id - large) / MAX(%s)) FROM t",
                "SELECT ROUND(AVG(id - large) / MAX(%s)) FROM t GROUP BY id ORDER BY COUNT(*) DESC LIMIT 1",
                "SELECT ROUND((SUM(large) - MAX(id)) / MAX(%s)) FROM t",
                "SELECT ROUND(SUM(n) / MAX(d)) FROM (SELECT large n, %s d FROM t UNION ALL SELECT -id, 0 FROM t) x",
                "SELECT ROUND(MAX(n) / MAX(d)) FROM (SELECT id - large n, %s d FROM t UNION ALL SELECT 0, 0) x",
                "SELECT ROUND(n / d) FROM (SELECT DISTINCT id - large n, %s d FROM t) x",
                "SELECT ROUND(n / %s) FROM t JOIN (SELECT id, id - large n FROM t LIMIT 5) x ON x.id = t.id",
                "SELECT ROUND((SELECT id - large FROM t) / %s) FROM t"
            })
    void refusesQuotientOnlyIfItsDivisorLeavesTheErrorVisible(String sql) {
        assertThatThrownBy(() -> queryStoredRows(sql.formatted("one"))).hasMessageContaining("too few digits");
        assertThat(queryStoredRows(sql.formatted("million"))).containsExactly("0.0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SQRT(id - large)",
                "SQRT(MAX(id - large))",
                "ROUND(POWER(IF(id > 0, id - large, 0), 2))",
                "ROUND(EXP(id - large))",
                "ROUND(LN(id - large))",
                "ROUND(8 / (id - large))",
                "ROUND(CAST(large AS BIGINT) / one)",
                "SQRT((SELECT id - large FROM t UNION SELECT id - large FROM t))"
            })
    void refusesFunctionOfInexactOperand(String value) {
        assertThatThrownBy(() -> queryStoredRows("SELECT %s FROM t".formatted(value)))
                .hasMessageContaining("too few digits");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SQRT(large + 1)",
                "ROUND(SQRT(AVG(large) - MAX(large)) / 1000000, 2)",
                "ROUND(LOG10(id + large))",
                "SQRT(IF(id < 0, id - large, 4))",
                "SQRT(LEAST(id + large, 9))",
                "SQRT(-id - large)",
                "SQRT(large + NULLIF(one, 1))",
                "ROUND((id + large) / (one - 1))",
                "ROUND(100 * SUM(large) / SUM(large + large))",
                "ROUND(100 * SUM(large - id) / SUM(large))",
                "ROUND(SUM(large) / 1e18 / COUNT(*), 4)",
                "ROUND(100 * SUM(large) / SUM(SUM(large)) OVER ())",
                "SQRT(CAST(CAST(MAX(id - large) AS CHAR) AS BIGINT))"
            })
    void acceptsFunctionThatHidesTheError(String value) {
        String sql = "SELECT %s FROM t".formatted(value);
        assertThat(queryStoredRows(sql)).hasSize(1).isEqualTo(cluster.queryRows(sql));
    }

    @Test
    void addsNoWindowOrCheckForExactOperands() {
        List<String> plan =
                queryStoredRows("EXPLAIN SELECT ROUND(100 * SUM(id) / SUM(SUM(id)) OVER ()) FROM t GROUP BY one");
        assertThat(plan).noneMatch(step -> step.contains("error"));
        assertThat(plan).filteredOn(step -> step.contains("Window")).hasSize(1);
    }

    @Test
    void addsNoWindowForShareOfDoubleTotal() {
        assertThat(queryStoredRows("EXPLAIN SELECT ROUND(100 * large / SUM(large) OVER (), 2) FROM t"))
                .filteredOn(step -> step.contains("Window"))
                .hasSize(1);
    }

    private List<String> queryStoredRows(String sql) {
        return cluster.queryRows(sql, SimulatedQueryCluster.createInsertSession(Set.of(0)));
    }
}
