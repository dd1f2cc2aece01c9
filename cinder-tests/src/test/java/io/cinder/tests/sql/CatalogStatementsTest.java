package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class CatalogStatementsTest {
    private final TestCluster cluster;
    private final String database;

    CatalogStatementsTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase(
                "CREATE TABLE sales (id INT, sold_on DATE, note VARCHAR(40) NOT NULL DEFAULT '') PARTITION BY date_trunc('day', sold_on) DISTRIBUTED BY HASH(id) BUCKETS 2",
                "INSERT INTO sales WITH LABEL first VALUES (1, '2020-01-01', 'a'), (2, '2020-01-09', 'b')");
    }

    @Test
    void recoversDatabaseTableAndPartitionWithTheirLabels() {
        executeAll("TRUNCATE TABLE sales PARTITION (p20200101)", "DROP TABLE sales", "DROP DATABASE " + database);
        assertThat(cluster.queryRows(
                        "information_schema", "SHOW CATALOG RECYCLE BIN WHERE DbName = '" + database + "'"))
                .map(row -> row.replaceAll("\\|\\d.*\\|(\\w+\\|\\d+)$", "|$1"))
                .containsExactly(
                        "Partition|p20200101|TRUNCATE|1",
                        "Table|sales|DROP_TABLE|1",
                        "Database|" + database + "|DROP_DATABASE|0");

        cluster.queryRows("information_schema", "RECOVER DATABASE " + database);
        executeAll("CREATE TABLE sales (id INT)", "INSERT INTO sales WITH LABEL first VALUES (9)");
        assertThat(executeSql("RECOVER TABLE sales")).contains("ALREADY_EXISTS");
        executeAll("RECOVER TABLE sales AS old_sales", "RECOVER PARTITION p20200101 FROM old_sales");

        assertThat(executeSql(
                        "INSERT INTO old_sales WITH LABEL first VALUES (1, '2020-01-01', 'a'), (2, '2020-01-09', 'b')"))
                .contains("Label Already Exists");
        assertThat(readIds("old_sales")).containsExactly("1", "2");
        assertThat(executeSql("REVERT LOAD WHERE LABEL = 'first' AND TABLE_NAME = 'old_sales'"))
                .contains("\"affectedRows\":2");
        assertThat(executeSql("REVERT LOAD WHERE LABEL = 'first' AND TABLE_NAME = 'sales'"))
                .contains("\"affectedRows\":1");
        assertThat(readIds("old_sales UNION SELECT id FROM sales")).isEmpty();
        executeAll("DROP TABLE old_sales FORCE");
        assertThat(executeSql("RECOVER TABLE old_sales")).contains("The recycle bin has no table");
    }

    @Test
    void overwritesPartitionsAndKeepsTheirEarlierSnapshot() {
        long version = cluster.sendRequest(0, RawRequest.ofSql(database, "SELECT * FROM sales"))
                .parseJson()
                .path("snapshot")
                .asLong();

        executeAll("INSERT OVERWRITE TABLE sales PARTITION (*) SELECT id + 10, sold_on, note FROM sales WHERE id = 1");
        assertThat(readIds("sales")).containsExactly("2", "11");
        assertThat(executeSql("INSERT OVERWRITE sales PARTITION (p20200101) VALUES (3, '2020-01-09', 'c')"))
                .contains("does not list");
        String overwrite = "INSERT OVERWRITE sales WITH LABEL again (id) VALUES (4)";
        executeAll(overwrite, "INSERT INTO sales (id) VALUES (5)", overwrite);
        assertThat(readIds("sales")).containsExactly("4", "5");
        executeAll("INSERT OVERWRITE sales SELECT * FROM sales WHERE id < 0");
        assertThat(readIds("sales")).isEmpty();

        executeAll("INSERT OVERWRITE sales SELECT * FROM sales FOR VERSION AS OF " + version);
        assertThat(readIds("sales")).containsExactly("1", "2");
    }

    @Test
    void routesLoadsOfEveryNodeByTheNamesAfterSwap() {
        executeAll("CREATE TABLE other LIKE sales");
        for (int nodeIndex = 0; nodeIndex < 4; nodeIndex++) {
            executeAll("ALTER TABLE sales SWAP WITH other");
            cluster.sendRequest(
                            nodeIndex,
                            RawRequest.ofPush(
                                    database,
                                    "sales",
                                    "push-" + nodeIndex,
                                    UTF_8.encode("1" + nodeIndex + ",2020-01-01,c\n")))
                    .requireSuccess("The push");
        }
        executeAll("ALTER TABLE other RENAME archive");

        assertThat(readIds("sales")).containsExactly("1", "2", "11", "13");
        assertThat(readIds("archive")).containsExactly("10", "12");
        assertThat(executeSql("RENAME TABLE archive TO sales")).contains("ALREADY_EXISTS");
    }

    @Test
    void createsTableWithAllRowsOfQueryOrNotAtAll() {
        executeAll(
                "CREATE TABLE totals (id, total) DUPLICATE KEY (total, id) DISTRIBUTED BY RANDOM BUCKETS 1 AS SELECT id, COUNT(*) FROM sales GROUP BY 1",
                "CREATE TABLE IF NOT EXISTS totals AS SELECT 7 AS id",
                "CREATE TABLE mixed AS (SELECT *, NULL AS absent, '' AS blank, 'é' AS accented, CONCAT(note, '"
                        + "x".repeat(40) + "') AS longer, id / 3 AS third, 1.5 AS fraction FROM sales)");

        assertThat(cluster.queryRows(database, "SELECT id, total FROM totals ORDER BY 1"))
                .containsExactly("1|1", "2|1");
        assertThat(cluster.queryRows(database, "SELECT * FROM mixed ORDER BY 1"))
                .isEqualTo(cluster.queryRows(
                        database,
                        "SELECT *, NULL, '', 'é', CONCAT(note, '" + "x".repeat(40)
                                + "'), id / 3, 1.5 FROM sales ORDER BY 1"));
        assertThat(executeSql("CREATE TABLE totals AS SELECT 1")).contains("ALREADY_EXISTS");
        assertThat(executeSql("CREATE TABLE failed AS SELECT id * 9223372036854775807 FROM sales"))
                .contains("NUMERIC_OVERFLOW");
        assertThat(cluster.queryRows(database, "SHOW TABLES")).containsExactly("mixed", "sales", "totals");
        executeAll("INSERT OVERWRITE totals SELECT * FROM totals WHERE FALSE", "INSERT INTO totals VALUES (3, 3)");
        assertThat(readIds("totals")).containsExactly("3");
    }

    @Test
    void widensStringColumnOfSortKeyAndOfDelete() {
        String insert = "INSERT INTO sales VALUES (3, '2020-01-01', '" + "x".repeat(50) + "')";
        assertThat(executeSql(insert)).contains("INVALID_ROW");

        executeAll("DELETE FROM sales WHERE note = 'b'", "ALTER TABLE sales MODIFY COLUMN note VARCHAR(50)", insert);

        assertThat(cluster.queryRows(database, "SELECT LENGTH(note) FROM sales ORDER BY id"))
                .containsExactly("1", "50");
        assertThat(executeSql("SHOW CREATE TABLE sales")).containsIgnoringCase("VARCHAR(50) NOT NULL DEFAULT");
        for (String definition : List.of("note VARCHAR(49)", "note STRING NULL", "id SMALLINT")) {
            assertThat(executeSql("ALTER TABLE sales MODIFY COLUMN " + definition))
                    .contains("UNSUPPORTED");
        }
    }

    @Test
    void changesBucketCountOfNewPartitionsAndReplicaCountOfAll() {
        executeAll(
                "ALTER TABLE sales MODIFY DISTRIBUTION DISTRIBUTED BY HASH(id) BUCKETS 5",
                "ALTER TABLE sales SET ('replication_num' = '4')",
                "INSERT INTO sales VALUES (3, '2020-01-01', 'c'), (3, '2020-01-02', 'c')");

        assertThat(cluster.queryRows(database, "SHOW PARTITIONS FROM sales WHERE Buckets = 5"))
                .singleElement()
                .asString()
                .contains("p20200102");
        RawRequest read = RawRequest.ofSql(database, "SELECT COUNT(*) FROM sales WHERE id IN (1, 2, 3)")
                .withReplica(3);
        Waits.waitUntil(
                "the added replicas answer",
                TestCluster.TIMEOUT,
                () -> cluster.sendRequest(0, read).hasSucceeded());
        assertThat(cluster.sendRequest(0, read).body()).contains("[[4]]");
        executeAll("DROP TABLE sales FORCE");
    }

    @Test
    void erasesDroppedTableFromAllFiles() throws IOException {
        String secret = UUID.randomUUID().toString();
        executeAll("INSERT INTO sales VALUES (3, '2020-01-01', '" + secret + "')", "DROP TABLE sales");
        assertThat(cluster.findFilesContaining(secret)).isNotEmpty();

        executeAll("ADMIN PURGE TABLE sales");

        assertThat(cluster.findFilesContaining(secret)).isEmpty();
        assertThat(executeSql("RECOVER TABLE sales")).contains("The recycle bin has no table");
    }

    @Test
    void auditsChangesWithTheirUsersAndRequiresAdmin() {
        String user = "analyst_" + database;
        executeAll(
                "CREATE USER " + user + " IDENTIFIED BY 'secret'",
                "GRANT LOAD, SELECT ON sales TO " + user,
                "GRANT ADMIN ON mine TO " + user,
                "DELETE FROM sales WHERE note = 'b'",
                "REVERT LOAD WHERE LABEL = 'first'",
                "TRUNCATE sales");
        String authorization = "Basic " + Base64.getEncoder().encodeToString((user + ":secret").getBytes(UTF_8));
        try (var client = new RawHttpClient(cluster.getNodes().getFirst().getHttpUrl(), authorization)) {
            UnaryOperator<String> executeAsUser =
                    sql -> client.sendRequest(RawRequest.ofSql(database, sql), TestCluster.TIMEOUT)
                            .body();
            assertThat(executeAsUser.apply("DROP TABLE mine")).contains("TABLE_NOT_FOUND");
            assertThat(List.of(
                            "RECOVER PARTITION p20200101 FROM sales",
                            "RECOVER TABLE sales AS mine",
                            "RECOVER DATABASE " + database,
                            "CREATE TABLE other AS SELECT 1",
                            "INSERT OVERWRITE sales (id) VALUES (1)",
                            "ALTER TABLE mine SWAP WITH sales",
                            "ALTER TABLE sales RENAME mine",
                            "ALTER TABLE sales MODIFY COLUMN note STRING"))
                    .map(executeAsUser)
                    .allMatch(body -> body.contains("ACCESS_DENIED"));
            assertThat(executeAsUser.apply("SHOW CATALOG RECYCLE BIN")).doesNotContain("sales");
            assertThat(executeAsUser.apply("SELECT statement FROM information_schema.audit_log"))
                    .contains("[[\"DROP TABLE mine\"]]");
        }

        assertThat(
                        cluster.queryRows(
                                database,
                                "SELECT user_name, statement, outcome, affected_rows FROM information_schema.audit_log WHERE db_name = DATABASE() ORDER BY id"))
                .contains("root|CREATE USER " + user + " IDENTIFIED BY ?|OK|0")
                .endsWith(
                        "root|DELETE FROM sales WHERE note = ?|OK|1",
                        "root|REVERT LOAD WHERE LABEL = 'first'|OK|2",
                        "root|TRUNCATE sales|OK|0",
                        user + "|DROP TABLE mine|TABLE_NOT_FOUND|0");
    }

    @Test
    void dropsFirstWeekByItsListedName() {
        executeAll(
                "CREATE TABLE weekly (day DATE) PARTITION BY date_trunc('week', day)",
                "INSERT INTO weekly VALUES ('0000-01-01')");
        assertThat(executeSql("SHOW PARTITIONS FROM weekly")).contains("p00000101");

        executeAll("ALTER TABLE weekly DROP PARTITION p00000101");

        assertThat(cluster.queryRows(database, "SELECT day FROM weekly")).isEmpty();
    }

    @Test
    void restoresDefaultReplicaCountForEmptyValue() {
        executeAll(
                "CREATE TABLE single (id INT) PROPERTIES ('replication_num' = '1')",
                "ALTER TABLE single SET ('replication_num' = '')");
        assertThat(executeSql("SHOW CREATE TABLE single")).contains("'replication_num' = '3'");
    }

    private List<String> readIds(String source) {
        return cluster.queryRows(database, "SELECT id FROM " + source + " ORDER BY 1");
    }

    private void executeAll(String... statements) {
        for (String sql : statements) {
            cluster.sendRequest(0, RawRequest.ofSql(database, sql)).requireSuccess(sql);
        }
    }

    private String executeSql(String sql) {
        return cluster.sendRequest(0, RawRequest.ofSql(database, sql)).body();
    }
}
