package io.cinder.tests.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class MaterializedViewTest {
    private static final String CREATE_VIEW = """
            CREATE MATERIALIZED VIEW store_products AS
            SELECT day, store, sku, COUNT(*) AS row_count, SUM(amount) AS total FROM sales GROUP BY day, store, sku""";
    private static final String TOTALS = "SELECT store, COUNT(*), SUM(amount) FROM sales GROUP BY store";

    private final TestCluster cluster;
    private final ViewDatabase database;

    MaterializedViewTest(TestCluster cluster) {
        this.cluster = cluster;
        database = ViewDatabase.create(cluster, """
                CREATE TABLE sales (id BIGINT NOT NULL, day DATE NOT NULL, store INT NOT NULL, sku VARCHAR(32), amount DECIMAL(12,2))
                PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH(id) BUCKETS 2""");
    }

    @Test
    void commitsDeltasWithEachLoad() {
        database.executeSql(CREATE_VIEW);
        for (int attempt = 0; attempt < 2; attempt++) {
            database.pushRows("sales", "first", "1,2027-01-01,1,a,1.50\n2,2027-01-02,1,a,2.00\n3,2027-01-01,2,b,\\N\n");
            assertThat(database.isComplete()).isTrue();
        }
        database.executeSql("INSERT INTO sales VALUES (4, '2027-01-01', 1, 'a', 4)");

        assertThat(database.queryView("store_products", TOTALS)).containsExactly("1|3|7.50", "2|1|null");
        assertThat(database.explainQuery(
                        "SELECT sku, AVG(amount) FROM sales WHERE store = 1 AND day = '2027-01-01' GROUP BY sku"))
                .containsPattern("sales/store_products\\S* tablets=1\\b");
    }

    @Test
    void commitsDeltasOfSuccessfulStatementsWithSqlTransaction() throws SQLException {
        database.executeSql(CREATE_VIEW);
        String url = "jdbc:mysql://127.0.0.1:%d/%s"
                .formatted(cluster.getNodes().getFirst().getMysqlPort(), database.name());
        try (Connection connection = DriverManager.getConnection(
                        url, "root", cluster.getLocalCluster().getClientConfig().password());
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN");
            statement.execute("INSERT INTO sales VALUES (1, '2027-01-01', 1, 'a', 1), (2, '2027-01-02', 2, 'a', 2)");
            assertThatThrownBy(() -> statement.execute(
                            "INSERT INTO sales VALUES (3, '2027-01-01', 1, 'a', 8), (4, NULL, 1, 'a', 8)"))
                    .isInstanceOf(SQLException.class);
            statement.execute("INSERT INTO sales VALUES (5, '2027-01-01', 1, 'a', 4)");
            statement.execute("COMMIT");
        }

        assertThat(database.queryView("store_products", TOTALS)).containsExactly("1|2|5.00", "2|1|2.00");
    }

    @Test
    void estimatesDistinctCountsLikeBaseTable() {
        database.executeSql(
                "CREATE MATERIALIZED VIEW receipts AS SELECT store, APPROX_COUNT_DISTINCT(id) FROM sales GROUP BY store");
        for (int batch = 0; batch < 4; batch++) {
            int firstId = 3_000 * batch;
            database.pushRows(
                    "sales",
                    "batch-" + batch,
                    IntStream.range(firstId, firstId + 4_000)
                            .mapToObj(
                                    id -> "%d,2027-01-01,%d,a,1\n".formatted(id, Integer.numberOfTrailingZeros(id) / 2))
                            .collect(Collectors.joining()));
            database.flushViews();
        }
        String query = "SELECT store, NDV(id) FROM sales GROUP BY store";
        List<String> estimates = database.queryView("receipts", query);

        Waits.waitUntil(
                "merges have combined the sketches",
                TestCluster.TIMEOUT,
                () -> database.explainQuery("ANALYZE " + query)
                        .contains("scannedRows=%d ".formatted(estimates.size())));
        assertThat(database.queryView("receipts", query)).isEqualTo(estimates);
        assertThat(database.queryView("receipts", "SELECT NDV(id), COUNT(DISTINCT store) FROM sales"))
                .hasSize(1);
    }

    /// The loader sends these deltas in several parts.
    @Test
    void commitsDeltasOfLargeLoad() {
        database.executeSql(CREATE_VIEW);
        loadRows();
        database.pushRows(
                "sales",
                "large",
                IntStream.range(0, 150_000)
                        .mapToObj(id -> "%d,2027-01-01,%d,%s,1\n"
                                .formatted(
                                        id,
                                        id % 3,
                                        new UUID(id * 0x9E3779B97F4A7C15L, id)
                                                .toString()
                                                .substring(0, 32)))
                        .collect(Collectors.joining()));

        assertThat(database.queryView("store_products", TOTALS))
                .containsExactly("0|50000|50000.00", "1|50002|50003.00", "2|50001|50004.00");
    }

    @Test
    void returnsExtremeZeroWithoutSign() {
        database.executeSql(
                "CREATE TABLE readings (id INT, sensor INT, reading DOUBLE) DISTRIBUTED BY HASH(id) BUCKETS 1");
        database.executeSql(
                "CREATE MATERIALIZED VIEW extremes AS SELECT sensor, MIN(reading), MAX(reading) FROM readings GROUP BY sensor");
        database.pushRows("readings", "first", "2,1,-0.0\n2,2,0.0\n");
        database.pushRows("readings", "second", "1,1,0.0\n1,2,-0.0\n");

        assertThat(
                        database.queryView(
                                "extremes",
                                "SELECT sensor, CAST(MIN(reading) AS STRING), CAST(MAX(reading) AS STRING) FROM readings GROUP BY sensor"))
                .containsExactly("1|0|0", "2|0|0");
    }

    @Test
    void explainsWhyNoViewFits() {
        database.executeSql(
                "CREATE MATERIALIZED VIEW large AS SELECT store, SUM(amount) FROM sales WHERE amount > 1 GROUP BY store");
        loadRows();

        assertThat(database.explainQuery(TOTALS))
                .contains("'large' is not used: the query lacks its condition >(amount, 1");
        assertThat(database.explainQuery("SELECT sku, SUM(amount) FROM sales WHERE amount > 1 GROUP BY sku"))
                .contains("not used: it is not grouped by 'sku'");
        assertThat(database.explainQuery("SELECT SUM(store) FROM sales WHERE amount > 1"))
                .contains("not used: it lacks SUM(store)");
        assertThat(database.queryView("large", "SELECT SUM(amount) FROM sales WHERE store < 5 AND amount > 1"))
                .containsExactly("6.00");
    }

    @Test
    void readsBaseTableForEarlierSnapshot() {
        database.executeSql(CREATE_VIEW);
        loadRows();
        long index = cluster.sendRequest(0, RawRequest.ofSql(database.name(), TOTALS))
                .parseJson()
                .get("snapshot")
                .asLong();
        database.pushRows("sales", "later", "9,2027-01-01,1,a,9\n");

        String earlier = "SELECT COUNT(*) FROM sales FOR VERSION AS OF " + index;
        assertThat(database.compareQuery(earlier)).containsExactly("3");
        assertThat(database.explainQuery(earlier)).contains("it has no earlier snapshots");
    }

    @Test
    void coversLoadsWithoutDeltas() throws IOException {
        loadRows();
        database.executeSql(CREATE_VIEW);
        database.waitUntilComplete();
        var headers = Map.of("label", "prepared", "two_phase_commit", "true", "column_separator", ",");
        cluster.sendRequest(
                        0,
                        new RawRequest(
                                "PUT",
                                "/api/%s/sales/_stream_load".formatted(database.name()),
                                headers,
                                StandardCharsets.UTF_8.encode("7,2027-01-01,3,c,7\n")))
                .requireSuccess("precommit");
        assertThat(database.queryView("store_products", TOTALS)).hasSize(2);
        cluster.sendRequest(
                        0,
                        new RawRequest(
                                "PUT",
                                "/api/%s/_stream_load_2pc".formatted(database.name()),
                                Map.of("txn_operation", "commit", "label", "prepared"),
                                ByteBuffer.allocate(0)))
                .requireSuccess("commit");
        assertThat(database.compareQuery(TOTALS)).contains("3|1|7.00");

        Path file = Files.writeString(
                cluster.getLocalCluster().getImportDirectory().resolve(database.name() + ".csv"),
                "8,2027-01-05,4,d,8\n");
        database.executeSql(
                "LOAD LABEL nightly (DATA INFILE ('file://%s') INTO TABLE sales COLUMNS TERMINATED BY ',' FORMAT AS 'csv')"
                        .formatted(file));
        Waits.waitUntil(
                "the file is loaded",
                TestCluster.TIMEOUT,
                () -> cluster.queryRows(database.name(), TOTALS).size() == 4);

        database.waitUntilComplete();
        assertThat(database.queryView("store_products", TOTALS))
                .containsExactly("1|2|3.00", "2|1|4.00", "3|1|7.00", "4|1|8.00");
    }

    @Test
    void loadsRowsForWhichExpressionOfViewFails() {
        database.executeSql(
                "CREATE MATERIALIZED VIEW squares AS SELECT store, COUNT(*), SUM(id * id) FROM sales GROUP BY store");
        loadRows();
        database.pushRows("sales", "huge", Long.MAX_VALUE + ",2027-01-01,1,a,1\n");

        assertThat(database.isComplete()).isFalse();
        assertThat(database.compareQuery("SELECT store, COUNT(*) FROM sales GROUP BY store"))
                .containsExactly("1|3", "2|1");
    }

    /// The view keeps the key with the count 0, and the condition overflows for it.
    @Test
    void ignoresFailureThatOnlyRemovedRowCauses() {
        database.executeSql("CREATE MATERIALIZED VIEW ids AS SELECT id FROM sales");
        loadRows();
        database.pushRows("sales", "huge", Long.MAX_VALUE + ",2027-01-01,1,a,1\n");
        database.executeSql("REVERT LOAD WHERE LABEL = 'huge'");
        database.waitUntilComplete();

        assertThat(database.queryView("ids", "SELECT COUNT(*) FROM sales WHERE id * id > 1"))
                .containsExactly("2");
    }

    @Test
    void followsItsTable() {
        database.executeSql(CREATE_VIEW);
        loadRows();
        database.executeSql("CREATE TABLE other LIKE sales");
        database.executeSql("ALTER TABLE sales SWAP WITH other");
        assertThat(database.explainQuery(TOTALS)).doesNotContain("Materialized");
        assertThat(database.queryView("store_products", TOTALS.replace("sales", "other")))
                .hasSize(2);

        database.executeSql("DROP TABLE sales");
        database.executeSql("DROP TABLE other");
        assertThat(cluster.queryRows(database.name(), "SHOW MATERIALIZED VIEWS"))
                .isEmpty();
        database.executeSql("RECOVER TABLE other");
        database.executeSql("ALTER TABLE other RENAME sales");
        database.executeSql("ALTER TABLE sales ADD COLUMN note STRING");
        database.executeSql("ALTER TABLE sales SET ('replication_num' = '2')");
        database.executeSql("INSERT INTO sales VALUES (4, '2027-01-01', 2, 'a', 4, 'x')");
        database.waitUntilComplete();
        assertThat(database.queryView("store_products", TOTALS)).containsExactly("1|2|3.00", "2|2|8.00");

        assertThat(database.sendSql("ALTER TABLE sales DROP COLUMN amount"))
                .contains("materialized view 'store_products' reads it");
        assertThat(database.sendSql("ALTER TABLE sales MODIFY COLUMN sku VARCHAR(64)"))
                .contains("'store_products' reads it");
        database.executeSql("DROP MATERIALIZED VIEW store_products");
        database.executeSql("DROP MATERIALIZED VIEW IF EXISTS store_products ON sales");
        database.executeSql("ALTER TABLE sales DROP COLUMN amount");
        assertThat(cluster.queryRows(database.name(), "SHOW MATERIALIZED VIEWS"))
                .isEmpty();
    }

    @Test
    void erasesKeysOfPurgedRows() throws IOException {
        database.executeSql(CREATE_VIEW);
        database.executeSql("CREATE MATERIALIZED VIEW products AS SELECT sku FROM sales");
        loadRows();
        String secret = UUID.randomUUID().toString().substring(0, 23);
        database.pushRows("sales", "secret", "9,2027-01-01,1,%s,9\n".formatted(secret));
        database.flushViews();
        database.executeSql("DELETE FROM sales WHERE id = 9");
        database.waitUntilComplete();
        database.executeSql("DROP MATERIALIZED VIEW products");
        assertThat(cluster.findFilesContaining(secret)).isNotEmpty();

        cluster.queryRows(database.name(), "ADMIN PURGE TABLE sales");

        assertThat(cluster.findFilesContaining(secret)).isEmpty();
        database.waitUntilComplete();
        assertThat(database.queryView("store_products", TOTALS)).containsExactly("1|2|3.00", "2|1|4.00");
    }

    @Test
    void restoresTableWithoutItsViews() throws IOException {
        database.executeSql(CREATE_VIEW);
        loadRows();
        Path directory = Files.createDirectory(
                cluster.getLocalCluster().getImportDirectory().resolve(database.name()));
        database.executeSql(
                "CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'".formatted(database.name(), directory));
        assertThat(cluster.runBackupJob(database.name(), "BACKUP SNAPSHOT daily TO " + database.name()))
                .containsEntry("State", "FINISHED");

        ViewDatabase copy = ViewDatabase.create(cluster);
        assertThat(cluster.runBackupJob(copy.name(), "RESTORE SNAPSHOT daily FROM " + database.name()))
                .containsEntry("State", "FINISHED");
        assertThat(cluster.queryRows(copy.name(), "SHOW MATERIALIZED VIEWS")).isEmpty();
        copy.executeSql(CREATE_VIEW);
        copy.waitUntilComplete();
        assertThat(copy.queryView("store_products", TOTALS)).containsExactly("1|2|3.00", "2|1|4.00");
    }

    @Test
    void needsPrivilegesOnTable() {
        database.executeSql(CREATE_VIEW);
        loadRows();
        String user = database.name();
        database.executeSql("CREATE USER %s IDENTIFIED BY 'long-enough-password'".formatted(user));
        String credentials =
                Base64.getEncoder().encodeToString((user + ":long-enough-password").getBytes(StandardCharsets.UTF_8));
        UnaryOperator<String> sendSql = sql -> cluster.sendRequest(
                        0, RawRequest.ofSql(database.name(), sql).withHeader("Authorization", "Basic " + credentials))
                .body();
        assertThat(sendSql.apply("SHOW MATERIALIZED VIEWS")).doesNotContain("store_products");
        assertThat(sendSql.apply(TOTALS)).contains("ACCESS_DENIED");

        database.executeSql("GRANT SELECT ON %s.sales TO %s".formatted(database.name(), user));

        assertThat(sendSql.apply("SHOW MATERIALIZED VIEWS")).contains("store_products");
        assertThat(sendSql.apply("EXPLAIN " + TOTALS)).contains("'store_products' is used");
        assertThat(sendSql.apply(CREATE_VIEW.replace("store_products", "second")))
                .contains("ACCESS_DENIED");
        assertThat(sendSql.apply("DROP MATERIALIZED VIEW store_products")).contains("ACCESS_DENIED");
    }

    @Test
    void refusesQueriesThatCannotBeMaintained() {
        Map<String, String> reasons = Map.of(
                "AS SELECT store, SUM(amount) FROM sales GROUP BY store HAVING COUNT(*) > 1",
                        "at most WHERE and GROUP BY",
                "AS SELECT a.store FROM sales a JOIN sales b ON a.id = b.id", "one table",
                "AS SELECT store FROM sales LIMIT 5", "one table",
                "AS SELECT COUNT(DISTINCT sku) FROM sales", "without DISTINCT",
                "AS SELECT SUM(CAST(amount AS DOUBLE)) FROM sales", "depends on their order",
                "AS SELECT COUNT(*) FROM sales WHERE day < CURDATE()", "current time",
                "AS SELECT 1", "one table",
                "AS SELECT MAX(c) FROM (SELECT COUNT(*) c FROM sales GROUP BY store) t", "one table",
                "DISTRIBUTED BY HASH(n) AS SELECT store, COUNT(*) n FROM sales GROUP BY store", "grouping column",
                "REFRESH ASYNC AS SELECT store FROM sales", "has no schedule");
        reasons.forEach((text, reason) -> assertThat(database.sendSql("CREATE MATERIALIZED VIEW v " + text))
                .as(text)
                .contains(reason));

        database.executeSql(CREATE_VIEW);
        assertThat(database.sendSql(CREATE_VIEW)).contains("ALREADY_EXISTS");
        database.executeSql(CREATE_VIEW.replace("VIEW", "VIEW IF NOT EXISTS"));
    }

    private void loadRows() {
        database.pushRows("sales", "first", "1,2027-01-01,1,a,1\n2,2027-01-02,1,a,2\n");
        database.pushRows("sales", "second", "3,2027-01-01,2,b,4\n");
    }
}
