package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Values that a conversion could silently change: long numbers, NaN, date patterns and hexadecimal literals.
class ValueSemanticsTest {
    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    ValueSemanticsTest() {
        cluster.tables.createTable("CREATE TABLE t (id BIGINT, code STRING) DISTRIBUTED BY HASH (id) BUCKETS 2");
        cluster.tables.loadRows(
                "t", List.of(List.of(3000000000000000101L, "3000000000000000102"), List.of(65L, "065.0")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            id FROM t WHERE id = code; 65
            id FROM t WHERE (id = 65) = IF(id > 0, 'true', 'false'); 65
            code = TRUE, code > TRUE, '2' = TRUE, 'TRUE' = TRUE, '0.0' = FALSE FROM t WHERE id = 65; false|true|false|true|true
            COUNT(*) FROM t WHERE (id = 65) IN (SELECT code FROM t); 0
            id FROM t WHERE IF(id = 65, 'true', '2') IN (SELECT id > 0 FROM t); 65
            id FROM t WHERE IF(id = 65, 'false', 'true') NOT IN (SELECT id > 0 FROM t); 65
            id FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE (b.id > 0) = IF(a.id = 65, 'true', '2')); 65
            (SELECT MAX(id) FROM t b WHERE (b.id = 65) = IF(a.id = 65, 'true', '2')) FROM t a WHERE id = 65; 65
            'true' IN (SELECT id > 0 FROM t), '2' IN (SELECT id > 0 FROM t); true|false
            COUNT(*) FROM t a JOIN t b ON a.code = (b.id = 65); 0
            id FROM t WHERE code > id; 3000000000000000101
            id FROM t WHERE code IN (3000000000000000101, 65); 65
            id FROM t WHERE id IN ('3000000000000000102', '65'); 65
            id FROM t WHERE code BETWEEN 1 AND 3000000000000000101; 65
            id FROM t WHERE id IN (SELECT code FROM t); 65
            a.id FROM t a JOIN t b ON a.code = b.id; 65
            a.id FROM t a LEFT JOIN t b ON a.id <=> b.code WHERE b.id IS NULL; 3000000000000000101
            CONCAT(42e0, ' ', 12345678901e0, ' ', 0.0001e0, ' ', 1e300); 42 12345678901 0.0001 1.0E300
            DATE_FORMAT('2027-01-08 10:20:30', 'yyyy-MM-dd HH:mm:ss'); 2027-01-08 10:20:30
            DATE_FORMAT('2027-01-08 10:20:30', 'dd MMM yy''T''HH'); 08 Jan 27T10
            DATE_FORMAT('2027-01-08', IF(id = 65, 'yyyyMM', '')) FROM t WHERE id = 65; 202701
            FROM_UNIXTIME(86400, 'yyyyMMdd'), STR_TO_DATE('20270108', 'yyyyMMdd'); 19700102|2027-01-08
            0x41, X'c3a9', x'' = '', _binary'a', _utf8mb4 0x42, N'c'; A|é|true|a|B|c
            0x31 + 1, -0xF, CAST(0xFF AS INT), CONCAT(0x31, 1), COALESCE(0x31, 0), 0x41 = 'A'; 50|-15|255|11|49|true
            id FROM t WHERE id IN (0x41, 0xFF) AND code LIKE 0x3025; 65
            """)
    void returnsValue(String query, String expected) {
        assertThat(cluster.queryRows("SELECT " + query)).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            DATE_FORMAT(code, 'YYYY-MM-DD') FROM t WHERE id < 0; element=YYYY
            DATE_FORMAT(NOW(), '%F'); specifier=%F
            DATE_FORMAT(NOW(), '%-d'); specifier=%-
            DATE_FORMAT(NOW(), '%Y-MM-dd'); mixes
            DATE_FORMAT(NOW(), '%H:%M:%S'); %i is the minute
            FROM_UNIXTIME(0, '2006-01-02'); no field
            STR_TO_DATE('10:20', '%H:%i'); requires a year
            id FROM t WHERE id = CONCAT(code, 'x'); Cannot convert
            0xFF; not valid UTF-8
            1e308 * 10; out of range
            CAST('1e39' AS FLOAT); out of range
            SUM(1e308) OVER () FROM t; out of range
            """)
    void refusesQuery(String query, String cause) {
        assertThatThrownBy(() -> cluster.queryRows("SELECT " + query))
                .isInstanceOf(CinderException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void computesStoredValuesExactly() {
        QuerySession session = SimulatedQueryCluster.createSession(null, true);
        assertThat(cluster.queryRows("SELECT id / 1000000000000000000 FROM t ORDER BY id LIMIT 5", session))
                .containsExactly("0.000000000000000065", "3.000000000000000101");
        assertThat(cluster.queryRows(
                        "SELECT code + 1 FROM t UNION ALL SELECT 1.0 / 1000000 UNION ALL SELECT 7", session))
                .containsExactlyInAnyOrder("66", "3000000000000000103", "0.000001", "7");
        // A sort key keeps its ordinary type, whose order is numeric.
        assertThat(cluster.queryRows("SELECT id / 10 FROM t ORDER BY 1 DESC", session))
                .containsExactly("3.0E17", "6.5");
        assertThatThrownBy(() -> cluster.queryRows("SELECT DISTINCT STR_TO_DATE(code, '%Y-%m') FROM t", session))
                .hasMessageContaining("str_to_date");
        assertThatThrownBy(() -> cluster.queryRows("SELECT 0x31", session)).hasMessageContaining("CAST it");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FLOAT", "DOUBLE"})
    void treatsNonFiniteValuesAsDuckDbDoes(String type) throws SQLException {
        cluster.tables.createTable("CREATE TABLE r (id INT, f %s) DUPLICATE KEY (id)".formatted(type));
        List<Double> values = List.of(-1.5, 2.0, Double.POSITIVE_INFINITY, Double.NaN, Double.NEGATIVE_INFINITY);
        var settings = new Properties();
        settings.putAll(Map.of("autoinstall_known_extensions", "false", "autoload_known_extensions", "false"));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings);
                var oracle = connection.createStatement()) {
            oracle.execute("CREATE TABLE r (id INT, f %s)".formatted(type));
            for (int id = 0; id < values.size(); id++) {
                cluster.tables.loadRows("r", List.of(List.of((long) id, values.get(id))));
                oracle.execute("INSERT INTO r VALUES (%d, '%s')".formatted(id, values.get(id)));
            }
            Stream<String> filters = Stream.of(
                            "f < 0", "f > 0", "f <> 2", "f IN (2, 3)", "f = CAST('NaN' AS DOUBLE)", "f < '-1'")
                    .map("SELECT f FROM r WHERE %s ORDER BY id"::formatted);
            Stream<String> aggregates = Stream.of("SUM", "AVG", "MIN", "MAX")
                    .map("SELECT %s(f) FROM r GROUP BY id < 3 ORDER BY 1"::formatted);
            Stream<String> scalars = Stream.of(
                            "-f",
                            "f * 2",
                            "f / 2",
                            "f - f",
                            "ABS(f)",
                            "ROUND(f, 1)",
                            "FLOOR(f)",
                            "GREATEST(f, 0)",
                            "LEAST(f, 0)",
                            "POWER(f, 2)",
                            "SQRT(f * f)",
                            "SUM(f) OVER (ORDER BY id)",
                            "MAX(f) OVER (ORDER BY id)")
                    .map("SELECT %s FROM r ORDER BY id"::formatted);
            for (String sql : Stream.of(filters, aggregates, scalars)
                    .flatMap(queries -> queries)
                    .toList()) {
                List<String> expected = new ArrayList<>();
                for (ResultSet result = oracle.executeQuery(sql); result.next(); ) {
                    expected.add(String.valueOf(result.getDouble(1)));
                }
                assertThat(cluster.queryRows(sql)).as(sql).isEqualTo(expected);
            }
        }
    }
}
