package io.cinder.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.DiskState;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/// Key tables with the features that read, replace or erase stored rows.
@ExtendWith(SharedCluster.class)
class KeyStorageTest {
    private static final String STOCK = """
            CREATE TABLE stock (id BIGINT, changed INT, note STRING) UNIQUE KEY (id)
            DISTRIBUTED BY HASH (id) BUCKETS 2 PROPERTIES ('function_column.sequence_col' = 'changed')""";

    private TestCluster cluster;
    private String database = "";

    KeyStorageTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void filtersAndAggregatesOnlyTheWinningRows() {
        database = cluster.createDatabase(STOCK);
        pushChanges("old", formatChanges(0, 5_000, 1, "old"));
        pushChanges("new", formatChanges(1, 4_999, 2, "new") + "0,2,,1\n");
        pushChanges("late", formatChanges(0, 10, 0, "late"));
        assertThat(query("SELECT id FROM stock WHERE note = 'old'")).containsExactly("4999");
        assertThat(query("SELECT id FROM stock WHERE changed < 2")).containsExactly("4999");
        assertThat(query("SELECT * FROM stock WHERE id = 0")).isEmpty();
        assertThat(query("SELECT MIN(id) FROM stock")).containsExactly("1");
        assertThat(query("SELECT MIN(changed) FROM stock")).containsExactly("1");
        assertThat(query("SELECT id FROM stock ORDER BY changed LIMIT 1")).containsExactly("4999");
        assertThat(query("SELECT COUNT(*) FROM stock")).containsExactly("4999");
        assertThat(query("SELECT table_rows FROM information_schema.tables WHERE table_schema = DATABASE()"))
                .containsExactly("4999");
        assertThat(query("EXPLAIN SELECT * FROM stock WHERE id = 7").toString()).contains("tablets=1");
    }

    @Test
    void scansSkipTheTombstonesOfAMergedTable() {
        database = cluster.createDatabase(STOCK);
        pushChanges("rows", formatChanges(0, 50_000, 1, "a"));
        pushChanges("deletions", formatChanges(100, 50_000, 2, "").replace(",0\n", ",1\n"));
        Waits.waitUntil(
                "a scan reads only the remaining rows",
                TestCluster.TIMEOUT,
                () -> query("EXPLAIN ANALYZE SELECT SUM(changed) FROM stock")
                        .toString()
                        .contains("scannedRows=100 "));
        pushChanges("late", formatChanges(0, 50_000, 1, "late"));
        assertThat(query("SELECT COUNT(*), MAX(id), MIN(note) FROM stock")).containsExactly("100|99|late");
    }

    @Test
    void readsEarlierSnapshotsAndRevertsAfterMerges() {
        database = cluster.createDatabase(STOCK);
        List<Long> snapshots = new ArrayList<>();
        for (int load = 0; load < 40; load++) {
            pushChanges("load-" + load, formatChanges(0, 20, load, "n") + "%d,%d,,1\n".formatted(load % 20, load));
            snapshots.add(readSnapshotNumber());
        }
        waitUntilCompacted();
        for (int load = 0; load < 40; load += 3) {
            assertThat(query("SELECT COUNT(*), MIN(changed), SUM(id) FROM stock FOR VERSION AS OF "
                            + snapshots.get(load)))
                    .containsExactly("19|%d|%d".formatted(load, 190 - load % 20));
        }
        query("REVERT LOAD WHERE LABEL LIKE 'load-3%'");
        assertThat(query("SELECT COUNT(*), MAX(changed), SUM(id) FROM stock")).containsExactly("19|29|181");
        assertThat(query("SELECT MAX(changed) FROM stock FOR VERSION AS OF " + snapshots.getLast()))
                .containsExactly("39");
    }

    @Test
    void purgeErasesSupersededRowsAndEndsReverts() throws IOException {
        database = cluster.createDatabase(STOCK);
        String secret = "secret-of-" + database;
        pushChanges("first", "1,1,%1$s,0\n2,1,%1$s,0\n3,1,kept,0\n".formatted(secret));
        pushChanges("second", "1,2,replaced,0\n2,2,%s,1\n".formatted(secret));
        pushChanges("wrong", "3,2,%s,0\n".formatted(secret));
        waitUntilCompacted();
        query("REVERT LOAD WHERE LABEL = 'wrong'");
        assertThat(cluster.findFilesContaining(secret)).contains("data");
        query("ADMIN PURGE TABLE stock");
        assertThat(cluster.findFilesContaining(secret)).isEmpty();
        pushChanges("late", "2,1,late,0\n");
        assertThat(query("SELECT * FROM stock ORDER BY id")).containsExactly("1|2|replaced", "3|1|kept");
        assertRefused("REVERT LOAD WHERE LABEL = 'second'", "precedes the snapshot history");
        query("REVERT LOAD WHERE LABEL = 'late'");
    }

    @Test
    void purgeErasesDeletedKeysAfterAnOverwrite() throws IOException {
        database = cluster.createDatabase(
                "CREATE TABLE stock (email STRING, units INT) PRIMARY KEY (email) DISTRIBUTED BY HASH (email) BUCKETS 1");
        String secret = "address-of-" + database;
        query("INSERT INTO stock VALUES ('%s', 1), ('kept', 2)".formatted(secret));
        query("DELETE FROM stock WHERE units = 1");
        query("ADMIN PURGE TABLE stock");
        assertThat(cluster.findFilesContaining(secret)).contains("data");

        query("INSERT OVERWRITE TABLE stock SELECT * FROM stock");
        query("ADMIN PURGE TABLE stock");

        assertThat(cluster.findFilesContaining(secret)).isEmpty();
        assertThat(query("SELECT * FROM stock")).containsExactly("kept|2");
    }

    @Test
    void restoresTheWinningRowsAndTombstones() {
        database = cluster.createDatabase(STOCK);
        query("CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s/%s'"
                .formatted(database, cluster.getLocalCluster().getImportDirectory(), database));
        pushChanges("first", formatChanges(1, 4, 1, "old"));
        pushChanges("wrong", "3,5,wrong,0\n");
        cluster.runBackupJob(database, "BACKUP SNAPSHOT monday TO " + database);
        pushChanges("second", "1,2,new,0\n2,2,,1\n");
        // The revert then changes neither the versions nor the row counts of the tablets.
        cluster.runBackupJob(database, "BACKUP SNAPSHOT unreverted TO " + database);
        query("REVERT LOAD WHERE LABEL = 'wrong'");
        String repository = database;
        cluster.runBackupJob(database, "BACKUP SNAPSHOT first TO " + repository);
        assertThat(cluster.runBackupJob(database, "BACKUP SNAPSHOT tuesday TO " + repository))
                .containsEntry("Rows", "3")
                .containsEntry("CopiedBytes", "0");

        database = cluster.createDatabase();
        cluster.runBackupJob(database, "RESTORE SNAPSHOT tuesday FROM " + repository);
        pushChanges("late", "2,1,late,0\n3,1,same,0\n");
        assertThat(query("SELECT * FROM stock ORDER BY id")).containsExactly("1|2|new", "3|1|same");
        assertRefused("REVERT LOAD WHERE LABEL = 'second'", "restore");
        query("DROP REPOSITORY " + repository);
    }

    @Test
    void overwriteAndTruncateForgetEarlierSequences() throws IOException {
        database = cluster.createDatabase(STOCK);
        pushChanges("first", "1,9,old,0\n2,9,,1\n3,9,old,0\n");
        Path directory = Files.createDirectory(
                cluster.getLocalCluster().getImportDirectory().resolve(database));
        for (int file = 0; file < 3; file++) {
            Files.writeString(
                    directory.resolve(file + ".csv"),
                    formatChanges(1, 30_000 - file, 1, "file-" + file).replace(",0\n", "\n"));
        }
        query(
                "LOAD LABEL files (DATA INFILE ('file://%s/*.csv') INTO TABLE stock) PROPERTIES ('overwrite' = 'true', 'split_size' = '100000')"
                        .formatted(directory));
        Waits.waitUntil(
                "the load has finished",
                TestCluster.TIMEOUT,
                () -> query("SHOW LOAD WHERE Label = 'files'").getFirst().contains("FINISHED"));
        assertThat(query("SELECT note, COUNT(*) FROM stock GROUP BY note ORDER BY note"))
                .containsExactly("file-0|1", "file-1|1", "file-2|29997");
        query("TRUNCATE TABLE stock");
        pushChanges("last", "1,0,last,0\n");
        assertThat(query("SELECT * FROM stock")).containsExactly("1|0|last");
    }

    @Test
    void dropsExpiredHistoryAndRepairsAnOldDisk() throws IOException {
        try (var own = TestCluster.start(options -> {
            options.coordinatorCount = 1;
            options.nodeCount = 3;
            options.coordinatorSettings.put("snapshot-retention-seconds", "2");
        })) {
            cluster = own;
            database = cluster.createDatabase(STOCK);
            pushChanges("first", formatChanges(0, 1_000, 1, "old"));
            LocalProcess node = cluster.getNodes().getLast();
            node.backUpDisk();
            for (int load = 2; load < 20; load++) {
                pushChanges("load-" + load, formatChanges(1, 1_000, load, "new") + "0,2,,1\n");
            }
            Waits.waitUntil(
                    "the superseded rows are gone",
                    TestCluster.TIMEOUT,
                    () -> readGauge(cluster.getNodes().getFirst(), "stored_bytes") < 20_000);
            assertRefused("REVERT LOAD WHERE LABEL = 'load-19'", "precedes the snapshot history");

            node.killWithDisk(DiskState.OLD);
            node.launch();
            node.waitUntilReady();
            pushChanges("late", "0,1,late,0\n");
            waitUntilCompacted();
            cluster.getNodes().subList(0, 2).forEach(LocalProcess::kill);
            assertThat(query("SELECT COUNT(*), MIN(id), MIN(changed) FROM stock"))
                    .containsExactly("999|1|19");
        }
    }

    private static String formatChanges(int firstId, int endId, int sequence, String note) {
        return IntStream.range(firstId, endId)
                .mapToObj(id -> "%d,%d,%s,0\n".formatted(id, sequence, note))
                .collect(Collectors.joining());
    }

    private void pushChanges(String label, String csv) {
        cluster.sendRequest(
                        0,
                        RawRequest.ofPush(database, "stock", label, StandardCharsets.UTF_8.encode(csv))
                                .withHeader("columns", "id,changed,note,__op"))
                .requireSuccess("The push");
    }

    private long readSnapshotNumber() {
        return cluster.sendRequest(0, RawRequest.ofSql(database, "SELECT COUNT(*) FROM stock"))
                .parseJson()
                .path("snapshot")
                .asLong();
    }

    /// The gauges are refreshed with a delay, so the first merge must be seen before the last.
    private void waitUntilCompacted() {
        Waits.waitUntil(
                "the replicas are merged",
                TestCluster.TIMEOUT,
                () -> cluster.getNodes().stream().anyMatch(node -> readGauge(node, "compacted_rows_total") > 0)
                        && cluster.getNodes().stream().allMatch(node -> readGauge(node, "unsettled_replicas") == 0));
    }

    private static long readGauge(LocalProcess node, String name) {
        String prefix = "cinder_storage_" + name + " ";
        return node.getHttpClient()
                .sendRequest(RawRequest.ofGet("/metrics"), TestCluster.TIMEOUT)
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }

    private List<String> query(String sql) {
        return cluster.queryRows(database, sql);
    }

    private void assertRefused(String sql, String expectedMessage) {
        assertThatThrownBy(() -> query(sql)).hasMessageContaining(expectedMessage);
    }
}
