package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.Push;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/// Compares a table whose partitions are rewritten with one that has a tablet per bucket, and so never is.
class BucketRewriteTest {
    private static final List<String> TABLES = List.of("sales", "control");
    private static final String TOTALS = "SELECT store, COUNT(*), SUM(amount) FROM %s GROUP BY store ORDER BY store";
    private static final int STORE_COUNT = 12;

    private static TestCluster cluster;

    private final String database = cluster.createDatabase(
            "CREATE TABLE sales (day DATE NOT NULL, store INT, receipt BIGINT, amount INT) DUPLICATE KEY(receipt)"
                    + " PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH(store) BUCKETS 8",
            "CREATE TABLE control (day DATE NOT NULL, store INT, receipt BIGINT, amount INT) DUPLICATE KEY(receipt)"
                    + " PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH(store) BUCKETS 2"
                    + " PROPERTIES ('shared_tablets' = 'false')");
    private int batchCount;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> {
            options.coordinatorSettings.put("rewrite-delay-seconds", "1");
            options.coordinatorSettings.put("removal-delay-seconds", "2");
            // A partition of these tests then gets a bucket for each node.
            options.coordinatorSettings.put("target-tablet-bytes", "1000000");
        });
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void keepsLoadsAndSnapshotsApartInBuckets() {
        pushBatches(6);
        String version = readVersion();
        List<String> earlierTotals = cluster.queryRows(database, TOTALS.formatted("control"));
        pushBatches(6);
        executeForBoth("DELETE FROM %s WHERE amount = 3");
        waitUntilRewritten();
        compareTables();

        assertThat(cluster.queryRows(database, "EXPLAIN SELECT SUM(amount) FROM sales WHERE store = 5"))
                .anyMatch(line -> line.matches(".*tablets=1\\b.*"));
        assertThat(cluster.queryRows(database, "SHOW TABLETS FROM sales WHERE Kind = 'REWRITE'"))
                .hasSize(4);
        assertThat(cluster.queryRows(database, TOTALS.formatted("sales FOR VERSION AS OF " + version)))
                .isEqualTo(earlierTotals);

        pushBatches(2);
        compareTables();
        executeForBoth("REVERT LOAD WHERE LABEL = '%s-4'");
        executeForBoth("DELETE FROM %s WHERE amount = 5");
        pushBatches(1);
        compareTables();
        waitUntilRewritten();
        compareTables();
        assertThat(cluster.queryRows(database, TOTALS.formatted("sales FOR VERSION AS OF " + version)))
                .isEqualTo(earlierTotals);

        executeSql("ADMIN PURGE TABLE sales");
        compareTables();
    }

    @Test
    void buildsViewAndBackupFromRewrittenRows() {
        pushBatches(8);
        waitUntilRewritten();
        executeSql("CREATE MATERIALIZED VIEW totals AS SELECT store, COUNT(*), SUM(amount) FROM sales GROUP BY store");
        compareTables();
        executeForBoth("REVERT LOAD WHERE LABEL = '%s-2'");
        Waits.waitUntil(
                "the view is complete",
                TestCluster.TIMEOUT,
                () -> cluster.queryRows(database, "SHOW MATERIALIZED VIEWS WHERE State = 'BUILDING'")
                        .isEmpty());
        compareTables();

        pushBatches(1);
        Path directory = cluster.getLocalCluster().getImportDirectory().resolve(database);
        executeSql("CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'".formatted(database, directory));
        assertThat(cluster.runBackupJob(database, "BACKUP SNAPSHOT monday TO %s ON (sales)".formatted(database)))
                .containsEntry("Status", "OK");
        executeSql("DROP TABLE sales FORCE");
        assertThat(cluster.runBackupJob(database, "RESTORE SNAPSHOT monday FROM " + database))
                .containsEntry("Status", "OK");
        compareTables();
        waitUntilRewritten();
        executeForBoth("REVERT LOAD WHERE LABEL = '%s-3'");
        compareTables();
    }

    @Test
    void recoversRewrittenPartitionWithoutLaterDeletes() {
        pushBatches(6);
        waitUntilRewritten();

        executeForBoth("ALTER TABLE %s DROP PARTITION p20260301");
        executeForBoth("DELETE FROM %s WHERE amount = 3");
        executeForBoth("RECOVER PARTITION p20260301 FROM %s");
        executeForBoth("ALTER TABLE %s ADD COLUMN note INT DEFAULT '7'");

        compareTables();
        assertThat(cluster.queryRows(database, "SELECT MIN(note) FROM sales WHERE amount = 3"))
                .containsExactly("7");
    }

    private void pushBatches(int count) {
        for (int index = 0; index < count; index++) {
            var random = new Random(++batchCount);
            String rows = Stream.generate(() -> "2026-03-01,%d,%d,%d\n"
                            .formatted(random.nextInt(STORE_COUNT), random.nextLong(), random.nextInt(100)))
                    .limit(2_000)
                    .collect(Collectors.joining());
            TABLES.forEach(table ->
                    cluster.getClient().pushBatch(Push.ofText(database, table, table + "-" + batchCount, rows)));
        }
    }

    /// Waits until the load tablets have discarded their rows too.
    private void waitUntilRewritten() {
        Waits.waitUntil(
                "all rows are rewritten",
                TestCluster.TIMEOUT,
                () -> !cluster.queryRows(database, "SHOW TABLETS FROM sales WHERE Kind = 'REWRITE' AND DataSize != 0")
                                .isEmpty()
                        && cluster.queryRows(database, "SHOW PARTITIONS FROM sales WHERE LookupTablets != 1")
                                .isEmpty()
                        && cluster.queryRows(database, "SHOW TABLETS FROM sales WHERE Kind = 'LOAD' AND DataSize != 0")
                                .isEmpty());
    }

    private void compareTables() {
        List<String> expected = cluster.queryRows(database, TOTALS.formatted("control"));
        assertThat(cluster.queryRows(database, TOTALS.formatted("sales")))
                .hasSize(STORE_COUNT)
                .isEqualTo(expected);
        for (int store = 0; store < STORE_COUNT; store++) {
            assertThat(cluster.queryRows(database, TOTALS.formatted("sales WHERE receipt != 0 AND store = " + store)))
                    .containsExactly(expected.get(store));
        }
    }

    private String readVersion() {
        return cluster.sendRequest(0, RawRequest.ofSql(database, "SELECT COUNT(*) FROM sales"))
                .parseJson()
                .path("snapshot")
                .asText();
    }

    private void executeForBoth(String template) {
        TABLES.forEach(table -> executeSql(template.formatted(table)));
    }

    private void executeSql(String sql) {
        cluster.getClient().executeStatement(database, sql);
    }
}
