package io.cinder.tests.compatibility;

import static io.cinder.tests.compatibility.ArchivedContents.CHECKPOINTED_DATABASE;
import static io.cinder.tests.compatibility.ArchivedContents.COMMITTED_BATCH_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.KAFKA_RECORD_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.LOGGED_DATABASE;
import static io.cinder.tests.compatibility.ArchivedContents.MERGED_BATCH_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.PREPARED_BATCH_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.bench.scenario.ClusterMonitor;
import io.cinder.protocol.transport.Address;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tests.kafka.KafkaBroker;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Writes a new [ClusterArchive] with the current code, or with the release in the directory
/// `cinder.archivedRelease`. CONTRIBUTING.md has the command.
@EnabledIfSystemProperty(named = ArchiveGenerator.NAME_PROPERTY, matches = ".+")
class ArchiveGenerator {
    static final String NAME_PROPERTY = "cinder.archiveName";

    private static final String ID_TABLE = "(id INT NOT NULL) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1";

    @Test
    void generateArchive(@TempDir Path temporaryDirectory) throws Exception {
        Path file =
                Files.createDirectories(ClusterArchive.DIRECTORY).resolve(System.getProperty(NAME_PROPERTY) + ".zip");
        assertThat(file).doesNotExist();
        try (var broker = new KafkaBroker();
                TestCluster cluster = ClusterArchive.createCluster(temporaryDirectory, ClusterArchive.GENERATOR_HOST)) {
            String releaseDirectory = System.getProperty("cinder.archivedRelease");
            if (releaseDirectory != null) {
                cluster.getLocalCluster()
                        .getProcesses()
                        .forEach(process -> process.setClassPath(releaseDirectory + "/lib/*"));
            }
            cluster.getLocalCluster().start();
            new DatabaseWriter(cluster, CHECKPOINTED_DATABASE).writeContents(broker);
            new CorrectedDatabase(cluster).writeContents();
            // A member change makes every coordinator take a snapshot.
            LocalProcess member = cluster.getLocalCluster().getCoordinators().getLast();
            cluster.getClient().executeStatement(null, "ALTER SYSTEM DROP COORDINATOR '%s'".formatted(member));
            cluster.getClient()
                    .executeStatement(
                            null,
                            "ALTER SYSTEM ADD COORDINATOR '%s' AT '%s'".formatted(member, member.getInternalAddress()));
            new DatabaseWriter(cluster, LOGGED_DATABASE).writeContents(broker);
            // The newest segments are still in the nodes' logs.
            cluster.getLocalCluster().killAll();
            new ClusterArchive(file).saveDirectories(cluster.getLocalCluster());
        }
    }

    private record DatabaseWriter(TestCluster cluster, String database) {
        void writeContents(KafkaBroker broker) throws Exception {
            cluster.getClient().executeStatement(null, "CREATE DATABASE " + database);
            executeStatement(ItemsTable.CREATE_TABLE);
            executeStatement("CREATE USER %s IDENTIFIED BY '%s'".formatted(database, ArchivedContents.USER_PASSWORD));
            executeStatement("GRANT SELECT ON %s.items TO %s".formatted(database, database));
            loadFile();
            loadTopic(broker);
            pushBatches(0, MERGED_BATCH_COUNT);
            waitUntilMerged();
            pushBatches(MERGED_BATCH_COUNT, COMMITTED_BATCH_COUNT);
            new ItemsTable(cluster, database, 0).prepareBatch(PREPARED_BATCH_INDEX);
            executeStatement("ALTER TABLE files ADD COLUMN channel VARCHAR(8) NOT NULL DEFAULT 'store'");
        }

        private void loadFile() throws IOException {
            executeStatement("CREATE TABLE files " + ID_TABLE);
            Path input = Files.writeString(
                    cluster.getLocalCluster().getImportDirectory().resolve("input.csv"), "1\n2\n");
            var job = new RemoteFileLoad(cluster.getClient(), database, ArchivedContents.FILE_LOAD_LABEL);
            job.submit("files", List.of("file://" + input), Map.of(), Map.of());
            assertThat(job.waitUntilEnded(_ -> {}).state()).isEqualTo("FINISHED");
        }

        private void loadTopic(KafkaBroker broker) throws Exception {
            try (var producer = new KafkaProducer<>(
                    Map.<String, Object>of("bootstrap.servers", broker.getAddress()),
                    new StringSerializer(),
                    new StringSerializer())) {
                for (int id = 0; id < KAFKA_RECORD_COUNT; id++) {
                    producer.send(new ProducerRecord<>(database, Integer.toString(id)))
                            .get();
                }
            }
            executeStatement("CREATE TABLE events " + ID_TABLE);
            executeStatement("""
                    CREATE ROUTINE LOAD job ON events FROM KAFKA (
                        'kafka_broker_list' = '%s:%d', 'kafka_topic' = '%s', 'property.kafka_default_offsets' = '0')
                    """.formatted(
                            ClusterArchive.GENERATOR_HOST,
                            Address.parse(broker.getAddress()).port(),
                            database));
            Waits.waitUntil(
                    "the topic is loaded",
                    TestCluster.TIMEOUT,
                    () -> cluster.queryRows(database, "SELECT id FROM events").size() == KAFKA_RECORD_COUNT);
            executeStatement("PAUSE ROUTINE LOAD FOR job");
        }

        private void pushBatches(int fromIndex, int toIndex) {
            IntStream.range(fromIndex, toIndex)
                    .forEach(index -> cluster.getClient().pushBatch(ArchivedContents.createPush(database, index)));
        }

        private void waitUntilMerged() {
            try (var monitor = new ClusterMonitor(cluster.getLocalCluster().getClientConfig(), List.of())) {
                assertThat(CompactionConfig.DEFAULT.idleSegmentCount()).isLessThan(MERGED_BATCH_COUNT);
                assertThat(monitor.waitUntilSettled()).isTrue();
            }
        }

        private void executeStatement(String sql) {
            cluster.getClient().executeStatement(database, sql);
        }
    }
}
