package io.cinder.tests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import io.cinder.client.CinderClient;
import io.cinder.client.SqlResult;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/// A new database with the table `events`, a topic of the same name, and the routine load `job` between them.
final class TopicFixture implements AutoCloseable {
    static final String ONLY_ID = "COLUMNS (id)";
    static final String FROM_BEGINNING = "'property.kafka_default_offsets' = 'OFFSET_BEGINNING'";

    final String name;
    final Admin admin;
    private final TestCluster cluster;
    private final KafkaBroker broker;
    /// Fails over from a paused node sooner than the default client.
    private final CinderClient queryClient;

    TopicFixture(TestCluster cluster, KafkaBroker broker, int partitionCount, Map<String, String> topicSettings)
            throws Exception {
        this(cluster, broker, partitionCount, topicSettings, /* hasSharedTablets= */ true);
    }

    TopicFixture(
            TestCluster cluster,
            KafkaBroker broker,
            int partitionCount,
            Map<String, String> topicSettings,
            boolean hasSharedTablets)
            throws Exception {
        this.cluster = cluster;
        this.broker = broker;
        queryClient = new CinderClient(
                cluster.getLocalCluster().getClientConfig().withTimeouts(Duration.ofSeconds(5), TestCluster.TIMEOUT));
        name = cluster.createDatabase(
                "CREATE TABLE events (id BIGINT NOT NULL, part INT, pos BIGINT, sent_at DATETIME) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 4 PROPERTIES ('shared_tablets' = '%b')"
                        .formatted(hasSharedTablets));
        admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()));
        admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1).configs(topicSettings)))
                .all()
                .get();
    }

    KafkaProducer<String, String> createProducer(Map<String, Object> extraSettings) {
        return broker.createProducer(extraSettings);
    }

    void sendValues(int partition, List<?> values) {
        try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
            for (Object value : values) {
                var _ = producer.send(new ProducerRecord<>(name, partition, null, Objects.toString(value, null)));
            }
        }
    }

    void createJob(String clauses, String sourceProperties) {
        executeStatement(
                "CREATE ROUTINE LOAD job ON events %s FROM KAFKA ('kafka_broker_list' = '%s', 'kafka_topic' = '%s', %s)"
                        .formatted(clauses, broker.getAddress(), name, sourceProperties));
    }

    void executeStatement(String sql) {
        cluster.getClient().executeStatement(name, sql);
    }

    List<String> queryRows(String sql) {
        return queryClient.executeQuery(name, sql).rows().stream()
                .map(Joiner.on('|').useForNull("null")::join)
                .toList();
    }

    /// Returns the job's row of `SHOW ROUTINE LOAD`, by column name.
    Map<String, String> showJob() {
        SqlResult result = queryClient.executeQuery(name, "SHOW ROUTINE LOAD FOR job");
        Map<String, String> row = new HashMap<>();
        for (int index = 0; index < result.columns().size(); index++) {
            row.put(
                    result.columns().get(index).name(),
                    String.valueOf(result.rows().getFirst().get(index)));
        }
        return row;
    }

    /// Waits until the job reports no lag, and returns the loaded IDs.
    List<Integer> readIdsWhenCaughtUp() {
        Waits.waitUntil("the lag is 0", TestCluster.TIMEOUT, () -> {
            Map<String, String> job = showJob();
            assertThat(job).containsEntry("State", "RUNNING");
            return job.get("Lag").matches("\\{(\"\\d+\":0,?)+}");
        });
        return queryRows("SELECT id FROM events ORDER BY id").stream()
                .map(Integer::valueOf)
                .toList();
    }

    /// Waits until the job is paused, and returns the reason.
    String waitUntilPaused() {
        Waits.waitUntil(
                "the job is paused",
                TestCluster.TIMEOUT,
                () -> showJob().get("State").equals("PAUSED"));
        return showJob().get("ReasonOfStateChanged");
    }

    @Override
    public void close() {
        executeStatement("DROP DATABASE " + name);
        admin.close();
        queryClient.close();
    }
}
