package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.sql.statement.SqlText;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Compares random queries with DuckDB. `-Dcinder.seed` and `-Dcinder.queriesPerTemplate` select a longer run.
class DuckDbComparisonTest {
    private static final long SEED = Long.getLong("cinder.seed", 1);
    private static final int QUERIES_PER_TEMPLATE = Integer.getInteger("cinder.queriesPerTemplate", 10);

    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(SEED, SimulatedQueryCluster.CONFIG);
    private final QueryGenerator generator = new QueryGenerator(new Random(SEED));

    @Test
    void returnsSameRowsForRandomQueries() throws Exception {
        List<String> mismatches = new ArrayList<>();
        try (Connection connection = openDuckDb();
                Statement oracle = connection.createStatement()) {
            // DuckDB's optimizer keeps NULL rows for date_trunc(...) <> constant.
            oracle.execute("PRAGMA disable_optimizer");
            createTable(
                    oracle,
                    "t",
                    60,
                    "DUPLICATE KEY (s, k) PARTITION BY date_trunc('month', ts) DISTRIBUTED BY HASH (k) BUCKETS 5");
            createTable(
                    oracle,
                    "u",
                    10,
                    "DUPLICATE KEY (id) PARTITION BY date_trunc('day', d) DISTRIBUTED BY HASH (k, s) BUCKETS 3");
            for (String template : QueryGenerator.TEMPLATES) {
                for (int index = 0; index < QUERIES_PER_TEMPLATE; index++) {
                    // In every second query, each batch ends a time slice.
                    cluster.setTimePerClockRead(Duration.ofMillis(index % 2 * 20L));
                    String sql = generator.generateQuery(template);
                    findMismatch(sql, readOracleRows(oracle, sql))
                            .ifPresent(mismatch -> mismatches.add(sql + "\n    " + mismatch));
                }
            }
        }
        assertThat(mismatches)
                .withFailMessage("seed=%d%n%s", SEED, String.join("\n", mismatches))
                .isEmpty();
        assertThat(cluster.tables.getOpenSnapshotCount()).isZero();
    }

    private Optional<String> findMismatch(String sql, List<List<Object>> oracleRows) {
        try (QueryResult result =
                cluster.engine.executeQuery(sql, List.of(), SimulatedQueryCluster.createSession(null))) {
            List<String> actual = formatRows(sql, SimulatedQueryCluster.readRows(result));
            List<String> expected = formatRows(sql, oracleRows);
            int index = Arrays.mismatch(actual.toArray(), expected.toArray());
            return index < 0
                    ? Optional.empty()
                    : Optional.of("from rowIndex=%d: expected=%.100s, actual=%.100s"
                            .formatted(
                                    index,
                                    expected.subList(index, expected.size()),
                                    actual.subList(index, actual.size())));
        } catch (RuntimeException | AssertionError failure) {
            return Optional.of("%.200s at %s"
                    .formatted(
                            failure,
                            Arrays.stream(failure.getStackTrace()).limit(4).toList()));
        }
    }

    private static Connection openDuckDb() throws SQLException {
        var settings = new Properties();
        settings.putAll(Map.of(
                "autoinstall_known_extensions",
                "false",
                "autoload_known_extensions",
                "false",
                "threads",
                "1",
                "default_null_order",
                "nulls_first_on_asc_last_on_desc"));
        return DriverManager.getConnection("jdbc:duckdb:", settings);
    }

    /// The table ends with merged segments that hold both visible and invisible rows.
    private void createTable(Statement oracle, String name, int rowsPerLoad, String layout) throws Exception {
        String statement = "CREATE TABLE %s (%s) ".formatted(name, QueryGenerator.COLUMNS);
        oracle.execute(statement);
        cluster.tables.createTable(statement + layout);
        for (int load = 0; load < 3; load++) {
            List<List<Object>> rows = generateRows(load * rowsPerLoad, rowsPerLoad);
            cluster.tables.loadRows(name, rows);
            // The first load has a tablet for each bucket, as before an upgrade.
            cluster.tables.shareTablets();
            for (List<Object> row : rows) {
                oracle.execute("INSERT INTO %s VALUES (%s)"
                        .formatted(
                                name, row.stream().map(SqlText::formatLiteral).collect(Collectors.joining(","))));
            }
        }
        cluster.tables.loadInvisibleRows(name, generateRows(0, rowsPerLoad));
        cluster.tables.mergeSegments();
    }

    private List<List<Object>> generateRows(int firstId, int rowCount) {
        return IntStream.range(firstId, firstId + rowCount)
                .mapToObj(generator::generateRow)
                .toList();
    }

    private static List<List<Object>> readOracleRows(Statement oracle, String sql) {
        List<List<Object>> rows = new ArrayList<>();
        try (ResultSet result = oracle.executeQuery(sql)) {
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    boolean isTimestamp = result.getMetaData().getColumnType(column) == Types.TIMESTAMP;
                    row.add(isTimestamp ? result.getObject(column, LocalDateTime.class) : result.getObject(column));
                }
                rows.add(row);
            }
        } catch (SQLException failure) {
            throw new AssertionError("DuckDB rejected " + sql, failure);
        }
        return rows;
    }

    /// Every template with ORDER BY orders its result completely.
    private static List<String> formatRows(String sql, List<List<Object>> rows) {
        Stream<String> formatted = rows.stream()
                .map(row -> row.stream().map(DuckDbComparisonTest::formatValue).collect(Collectors.joining("|")));
        return (sql.contains("ORDER BY") ? formatted : formatted.sorted()).toList();
    }

    /// Ignores the differences in result types, and the last digits of a double.
    private static String formatValue(Object value) {
        return switch (value) {
            case null -> "NULL";
            case Double number -> "%.12g".formatted(number + 0.0);
            case Number number ->
                new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
            case LocalDate date -> date.atStartOfDay().toString();
            default -> value.toString();
        };
    }
}
