package io.cinder.tests.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.client.CinderClient;
import io.cinder.client.Push;
import io.cinder.client.PushResult;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/// Tests what a standby follows and refuses. [StandbyPromotionTest] has the switches.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StandbyTest {
    private static final String CREATE_SALES =
            "CREATE TABLE sales (id BIGINT NOT NULL, sold_on DATE NOT NULL, amount INT, note VARCHAR(16)) DUPLICATE KEY (id) PARTITION BY date_trunc('day', sold_on) DISTRIBUTED BY HASH (id) BUCKETS 2";

    @AutoClose
    private StandbyPair clusters;

    private TestCluster source;
    private TestCluster standby;
    private String database;

    @BeforeAll
    void startClusters() {
        clusters = new StandbyPair(Map.of());
        source = clusters.first;
        standby = clusters.second;
    }

    @BeforeEach
    void createStandby() {
        database = source.createDatabase(CREATE_SALES);
        pushBatch(source, "sales", 1);
        pushBatch(source, "sales", 2);
        change("ENABLE STANDBY FOR " + database);
        StandbyPair.createStandby(standby, source, database);
        checkSameTables();
    }

    @AfterEach
    void dropDatabases() {
        if (StandbyPair.showStandby(standby, database).get("Writable").equals("false")) {
            standby.getClient().executeStatement(null, "DROP STANDBY " + database);
        }
        List.of(source, standby)
                .forEach(cluster ->
                        cluster.getClient().executeStatement(null, "DROP DATABASE %s FORCE".formatted(database)));
    }

    @Test
    void followsRemovalsAndOverwrites() {
        pushBatch(source, "sales", 3);
        checkSameTables("REVERT LOAD WHERE LABEL = 'batch-2'", "DELETE FROM sales WHERE amount = 1");
        pushBatch(source, "sales", 4);
        checkSameTables("INSERT OVERWRITE sales PARTITION (*) VALUES (7, '2026-01-02', 7, 'new')");
        checkSameTables("ALTER TABLE sales DROP PARTITION p20260101", "DELETE FROM sales WHERE amount > 2");
        checkSameTables("RECOVER PARTITION p20260101 FROM sales");
        checkSameTables("TRUNCATE TABLE sales", "INSERT INTO sales VALUES (8, '2026-01-01', 8, 'last')");

        promote();
        checkRefusal(standby, "RECOVER PARTITION p20260102 FROM sales", "recycle bin");
        assertThat(pushBatch(standby, "sales", 2))
                .extracting(PushResult::duplicate, PushResult::dataRemoved)
                .containsExactly(true, true);
    }

    @Test
    void followsDefinitionsAndViews() {
        checkSameTables(
                "ALTER TABLE sales ADD COLUMN store INT DEFAULT '5'",
                "INSERT INTO sales VALUES (9, '2026-01-01', 9, 'wide', 6)",
                "ALTER TABLE sales MODIFY COLUMN amount DECIMAL(20, 2)",
                "ALTER TABLE sales DROP COLUMN note",
                "CREATE VIEW totals AS SELECT sold_on, SUM(amount) AS amount FROM sales GROUP BY sold_on",
                "CREATE MATERIALIZED VIEW by_store AS SELECT store, COUNT(*) AS n FROM sales GROUP BY store",
                "CREATE TABLE copied AS SELECT * FROM sales WHERE id > 100");
        assertThat(StandbyPair.showStandby(standby, database)).containsEntry("OmittedViews", "by_store");
        checkSameTables("ALTER TABLE sales SWAP WITH copied", "ALTER TABLE copied RENAME archive", "DROP VIEW totals");
        checkSameTables("DROP TABLE archive", "CREATE VIEW archive AS SELECT id FROM sales");
        checkSameTables("TRUNCATE TABLE sales", "DROP VIEW archive", "RECOVER TABLE archive");
        assertThat(standby.queryRows(database, "SHOW CATALOG RECYCLE BIN"))
                .noneMatch(row -> row.contains("|" + database + "|"));
        assertThat(standby.getClient().getLabelState(database, "batch-1")).isEqualTo("VISIBLE");
    }

    @Test
    void followsRestoresAndTransactionsOverSeveralTables() {
        change("CREATE REPOSITORY %s WITH LOCAL ON LOCATION '%s'"
                .formatted(
                        database,
                        "file://"
                                + source.getLocalCluster().getImportDirectory().resolve(database)));
        source.runBackupJob(database, "BACKUP SNAPSHOT first TO " + database);
        source.runBackupJob(database, "RESTORE SNAPSHOT first FROM %s ON (sales AS restored)".formatted(database));
        checkSameTables(
                "DROP TABLE sales",
                "CREATE TABLE receipts (id BIGINT)",
                "CREATE TABLE receipt_lines (id BIGINT, sku INT)");
        Push receipt = Push.ofText(database, "receipts", "receipt", "{\"id\":1,\"items\":[{\"sku\":2},{\"sku\":3}]}\n")
                .withOptions(Map.of("format", "json", "child-tables", "receipt_lines=$.items", "parent-keys", "id"));
        source.getClient().pushBatch(receipt);
        checkSameTables();

        promote();
        assertThat(pushBatch(standby, "restored", 1).duplicate()).isTrue();
        assertThat(standby.getClient().pushBatch(receipt).duplicate()).isTrue();
        standby.getClient().executeStatement(database, "REVERT LOAD WHERE LABEL = 'receipt'");
        assertThat(standby.queryRows(database, "SELECT COUNT(*) FROM receipt_lines"))
                .containsExactly("0");
    }

    @Test
    void readsItsEarlierSnapshots() {
        Map<Long, List<String>> rowsBySnapshot = new HashMap<>();
        for (int batch = 3; batch < 12; batch++) {
            pushBatch(source, "sales", batch);
            if (batch % 3 == 0) {
                checkSameTables();
                rowsBySnapshot.put(
                        standby.getClient()
                                .executeQuery(database, "SELECT COUNT(*) FROM sales")
                                .snapshot(),
                        source.queryRows(database, "SELECT id FROM sales ORDER BY id"));
            }
        }
        checkSameTables();
        rowsBySnapshot.forEach((snapshot, rows) -> assertThat(standby.queryRows(
                        database, "SELECT id FROM sales FOR VERSION AS OF %d ORDER BY id".formatted(snapshot)))
                .isEqualTo(rows));
    }

    @Test
    void asksForItsOwnPurge() {
        checkSameTables("DELETE FROM sales WHERE amount = 1");
        checkSameTables("ADMIN PURGE TABLE sales");
        assertThat(StandbyPair.showStandby(standby, database)).containsEntry("UnpurgedTables", "sales");
        change("ALTER TABLE sales DROP COLUMN amount");
        waitForError("ADMIN PURGE TABLE");

        standby.getClient().executeStatement(database, "ADMIN PURGE TABLE sales");
        checkSameTables();
        assertThat(StandbyPair.showStandby(standby, database)).containsEntry("UnpurgedTables", "");
    }

    @Test
    void copiesATableAgainAfterMissingAPurgedRemoval() {
        standby.getClient()
                .executeStatement(
                        null, "ALTER STANDBY %s FROM '%s'".formatted(database, StandbyPair.formatAddresses(standby)));
        waitForError("another cluster");
        change("DELETE FROM sales WHERE amount = 1", "ADMIN PURGE TABLE sales");

        standby.getClient()
                .executeStatement(
                        null, "ALTER STANDBY %s FROM '%s'".formatted(database, StandbyPair.formatAddresses(source)));
        checkSameTables();
        assertThat(standby.getClient().getLabelState(database, "batch-1")).isEqualTo("VISIBLE");
    }

    @Test
    void stopsAtMoreDeletesThanOneRoundHolds() {
        standby.getClient()
                .executeStatement(
                        null, "ALTER STANDBY %s FROM '%s'".formatted(database, StandbyPair.formatAddresses(standby)));
        waitForError("another cluster");
        for (int count = 0; count < 18; count++) {
            change("DELETE FROM sales WHERE id = 100 OR note = '%d%s'".formatted(count, "x".repeat(500_000)));
            change("INSERT INTO sales VALUES (100, '2026-01-01', %d, 'again')".formatted(count));
        }
        standby.getClient()
                .executeStatement(
                        null, "ALTER STANDBY %s FROM '%s'".formatted(database, StandbyPair.formatAddresses(source)));
        waitForError("ADMIN PURGE TABLE in the source");
        checkSameTables("ADMIN PURGE TABLE sales");
    }

    @Test
    void followsKeyTables() {
        checkSameTables(
                "CREATE TABLE stock (id BIGINT NOT NULL, n INT, note VARCHAR(8), changed INT NOT NULL) PRIMARY KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2 PROPERTIES ('function_column.sequence_col' = 'changed')",
                "INSERT INTO stock VALUES (1, 1, 'a', 5), (2, 2, 'b', 5), (3, 3, 'c', 5), (4, 4, 'd', 5)");
        checkSameTables(
                "INSERT INTO stock VALUES (1, 10, 'late', 4), (2, 20, 'new', 6)", "DELETE FROM stock WHERE id = 3");
        checkSameTables(
                "UPDATE stock SET n = n + 1 WHERE id < 3",
                "UPDATE stock WITH LABEL doubling SET n = 2 * n WHERE id > 1");
        source.getClient()
                .pushBatch(Push.ofText(database, "stock", "partial", "4,e\n5,f\n")
                        .withOptions(Map.of("partial-columns", "true", "columns", "id, note")));
        checkSameTables();
        checkSameTables("REVERT LOAD WHERE LABEL = 'doubling'");
        checkSameTables("UPDATE stock SET note = 'last' WHERE id = 2");

        promote();
        standby.getClient()
                .executeStatement(database, "INSERT INTO stock VALUES (3, 30, 'late', 4), (1, 11, 'same', 5)");
        assertThat(standby.queryRows(database, "SELECT id, n, note FROM stock ORDER BY id"))
                .containsExactly("1|11|same", "2|21|last", "4|4|e", "5|null|f");
    }

    @Test
    void stopsVisiblyAtATableThatItCannotFollow() {

        change("CREATE REPOSITORY %s WITH LOCAL ON LOCATION '%s'"
                .formatted(
                        database,
                        "file://"
                                + source.getLocalCluster().getImportDirectory().resolve(database)));
        source.runBackupJob(database, "BACKUP SNAPSHOT first TO " + database);
        source.runBackupJob(database, "RESTORE SNAPSHOT first FROM %s ON (sales AS replaced)".formatted(database));
        change("ALTER TABLE sales SWAP WITH replaced REPLACE LABELS OF sales");
        waitForError("cannot follow table 'replaced'");
        checkSameTables("DROP TABLE replaced");
    }

    @Test
    void refusesWrites() {
        for (String statement : List.of(
                "INSERT INTO sales VALUES (7, '2026-01-02', 7, 'new')",
                "INSERT OVERWRITE sales VALUES (7, '2026-01-02', 7, 'new')",
                "DELETE FROM sales WHERE id > 0",
                "REVERT LOAD WHERE LABEL = 'batch-1'",
                "TRUNCATE TABLE sales",
                "DROP TABLE sales",
                "ALTER TABLE sales DROP PARTITION p20260101",
                "ALTER TABLE sales ADD COLUMN store INT",
                "ALTER TABLE sales RENAME other",
                "ALTER TABLE sales SET ('partition_ttl' = '1 DAY')",
                "CREATE TABLE other (id INT)",
                "CREATE VIEW other AS SELECT 1",
                "CREATE MATERIALIZED VIEW by_day AS SELECT sold_on, COUNT(*) AS n FROM sales GROUP BY sold_on",
                "ENABLE STANDBY FOR " + database)) {
            checkRefusal(standby, statement, "read-only");
        }
        standby.getClient()
                .executeStatement(
                        null,
                        "CREATE REPOSITORY refused WITH LOCAL ON LOCATION 'file://%s'"
                                .formatted(standby.getLocalCluster()
                                        .getImportDirectory()
                                        .resolve("refused")));
        checkRefusal(standby, "BACKUP SNAPSHOT first TO refused", "back up the source");
        checkRefusal(standby, "DROP DATABASE " + database, "DROP STANDBY");
        checkRefusal(
                standby, "CREATE STANDBY unknown FROM '%s'".formatted(StandbyPair.formatAddresses(source)), "unknown");
        checkRefusal(standby, "CREATE STANDBY other FROM 'no port'", "host:port");
        checkRefusal(
                source,
                "CREATE STANDBY %s FROM '%s'".formatted(database, StandbyPair.formatAddresses(standby)),
                "no source");
        checkSameTables();
    }

    @Test
    void refusesASwitchThatWouldLoseAPreparedTransaction() {
        RawResponse prepared = source.sendRequest(
                0,
                new RawRequest(
                                "PUT",
                                "/api/%s/sales/_stream_load".formatted(database),
                                Map.of(),
                                UTF_8.encode("5\t2026-01-01\t5\tlate\n"))
                        .withHeader("label", "prepared")
                        .withHeader("two_phase_commit", "true"));
        assertThat(prepared.body()).contains("Success");
        checkRefusal(standby, "PROMOTE STANDBY " + database, "prepared");
        assertThat(StandbyPair.showStandby(source, database)).containsEntry("Writable", "true");

        RawRequest commit = new RawRequest(
                        "PUT", "/api/%s/_stream_load_2pc".formatted(database), Map.of(), UTF_8.encode(""))
                .withHeader("label", "prepared")
                .withHeader("txn_operation", "commit");
        assertThat(source.sendRequest(0, commit).body()).contains("Success");
        promote();
        assertThat(standby.sendRequest(0, commit).body()).containsAnyOf("Success", "already visible");
        assertThat(standby.queryRows(database, "SELECT id FROM sales WHERE note = 'late'"))
                .containsExactly("5");
    }

    private PushResult pushBatch(TestCluster cluster, String tableName, int batch) {
        String rows = IntStream.range(0, 4)
                .mapToObj(row -> "%d,2026-01-0%d,%d,note\n".formatted(100 * batch + row, 1 + row % 2, row))
                .collect(Collectors.joining());
        return cluster.getClient().pushBatch(Push.ofText(database, tableName, "batch-" + batch, rows));
    }

    private void change(String... statements) {
        List.of(statements).forEach(statement -> source.getClient().executeStatement(database, statement));
    }

    private void promote() {
        standby.getClient().executeStatement(null, "PROMOTE STANDBY " + database);
    }

    /// Runs `statements` on the source first.
    private void checkSameTables(String... statements) {
        change(statements);
        List<String> names = source.queryRows(database, "SHOW TABLES");
        StandbyPair.waitUntilCaughtUp(standby, source, database, names.getLast());
        assertThat(standby.queryRows(database, "SHOW TABLES")).isEqualTo(names);
        for (String name : names) {
            assertThat(standby.queryRows(database, "SELECT * FROM " + name))
                    .containsExactlyInAnyOrderElementsOf(source.queryRows(database, "SELECT * FROM " + name));
            assertThat(standby.queryRows(database, "DESCRIBE " + name))
                    .isEqualTo(source.queryRows(database, "DESCRIBE " + name));
        }
    }

    private void waitForError(String text) {
        Waits.waitUntil(
                "the error contains " + text,
                TestCluster.TIMEOUT,
                () -> StandbyPair.showStandby(standby, database).get("Error").contains(text));
    }

    private void checkRefusal(TestCluster cluster, String statement, String text) {
        try (var client = new CinderClient(
                cluster.getLocalCluster().getClientConfig().withTimeouts(TestCluster.TIMEOUT, Duration.ZERO))) {
            assertThatThrownBy(() -> client.executeStatement(database, statement))
                    .as(statement)
                    .hasMessageContaining(text);
        }
    }
}
