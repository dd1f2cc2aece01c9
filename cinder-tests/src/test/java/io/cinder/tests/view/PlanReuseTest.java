package io.cinder.tests.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/// Repeats queries with other literals, and compares each with a plan of its own that reads no view.
@ExtendWith(SharedCluster.class)
class PlanReuseTest {
    private static final int QUERY_NODE = 3;
    private static final String COLUMNS = """
            (id BIGINT NOT NULL, sold_at DATETIME(0), store TINYINT, sku VARCHAR(8), amount DECIMAL(12,2))
            PARTITION BY date_trunc('day', sold_at) DISTRIBUTED BY HASH(id) BUCKETS 2""";
    private static final String TOTAL = "SELECT SUM(amount) FROM sales WHERE store = ";
    private static final Pattern PLACEHOLDER = Pattern.compile("<(\\w+)>");
    private static final Map<String, List<String>> LITERALS = Map.of(
            "store", List.of("1", "2", "3", "4", "5", "300", "'2'", "2.5", "NULL"),
            "sku", List.of("'a'", "'b'", "'c'", "''", "'it''s'"),
            "time",
                    List.of(
                            "'2027-01-01'",
                            "'2027-01-01 01:00:00'",
                            "'2027-01-02 02:00:00'",
                            "'2027-01-02 01:30:00'",
                            "'2027-01-03'",
                            "'never'"));
    private static final List<String> QUERIES = List.of(
            "SELECT sku, COUNT(*), SUM(amount) t FROM sales WHERE store = <store> AND sold_at >= <time> AND sold_at < <time> GROUP BY sku ORDER BY t DESC, sku LIMIT 2",
            "SELECT HOUR(sold_at), COUNT(*), SUM(amount) FROM sales WHERE store = <store> AND sold_at >= <time> GROUP BY 1",
            "SELECT SUM(amount), COUNT(*) FROM sales WHERE store IN (<store>, <store>) OR sku = <sku>",
            "SELECT MAX(amount) FROM sales WHERE sku = <sku> AND store > <store>",
            "SELECT store = <store>, COUNT(*) FROM sales WHERE store <> <store> GROUP BY 1",
            "SELECT * FROM (SELECT store, store = <store> AS is_chosen, COUNT(*) FROM sales GROUP BY store) x WHERE is_chosen",
            "SELECT * FROM sales WHERE store = <store> AND sku = <sku> AND sold_at > <time>",
            "SELECT CONCAT(sku, <sku>), id FROM sales WHERE store = <store> ORDER BY id LIMIT 3");

    private final TestCluster cluster;
    private final ViewDatabase database;
    private final Random random = new Random(1);
    private int lastId;

    PlanReuseTest(TestCluster cluster) {
        this.cluster = cluster;
        database = ViewDatabase.create(
                cluster,
                "CREATE TABLE sales " + COLUMNS,
                "CREATE MATERIALIZED VIEW products DISTRIBUTED BY HASH(store) BUCKETS 2 AS SELECT store, sku, SUM(amount) FROM sales GROUP BY store, sku",
                "CREATE MATERIALIZED VIEW hours AS SELECT store, date_trunc('hour', sold_at), SUM(amount) FROM sales GROUP BY 1, 2",
                "CREATE MATERIALIZED VIEW filtered AS SELECT store, MAX(amount) FROM sales WHERE sku = 'a' GROUP BY store");
        insertRows("sales");
    }

    @Test
    void answersLikeNewPlanThroughChanges() {
        List<Runnable> changes = List.of(
                () -> insertRows("sales"),
                () -> database.executeSql("DELETE FROM sales WHERE store = 2 AND sku <> 'c'"),
                database::waitUntilComplete,
                () -> database.executeSql("ALTER TABLE sales ADD COLUMN note INT DEFAULT 7"),
                () -> {
                    database.executeSql("CREATE TABLE other " + COLUMNS);
                    insertRows("other");
                    database.executeSql("DROP TABLE sales");
                    database.executeSql("ALTER TABLE other RENAME TO sales");
                });
        for (Runnable change : changes) {
            change.run();
            double initialCount = countReusedPlans();
            for (String query : QUERIES) {
                for (int count = 0; count < 14; count++) {
                    compareQuery(PLACEHOLDER.matcher(query).replaceAll(match -> drawLiteral(match.group(1))), "");
                }
            }
            assertThat(countReusedPlans()).isGreaterThan(initialCount);
        }
    }

    @Test
    void readsTableWhileViewAppliesRemoval() {
        for (int store = 1; store <= 4; store++) {
            database.waitUntilComplete();
            waitUntilReused(TOTAL + store);

            database.executeSql("DELETE FROM sales WHERE sku = 'a' AND store = " + store);

            compareQuery(TOTAL + store, "");
        }
    }

    @Test
    void readsCurrentTimeAndSessionInEachQuery() {
        String local = "SELECT FROM_UNIXTIME(id) FROM sales WHERE id = 1";
        waitUntilReused(local);
        compareQuery(local, "&time_zone=Asia/Tokyo");
        for (String value : List.of("NOW(6)", "@@query_timeout", "CONNECTION_ID()")) {
            String sql = "SELECT %s FROM sales WHERE id = 1".formatted(value);
            assertThat(IntStream.range(100, 110)
                            .mapToObj(timeout ->
                                    sendQuery(sql, "&timeout=" + timeout).get("rows")))
                    .doesNotHaveDuplicates();
        }
        String recent = "SELECT id FROM sales WHERE store = 9 AND sold_at <= NOW(6)";
        database.executeSql("INSERT INTO sales VALUES (0, NULL, 9, 'a', 1)");
        waitUntilReused(recent);
        database.executeSql("INSERT INTO sales VALUES (0, NOW() + INTERVAL 1 SECOND, 9, 'a', 1)");
        Waits.waitUntil(
                "the row is in the past",
                Duration.ofSeconds(30),
                () -> !sendQuery(recent, "").get("rows").isEmpty());
    }

    @Test
    void checksGrantsOfEachQuery() throws SQLException {
        String user = "reader_" + database.name();
        String password = "long-password";
        database.executeSql("CREATE USER %s IDENTIFIED BY '%s'".formatted(user, password));
        database.executeSql("GRANT SELECT ON %s.sales TO %s".formatted(database.name(), user));
        String url = "jdbc:mysql://127.0.0.1:%d/%s?useServerPrepStmts=true"
                .formatted(cluster.getNodes().get(QUERY_NODE).getMysqlPort(), database.name());
        try (Connection connection = DriverManager.getConnection(url, user, password);
                PreparedStatement statement = connection.prepareStatement(TOTAL + "?")) {
            double initialCount = countReusedPlans();
            for (int count = 0; count < 20; count++) {
                statement.setInt(1, 1 + count % 4);
                ResultSet result = statement.executeQuery();
                result.next();
                assertThat(result.getString(1))
                        .isEqualTo(sendQuery("/* new */ " + TOTAL + (1 + count % 4) + " /* new */ AND TRUE", "")
                                .at("/rows/0/0")
                                .asText());
            }
            assertThat(countReusedPlans()).isGreaterThan(initialCount);

            database.executeSql("REVOKE SELECT ON %s.sales FROM %s".formatted(database.name(), user));

            assertThatThrownBy(statement::executeQuery).hasMessageContaining("Access denied");
        }
    }

    /// The loop of the scans must hand such a result to a thread, which can wait for the client.
    @Test
    void streamsLargeResultOfSmallScan() {
        String sql = "SELECT " + "'%s', ".formatted("x".repeat(1_000)).repeat(3) + "id FROM sales WHERE id < ";
        waitUntilReused(sql + 2);
        insertRows("sales");

        assertThat(sendQuery(sql + 1_000, "").get("rows")).hasSize(lastId);
    }

    private void waitUntilReused(String sql) {
        Waits.waitUntil("a plan is reused", TestCluster.TIMEOUT, () -> {
            double initialCount = countReusedPlans();
            compareQuery(sql, "");
            return countReusedPlans() > initialCount;
        });
    }

    private String drawLiteral(String kind) {
        List<String> literals = LITERALS.get(kind);
        return literals.get(Math.min(random.nextInt(literals.size() + 2), random.nextInt(literals.size())));
    }

    private void insertRows(String table) {
        database.executeSql(Stream.generate(() -> "(%d, '2027-01-0%d 0%d:%d0:00', %d, '%c', %d)"
                        .formatted(
                                ++lastId,
                                random.nextInt(1, 3),
                                random.nextInt(3),
                                random.nextInt(6),
                                random.nextInt(1, 5),
                                'a' + random.nextInt(3),
                                random.nextInt(100)))
                .limit(100)
                .collect(Collectors.joining(", ", "INSERT INTO %s VALUES ".formatted(table), "")));
    }

    /// A text with a comment between its tokens gets no template.
    private void compareQuery(String sql, String parameters) {
        JsonNode actual = sendQuery(sql, parameters);
        JsonNode expected = sendQuery(
                sql.replaceFirst("SELECT", "SELECT /* new */"), parameters + "&enable_materialized_view_rewrite=false");
        assertThat(actual.at("/error/code")).as(sql).isEqualTo(expected.at("/error/code"));
        assertThat(actual.path("columns")).as(sql).isEqualTo(expected.path("columns"));
        assertThat(actual.path("rows")).as(sql).containsExactlyInAnyOrderElementsOf(expected.path("rows"));
    }

    private JsonNode sendQuery(String sql, String parameters) {
        return cluster.sendRequest(QUERY_NODE, RawRequest.ofSql(database.name() + parameters, sql))
                .parseJson();
    }

    private double countReusedPlans() {
        return cluster.sendRequest(QUERY_NODE, RawRequest.ofGet("/metrics"))
                .body()
                .lines()
                .filter(line -> line.startsWith("cinder_query_reused_plans_total"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }
}
