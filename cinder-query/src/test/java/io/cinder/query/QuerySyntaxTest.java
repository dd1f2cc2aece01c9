package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuerySyntaxTest {
    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    QuerySyntaxTest() {
        cluster.tables.createTable("CREATE TABLE t (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1");
        cluster.tables.loadRows("t", List.of(List.of(1L), List.of(2L), List.of(3L)));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " -> ", quoteCharacter = '~', textBlock = """
            SELECT 7 DIV 2 * 2, 7 % 4 DIV 2, -7 MOD 4, MOD(7, 4), 1--2 -> 6|1|-3|3|3
            SELECT NOT 1 = 2, 1 = 1 IS TRUE, 2 BETWEEN 1 AND 3 AND FALSE, 1 IN (1) = TRUE, TRUE || TRUE && FALSE -> true|true|false|true|true
            SELECT INTERVAL 1 DAY + DATE '2027-01-31' - INTERVAL 1 + 1 DAY, SUBDATE('2027-01-31', 1) IS NULL -> 2027-01-30|false
            SELECT CONVERT('12', UNSIGNED INTEGER), CASE WHEN 2 THEN 'a' END, LEFT('abc', 1) `left` -> 12|a|a
            SELECT ((SELECT 1) + 1), ((SELECT 5) UNION (SELECT 4) ORDER BY 1 LIMIT 1), 2 IN ((SELECT id FROM t)) -> 2|4|true
            SELECT 1 UNION SELECT 2 INTERSECT SELECT 3 -> 1
            (SELECT id FROM t ORDER BY id DESC LIMIT 2) ORDER BY id LIMIT 1 -> 2
            SELECT id FROM t ORDER BY 1 LIMIT 2, 18446744073709551615 -> 3
            SELECT id FROM t ORDER BY 1 - id LIMIT 1 -> 3
            SELECT ID, t.* FROM t ORDER BY id DESC LIMIT 1 -> 3|3
            SELECT DISTINCT id, id FROM t ORDER BY id LIMIT 1 -> 1|1
            SELECT * FROM ((SELECT 1) UNION ALL (SELECT 2)) x (value) ORDER BY value -> 1 2
            SELECT COUNT(*) FROM ((SELECT 1 id) a JOIN t USING (id)) CROSS JOIN t b JOIN t c -> 9
            SELECT COUNT(*) FROM t a, t b RIGHT JOIN t c ON FALSE -> 9
            SELECT COUNT(*) FROM t a, t b LEFT JOIN t c ON a.id = c.id GROUP BY () LIMIT ALL -> 9
            SELECT SUM(id) OVER v FROM t WINDOW w AS (ORDER BY id), v AS (w ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING) -> 3 5 3
            SELECT db.t.*, db.t.id FROM db.t NATURAL LEFT OUTER JOIN (SELECT 1 id) u WHERE t.id = 2 -> 2|2
            SELECT id FROM t WHERE (id, 2) IN (SELECT id, id + 1 FROM t) -> 1
            SELECT id FROM t WHERE (id, id) IN ((1, 2), (3, 3)) -> 3
            SELECT n FROM t, LATERAL (SELECT COUNT(*) n FROM t u WHERE u.id < t.id) x ORDER BY n -> 0 1 2
            WITH t (day) AS (SELECT MAX(id) FROM t), u AS (SELECT * FROM T) SELECT * FROM u, db.t ORDER BY id LIMIT 1 -> 3|1
            SELECT (WITH t AS (SELECT 9 id) SELECT id FROM t), MAX(id) FROM t -> 9|3
            SELECT SUM(id) OVER w, SUM(id) OVER (w ROWS 1 PRECEDING) FROM t WINDOW w AS (ORDER BY id) -> 1|1 3|3 6|5
            SELECT id > 1, COUNT(*) FROM t GROUP BY ROLLUP (1) ORDER BY 2 -> false|1 true|2 NULL|3
            """)
    void returnsRowsOfValidQuery(String sql, String expectedRows) {
        assertThat(cluster.queryRows(sql)).containsExactly(expectedRows.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " -> ", quoteCharacter = '~', textBlock = """
            SELECT id, FROM t -> column 12: expected an expression but found FROM
            SELECT (1 + 2 -> expected , or ) but found the end of the statement
            SELECT a.id, b.id FROM t a, t b ORDER BY id -> ambiguous
            SELECT id, -id AS id FROM t ORDER BY id -> ambiguous
            SELECT 1 < = 2 -> expected an expression but found =
            SELECT 'a' 'b' -> expected the end of the statement but found 'b'
            SELECT * FROM t LEFT JOIN t u -> expected ON or USING
            SELECT * FROM t LIMIT 1.5 -> expected a non-negative integer
            SELECT CAST(1 AS BLOB) -> expected the type of a cast but found BLOB
            SELECT `$constant`(5) -> does not start with $
            SELECT EXTRACT(`$constant` FROM 5) -> expected a field
            SELECT INTERVAL 1 DAY -> must be added to or subtracted from a date
            SELECT id FROM t GROUP BY id WITH ROLLUP -> WITH ROLLUP is not supported
            WITH RECURSIVE u AS (SELECT 1) SELECT * FROM u -> RECURSIVE is not supported
            """)
    void explainsInvalidQuery(String sql, String expectedMessage) {
        assertThatThrownBy(() -> cluster.queryRows(sql))
                .isInstanceOf(CinderException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void sharesNoPlanBetweenDifferentOrdinalsLimitsOrRepeatedLiterals() {
        QuerySession session = SimulatedQueryCluster.createSession(null);
        String sql = "SELECT id + ?, ? - id FROM t ORDER BY %d LIMIT ?";

        assertThat(cluster.queryRows(sql.formatted(1), session, 5L, 5L, 1L)).containsExactly("6|4");
        assertThat(cluster.queryRows(sql.formatted(1), session, 5L, 7L, 1L)).containsExactly("6|6");
        assertThat(cluster.queryRows(sql.formatted(2), session, 5L, 7L, 1L)).containsExactly("8|4");
        assertThat(cluster.queryRows(sql.formatted(2), session, 5L, 7L, 2L)).containsExactly("8|4", "7|5");
        assertThat(cluster.queryRows("SELECT id FROM t ORDER BY 1 DESC, 'x'")).containsExactly("3", "2", "1");
        assertThat(cluster.queryRows("SELECT id FROM t ORDER BY 'x' DESC, 1")).containsExactly("1", "2", "3");
    }

    @Test
    void refusesNestingThatOverflowsStack() {
        assertThatThrownBy(() -> cluster.queryRows("SELECT " + "(".repeat(50_000) + "1" + ")".repeat(50_000)))
                .hasMessage("The query is nested too deeply");
    }
}
