package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.Push;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Key tables whose buckets double as they grow.
class KeySplitTest {
    private static final String TOTALS = "SELECT COUNT(*), COUNT(DISTINCT id), SUM(units) FROM stock ";

    /// Their values exceed the target size of a tablet, but not that of two.
    private static final int ROW_COUNT = 8_000;

    private static TestCluster cluster;
    private String database = "";

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.coordinatorSettings.put("target-tablet-bytes", "50000"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void keepsRowsSnapshotsAndRevertsOfEarlierLoads(int replicaCount) {
        createTable(replicaCount);
        pushRows("first", 0, 100, 1);
        pushRows("wrong", 0, 100, 5);
        long snapshot = cluster.sendRequest(0, RawRequest.ofSql(database, TOTALS))
                .parseJson()
                .required("snapshot")
                .asLong();
        pushRows("large", 100, 2 * ROW_COUNT, 1);
        waitForBuckets(4);

        assertTotals("", 2 * ROW_COUNT, 2 * ROW_COUNT + 400);
        assertTotals("FOR VERSION AS OF " + snapshot, 100, 500);
        assertThat(query("EXPLAIN SELECT * FROM stock WHERE id = 7").toString()).contains("tablets=1");
        query("REVERT LOAD WHERE LABEL = 'wrong'");
        query("UPDATE stock SET units = units + 1 WHERE id < 10");
        query("DELETE FROM stock WHERE id >= %d".formatted(ROW_COUNT));
        assertTotals("", ROW_COUNT, ROW_COUNT + 10);
        query("ADMIN PURGE TABLE stock");
        assertTotals("", ROW_COUNT, ROW_COUNT + 10);
        assertTotals("WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)", 8, 16);
    }

    @Test
    void waitsForAPreparedLoadAndCommitsOneThatSpansItsEnd() {
        createTable(3);
        prepareRows("before", 0, 100, 2);
        pushRows("large", 0, ROW_COUNT, 1);
        Waits.waitUntil(
                "the split has started",
                TestCluster.TIMEOUT,
                () -> query("SHOW TABLETS FROM stock").size() > 1);
        prepareRows("during", 50, 200, 3);
        assertThat(readDefinition()).contains("BUCKETS 1");

        commitRows("before");
        waitForBuckets(2);
        commitRows("during");

        assertTotals("", ROW_COUNT, ROW_COUNT + 50 + 2 * 150);
        assertTotals("WHERE id IN (51, 52, 53, 54, 55, 56, 57, 58)", 8, 24);
    }

    @Test
    void loadsFilesBacksUpAndRecoversAfterASplit() throws IOException {
        createTable(3);
        pushRows("recycled", 0, 10, 1);
        query("TRUNCATE TABLE stock");
        pushRows("large", 0, ROW_COUNT, 1);
        waitForBuckets(2);
        Path directory = cluster.getLocalCluster().getImportDirectory();
        loadFile(Files.writeString(directory.resolve(database + ".csv"), formatRows(0, ROW_COUNT / 2, 2)), "split");
        query("CREATE REPOSITORY %1$s WITH LOCAL ON LOCATION 'file://%2$s/%1$s'".formatted(database, directory));
        cluster.runBackupJob(database, "BACKUP SNAPSHOT monday TO " + database);

        query("TRUNCATE TABLE stock FORCE");
        query("RECOVER PARTITION pdefault FROM stock");
        assertThat(readDefinition()).contains("BUCKETS 1");
        loadFile(Files.writeString(directory.resolve(database + "-small.csv"), formatRows(5, 20, 2)), "recovered");
        assertTotals("", 20, 35);

        String repository = database;
        database = cluster.createDatabase();
        cluster.runBackupJob(database, "RESTORE SNAPSHOT monday FROM " + repository);
        pushRows("restored", 0, 10, 3);
        assertTotals("", ROW_COUNT, ROW_COUNT * 3 / 2 + 10);
    }

    /// An expected failure of a known issue: the partition should split too, and before `stock`, which is loaded later.
    @Test
    void knownBugKeepsBucketCountOfTableWithPartitions() {
        createTable(1);
        query("""
                CREATE TABLE daily (id BIGINT, units INT, code BIGINT, day DATE) PRIMARY KEY (id, day)
                PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH (id) BUCKETS 1""");
        String rows = formatRows(0, 2 * ROW_COUNT, 1).replace("\n", ",2027-01-08\n");
        cluster.getClient().pushBatch(Push.ofText(database, "daily", "daily", rows));
        pushRows("large", 0, 2 * ROW_COUNT, 1);

        waitForBuckets(4);

        assertThat(query("SHOW TABLETS FROM daily")).hasSize(1);
    }

    private void createTable(int replicaCount) {
        database = cluster.createDatabase("""
                CREATE TABLE stock (id BIGINT, units INT, code BIGINT) PRIMARY KEY (id)
                DISTRIBUTED BY HASH (id) BUCKETS 1 PROPERTIES ('replication_num' = '%d')""".formatted(replicaCount));
    }

    /// The code takes 8 bytes for each row.
    private static String formatRows(int firstId, int endId, int units) {
        return IntStream.range(firstId, endId)
                .mapToObj(id -> "%d,%d,%d\n".formatted(id, units, new SplittableRandom(id).nextLong()))
                .collect(Collectors.joining());
    }

    private void pushRows(String label, int firstId, int endId, int units) {
        cluster.getClient().pushBatch(Push.ofText(database, "stock", label, formatRows(firstId, endId, units)));
    }

    private void prepareRows(String label, int firstId, int endId, int units) {
        cluster.sendRequest(
                        0,
                        RawRequest.ofPush(database, "stock", label, UTF_8.encode(formatRows(firstId, endId, units)))
                                .withHeader("two_phase_commit", "true"))
                .requireSuccess("The prepare");
    }

    private void commitRows(String label) {
        var request = new RawRequest(
                "PUT",
                "/api/%s/stock/_stream_load_2pc".formatted(database),
                Map.of("label", label, "txn_operation", "commit"),
                ByteBuffer.allocate(0));
        assertThat(cluster.sendRequest(1, request).parseJson().path("status").asText())
                .isEqualTo("Success");
    }

    private void loadFile(Path file, String label) {
        query("LOAD LABEL %s (DATA INFILE ('file://%s') INTO TABLE stock)".formatted(label, file));
        Waits.waitUntil(
                "the file is loaded",
                TestCluster.TIMEOUT,
                () -> query("SHOW LOAD WHERE Label = '%s'".formatted(label))
                        .getFirst()
                        .contains("FINISHED"));
    }

    private void waitForBuckets(int count) {
        Waits.waitUntil(
                "the table has bucketCount=" + count,
                TestCluster.TIMEOUT,
                () -> readDefinition().contains("BUCKETS " + count));
    }

    private String readDefinition() {
        return query("SHOW CREATE TABLE stock").getFirst();
    }

    private void assertTotals(String clause, int rowCount, int unitCount) {
        assertThat(query(TOTALS + clause)).containsExactly("%1$d|%1$d|%2$d".formatted(rowCount, unitCount));
    }

    private List<String> query(String sql) {
        return cluster.queryRows(database, sql);
    }
}
