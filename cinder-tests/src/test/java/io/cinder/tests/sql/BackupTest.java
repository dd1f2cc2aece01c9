package io.cinder.tests.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import io.cinder.tests.harness.S3Server;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class BackupTest {
    private final TestCluster cluster;
    /// Also the name of the repository.
    private final String database;

    private final Path directory;

    BackupTest(TestCluster cluster) {
        this.cluster = cluster;
        database = cluster.createDatabase("CREATE TABLE sales (id BIGINT NOT NULL) DISTRIBUTED BY HASH(id) BUCKETS 2");
        directory = cluster.getLocalCluster().getImportDirectory().resolve(database);
        executeSql("CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'".formatted(database, directory));
    }

    @Test
    void restoresRowsAndLabelsOfOneInstantFromObjectStoreIntoSmallerCluster() throws Exception {
        Files.createDirectory(directory.resolve("bucket"));
        try (var server = S3Server.start(directory);
                var target = TestCluster.start(options -> {
                    options.coordinatorCount = 1;
                    options.nodeCount = 1;
                })) {
            String repository = " REPOSITORY remote WITH S3 ON LOCATION 's3://bucket/nightly' PROPERTIES ('%s')"
                    .formatted(Joiner.on("', '")
                            .withKeyValueSeparator("' = '")
                            .join(server.createProperties(S3Server.SECRET_KEY)));
            executeSql("CREATE" + repository);
            pushRow(cluster, database, 0);
            CompletableFuture<Map<String, String>> backup =
                    CompletableFuture.supplyAsync(() -> runJob("BACKUP SNAPSHOT monday TO remote"));
            int batchCount = 1;
            while (!backup.isDone()) {
                pushRow(cluster, database, batchCount++);
            }
            assertThat(backup.get()).containsEntry("Status", "OK");

            target.getClient().executeStatement(null, "CREATE READ ONLY" + repository);
            String restored = target.createDatabase();
            assertThatThrownBy(() -> target.runBackupJob(restored, "RESTORE SNAPSHOT monday FROM remote"))
                    .hasMessageContaining("replication_num=3");
            assertThat(target.runBackupJob(
                            restored, "RESTORE SNAPSHOT monday FROM remote PROPERTIES ('replication_num' = '1')"))
                    .containsEntry("Status", "OK");

            assertThat(target.queryRows(restored, "SELECT id FROM sales ORDER BY 1"))
                    .isEqualTo(readIds("sales FOR VERSION AS OF " + backup.get().get("Version")));
            IntStream.range(0, batchCount).forEach(id -> pushRow(target, restored, id));
            assertThat(target.queryRows(restored, "SELECT id FROM sales ORDER BY 1"))
                    .hasSize(batchCount)
                    .isEqualTo(readIds("sales"));
            target.getClient().executeStatement(restored, "REVERT LOAD WHERE LABEL = 'batch-0'");
            assertThat(target.queryRows(restored, "SELECT id FROM sales"))
                    .hasSize(batchCount - 1)
                    .doesNotContain("0");
            assertThat(pushRow(target, restored, 0).path("DataRemoved").asBoolean())
                    .isTrue();
            assertThatThrownBy(() -> target.runBackupJob(restored, "BACKUP SNAPSHOT other TO remote"))
                    .hasMessageContaining("read-only");
            assertThatThrownBy(() -> target.getClient().executeStatement(null, "DROP SNAPSHOT monday ON remote"))
                    .hasMessageContaining("read-only");
            assertThat(executeSql("DROP SNAPSHOT monday ON remote")).contains("deletedFileCount");
            assertThat(listDataFiles(directory.resolve("bucket/nightly"))).isEmpty();
            assertThat(cluster.findFilesContaining(S3Server.SECRET_KEY)).isEmpty();
        }
    }

    @Test
    void copiesOnlyChangesAndOmitsRemovedRows() {
        executeSql("INSERT INTO sales VALUES (1), (2), (3)");
        String firstBytes = runJob("BACKUP SNAPSHOT first TO " + database).get("TotalBytes");
        pushRow(cluster, database, 4);
        Map<String, String> second = runJob("BACKUP SNAPSHOT second TO " + database);
        executeSql("DELETE FROM sales WHERE id = 2");
        executeSql("REVERT LOAD WHERE LABEL = 'batch-4'");
        runJob("BACKUP SNAPSHOT third TO " + database);
        executeSql("ALTER TABLE sales ADD COLUMN region INT DEFAULT 5");

        assertThat(runJob("BACKUP SNAPSHOT fourth TO " + database))
                .containsEntry("CopiedBytes", "0")
                .containsEntry("Rows", "2");
        assertThat(Long.parseLong(second.get("TotalBytes")) - Long.parseLong(second.get("CopiedBytes")))
                .hasToString(firstBytes);
        assertThat(executeSql("RESTORE SNAPSHOT fourth FROM " + database)).contains("ALREADY_EXISTS");
        executeSql("DROP DATABASE " + database);
        runJob("RESTORE SNAPSHOT fourth FROM " + database);
        runJob("RESTORE SNAPSHOT second FROM " + database + " ON (sales AS earlier)");
        assertThat(readIds("sales WHERE region = 5")).containsExactly("1", "3");
        assertThat(readIds("earlier")).containsExactly("1", "2", "3", "4");
        assertThat(executeSql("REVERT LOAD WHERE LABEL LIKE 'batch-%'")).contains("could miss some");
        assertThat(executeSql("SELECT * FROM information_schema.loads")).contains("\"rows\"");
    }

    @Test
    void dropsSnapshotWithItsDeletedRowsAndKeepsSharedFiles() throws IOException {
        executeSql("CREATE TABLE customers (email STRING)");
        executeSql("INSERT INTO customers VALUES ('erased@example.com'), ('kept@example.com')");
        pushRow(cluster, database, 1);
        runJob("BACKUP SNAPSHOT first TO " + database);
        executeSql("DELETE FROM customers WHERE email = 'erased@example.com'");
        pushRow(cluster, database, 2);
        runJob("BACKUP SNAPSHOT second TO " + database);
        assertThat(readDataFiles()).contains("erased@");

        assertThat(executeSql("DROP SNAPSHOT first ON " + database)).contains("deletedFileCount");

        assertThat(readDataFiles()).contains("kept@").doesNotContain("erased@");
        assertThat(executeSql("DROP SNAPSHOT first ON " + database)).contains("has no snapshot");
        assertThat(executeSql("DROP SNAPSHOT IF EXISTS first ON " + database)).contains("deletedFileCount=0");
        assertThat(runJob("BACKUP SNAPSHOT third TO " + database)).containsEntry("CopiedBytes", "0");
        executeSql("DROP DATABASE " + database);
        assertThat(runJob("RESTORE SNAPSHOT second FROM " + database)).containsEntry("Status", "OK");
        assertThat(readIds("sales")).containsExactly("1", "2");
        assertThat(pushRow(cluster, database, 1).path("Status").asText()).isEqualTo("Label Already Exists");
    }

    @Test
    void refusesPatternThatCouldMissRestoredLoadOfRecycledTable() {
        pushRow(cluster, database, 1);
        runJob("BACKUP SNAPSHOT first TO " + database);
        executeSql("DROP TABLE sales FORCE");
        runJob("RESTORE SNAPSHOT first FROM " + database);
        executeSql("CREATE TABLE other LIKE sales");
        executeSql("DROP TABLE sales");

        assertThat(executeSql("REVERT LOAD WHERE LABEL LIKE 'batch-%'")).contains("could miss some");
    }

    @Test
    void restoresPartitionsWithDifferentBucketCounts() {
        Stream.of(
                        "CREATE TABLE days (id INT NOT NULL, sold_on DATE NOT NULL) PARTITION BY date_trunc('day', sold_on) DISTRIBUTED BY HASH(id) BUCKETS 5",
                        "INSERT INTO days VALUES (1, '2027-01-01')",
                        "ALTER TABLE days DISTRIBUTED BY HASH(id) BUCKETS 2",
                        "INSERT INTO days VALUES (2, '2027-01-01'), (3, '2027-01-02')",
                        "ALTER TABLE days DISTRIBUTED BY HASH(id) BUCKETS 3")
                .forEach(sql -> cluster.getClient().executeStatement(database, sql));

        runJob("BACKUP SNAPSHOT first TO " + database);
        runJob("RESTORE SNAPSHOT first FROM " + database + " ON (days AS copy)");
        executeSql("INSERT INTO copy VALUES (4, '2027-01-01'), (5, '2027-01-02'), (6, '2027-01-03')");

        assertThat(readIds("copy")).containsExactly("1", "2", "3", "4", "5", "6");
    }

    @Test
    void refusesDamageToAnyFileAndDoesNotReuseIt() throws IOException {
        pushRow(cluster, database, 1);
        runJob("BACKUP SNAPSHOT first TO " + database);
        List<Path> hashedFiles;
        try (Stream<Path> files = Files.walk(directory)) {
            hashedFiles = files.filter(file -> file.getFileName().toString().matches("\\p{XDigit}{32}"))
                    .toList();
        }

        assertThat(hashedFiles).hasSize(4);
        for (Path file : hashedFiles) {
            invertMiddleByte(file);
            assertThat(runJob("RESTORE SNAPSHOT first FROM " + database + " ON (sales AS copy)")
                            .get("Status"))
                    .contains("damaged", file.toString());
            assertThat(cluster.queryRows(database, "SHOW TABLES")).containsExactly("sales");
            invertMiddleByte(file);
        }
        for (Path file : hashedFiles) {
            invertMiddleByte(file);
        }
        invertMiddleByte(directory.resolve("snapshots/first.manifest"));
        assertThat(executeSql("RESTORE SNAPSHOT first FROM " + database)).contains("damaged");
        runJob("BACKUP SNAPSHOT second TO " + database);
        runJob("RESTORE SNAPSHOT second FROM " + database + " ON (sales AS copy)");
        assertThat(readIds("copy")).containsExactly("1");
        assertThat(cluster.queryRows(database, "SHOW SNAPSHOT ON " + database + " WHERE Status = 'OK'"))
                .singleElement()
                .asString()
                .startsWith("second|");
    }

    @Test
    void refusesInvalidStatements() {
        runJob("BACKUP SNAPSHOT first TO " + database);
        Map.of(
                        "BACKUP SNAPSHOT first TO %s", "ALREADY_EXISTS",
                        "BACKUP SNAPSHOT `../first` TO %s", "A snapshot name",
                        "BACKUP SNAPSHOT second TO %s PROPERTIES ('timeout' = '0')", "timeout must be",
                        "BACKUP SNAPSHOT second TO %s ON (sales PARTITION (p1))", "PARTITION is not supported",
                        "RESTORE SNAPSHOT absent FROM %s", "has no snapshot",
                        "RESTORE SNAPSHOT first FROM %s ON (absent)", "has no table",
                        "CANCEL RESTORE FROM %s", "no running restore",
                        "CREATE REPOSITORY other WITH LOCAL ON LOCATION 'file://%2$s/../../outside'",
                                "Invalid repository",
                        "CREATE REPOSITORY other WITH LOCAL ON LOCATION 'file://%3$s/outside'", "ACCESS_DENIED",
                        "CREATE READ ONLY REPOSITORY other WITH LOCAL ON LOCATION 'file://%2$s/empty'",
                                "holds no repository")
                .forEach((sql, expectedText) -> assertThat(executeSql(sql.formatted(
                                database, directory, cluster.getLocalCluster().getDirectory())))
                        .contains(expectedText));

        assertThat(executeSql("RESTORE SNAPSHOT `..`.first FROM " + database)).contains("INVALID_ARGUMENT");
        assertThat(executeSql("RESTORE SNAPSHOT first FROM " + database + " ON (sales AS `*`)"))
                .contains("INVALID_ARGUMENT");
        assertThat(executeSql("SHOW REPOSITORIES")).contains(directory + "\"");
        executeSql("DROP REPOSITORY " + database);
        assertThat(executeSql("SHOW REPOSITORIES")).doesNotContain(directory + "\"");
    }

    @Test
    void warnsThatViewsAreOmitted() {
        executeSql("CREATE VIEW totals AS SELECT COUNT(*) FROM sales");

        assertThat(executeSql("BACKUP SNAPSHOT first TO " + database)).contains("Warning", "views");
    }

    @Test
    void requiresClusterAdministrator() {
        String user = "owner_" + database;
        executeSql("CREATE USER " + user + " IDENTIFIED BY 'secret'");
        executeSql("GRANT ADMIN ON " + database + ".* TO " + user);
        String authorization = "Basic " + Base64.getEncoder().encodeToString((user + ":secret").getBytes(UTF_8));

        try (var client = new RawHttpClient(cluster.getNodes().getFirst().getHttpUrl(), authorization)) {
            for (String sql : List.of(
                    "BACKUP SNAPSHOT a TO ",
                    "RESTORE SNAPSHOT a FROM ",
                    "SHOW SNAPSHOT ON ",
                    "CANCEL BACKUP FROM ",
                    "DROP REPOSITORY ")) {
                assertThat(client.sendRequest(RawRequest.ofSql(database, sql + database), TestCluster.TIMEOUT)
                                .body())
                        .contains("ACCESS_DENIED");
            }
        }
    }

    private static List<Path> listDataFiles(Path repository) throws IOException {
        try (Stream<Path> paths = Files.walk(repository)) {
            return paths.filter(path -> path.getFileName().toString().matches("[0-9a-f]{32}"))
                    .toList();
        }
    }

    private String readDataFiles() throws IOException {
        var text = new StringBuilder();
        for (Path path : listDataFiles(directory)) {
            text.append(Files.readString(path, ISO_8859_1));
        }
        return text.toString();
    }

    private static void invertMiddleByte(Path file) throws IOException {
        byte[] contents = Files.readAllBytes(file);
        contents[contents.length / 2] ^= -1;
        Files.write(file, contents);
    }

    private static JsonNode pushRow(TestCluster cluster, String database, int id) {
        return cluster.sendRequest(0, RawRequest.ofPush(database, "sales", "batch-" + id, UTF_8.encode(id + "\n")))
                .parseJson();
    }

    private Map<String, String> runJob(String sql) {
        return cluster.runBackupJob(database, sql);
    }

    private List<String> readIds(String source) {
        return cluster.queryRows(database, "SELECT id FROM " + source + " ORDER BY 1");
    }

    private String executeSql(String sql) {
        return cluster.sendRequest(0, RawRequest.ofSql(database, sql)).body();
    }
}
