package io.cinder.tests.tiering;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.S3Server;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TieringTest {
    private static FaultyStore store;
    private static TestCluster cluster;

    private final TieredDatabase database = new TieredDatabase(cluster, store);

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        store = new FaultyStore(directory);
        cluster = TieredDatabase.startCluster(_ -> {});
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        store.close();
    }

    @AfterEach
    void dropDatabase() {
        store.clearFaults();
        database.executeSql("DROP DATABASE %s FORCE".formatted(database.name));
    }

    @Test
    void keepsLateRowsLabelsAndCorrectionsOfRemoteRows() {
        database.pushBatches(3, 20_000);
        String version = database.sendSql("SELECT COUNT(*) FROM sales")
                .parseJson()
                .path("snapshot")
                .asText();
        List<String> earlierTotals = database.queryRows(TieredDatabase.TOTALS.formatted("control"));
        database.pushBatches(3, 100);
        database.setPolicy();
        database.waitUntilMoved();
        database.compareTables();

        database.pushBatch("sales", 2, 20_000);
        database.pushBatches(2, 100);
        database.compareTables();
        database.executeForBoth("REVERT LOAD WHERE LABEL = '%s-2'");
        database.executeForBoth("DELETE FROM %s WHERE amount = 5");
        database.executeForBoth("ALTER TABLE %s ADD COLUMN added INT DEFAULT '7'");
        database.compareTables();
        database.waitUntilMoved();
        database.compareTables();
        assertThat(database.queryRows("SELECT MIN(added) FROM sales")).containsExactly("7");
        assertThat(database.queryRows(TieredDatabase.TOTALS.formatted("sales FOR VERSION AS OF " + version)))
                .isEqualTo(earlierTotals);
        database.waitUntilCleaned(store);
    }

    @Test
    void purgeErasesRemovedRowsFromStoreAndCaches() throws IOException {
        String secret = "erase-this-value";
        database.executeForBoth("INSERT INTO %s VALUES ('2026-03-02', 1, 1, 1, '" + secret + "')");
        database.pushBatches(1, 20_000);
        database.setPolicy();
        database.waitUntilMoved();
        database.compareTables();
        database.waitUntilCleaned(store);
        List<Path> objects = store.listObjects(database.name);
        assertThat(objects).anyMatch(path -> containsText(path, secret));

        database.executeForBoth("DELETE FROM %s WHERE receipt = 1");
        database.executeSql("ADMIN PURGE TABLE sales");

        assertThat(sumCacheBytes()).isZero();
        assertThat(store.listObjects(database.name))
                .noneMatch(path -> containsText(path, secret))
                .containsAnyElementsOf(objects);
        database.compareTables();
    }

    @Test
    void deletesFilesOnlyOnceTheirPartitionCannotBeRecovered() {
        database.pushBatches(2, 1_000);
        database.setPolicy();
        database.waitUntilMoved();
        database.executeForBoth("ALTER TABLE %s DROP PARTITION p20260301");
        database.executeForBoth("DELETE FROM %s WHERE amount = 3");
        database.executeForBoth("RECOVER PARTITION p20260301 FROM %s");
        database.compareTables();
        assertThat(database.sendSql("DROP STORAGE POLICY " + database.name).body())
                .contains("Table 'sales' uses");

        database.executeSql("ALTER TABLE sales SET ('storage_policy' = '')");
        assertThat(database.sendSql("DROP RESOURCE " + database.name).body()).contains("uses resource");
        database.executeSql("DROP STORAGE POLICY " + database.name);
        assertThat(database.sendSql("DROP RESOURCE " + database.name).body()).contains("still has fileCount");
        database.compareTables();

        database.executeSql("DROP TABLE sales FORCE");
        Waits.waitUntil(
                "the resource is unused",
                TestCluster.TIMEOUT,
                () -> database.sendSql("DROP RESOURCE IF EXISTS " + database.name)
                        .hasSucceeded());
        assertThat(store.listObjects(database.name)).isEmpty();
    }

    @Test
    void backupReadsUnchangedRemoteRowsOnlyOnce() {
        database.pushBatches(3, 5_000);
        database.setPolicy();
        database.waitUntilMoved();
        database.executeForBoth("DELETE FROM %s WHERE amount = 3");
        Path directory = cluster.getLocalCluster().getImportDirectory().resolve(database.name);
        database.executeSql(
                "CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'".formatted(database.name, directory));
        assertThat(backUpSales("first")).containsEntry("Status", "OK");

        store.setFault(_ -> FaultyStore.Action.RESET);
        assertThat(backUpSales("second")).containsEntry("Status", "OK").containsEntry("CopiedBytes", "0");
        store.clearFaults();
        database.executeForBoth("DELETE FROM %s WHERE amount = 4");
        database.executeSql("ADMIN PURGE TABLE sales");
        assertThat(backUpSales("third")).containsEntry("Status", "OK");

        database.executeSql("DROP TABLE sales FORCE");
        Waits.waitUntil(
                "the files are deleted",
                TestCluster.TIMEOUT,
                () -> store.listObjects(database.name).isEmpty());
        assertThat(cluster.runBackupJob(database.name, "RESTORE SNAPSHOT third FROM " + database.name))
                .containsEntry("Status", "OK");
        database.compareTables();
        database.waitUntilMoved();
        database.executeForBoth("REVERT LOAD WHERE LABEL = '%s-3'");
        database.compareTables();
    }

    @Test
    void outageFailsOnlyQueriesOfRemoteRows() {
        database.pushBatches(2, 5_000);
        database.setPolicy();
        database.waitUntilMoved();
        database.executeSql("CREATE MATERIALIZED VIEW totals AS SELECT store, SUM(amount) FROM sales GROUP BY store");
        Waits.waitUntil(
                "the view is complete",
                TestCluster.TIMEOUT,
                () -> database.queryRows("SHOW MATERIALIZED VIEWS WHERE State = 'BUILDING'")
                        .isEmpty());

        store.setFault(_ -> FaultyStore.Action.HANG);
        database.waitForError(
                "SELECT MAX(note) FROM sales", "SOURCE_UNAVAILABLE", "resource '%s'".formatted(database.name));
        database.pushBatches(2, 100);
        database.executeForBoth("INSERT INTO %s VALUES ('2026-03-02', 1, 1, 1, 'local')");
        assertThat(database.queryRows("SELECT note FROM sales WHERE day = '2026-03-02'"))
                .containsExactly("local");
        String totals = "SELECT store, SUM(amount) FROM %s GROUP BY store ORDER BY store";
        assertThat(database.queryRows(totals.formatted("sales")))
                .isEqualTo(database.queryRows(totals.formatted("control")));

        store.clearFaults();
        database.compareTables();
    }

    @Test
    void movesAndScansThroughThrottlingTruncationAndLatency() {
        database.pushBatches(3, 30_000);
        store.setLatency(Duration.ofMillis(30));
        var requestCount = new AtomicInteger();
        store.setFault(_ -> switch (requestCount.incrementAndGet() % 7) {
            case 1 -> FaultyStore.Action.THROTTLE;
            case 3 -> FaultyStore.Action.TRUNCATE;
            case 5 -> FaultyStore.Action.DROP_RESPONSE;
            default -> FaultyStore.Action.FORWARD;
        });
        database.setPolicy();
        database.waitUntilMoved();

        database.compareTables();
    }

    @Test
    void readsOnlyNeededChunksAndCachesThem() {
        database.pushBatches(2, 100_000);
        database.setPolicy();
        database.waitUntilMoved();
        long remoteBytes = database.listTablets().stream()
                .mapToLong(TieredDatabase.Tablet::remoteBytes)
                .sum();
        String query = "SELECT SUM(amount) FROM sales";
        long initialBytes = store.getReadBytes(database.name);

        assertThat(database.queryRows(query)).isEqualTo(database.queryRows("SELECT SUM(amount) FROM control"));

        // An amount takes 7 bits of a row with over 12 bytes, and retries may read it on all four nodes.
        assertThat(store.getReadBytes(database.name) - initialBytes)
                .isPositive()
                .isLessThan(remoteBytes / 3);
        Waits.waitUntil("a repeated query reads nothing", TestCluster.TIMEOUT, () -> {
            long readBytes = store.getReadBytes(database.name);
            return database.sendSql(query).hasSucceeded() && store.getReadBytes(database.name) == readBytes;
        });
    }

    @Test
    void reportsDamagedAndMissingObjects() throws IOException {
        database.pushBatches(1, 20_000);
        database.setPolicy();
        database.waitUntilMoved();
        database.waitUntilCleaned(store);
        Path object = store.listObjects(database.name).getFirst();
        byte[] contents = Files.readAllBytes(object);
        byte[] damaged = contents.clone();
        damaged[contents.length / 2] ^= 1;
        String query = "SELECT MAX(note), SUM(receipt + amount + store) FROM sales";

        Files.write(object, damaged);
        database.waitForError(query, "CORRUPT_DATA");
        Files.delete(object);
        database.waitForError(query, "an object is missing");
        database.pushBatches(1, 100);
        database.waitUntilMoved();
        Files.write(object, contents);
        database.compareTables();
    }

    @Test
    void checksAndHidesCredentials() throws IOException {
        String name = database.name;
        assertThat(database.sendSql(store.formatCreateResource(name + "_2", "wrong"))
                        .body())
                .contains("refused");
        assertThat(database.sendSql("ALTER RESOURCE %s PROPERTIES ('s3.secret_key' = 'wrong')".formatted(name))
                        .body())
                .contains("refused");
        database.executeSql(
                "ALTER RESOURCE %s PROPERTIES ('AWS_SECRET_KEY' = '%s')".formatted(name, S3Server.SECRET_KEY));
        database.executeSql("ALTER STORAGE POLICY %s PROPERTIES ('cooldown_ttl' = '2d')".formatted(name));
        database.setPolicy();

        assertThat(database.queryRows("SHOW RESOURCES WHERE Name = '%s'".formatted(name)))
                .contains(name + "|s3|s3.secret_key|******", name + "|s3|s3.region|us-east-1");
        assertThat(database.queryRows("SHOW STORAGE POLICY")).contains("%s|STORAGE|%<s|172800".formatted(name));
        assertThat(database.queryRows("SHOW STORAGE POLICY USING FOR " + name))
                .containsExactly("%s|%<s|sales|ALL".formatted(name));
        assertThat(database.queryRows("SHOW CREATE TABLE sales").getFirst()).contains("storage_policy", name);
        assertThat(cluster.findFilesContaining(S3Server.SECRET_KEY)).isEmpty();
    }

    @Test
    void refusesInvalidStatements() {
        String policy = "CREATE STORAGE POLICY other PROPERTIES ('storage_resource' = '#', %s)";
        Map<String, String> errorsBySql = Map.of(
                policy.formatted("'cooldown_ttl' = '0'"),
                "cooldown_ttl='0' is invalid",
                policy.formatted("'cooldown_ttl' = '1 week'"),
                "is invalid",
                policy.formatted("'cooldown_datetime' = '2030-01-01 00:00:00'"),
                "'cooldown_datetime' is not supported",
                "CREATE STORAGE POLICY other PROPERTIES ('storage_resource' = 'absent', 'cooldown_ttl' = '1')",
                "Unknown resource 'absent'",
                "CREATE STORAGE POLICY # PROPERTIES ('storage_resource' = '#', 'cooldown_ttl' = '1')",
                "already exists",
                "CREATE RESOURCE other PROPERTIES ('type' = 'hdfs')",
                "UNSUPPORTED",
                "CREATE RESOURCE other PROPERTIES ('type' = 's3', 's3.bucket' = 'cold', 's3.root.path' = 'a/../b')",
                "Invalid s3.bucket",
                "ALTER RESOURCE # PROPERTIES ('s3.bucket' = 'other')",
                "cannot be changed",
                "ALTER TABLE sales SET ('storage_policy' = 'absent')",
                "Unknown storage_policy 'absent'",
                "CREATE TABLE keyed (id INT NOT NULL) UNIQUE KEY(id) DISTRIBUTED BY HASH(id) PROPERTIES ('storage_policy' = '#')",
                "A key table cannot");

        errorsBySql.forEach((sql, error) -> assertThat(
                        database.sendSql(sql.replace("#", database.name)).body())
                .as(sql)
                .contains(error));
    }

    private Map<String, String> backUpSales(String snapshotName) {
        return cluster.runBackupJob(
                database.name, "BACKUP SNAPSHOT %s TO %s ON (sales)".formatted(snapshotName, database.name));
    }

    private static double sumCacheBytes() {
        return IntStream.range(0, cluster.getNodes().size())
                .mapToObj(index ->
                        cluster.sendRequest(index, RawRequest.ofGet("/metrics")).body())
                .flatMap(String::lines)
                .filter(line -> line.startsWith("cinder_remote_cache_bytes "))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }

    private static boolean containsText(Path path, String text) {
        try {
            return Files.readString(path, ISO_8859_1).contains(text);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
