package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The functions that [DuckDbComparisonTest] cannot compare exactly.
class FunctionsTest {
    private static final int ROW_COUNT = 100_000;

    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            YEARWEEK('1987-01-01') | 198652
            DATE_FORMAT('1999-01-01', '%X %V') | 1998 52
            STR_TO_DATE('2004 42 Monday', '%X %V %W') | 2004-10-18
            MAKEDATE(2027, 366) | 2028-01-01
            MAKEDATE(27, 32) | 2027-02-01
            MAKEDATE(2027, 0) | NULL
            MAKEDATE(9999, 366) | NULL
            TIMEDIFF('2027-01-08 12:00:00', '2027-01-07 10:58:57') | 25:01:03
            TIMEDIFF('2027-01-08', '2027-01-08 00:00:00.25') | -00:00:00.250000
            REGEXP_REPLACE('a1 b22', '([a-z])([0-9]+)', '\\\\2$\\\\1') | 1$a 22$b
            REGEXP_REPLACE('aaa', '^a', 'b') | baa
            REGEXP_REPLACE('ab😀', 'b*', '-') | -a-😀-
            TIME_SLICE('2027-01-08 12:34:56.5', INTERVAL 15 MINUTE) | 2027-01-08 12:30:00
            TIME_SLICE('2027-01-08 12:30:00', INTERVAL 15 MINUTE, CEIL) | 2027-01-08 12:45:00
            TIME_SLICE('0001-01-07', INTERVAL 5 DAY, CEIL) | 0001-01-11 00:00:00
            TIME_SLICE('2022-04-26', INTERVAL 5 YEAR, FLOOR) | 2021-01-01 00:00:00
            TIME_SLICE('2027-01-10 23:00:00', INTERVAL 1 WEEK) | 2027-01-04 00:00:00
            TIME_SLICE('2027-11-30', INTERVAL 2 QUARTER) | 2027-07-01 00:00:00
            TIME_SLICE('2027-01-08 12:00:00.123456', INTERVAL 1000 MICROSECOND) | 2027-01-08 12:00:00.123
            SHA2('abc', 224) | 23097d223405d8228642a477bda255b32aadbce4bda0b3f7e36c9da7
            SHA2('abc', 0) | ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad
            SHA2('abc', 100) | NULL
            CONCAT(TO_BASE64('é!'), FROM_BASE64('w6 kh')) | w6khé!
            FROM_BASE64('*') | NULL
            (SELECT qualify FROM (SELECT 1 qualify) qualify WHERE qualify = 1) | 1
            YEARWEEK('2000-01-01') | 199952
            YEARWEEK('2021-01-01', 1) | 202053
            YEARWEEK('2024-12-30', 1) | 202501
            STR_TO_DATE('01,5,2013', '%d,%m,%Y') | 2013-05-01
            STR_TO_DATE('May 1, 2013', '%M %d, %Y') | 2013-05-01
            STR_TO_DATE('20270108130405', '%Y%m%d%H%i%s') | 2027-01-08 13:04:05
            STR_TO_DATE('1/8/99 1:04:05.25 pm', '%c/%e/%y %h:%i:%s.%f %p') | 1999-01-08 13:04:05.25
            STR_TO_DATE('2027-01-08 12:30', '%Y-%m-%d %h:%i') | 2027-01-08 00:30:00
            STR_TO_DATE('2027-01-08 23', '%Y-%m-%d %H') | 2027-01-08 23:00:00
            STR_TO_DATE('2027-01-08 23:10:00', '%Y-%m-%d') | 2027-01-08
            STR_TO_DATE('2027-02', '%Y-%m') | 2027-02-01
            STR_TO_DATE('2027-02-30', '%Y-%m-%d') | NULL
            STR_TO_DATE('2027-02-01 25', '%Y-%m-%d %H') | NULL
            STR_TO_DATE('', '%Y') | NULL
            STR_TO_DATE('27-01-08', '%Y-%m-%d') | 2027-01-08
            STR_TO_DATE('0027-01-08', '%Y-%m-%d') | 0027-01-08
            STR_TO_DATE('8/1/7', '%d/%m/%y') | 2007-01-08
            STR_TO_DATE('2027 10', '%Y %v') | NULL
            STR_TO_DATE('2027 10 Monday', '%x %v %W') | 2027-03-08
            """)
    void computesDateFunction(String expression, String expected) {
        assertThat(cluster.queryRows("SELECT " + expression)).containsExactly(expected);
    }

    @Test
    void comparesRowsElementByElement() {
        loadTable(3);
        assertThat(cluster.queryRows("SELECT id FROM t WHERE (id, id + 1) = (1, 2)"))
                .containsExactly("1");
        assertThat(cluster.queryRows("SELECT id FROM t WHERE (id, NULL) <> (1, 2) ORDER BY id"))
                .containsExactly("0", "2");
        assertThat(cluster.queryRows("SELECT id FROM t WHERE (id, NULL) <=> (1, NULL)"))
                .containsExactly("1");
        assertThat(cluster.queryRows("SELECT a.id FROM t a JOIN t b ON (a.id, 2) = (b.id, b.id)"))
                .containsExactly("2");
        assertThatThrownBy(() -> cluster.queryRows("SELECT (1, 2) = (1, 2, 3)")).hasMessageContaining("columnCount=3");
    }

    @Test
    void bindsRowCountsOfLimit() {
        loadTable(6);
        QuerySession session = SimulatedQueryCluster.createSession(null);
        String sql = "SELECT id FROM t WHERE id > ? ORDER BY id LIMIT ";
        assertThat(cluster.queryRows(sql + "?", session, 0L, 1L)).containsExactly("1");
        assertThat(cluster.queryRows(sql + "?", session, 0L, 2L)).containsExactly("1", "2");
        assertThat(cluster.queryRows(sql + "? OFFSET ?", session, 0L, 1L, 2L)).containsExactly("3");
        assertThat(cluster.queryRows(sql + "?, ?", session, 0L, 1L, 2L)).containsExactly("2", "3");
        assertThatThrownBy(() -> cluster.queryRows(sql + "?", session, 0L, -1L))
                .hasMessageContaining("non-negative integer");
    }

    @Test
    void breaksTiesOfMaxByAndMinByWithValue() {
        loadTable(ROW_COUNT);
        assertThat(cluster.queryRows("SELECT MAX_BY(id, id % 7), MIN_BY(id, 6 - id % 7) FROM t"))
                .containsExactly("99994|6");
        assertThat(
                        cluster.queryRows(
                                "SELECT SUM(latest) FROM (SELECT MAX_BY(id DIV 50000, id) latest FROM t GROUP BY id % 50000) x"))
                .containsExactly("50000");
    }

    @Test
    void refusesUnsupportedRollup() {
        loadTable(2);
        for (String keys : List.of("(id, id)", "(id), id", "(x, t.id)")) {
            assertThatThrownBy(() -> cluster.queryRows("SELECT id x FROM t GROUP BY ROLLUP " + keys))
                    .hasMessageContaining("cannot repeat a key");
        }
        assertThatThrownBy(
                        () -> cluster.queryRows(
                                "SELECT id FROM t WHERE EXISTS (SELECT COUNT(*) FROM t x WHERE x.id > t.id GROUP BY ROLLUP (x.id))"))
                .hasMessageContaining("correlated subquery");
        String nested = "(SELECT MAX(id) id FROM ".repeat(12) + "t" + " GROUP BY ROLLUP (id)) x".repeat(12);
        assertThatThrownBy(() -> cluster.queryRows("SELECT id FROM " + nested)).hasMessageContaining("maxStepCount");
    }

    @Test
    void concatenatesGroupsInEachSyntax() {
        loadTable(4);
        assertThat(cluster.queryRows("""
                SELECT GROUP_CONCAT(id ORDER BY id DESC SEPARATOR '; '), GROUP_CONCAT(DISTINCT id DIV 2, '' ORDER BY id DIV 2),
                       GROUP_CONCAT(NULLIF(id, 1) ORDER BY MOD(id, 2) ASC, id DESC), GROUP_CONCAT(NULLIF(id, id)) FROM t""")).containsExactly("3; 2; 1; 0|01|2,0,3|NULL");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GROUP_CONCAT(id, id)",
                "GROUP_CONCAT(id, 'a', 'b')",
                "GROUP_CONCAT(DISTINCT id % 2 ORDER BY id)",
                "GROUP_CONCAT(id ORDER BY 1)",
                "PERCENTILE_APPROX(id)",
                "PERCENTILE_APPROX(id, 2)",
                "PERCENTILE_APPROX(id, id)",
                "NDV(id) OVER ()",
                "NTILE(0) OVER (ORDER BY id)"
            })
    void refusesInvalidCall(String call) {
        loadTable(4);
        assertThatThrownBy(() -> cluster.queryRows("SELECT " + call + " FROM t"))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isIn(ErrorCode.INVALID_QUERY, ErrorCode.UNSUPPORTED));
    }

    @Test
    void estimatesExactlyForFewValues() {
        loadTable(5);
        assertThat(
                        cluster.queryRows(
                                "SELECT NDV(id), NDV(IF(id > 1, '', NULL)), PERCENTILE_APPROX(id, 0.5), PERCENTILE_APPROX(id, 1, 2048) FROM t"))
                .containsExactly("5|1|2.0|4.0");
        assertThat(cluster.queryRows("SELECT NDV(id), PERCENTILE_APPROX(id, 0.5) FROM t WHERE id < 0"))
                .containsExactly("0|NULL");
    }

    @Test
    void estimatesZeroForCorrelatedSubqueryWithoutRows() {
        loadTable(3);
        assertThat(
                        cluster.queryRows(
                                "SELECT (SELECT NDV(x.id) FROM t x WHERE x.id = t.id + 2), (SELECT NDV(x.id) FILTER (WHERE x.id > 1) FROM t x WHERE x.id > t.id) FROM t ORDER BY id"))
                .containsExactly("1|1", "0|1", "0|0");
        assertThat(
                        cluster.queryRows(
                                "WITH w AS (SELECT NDV(a.id) n FROM t a JOIN t b ON a.id <= b.id GROUP BY b.id HAVING NDV(a.id) > 1 ORDER BY NDV(a.id) LIMIT 1) SELECT n FROM w"))
                .containsExactly("2");
    }

    @Test
    void estimatesWithinErrorBoundsAcrossNodes() {
        loadTable(ROW_COUNT);
        List<String> rows = cluster.queryRows("""
                SELECT APPROX_COUNT_DISTINCT(id), NDV(CONCAT('a', id DIV 10)), PERCENTILE_APPROX(id, 0.5), PERCENTILE_APPROX(id, 0.99)
                FROM t GROUP BY id % 2""");
        assertThat(rows).hasSize(2).allSatisfy(row -> {
            double[] values = Pattern.compile("\\|")
                    .splitAsStream(row)
                    .mapToDouble(Double::parseDouble)
                    .toArray();
            assertThat(values[0]).isCloseTo(50_000, within(1_250.0));
            assertThat(values[1]).isCloseTo(10_000, within(250.0));
            assertThat(values[2]).isCloseTo(50_000, within(1_000.0));
            assertThat(values[3]).isCloseTo(99_000, within(100.0));
        });
    }

    private void loadTable(int rowCount) {
        cluster.tables.createTable("CREATE TABLE t (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 8");
        cluster.tables.loadRows(
                "t", LongStream.range(0, rowCount).mapToObj(List::of).toList());
    }
}
