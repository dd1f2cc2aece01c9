package io.cinder.tests.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import io.cinder.client.Push;
import io.cinder.client.PushResult;
import io.cinder.tests.harness.S3Server;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Writes and checks a database with the state of feature level 4. Existing archives depend on these contents, so they
/// never change.
record Level4Database(TestCluster cluster, String name) {
    static final String BUCKET = "cold";

    /// Splits `stock`, and gives `rewritten` several buckets.
    static final int TARGET_TABLET_BYTES = 5_000;

    private static final int STOCK_ROW_COUNT = 1_000;
    private static final int PACKED_ROW_COUNT = 18_000;
    private static final int REWRITTEN_ROW_COUNT = 300;
    private static final Map<String, String> CHILD_TABLE_OPTIONS =
            Map.of("format", "json", "child-tables", "lines=$.lines", "parent-keys", "id");
    private static final String RECEIPT = "{\"id\":1,\"lines\":[{\"sku\":\"a\"},{\"sku\":\"b\"}]}";
    private static final String VIEW_QUERY = "SELECT store, COUNT(*), SUM(amount) FROM sales GROUP BY store ORDER BY 1";
    private static final String STOCK_QUERY = "SELECT id, units, note, seq FROM stock WHERE id < 6 ORDER BY id";

    private static final Map<String, List<String>> EXPECTED_ROWS_BY_QUERY = Map.ofEntries(
            Map.entry(VIEW_QUERY, List.of("1|3|111", "2|2|2020")),
            Map.entry("SELECT MIN(amount), MAX(amount) FROM sales WHERE store = 1", List.of("1|100")),
            // Key 2 is deleted, 3 is updated, and 4 and 5 have partial updates from before and after the splits.
            Map.entry(STOCK_QUERY, List.of("0|7|n0|2", "1|1|n1|1", "3|11|n3|1", "4|44|n4|1", "5|55|n5|1")),
            Map.entry("SELECT COUNT(*), COUNT(DISTINCT id) FROM stock", List.of("999|999")),
            Map.entry("SELECT note FROM stock WHERE id = 777", List.of("n777")),
            Map.entry("SELECT * FROM counters", List.of("1|19")),
            Map.entry(
                    "SELECT * FROM documents",
                    List.of(
                            "1|{\"tier\":\"gold\",\"spent\":10.50}|[1,null,3]|{\"a\":2}|{\"sku\":\"é\",\"amount\":4.50}")),
            Map.entry("SELECT * FROM altered ORDER BY id", List.of("1|5.00", "3|7.25")),
            Map.entry("SELECT id, sku FROM receipts JOIN lines USING (id) ORDER BY 1, 2", List.of("1|a", "1|b", "2|c")),
            Map.entry("SELECT COUNT(*), SUM(id) FROM packed", List.of("18000|161991000")),
            Map.entry("SELECT COUNT(*), SUM(id) FROM rewritten", List.of("301|44857")),
            Map.entry("SELECT COUNT(*) FROM rewritten WHERE id = 7", List.of("2")),
            Map.entry("SELECT * FROM tiered ORDER BY id", List.of("1|a", "3|c")));

    void writeContents(S3Server store) throws IOException {
        cluster.getClient().executeStatement(null, "CREATE DATABASE " + name);
        executeStatement("ENABLE STANDBY FOR " + name);
        writeKeyTables();
        writeColumnTypes();
        writeTransactions();
        writePackedAndRewrittenTables();
        writeTieredTable(store);
        writeViews();

        createRepository(name);
        for (String snapshot : List.of("dropped", "archived")) {
            runBackupJob(
                    name,
                    "BACKUP SNAPSHOT %s TO %s ON (stock, documents, receipts, lines, rewritten, tiered)"
                            .formatted(snapshot, name));
        }
        executeStatement("DROP SNAPSHOT dropped ON " + name);
        runBackupJob(name, "RESTORE SNAPSHOT archived FROM %s ON (documents AS replaced_documents)".formatted(name));
        executeStatement("ALTER TABLE documents SWAP WITH replaced_documents REPLACE LABELS OF documents");

        // The view has these rows only in memory.
        pushRows("sales", "unflushed", "2027-01-02,2,2000\n");
    }

    /// The archived endpoint has [ClusterArchive#GENERATOR_HOST].
    void connectStore(S3Server store) {
        executeStatement(
                "ALTER RESOURCE %s PROPERTIES (%s)".formatted(name, formatStoreProperties(store, "localhost")));
        Waits.waitUntil(
                "every node uses the new endpoint",
                TestCluster.TIMEOUT,
                () -> IntStream.range(0, ClusterArchive.NODE_COUNT)
                        .mapToObj(RawRequest.ofSql(name, "SELECT * FROM tiered")::withReplica)
                        .allMatch(request -> cluster.sendRequest(0, request).hasSucceeded()));
    }

    void assertRowsAreUnchanged() {
        EXPECTED_ROWS_BY_QUERY.forEach((sql, rows) -> assertEveryReplicaReturns(name, sql, rows));
        waitUntilViewsAreComplete();
        waitForRows("EXPLAIN " + VIEW_QUERY, rows -> rows.contains("Materialized view 'totals' is used"));
        assertEveryReplicaReturns(name, VIEW_QUERY, EXPECTED_ROWS_BY_QUERY.get(VIEW_QUERY));
        assertThat(pushReceipt().duplicate()).isTrue();
        assertThat(pushPartialUpdate("partial-before-split", "4,44\n").duplicate())
                .isTrue();
        assertThatThrownBy(() -> pushRows("altered", "unnamed-columns", "4,1\n"))
                .hasMessageContaining("column_order");
    }

    /// Changes the database, so it runs once.
    void assertLaterChangesApplyToArchivedRows() {
        createRepository(name + "_reopened");
        String restored = cluster.createDatabase();
        runBackupJob(restored, "RESTORE SNAPSHOT archived FROM %s_reopened".formatted(name));
        EXPECTED_ROWS_BY_QUERY.forEach((sql, rows) -> {
            if (sql.matches(".* FROM (stock|documents|receipts|rewritten|tiered)\\b.*")) {
                assertEveryReplicaReturns(restored, sql, rows);
            }
        });

        sendTransactionStep("commit", "", "");
        executeStatement("REVERT LOAD WHERE LABEL = 'receipt'");
        assertThat(queryRows("SELECT id FROM receipts ORDER BY id")).containsExactly("2", "3");
        assertThat(queryRows("SELECT sku FROM lines ORDER BY sku")).containsExactly("c", "d");

        pushRows("stock", "late", "0,9,late,0,1\n2,9,late,0,0\n");
        executeStatement("REVERT LOAD WHERE LABEL = 'partial-before-split'");
        assertThat(queryRows(STOCK_QUERY))
                .containsExactly("0|7|n0|2", "1|1|n1|1", "3|11|n3|1", "4|1|n4|1", "5|55|n5|1");
        executeStatement("REVERT LOAD WHERE LABEL = 'counter-19'");
        assertThat(queryRows("SELECT * FROM counters")).containsExactly("1|18");

        pushRows("sales", "later", "2027-01-01,1,5\n");
        executeStatement("REVERT LOAD WHERE LABEL = 'flushed'");
        assertThat(queryRows(VIEW_QUERY)).containsExactly("1|3|16", "2|2|2020");

        executeStatement("REVERT LOAD WHERE LABEL = 'rewritten-0'");
        assertThat(queryRows("SELECT COUNT(*), MIN(id) FROM rewritten")).containsExactly("201|7");

        executeStatement("ADMIN PURGE TABLE tiered");
        assertThat(queryRows("SELECT id FROM tiered ORDER BY id")).containsExactly("1", "3");
    }

    private void writeKeyTables() {
        executeStatement("""
                CREATE TABLE stock (id INT, units INT, note STRING, payload BIGINT, seq INT NOT NULL) PRIMARY KEY (id)
                DISTRIBUTED BY HASH (id) BUCKETS 1 PROPERTIES ('function_column.sequence_col' = 'seq')""");
        var random = new Random(1);
        IntFunction<String> formatStock = id -> "%d,1,n%<d,%d,1".formatted(id, random.nextLong());
        pushRows("stock", "first-stock", formatRows(0, 10, formatStock));
        pushRows("stock", "upsert", "0,7,n0,0,2\n1,8,outdated,0,0\n");
        executeStatement("DELETE FROM stock WHERE id = 2");
        executeStatement("UPDATE stock SET units = units + 10 WHERE id = 3");
        pushPartialUpdate("partial-before-split", "4,44\n");
        pushRows("stock", "reverted-stock", "1,9,reverted,0,3\n");
        executeStatement("REVERT LOAD WHERE LABEL = 'reverted-stock'");
        pushRows("stock", "growth", formatRows(10, STOCK_ROW_COUNT, formatStock));
        waitForRows("SHOW CREATE TABLE stock", rows -> rows.getFirst().contains("BUCKETS 4"));
        pushPartialUpdate("partial-after-split", "5,55\n");

        // The merge of these loads writes a history segment.
        executeStatement(
                "CREATE TABLE counters (id INT, total INT) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1");
        IntStream.range(0, 20).forEach(total -> pushRows("counters", "counter-" + total, "1," + total));
    }

    private void writeColumnTypes() {
        executeStatement("""
                CREATE TABLE documents (id INT, doc JSON, numbers ARRAY<INT>, counts MAP<STRING, INT>,
                    line STRUCT<sku VARCHAR(8), amount DECIMAL(6,2)>)""");
        cluster.getClient()
                .pushBatch(Push.ofText(name, "documents", "document", """
                        {"id": 1, "doc": {"tier": "gold", "spent": 10.50}, "numbers": [1, null, 3], "counts": {"a": 2},
                         "line": {"amount": 4.5, "sku": "é"}}""").withOptions(Map.of("format", "json")));

        executeStatement(
                "CREATE TABLE altered (id INT, cents INT NOT NULL) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id)");
        executeStatement("INSERT INTO altered VALUES (1, 5), (2, 6)");
        executeStatement("DELETE FROM altered WHERE MD5(CAST(id AS STRING)) LIKE 'c81e%'");
        executeStatement("ALTER TABLE altered MODIFY COLUMN cents DECIMAL(20,2) NULL");
        executeStatement("ALTER TABLE altered RENAME COLUMN cents TO amount");
        executeStatement("ALTER TABLE altered ADD COLUMN note STRING");
        executeStatement("ALTER TABLE altered DROP COLUMN note");
        executeStatement("INSERT INTO altered (id, amount) VALUES (3, 7.25)");
    }

    private void writeTransactions() throws IOException {
        executeStatement("CREATE TABLE receipts (id INT)");
        executeStatement("CREATE TABLE lines (id INT, sku STRING)");
        pushReceipt();

        Path file = Files.writeString(
                Files.createDirectories(cluster.getLocalCluster().getImportDirectory())
                        .resolve("receipts.json"),
                "{\"id\":2,\"lines\":[{\"sku\":\"c\"}]}");
        var job = new RemoteFileLoad(cluster.getClient(), name, "receipt-file");
        job.submit("receipts", List.of("file://" + file), Map.of(), CHILD_TABLE_OPTIONS);
        assertThat(job.waitUntilEnded(_ -> {}).state()).isEqualTo("FINISHED");

        sendTransactionStep("begin", "", "");
        sendTransactionStep("load", "receipts", "{\"id\":3}");
        sendTransactionStep("load", "lines", "{\"id\":3,\"sku\":\"d\"}");
        sendTransactionStep("prepare", "", "");
    }

    private void writePackedAndRewrittenTables() {
        var random = new Random(2);
        executeStatement("CREATE TABLE packed (id INT, payload BIGINT) DISTRIBUTED BY RANDOM BUCKETS 1");
        pushRows("packed", "packed", formatRows(0, PACKED_ROW_COUNT, id -> id + "," + random.nextLong()));

        executeStatement("CREATE TABLE rewritten (id INT, payload BIGINT) DISTRIBUTED BY HASH (id) BUCKETS 2");
        for (int firstId = 0; firstId < REWRITTEN_ROW_COUNT; firstId += 100) {
            pushRows(
                    "rewritten",
                    "rewritten-" + firstId,
                    formatRows(firstId, firstId + 100, id -> id + "," + random.nextLong()));
        }
        waitForRows("SHOW TABLETS FROM rewritten WHERE Kind = 'REWRITE' AND DataSize != 0", rows -> !rows.isEmpty());
        waitForRows("SHOW TABLETS FROM rewritten WHERE Kind = 'LOAD' AND DataSize != 0", List::isEmpty);
        pushRows("rewritten", "late-row", "7,0\n");
    }

    private void writeTieredTable(S3Server store) {
        executeStatement(
                "CREATE RESOURCE %s PROPERTIES ('type' = 's3', 's3.bucket' = '%s', 's3.root.path' = '%1$s', %s)"
                        .formatted(name, BUCKET, formatStoreProperties(store, ClusterArchive.GENERATOR_HOST)));
        executeStatement("CREATE STORAGE POLICY %s PROPERTIES ('storage_resource' = '%<s', 'cooldown_ttl' = '1')"
                .formatted(name));
        executeStatement(
                "CREATE TABLE tiered (id INT, note STRING) DISTRIBUTED BY RANDOM BUCKETS 1 PROPERTIES ('storage_policy' = '%s')"
                        .formatted(name));
        pushRows("tiered", "tiered", "1,a\n2,b\n3,c\n");
        waitForRows("SHOW TABLETS FROM tiered WHERE DataSize != 0 OR RemoteDataSize = 0", List::isEmpty);
        executeStatement("DELETE FROM tiered WHERE id = 2");
    }

    private void writeViews() {
        executeStatement(
                "CREATE TABLE sales (day DATE NOT NULL, store INT, amount INT) PARTITION BY date_trunc('day', day)");
        pushRows("sales", "before-view", "2027-01-01,1,1\n2027-01-02,1,10\n2027-01-02,2,20\n");
        executeStatement(
                "CREATE MATERIALIZED VIEW totals AS SELECT day, store, SUM(amount) FROM sales GROUP BY day, store");
        executeStatement("""
                CREATE MATERIALIZED VIEW bounds AS
                SELECT store, MIN(amount), MAX(amount), APPROX_COUNT_DISTINCT(amount) FROM sales GROUP BY store""");
        pushRows("sales", "flushed", "2027-01-01,1,100\n");
        pushRows("sales", "reverted-sale", "2027-01-01,1,5000\n");
        executeStatement("REVERT LOAD WHERE LABEL = 'reverted-sale'");
        waitUntilViewsAreComplete();
        executeStatement("FLUSH MATERIALIZED VIEW totals");
        executeStatement("FLUSH MATERIALIZED VIEW bounds");
    }

    private void waitUntilViewsAreComplete() {
        waitForRows("SHOW MATERIALIZED VIEWS WHERE State = 'COMPLETE'", rows -> rows.size() == 2);
    }

    private void waitForRows(String sql, Predicate<List<String>> condition) {
        Waits.waitUntil(sql + " has the expected rows", TestCluster.TIMEOUT, () -> condition.test(queryRows(sql)));
    }

    /// A replica may refuse a query while a view recovers, or while a rewrite or split runs. Its first answer must be
    /// right.
    private void assertEveryReplicaReturns(String database, String sql, List<String> expectedRows) {
        for (int replicaNumber = 0; replicaNumber < ClusterArchive.NODE_COUNT; replicaNumber++) {
            RawRequest request = RawRequest.ofSql(database, sql).withReplica(replicaNumber);
            Waits.waitUntil("replicaNumber=%d answers %s".formatted(replicaNumber, sql), TestCluster.TIMEOUT, () -> {
                RawResponse response = cluster.sendRequest(0, request);
                if (response.parseJson().at("/error/retryable").asBoolean()) {
                    return false;
                }
                assertThat(response.requireSuccess(sql).parseJson().get("rows").valueStream())
                        .as(sql)
                        .map(row -> row.valueStream().map(JsonNode::asText).collect(Collectors.joining("|")))
                        .containsExactlyElementsOf(expectedRows);
                return true;
            });
        }
    }

    private static String formatStoreProperties(S3Server store, String host) {
        Map<String, String> properties = new HashMap<>(store.createProperties(S3Server.SECRET_KEY));
        properties.put(
                "s3.endpoint", "http://%s:%d".formatted(host, store.proxy().getPort()));
        return "'%s'".formatted(Joiner.on("', '").withKeyValueSeparator("' = '").join(properties));
    }

    private static String formatRows(int fromId, int toId, IntFunction<String> formatter) {
        return IntStream.range(fromId, toId).mapToObj(formatter).collect(Collectors.joining("\n"));
    }

    private void sendTransactionStep(String step, String table, String body) {
        var request = new RawRequest(
                step.equals("load") ? "PUT" : "POST",
                "/api/transaction/" + step,
                Map.of("db", name, "table", table, "label", "prepared", "transaction_type", "multi", "format", "json"),
                UTF_8.encode(body));
        assertThat(cluster.sendRequest(0, request).body()).containsPattern("\"Status\": ?\"OK\"");
    }

    private PushResult pushReceipt() {
        return cluster.getClient()
                .pushBatch(Push.ofText(name, "receipts", "receipt", RECEIPT).withOptions(CHILD_TABLE_OPTIONS));
    }

    private PushResult pushPartialUpdate(String label, String rows) {
        return cluster.getClient()
                .pushBatch(Push.ofText(name, "stock", label, rows)
                        .withOptions(Map.of("partial-columns", "true", "columns", "id, units")));
    }

    private void pushRows(String table, String label, String rows) {
        cluster.getClient().pushBatch(Push.ofText(name, table, label, rows));
    }

    private void createRepository(String repository) {
        Path directory =
                ClusterArchive.getRepositoryDirectory(cluster.getLocalCluster()).resolve(name);
        executeStatement("CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'".formatted(repository, directory));
    }

    private void runBackupJob(String database, String sql) {
        assertThat(cluster.runBackupJob(database, sql)).containsEntry("Status", "OK");
    }

    private List<String> queryRows(String sql) {
        return cluster.queryRows(name, sql);
    }

    private void executeStatement(String sql) {
        cluster.getClient().executeStatement(name, sql);
    }
}
