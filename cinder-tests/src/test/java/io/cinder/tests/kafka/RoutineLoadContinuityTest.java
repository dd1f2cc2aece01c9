package io.cinder.tests.kafka;

import static io.cinder.tests.kafka.TopicFixture.FROM_BEGINNING;
import static io.cinder.tests.kafka.TopicFixture.ONLY_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Changes the log under a job, which must pause instead of skipping or repeating records.
@ExtendWith(SharedCluster.class)
class RoutineLoadContinuityTest {

    private static TestCluster cluster;

    @AutoClose
    private static KafkaBroker broker;

    @BeforeAll
    static void startBroker(TestCluster sharedCluster) throws Exception {
        cluster = sharedCluster;
        broker = new KafkaBroker();
    }

    @Test
    void pausesWhenRetentionDeletedUnloadedRecords() throws Exception {
        try (var topic = TopicFixture.createWithoutExpiry(cluster, broker, 1)) {
            topic.sendValues(0, listIds(0, 201));
            topic.admin
                    .deleteRecords(Map.of(new TopicPartition(topic.name, 0), RecordsToDelete.beforeOffset(200)))
                    .all()
                    .get();
            topic.createJob(ONLY_ID, "'kafka_partitions' = '0', 'kafka_offsets' = '80'");
            assertThat(topic.waitUntilPaused()).contains("partition 0", "80-199");

            String reset = "ALTER ROUTINE LOAD FOR job FROM KAFKA ('kafka_partitions' = '0', 'kafka_offsets' = '200'";
            assertThatThrownBy(() -> topic.executeStatement(reset + ")")).hasMessageContaining("skip offsets 80-199");
            topic.executeStatement(reset + ", 'force' = 'true')");
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(200);
        }
    }

    @Test
    void resumesAfterRetentionDeletedOnlyLoadedRecords() throws Exception {
        try (var topic = TopicFixture.createWithoutExpiry(cluster, broker, 1)) {
            topic.sendValues(0, List.of(1, 2));
            topic.createJob(ONLY_ID, FROM_BEGINNING);
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2);
            topic.executeStatement("PAUSE ROUTINE LOAD FOR job");

            topic.sendValues(0, List.of(3));
            topic.admin
                    .deleteRecords(Map.of(new TopicPartition(topic.name, 0), RecordsToDelete.beforeOffset(2)))
                    .all()
                    .get();
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");

            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 70})
    void pausesWhenTheTopicIsRecreated(int newRecordCount) throws Exception {
        try (var topic = TopicFixture.createWithoutExpiry(cluster, broker, 1)) {
            topic.sendValues(0, listIds(0, 50));
            topic.createJob(ONLY_ID, FROM_BEGINNING);
            assertThat(topic.readIdsWhenCaughtUp()).hasSize(50);

            topic.admin.deleteTopics(List.of(topic.name)).all().get();
            topic.admin
                    .createTopics(List.of(new NewTopic(topic.name, 1, (short) 1)))
                    .all()
                    .get();
            topic.sendValues(0, listIds(50, 50 + newRecordCount));
            assertThat(topic.waitUntilPaused()).contains("recreated");
            assertThat(topic.queryRows("SELECT COUNT(*) FROM events")).containsExactly("50");

            topic.executeStatement("ALTER ROUTINE LOAD FOR job FROM KAFKA (" + FROM_BEGINNING + ", 'force' = 'true')");
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");
            assertThat(topic.readIdsWhenCaughtUp()).isEqualTo(listIds(0, 50 + newRecordCount));
        }
    }

    @Test
    void resumesAfterABrokerRestartUnlessTheLogWasTruncated() throws Exception {
        try (var intact = TopicFixture.createWithoutExpiry(cluster, broker, 1);
                var truncated = TopicFixture.createWithoutExpiry(cluster, broker, 1);
                var lacksLastRecord = TopicFixture.createWithoutExpiry(cluster, broker, 1)) {
            for (TopicFixture topic : List.of(intact, truncated)) {
                topic.sendValues(0, List.of(1, 2));
                topic.createJob(ONLY_ID, FROM_BEGINNING);
            }
            assertThat(truncated.readIdsWhenCaughtUp()).hasSize(2);
            lacksLastRecord.sendValues(0, List.of(1));
            lacksLastRecord.createJob(ONLY_ID, FROM_BEGINNING);
            assertThat(lacksLastRecord.readIdsWhenCaughtUp()).hasSize(1);

            broker.stop();
            Files.write(broker.getFirstSegmentFile(truncated.name, 0), new byte[0]);
            Files.write(broker.getFirstSegmentFile(lacksLastRecord.name, 0), new byte[0]);
            broker.start();

            intact.sendValues(0, List.of(3));
            assertThat(intact.readIdsWhenCaughtUp()).containsExactly(1, 2, 3);
            assertThat(truncated.waitUntilPaused()).contains("partition 0 was truncated to offset 0");
            assertThat(lacksLastRecord.waitUntilPaused()).contains("partition 0 was truncated to offset 0");
        }
    }

    @Test
    void pausesWhenTheLogIsRewrittenWithinOneLeaderEpoch() throws Exception {
        try (var topic = TopicFixture.createWithoutExpiry(cluster, broker, 1);
                var other = TopicFixture.createWithoutExpiry(cluster, broker, 1)) {
            topic.sendValues(0, List.of(1, 2));
            other.sendValues(0, List.of(3, 4, 5));
            topic.createJob(ONLY_ID, FROM_BEGINNING);
            assertThat(topic.readIdsWhenCaughtUp()).containsExactly(1, 2);
            topic.executeStatement("PAUSE ROUTINE LOAD FOR job");

            broker.stop();
            Files.write(
                    broker.getFirstSegmentFile(topic.name, 0),
                    Files.readAllBytes(broker.getFirstSegmentFile(other.name, 0)));
            broker.start();
            topic.executeStatement("RESUME ROUTINE LOAD FOR job");

            assertThat(topic.waitUntilPaused()).contains("partition 0", "offset 1 no longer has the record");
            assertThat(topic.queryRows("SELECT COUNT(*) FROM events")).containsExactly("2");
        }
    }

    private static List<Integer> listIds(int first, int end) {
        return IntStream.range(first, end).boxed().toList();
    }
}
