package io.cinder.tests.compatibility;

import static io.cinder.tests.compatibility.ArchivedContents.BATCH_ROW_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.CHECKPOINTED_DATABASE;
import static io.cinder.tests.compatibility.ArchivedContents.LOGGED_DATABASE;
import static io.cinder.tests.compatibility.ArchivedContents.PREPARED_BATCH_INDEX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CompatibilityTest {
    static List<Path> listArchives() throws IOException {
        return MoreFiles.listFiles(ClusterArchive.DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void continuesFromTheDataDirectoriesOfARelease(Path archive, @TempDir Path temporaryDirectory) throws Exception {
        try (TestCluster cluster = ClusterArchive.createCluster(temporaryDirectory, "localhost")) {
            new ClusterArchive(archive).restoreDirectories(cluster.getLocalCluster());
            cluster.getLocalCluster().start();
            for (String name : List.of(CHECKPOINTED_DATABASE, LOGGED_DATABASE)) {
                new ArchivedDatabase(cluster, name).assertContentsAreWhole();
            }
            boolean hasCorrectedDatabase = new ClusterArchive(archive).hasCorrectedDatabase();
            var corrected = new CorrectedDatabase(cluster);
            if (hasCorrectedDatabase) {
                corrected.assertRowsAreUnchanged();
            }

            cluster.getClient().executeStatement(null, "ALTER SYSTEM FINALIZE UPGRADE");
            for (String name : List.of(CHECKPOINTED_DATABASE, LOGGED_DATABASE)) {
                var items = new ItemsTable(cluster, name, 0);
                IntStream.range(0, BATCH_ROW_COUNT).forEach(items::assertLookupFindsRow);
                items.assertRetryIsDuplicate(0);
                items.pushBatch(PREPARED_BATCH_INDEX + 2);
                items.assertEveryReplicaHasBatches(PREPARED_BATCH_INDEX + 3);
            }
            if (hasCorrectedDatabase) {
                corrected.assertRowsAreUnchanged();
                corrected.assertRecoveryRestoreAndPurgeKeepRows();
            }
        }
    }

    @Test
    void waitsForEveryNodeBeforeFinalizingOlderData(@TempDir Path temporaryDirectory) throws Exception {
        try (TestCluster cluster = ClusterArchive.createCluster(temporaryDirectory, "localhost")) {
            LocalCluster local = cluster.getLocalCluster();
            new ClusterArchive(ClusterArchive.DIRECTORY.resolve("0.2.0.zip")).restoreDirectories(local);
            LocalProcess waiting = local.getNodes().getFirst();
            LocalProcess missing = local.getNodes().getLast();
            local.getProcesses().stream()
                    .filter(process -> !process.equals(missing))
                    .forEach(LocalProcess::launch);

            Waits.waitUntil(
                    "the node names the process that blocks it",
                    TestCluster.TIMEOUT,
                    () -> waiting.readLogTail().contains("featureLevel=3: node " + missing.getName() + "."));
            assertThat(waiting.readLogTail()).contains("The cluster has featureLevel=2", "upgrade to release 0.3.0");
            assertThat(waiting.isReady()).isFalse();

            missing.launch();
            local.waitUntilReady();
            assertThat(cluster.getClient()
                            .readTableLabels(LOGGED_DATABASE, "items", List.of())
                            .featureLevel())
                    .isEqualTo(FeatureLevel.LEVEL_3);
        }
    }

    @Test
    void restoresABackupOfLevel4OnlyAfterFinalizing(@TempDir Path temporaryDirectory) throws Exception {
        try (TestCluster source = TestCluster.start(options -> {
                    options.coordinatorCount = 1;
                    options.nodeCount = 1;
                });
                TestCluster target = ClusterArchive.createCluster(temporaryDirectory, "localhost")) {
            new ClusterArchive(ClusterArchive.DIRECTORY.resolve("0.3.0.zip"))
                    .restoreDirectories(target.getLocalCluster());
            target.getLocalCluster().start();
            String createRepository = "CREATE REPOSITORY newer WITH LOCAL ON LOCATION 'file://%s'";
            Path sourcePath = source.getLocalCluster().getImportDirectory().resolve("newer");
            Path targetPath = target.getLocalCluster().getImportDirectory().resolve("newer");
            String database = source.createDatabase(
                    "CREATE TABLE stock (id INT, units INT) PRIMARY KEY (id) PROPERTIES ('replication_num' = '1')",
                    "INSERT INTO stock VALUES (1, 5), (1, 6)",
                    createRepository.formatted(sourcePath));
            source.runBackupJob(database, "BACKUP SNAPSHOT monday TO newer");
            Files.createDirectories(target.getLocalCluster().getImportDirectory());
            Files.move(sourcePath, targetPath);
            // Release 0.3.0 refuses every format version but 1.
            assertThat(ByteBuffer.wrap(Files.readAllBytes(targetPath.resolve("snapshots/monday.manifest")))
                            .getInt(Integer.BYTES))
                    .isEqualTo(2);

            target.getClient().executeStatement(null, createRepository.formatted(targetPath));
            String restore = "RESTORE SNAPSHOT monday FROM newer";
            assertThatThrownBy(() -> target.getClient().executeStatement(LOGGED_DATABASE, restore))
                    .hasMessageContaining("Snapshot 'monday' needs featureLevel=4");
            target.getClient().executeStatement(null, "ALTER SYSTEM FINALIZE UPGRADE");
            target.runBackupJob(LOGGED_DATABASE, restore);
            assertThat(target.queryRows(LOGGED_DATABASE, "SELECT * FROM stock")).containsExactly("1|6");
        }
    }

    @Test
    void storesNothingThatThePreviousReleaseLacksBeforeFinalizing(@TempDir Path temporaryDirectory) throws Exception {
        try (TestCluster cluster = ClusterArchive.createCluster(temporaryDirectory, "localhost")) {
            new ClusterArchive(ClusterArchive.DIRECTORY.resolve("0.3.0.zip"))
                    .restoreDirectories(cluster.getLocalCluster());
            cluster.getLocalCluster().start();
            String database =
                    cluster.createDatabase("CREATE TABLE t (id INT, code STRING) PROPERTIES ('replication_num' = '1')");
            Path file = Files.createDirectories(cluster.getLocalCluster().getImportDirectory())
                    .resolve("codes.csv");
            Files.writeString(file, "1,a\n");
            List<String> statements = List.of(
                    "CREATE TABLE documents (id INT, doc JSON) PROPERTIES ('replication_num' = '1')",
                    "CREATE TABLE days (day DATE) PARTITION BY (day) PROPERTIES ('replication_num' = '1', 'partition_live_number' = '3')",
                    "CREATE VIEW hashes AS SELECT MD5(code) AS hash FROM t",
                    "DELETE FROM t WHERE code ->> '$.a' = 'x'",
                    "LOAD LABEL codes (DATA INFILE ('file://%s') INTO TABLE t (id, raw) SET (code = SHA1(raw)))"
                            .formatted(file),
                    "ALTER TABLE t ADD COLUMN tags ARRAY<INT>",
                    "ALTER TABLE t ADD COLUMN IF NOT EXISTS id INT");
            String job =
                    "CREATE ROUTINE LOAD job ON t WHERE SPLIT_PART(code, '-', 1) = 'a' FROM KAFKA ('kafka_broker_list' = '127.0.0.1:1', 'kafka_topic' = 't')";

            for (String sql : Iterables.concat(statements, List.of(job))) {
                assertThatThrownBy(() -> cluster.getClient().executeStatement(database, sql), "%s", sql)
                        .hasMessageContaining("needs featureLevel=4");
            }
            cluster.getClient().executeStatement(null, "ALTER SYSTEM FINALIZE UPGRADE");
            statements.forEach(sql -> cluster.getClient().executeStatement(database, sql));
        }
    }
}
