package io.cinder.tests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutineLoadFaultTest {
    private static final int PARTITION_COUNT = 4;

    private final AtomicBoolean stopping = new AtomicBoolean();
    private final AtomicInteger sentCountPerPartition = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void loadsEachRecordOnceWhileNodesTheLeaderAndTheBrokerFail(boolean hasSharedTablets) throws Exception {
        try (var cluster = TestCluster.start();
                var broker = new KafkaBroker();
                var topic = new TopicFixture(cluster, broker, PARTITION_COUNT, Map.of(), hasSharedTablets)) {
            topic.createJob("COLUMNS (id, part = __kafka_partition)", TopicFixture.FROM_BEGINNING);
            CompletableFuture<Void> producer =
                    CompletableFuture.runAsync(() -> produceRecords(topic), Thread::startVirtualThread);
            try {
                injectFaults(cluster, broker, topic);
            } finally {
                stopping.set(true);
            }
            producer.join();

            assertThat(topic.readIdsWhenCaughtUp()).hasSize(PARTITION_COUNT * sentCountPerPartition.get());
            assertThat(readShortestPrefix(topic)).isEqualTo(sentCountPerPartition.get());
        }
    }

    private void injectFaults(TestCluster cluster, KafkaBroker broker, TopicFixture topic) {
        waitForProgress(topic);
        Waits.waitUntil(
                "every node has a task",
                TestCluster.TIMEOUT,
                () -> topic.showJob().get("CurrentTaskNum").equals("4"));
        LocalProcess pausedNode = cluster.getNodes().get(3);
        pausedNode.pause();
        waitForProgress(topic);
        pausedNode.resume();

        for (LocalProcess process :
                List.of(cluster.getNodes().get(2), cluster.getLocalCluster().findLeader())) {
            waitForProgress(topic);
            process.kill();
            waitForProgress(topic);
            process.launch();
        }
        broker.stop();
        broker.start();
        waitForProgress(topic);
    }

    private void produceRecords(TopicFixture topic) {
        try (KafkaProducer<String, String> producer = topic.createProducer(Map.of())) {
            while (!stopping.get()) {
                for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                    var _ = producer.send(
                            new ProducerRecord<>(topic.name, partition, null, sentCountPerPartition.toString()));
                }
                producer.flush();
                sentCountPerPartition.incrementAndGet();
            }
        }
    }

    /// Waits until every partition shows a record that is sent after this call.
    private void waitForProgress(TopicFixture topic) {
        int sentCount = sentCountPerPartition.get();
        Waits.waitUntil(
                "all partitions advance", TestCluster.TIMEOUT, () -> readShortestPrefix(topic) > sentCount + 1L);
    }

    /// Asserts that a query sees a prefix of each partition, between the offsets stored before and after the
    /// query.
    private static long readShortestPrefix(TopicFixture topic) {
        JsonNode offsetsBefore = readOffsets(topic);
        List<String> rows =
                topic.queryRows("SELECT part, COUNT(*), COUNT(DISTINCT id), MAX(id) + 1 FROM events GROUP BY part");
        JsonNode offsetsAfter = readOffsets(topic);
        long[] lengths = new long[PARTITION_COUNT];
        for (String row : rows) {
            int[] values = Splitter.on('|')
                    .splitToStream(row)
                    .mapToInt(Integer::parseInt)
                    .toArray();
            assertThat(values[1]).as(row).isEqualTo(values[2]).isEqualTo(values[3]);
            lengths[values[0]] = values[1];
        }
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            String key = Integer.toString(partition);
            assertThat(lengths[partition])
                    .isBetween(
                            offsetsBefore.get(key).asLong(),
                            offsetsAfter.get(key).asLong());
        }
        return Arrays.stream(lengths).min().orElseThrow();
    }

    private static JsonNode readOffsets(TopicFixture topic) {
        Map<String, String> job = topic.showJob();
        assertThat(job).containsEntry("State", "RUNNING");
        try {
            return new ObjectMapper().readTree(job.get("NextOffsets"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
