package io.cinder.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.Push;
import io.cinder.client.PushResult;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.Waits;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Writes and checks a database with the state of feature level 2: deletes, reverts, the recycle bin, a view, stripes
/// and a backup. Existing archives depend on these contents, so they never change.
record CorrectedDatabase(TestCluster cluster) {
    /// Above the tablets of the other archived tables.
    static final int TARGET_TABLET_BYTES = 40_000;

    private static final String NAME = "corrected";
    private static final int STRIPED_ROW_COUNT = 1_500;
    private static final int STRIPED_BATCH_COUNT = 10;
    private static final List<String> REMAINING_SALES = List.of("1|a", "5|e", "6|Bern");

    void writeContents() {
        cluster.getClient().executeStatement(null, "CREATE DATABASE " + NAME);
        for (String table : List.of("sales", "dropped", "truncated")) {
            executeStatement("CREATE TABLE %s (id INT NOT NULL, name STRING) DISTRIBUTED BY HASH (id) BUCKETS 2"
                    .formatted(table));
            pushRows(table, table, "1,a\n2,Basel\n");
        }
        pushRows("sales", "reverted", "3,c\n");
        pushRows("sales", "kept", "4,d\n5,e\n");
        executeStatement("REVERT LOAD WHERE LABEL = 'reverted'");
        executeStatement("DELETE FROM sales WHERE name REGEXP '^B' OR id * 2 = 8");
        pushRows("sales", "after-delete", "6,Bern\n");
        executeStatement("CREATE VIEW sales_view AS SELECT * FROM sales");
        executeStatement("DROP TABLE dropped");
        executeStatement("TRUNCATE TABLE truncated");
        writeStripes();
        createRepository("written");
        assertThat(cluster.runBackupJob(NAME, "BACKUP SNAPSHOT archived TO written"))
                .containsEntry("Status", "OK");
    }

    void assertRowsAreUnchanged() {
        assertTablesHaveRows(NAME);
        assertThat(cluster.queryRows(NAME, "SELECT * FROM sales_view ORDER BY id"))
                .isEqualTo(REMAINING_SALES);
    }

    /// Changes the database, so it runs once.
    void assertRecoveryRestoreAndPurgeKeepRows() {
        executeStatement("RECOVER TABLE dropped");
        assertThat(cluster.queryRows(NAME, "SELECT id FROM dropped ORDER BY id"))
                .containsExactly("1", "2");

        createRepository("reopened");
        String restored = cluster.createDatabase();
        assertThat(cluster.runBackupJob(restored, "RESTORE SNAPSHOT archived FROM reopened"))
                .containsEntry("Status", "OK");
        assertTablesHaveRows(restored);

        executeStatement("ADMIN PURGE TABLE sales");
        assertRowsAreUnchanged();
        executeStatement("RECOVER PARTITION pdefault FROM truncated");
        assertThat(cluster.queryRows(NAME, "SELECT id FROM truncated ORDER BY id"))
                .containsExactly("1", "2");
    }

    private void assertTablesHaveRows(String database) {
        assertThat(cluster.queryRows(database, "SELECT * FROM sales ORDER BY id"))
                .isEqualTo(REMAINING_SALES);
        assertThat(cluster.queryRows(database, "SELECT * FROM truncated")).isEmpty();
        assertThat(cluster.queryRows(database, "SELECT COUNT(*) FROM striped"))
                .containsExactly(Integer.toString(STRIPED_BATCH_COUNT * STRIPED_ROW_COUNT + 1));
        assertThat(cluster.queryRows(database, "SELECT id FROM striped WHERE id = 7"))
                .hasSize(STRIPED_BATCH_COUNT + 1);
        PushResult retry = cluster.getClient().pushBatch(Push.ofText(database, "sales", "reverted", "3,c\n"));
        assertThat(retry.duplicate()).isTrue();
        assertThat(retry.dataRemoved()).isTrue();
    }

    private void writeStripes() {
        executeStatement("CREATE TABLE striped (id INT NOT NULL, payload BIGINT) DISTRIBUTED BY HASH (id) BUCKETS 2");
        var random = new Random(1);
        String rows = IntStream.range(0, STRIPED_ROW_COUNT)
                .mapToObj(id -> id + "," + random.nextLong())
                .collect(Collectors.joining("\n"));
        pushRows("striped", "first-stripe", rows);
        // Only growth after the first size report adds a stripe.
        Waits.waitUntil(
                "the tablets have sizes",
                TestCluster.TIMEOUT,
                () -> !cluster.queryRows(NAME, "SHOW TABLETS FROM striped WHERE DataSize != 0")
                        .isEmpty());
        IntStream.range(1, STRIPED_BATCH_COUNT).forEach(index -> pushRows("striped", "growth-" + index, rows));
        Waits.waitUntil(
                "the partition has a second stripe",
                TestCluster.TIMEOUT,
                () -> cluster.queryRows(NAME, "SHOW TABLETS FROM striped").stream()
                                .map(row -> row.substring(0, row.indexOf('|')))
                                .distinct()
                                .count()
                        > 2);
        pushRows("striped", "second-stripe", "7,0\n");
    }

    private void createRepository(String name) {
        executeStatement("CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'"
                .formatted(name, ClusterArchive.getRepositoryDirectory(cluster.getLocalCluster())));
    }

    private void pushRows(String table, String label, String rows) {
        cluster.getClient().pushBatch(Push.ofText(NAME, table, label, rows));
    }

    private void executeStatement(String sql) {
        cluster.getClient().executeStatement(NAME, sql);
    }
}
