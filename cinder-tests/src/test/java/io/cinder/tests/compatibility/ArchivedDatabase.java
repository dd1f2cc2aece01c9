package io.cinder.tests.compatibility;

import static io.cinder.tests.compatibility.ArchivedContents.BATCH_ROW_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.COMMITTED_BATCH_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.KAFKA_RECORD_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.MERGED_BATCH_COUNT;
import static io.cinder.tests.compatibility.ArchivedContents.PREPARED_BATCH_INDEX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.bench.scenario.ClusterMonitor;
import io.cinder.client.CinderClient;
import io.cinder.client.ClientConfig;
import io.cinder.protocol.transport.Address;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tests.kafka.KafkaBroker;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/// Writes and checks a database with the [ArchivedContents], a user, a file load and a routine load.
record ArchivedDatabase(TestCluster cluster, String database) {
    private static final String ID_TABLE = "(id INT NOT NULL) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1";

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

    /// Commits the prepared batch and pushes another, so it runs once.
    void assertContentsAreWhole() throws SQLException {
        var items = new ItemsTable(cluster, database, 0);
        items.assertEveryReplicaHasBatches(COMMITTED_BATCH_COUNT);
        IntStream.range(0, BATCH_ROW_COUNT).forEach(index -> items.assertLookupFindsRow(2 * index));
        IntStream.range(0, COMMITTED_BATCH_COUNT).forEach(items::assertRetryIsDuplicate);
        items.assertOtherPayloadConflicts(0);

        assertUserKeepsPasswordAndGrant();
        assertJobsKeepResults();

        items.commitPreparedBatch(PREPARED_BATCH_INDEX);
        items.pushBatch(PREPARED_BATCH_INDEX + 1);
        items.assertEveryReplicaHasBatches(PREPARED_BATCH_INDEX + 2);
    }

    private void assertUserKeepsPasswordAndGrant() throws SQLException {
        String url = "jdbc:mariadb://127.0.0.1:%d/%s"
                .formatted(cluster.getNodes().getFirst().getMysqlPort(), database);
        try (Connection connection = DriverManager.getConnection(url, database, ArchivedContents.USER_PASSWORD);
                Statement statement = connection.createStatement()) {
            assertThat(statement.execute("SELECT id FROM items")).isTrue();
        }
        try (var client = new CinderClient(ClientConfig.of(
                cluster.getLocalCluster().getClientConfig().nodeUrls(), database, ArchivedContents.USER_PASSWORD))) {
            assertThatThrownBy(() -> client.executeQuery(database, "SELECT id FROM events"))
                    .hasMessageContaining("ACCESS_DENIED");
        }
    }

    private void assertJobsKeepResults() {
        assertThat(cluster.queryRows(database, "SELECT * FROM files ORDER BY id"))
                .containsExactly("1|store", "2|store");
        assertThat(new RemoteFileLoad(cluster.getClient(), database, ArchivedContents.FILE_LOAD_LABEL).fetchStatus())
                .map(RemoteFileLoad.Status::state)
                .contains("FINISHED");
        assertThat(cluster.queryRows(database, "SELECT id FROM events"))
                .hasSize(KAFKA_RECORD_COUNT)
                .doesNotHaveDuplicates();
        assertThat(cluster.queryRows(database, "SHOW ROUTINE LOAD FOR job").getFirst())
                .contains("|PAUSED|", "|{\"0\":%d}|".formatted(KAFKA_RECORD_COUNT));
    }

    private void loadFile() throws IOException {
        executeStatement("CREATE TABLE files " + ID_TABLE);
        Path input =
                Files.writeString(cluster.getLocalCluster().getImportDirectory().resolve("input.csv"), "1\n2\n");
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
