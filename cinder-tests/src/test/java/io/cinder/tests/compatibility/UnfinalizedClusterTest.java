package io.cinder.tests.compatibility;

import static io.cinder.tests.compatibility.ArchivedContents.CHECKPOINTED_DATABASE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tests.kafka.KafkaBroker;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Until it is finalized, an upgraded cluster refuses each new feature, encodes nothing that the previous release
/// lacks, reaches the same replicated state as that release, and can roll back.
@EnabledIfSystemProperty(
        named = PreviousRelease.DIRECTORY_PROPERTY,
        matches = ".+",
        disabledReason = "The property must name the directory that bin/build-previous-release prints")
class UnfinalizedClusterTest {
    private static final String REFUSAL = "needs featureLevel=4";
    private static final String KAFKA_SOURCE = "FROM KAFKA ('kafka_broker_list' = '127.0.0.1:1', 'kafka_topic' = 't'";
    private static final String CHILD_TABLES =
            "'format' = 'json', 'child_tables' = 'lines=$.lines', 'parent_keys' = 'id'";

    /// `DIRECTORY` stands for the import directory.
    private static final List<String> NEW_STATEMENTS = List.of(
            "ENABLE STANDBY FOR retail",
            "CREATE STANDBY other FROM '127.0.0.1:1'",
            "PROMOTE STANDBY retail FORCE",
            "CREATE MATERIALIZED VIEW totals AS SELECT code, COUNT(*) FROM receipts GROUP BY code",
            "CREATE TABLE stock (id INT, units INT) PRIMARY KEY (id)",
            "CREATE TABLE stock (id INT, units INT) UNIQUE KEY (id)",
            "CREATE TABLE documents (id INT, tags MAP<STRING, INT>)",
            "CREATE TABLE documents AS SELECT id, [id] AS ids FROM receipts",
            "SELECT n FROM receipts, UNNEST([id]) AS t(n)",
            "SELECT MEDIAN(id), MAX(MD5(code)) FROM receipts",
            "ALTER TABLE receipts RENAME COLUMN code TO sku",
            "ALTER TABLE receipts RENAME earlier_receipts KEEP LABELS",
            "INSERT INTO FILES ('path' = 'file://DIRECTORY/export/', 'format' = 'parquet') SELECT * FROM receipts",
            "LOAD LABEL avro (DATA INFILE ('file://DIRECTORY/input.avro') INTO TABLE receipts)",
            "LOAD LABEL children (DATA INFILE ('file://DIRECTORY/input.json') INTO TABLE receipts) PROPERTIES (%s)"
                    .formatted(CHILD_TABLES),
            "LOAD LABEL tables (DATA INFILE ('file://DIRECTORY/input.json') INTO TABLE receipts,"
                    + " DATA INFILE ('file://DIRECTORY/input.json') INTO TABLE lines)",
            "CREATE ROUTINE LOAD avro ON receipts PROPERTIES ('format' = 'avro') %s, 'confluent.schema.registry.url' = 'http://127.0.0.1:1')"
                    .formatted(KAFKA_SOURCE),
            "CREATE ROUTINE LOAD children ON receipts PROPERTIES (%s) %s)".formatted(CHILD_TABLES, KAFKA_SOURCE),
            "CREATE RESOURCE cold PROPERTIES ('type' = 's3', 's3.endpoint' = 'http://127.0.0.1:1', 's3.region' = 'r',"
                    + " 's3.bucket' = 'b', 's3.root.path' = 'p', 's3.access_key' = 'a', 's3.secret_key' = 's')",
            "CREATE STORAGE POLICY cold PROPERTIES ('storage_resource' = 'cold', 'cooldown_ttl' = '1')",
            "ALTER TABLE receipts SET ('storage_policy' = 'cold')",
            "DROP SNAPSHOT monday ON backups");

    @AutoClose
    private final TestCluster cluster;

    private final LocalCluster localCluster;
    private String database = "";

    UnfinalizedClusterTest(@TempDir Path temporaryDirectory) throws IOException {
        Set<String> agentOptions = FormatAgent.createJvmOptions(PreviousRelease.SCHEMA_FILE, temporaryDirectory);
        cluster = ClusterArchive.createCluster(
                temporaryDirectory, ClusterArchive.GENERATOR_HOST, options -> options.jvmOptions.addAll(agentOptions));
        localCluster = cluster.getLocalCluster();
    }

    @Test
    void usesOnlyTheFormatsOfThePreviousRelease() throws Exception {
        String currentClassPath = System.getProperty("java.class.path");
        List<LocalProcess> nodes = localCluster.getNodes();
        LocalProcess previousCoordinator = localCluster.getCoordinators().getLast();
        restartProcesses(localCluster.getProcesses(), PreviousRelease.getClassPath());
        createTables();

        restartProcesses(List.of(nodes.getFirst()), currentClassPath);
        assertNewFeaturesAreRefused();

        restartProcesses(nodes.subList(1, nodes.size()), currentClassPath);
        restartProcesses(localCluster.getCoordinators().subList(0, 2), currentClassPath);
        while (localCluster.findLeader().equals(previousCoordinator)) {
            restartProcesses(List.of(previousCoordinator), PreviousRelease.getClassPath());
        }
        assertNewFeaturesAreRefused();
        var archived = new ArchivedDatabase(cluster, CHECKPOINTED_DATABASE);
        try (var broker = new KafkaBroker()) {
            archived.writeContents(broker);
        }
        var corrected = new CorrectedDatabase(cluster);
        corrected.writeContents();
        corrected.assertRowsAreUnchanged();
        assertCoordinatorsHaveEqualState();

        restartProcesses(List.of(previousCoordinator), currentClassPath);
        assertNewFeaturesAreRefused();
        PreviousRelease.assertNoUnreleasedFormatWasEncoded(localCluster);

        restartProcesses(localCluster.getProcesses(), PreviousRelease.getClassPath());
        assertThat(cluster.queryRows(database, "SELECT * FROM receipts")).containsExactly("1|a");
        assertThat(cluster.queryRows(database, "SELECT * FROM lines")).isEmpty();
        assertThat(cluster.queryRows(database, "SHOW TABLES")).hasSize(2);
        archived.assertContentsAreWhole();
        corrected.assertRowsAreUnchanged();
        corrected.assertRecoveryRestoreAndPurgeKeepRows();
    }

    private void restartProcesses(List<LocalProcess> processes, String classPath) {
        processes.forEach(LocalProcess::stop);
        processes.forEach(process -> process.setClassPath(classPath));
        localCluster.start();
        localCluster.waitUntilCaughtUp();
    }

    private void createTables() throws IOException {
        Path directory = Files.createDirectories(localCluster.getImportDirectory());
        Files.writeString(directory.resolve("input.json"), "{\"id\":2,\"code\":\"b\"}");
        Files.writeString(directory.resolve("input.avro"), "Obj");
        database = cluster.createDatabase(
                "CREATE TABLE receipts (id INT, code STRING)",
                "CREATE TABLE lines (id INT, code STRING)",
                "INSERT INTO receipts VALUES (1, 'a')",
                "CREATE REPOSITORY backups WITH LOCAL ON LOCATION 'file://%s/backups'".formatted(directory));
        cluster.getClient()
                .executeStatement(
                        null, "CREATE USER loader IDENTIFIED BY '%s'".formatted(ArchivedContents.USER_PASSWORD));
        cluster.getClient().executeStatement(null, "GRANT LOAD ON %s.* TO loader".formatted(database));
        cluster.runBackupJob(database, "BACKUP SNAPSHOT monday TO backups");
    }

    /// Uses the first node, which has the current release.
    private void assertNewFeaturesAreRefused() throws SQLException {
        var softly = new SoftAssertions();
        for (String template : NEW_STATEMENTS) {
            String sql = template.replace(
                    "DIRECTORY", localCluster.getImportDirectory().toString());
            softly.assertThat(sendRequest(RawRequest.ofSql(database, sql)))
                    .as(sql)
                    .contains(REFUSAL);
        }
        RawRequest childTablePush = RawRequest.ofPush(
                        database,
                        "receipts",
                        "children",
                        UTF_8.encode("{\"id\":2,\"code\":\"b\",\"lines\":[{\"code\":\"c\"}]}"))
                .withHeader("format", "json")
                .withHeader("child-tables", "lines=$.lines")
                .withHeader("parent-keys", "id");
        softly.assertThat(sendRequest(childTablePush)).as("child tables").contains(REFUSAL);
        var multiTableBegin = new RawRequest(
                "POST",
                "/api/transaction/begin",
                Map.of("db", database, "label", "multi", "transaction_type", "multi"),
                ByteBuffer.allocate(0));
        softly.assertThat(sendRequest(multiTableBegin))
                .as("transaction_type=multi")
                .contains(REFUSAL);
        softly.assertAll();

        String url = "jdbc:mariadb://127.0.0.1:%d/%s"
                .formatted(cluster.getNodes().getFirst().getMysqlPort(), database);
        try (Connection connection = DriverManager.getConnection(url, "loader", ArchivedContents.USER_PASSWORD);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN");
            assertThatThrownBy(() -> statement.execute("INSERT INTO lines VALUES (1, 'a')"))
                    .hasMessageContaining(REFUSAL);
        }
    }

    private String sendRequest(RawRequest request) {
        return cluster.sendRequest(0, request).body();
    }

    /// The first coordinator has the current release, and the last has the previous one.
    private void assertCoordinatorsHaveEqualState() throws Exception {
        List<LocalProcess> coordinators = localCluster.getCoordinators();
        LocalProcess current = coordinators.getFirst();
        LocalProcess previous = coordinators.getLast();
        long earlierIndex = findLastCheckpointIndex(current);
        BooleanSupplier haveSameNewCheckpoint = () -> findLastCheckpointIndex(current) > earlierIndex
                && findLastCheckpointIndex(current) == findLastCheckpointIndex(previous);
        // Each coordinator chooses the index of its snapshot, so a concurrent log entry can make them differ.
        Waits.waitUntil("two stopped coordinators have a checkpoint of the same index", TestCluster.TIMEOUT, () -> {
            localCluster.start();
            ClusterArchive.takeSnapshots(cluster, coordinators.get(1));
            localCluster.waitUntilCaughtUp();
            Waits.pollCondition(Duration.ofSeconds(5), haveSameNewCheckpoint);
            coordinators.forEach(LocalProcess::kill);
            return haveSameNewCheckpoint.getAsBoolean();
        });

        String index = Long.toString(findLastCheckpointIndex(current));
        var reader = new CheckpointReader();
        Map<String, String> currentRecords =
                reader.readRecords(getCheckpointRoot(current).resolve(index));
        Map<String, String> previousRecords =
                reader.readRecords(getCheckpointRoot(previous).resolve(index));
        assertThat(currentRecords.keySet()).anyMatch(key -> key.startsWith("ROW_REMOVAL"));
        assertThat(Maps.difference(currentRecords, previousRecords)).hasToString("equal");
    }

    private static long findLastCheckpointIndex(LocalProcess coordinator) {
        try {
            return MoreFiles.listFiles(getCheckpointRoot(coordinator)).stream()
                    .map(directory -> directory.getFileName().toString())
                    .filter(name -> name.matches("\\d+"))
                    .mapToLong(Long::parseLong)
                    .max()
                    .orElse(0);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static Path getCheckpointRoot(LocalProcess coordinator) {
        return coordinator.getDataDirectory().resolve("checkpoints");
    }
}
