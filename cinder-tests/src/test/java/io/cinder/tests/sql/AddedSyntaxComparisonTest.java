package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Compares the answers that a JDBC client gets with those of DuckDB, which has written the table's Parquet file.
@ExtendWith(SharedCluster.class)
class AddedSyntaxComparisonTest {
    private static final String ROWS = """
            CREATE TABLE r AS SELECT i AS id, (i * 7 % 5)::INT AS store, nullif(i * i % 101, 0)::INT AS units,
              CASE WHEN i % 13 > 0 THEN 'é-' || (i % 17) || '-x' || (i % 3) END AS code,
              TIMESTAMP '2027-01-08 00:00:00' + to_seconds(i * 97) AS sold_at,
              CASE WHEN i % 11 > 0 THEN [CASE WHEN (i + n) % 19 > 0 THEN
                {'sku': 's' || (i * n % 7), 'amount': ((i + n) % 1000 * 0.01)::DECIMAL(6,2)} END FOR n IN range(i % 5)] END AS lines,
              [nullif((i * n % 9)::INT, 4) FOR n IN range(i % 4)] AS counts,
              MAP {'k' || (i % 3): i::INT, 'z': nullif(i % 2, 0)::INT} AS tags,
              CASE WHEN i % 7 > 0 THEN json_object('n', nullif(i % 6, 0), 'o', json_object('a"b', [i, i + 1])) END AS doc
            FROM range(3000) t(i)""";

    private static Connection duckDb;
    private static Connection cinder;

    @BeforeAll
    static void loadRows(TestCluster cluster, @TempDir Path directory) throws SQLException, IOException {
        var properties = new Properties();
        properties.setProperty("autoinstall_known_extensions", "false");
        properties.setProperty("autoload_known_extensions", "false");
        duckDb = DriverManager.getConnection("jdbc:duckdb:", properties);
        String database = cluster.createDatabase("""
                CREATE TABLE r (id BIGINT, store INT, units INT, code STRING, sold_at TIMESTAMP,
                  lines ARRAY<STRUCT<sku STRING, amount DECIMAL(6,2)>>, counts ARRAY<INT>, tags MAP<STRING, INT>, doc JSON)
                DISTRIBUTED BY HASH (id) BUCKETS 4 PROPERTIES ('shared_tablets' = 'false')""");
        Path file = directory.resolve("r.parquet");
        try (Statement statement = duckDb.createStatement()) {
            statement.execute(ROWS);
            statement.execute("COPY r TO '%s'".formatted(file));
        }
        cluster.sendRequest(
                        0,
                        RawRequest.ofPush(database, "r", "rows", ByteBuffer.wrap(Files.readAllBytes(file)))
                                .withHeader("format", "parquet"))
                .requireSuccess("The push");
        cinder = JdbcDriver.MYSQL.connect(cluster, database);
    }

    @AfterAll
    static void closeConnections() throws SQLException {
        duckDb.close();
        cinder.close();
    }

    /// DuckDB gets the second query if there is one.
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT MD5(code), SHA1(code), SHA2(code, 256) FROM r => SELECT MD5(code), SHA1(code), SHA256(code) FROM r
            SELECT TO_BASE64(code), FROM_BASE64(TO_BASE64(code)) FROM r => SELECT TO_BASE64(ENCODE(code)), code FROM r
            SELECT SPLIT_PART(code, '-', id % 4 + 1), REGEXP_EXTRACT(code, '([0-9]+)-x([12])', 1) FROM r WHERE code IS NOT NULL =>
            SELECT UNIX_TIMESTAMP(TIME_SLICE(sold_at, INTERVAL 15 MINUTE)) t, COUNT(*) FROM r GROUP BY t => SELECT EPOCH(TIME_BUCKET(INTERVAL 15 MINUTE, sold_at)) t, COUNT(*) FROM r GROUP BY t
            SELECT store, id FROM r QUALIFY ROW_NUMBER() OVER (PARTITION BY store ORDER BY units DESC NULLS LAST, id) <= 3 =>
            SELECT store, SUM(units) s FROM r GROUP BY store QUALIFY RANK() OVER (ORDER BY SUM(units)) > 2 =>
            SELECT store, code, GROUPING(store, code), SUM(units) FROM r GROUP BY CUBE (store, code) =>
            SELECT store, code, COUNT(DISTINCT units), MEDIAN(units) FROM r GROUP BY GROUPING SETS ((store), (code), ()) =>
            SELECT code, MEDIAN(units), PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY units), PERCENTILE_DISC(0.3) WITHIN GROUP (ORDER BY id) FROM r GROUP BY code =>
            SELECT id, TO_JSON(counts), TO_JSON(tags), doc, lines[2].sku, lines[-1].amount, counts[id % 5], tags['k1'] FROM r =>
            SELECT doc -> '$.n', doc ->> '$.n', JSON_EXISTS(doc, '$.n'), doc -> '$.o' ->> '$.*' IS NULL, doc -> '$.x' FROM r WHERE doc IS NOT NULL => SELECT doc -> '$.n', doc ->> '$.n', JSON_EXISTS(doc, '$.n'), FALSE, doc -> '$.x' FROM r WHERE doc IS NOT NULL
            SELECT GET_JSON_INT(doc, '$.n') n, COUNT(*) FROM r GROUP BY n => SELECT (doc ->> '$.n')::BIGINT n, COUNT(*) FROM r GROUP BY n
            SELECT ARRAY_LENGTH(lines), ARRAY_CONTAINS(counts, 3), ARRAY_SUM(counts), ARRAY_MAX(counts), TO_JSON(MAP_KEYS(tags)) FROM r => SELECT LEN(lines), LIST_CONTAINS(counts, 3), LIST_SUM(counts), LIST_MAX(counts), TO_JSON(MAP_KEYS(tags)) FROM r
            SELECT store, l.sku, SUM(l.amount), COUNT(*), COUNT(l) FROM r, UNNEST(lines) t(l) WHERE id % 3 > 0 GROUP BY store, l.sku =>
            SELECT id, l.sku, c FROM r LEFT JOIN UNNEST(lines) t(l) ON TRUE CROSS JOIN UNNEST(counts) u(c) WHERE c > 5 OR l IS NULL =>
            SELECT id, (SELECT MAX(l.amount) FROM UNNEST(r.lines) t(l) WHERE l.sku <> 's0') FROM r =>
            SELECT units, TO_JSON(ARRAY_AGG(code ORDER BY id)) FROM r GROUP BY units =>
            """)
    void answersAsDuckDbDoes(String sql, @Nullable String duckDbSql) throws SQLException {
        assertThat(readSortedRows(cinder, sql))
                .isNotEmpty()
                .isEqualTo(readSortedRows(duckDb, duckDbSql == null ? sql : duckDbSql));
    }

    private static List<String> readSortedRows(Connection connection, String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                var row = new StringJoiner("|");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(
                            switch (result.getObject(column)) {
                                case null -> "NULL";
                                case Number number -> String.format(Locale.ROOT, "%.6f", number.doubleValue());
                                case Boolean flag -> flag.toString();
                                default -> result.getString(column);
                            });
                }
                rows.add(row.toString());
            }
        }
        return rows.stream().sorted().toList();
    }
}
