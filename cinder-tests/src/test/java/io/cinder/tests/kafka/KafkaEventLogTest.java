package io.cinder.tests.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.cinder.core.memory.MemoryPool;
import io.cinder.load.kafka.AdminPool;
import io.cinder.load.kafka.KafkaEventLog;
import io.cinder.load.kafka.KafkaSettings;
import io.cinder.load.kafka.LargeRecordBudget;
import io.cinder.load.routine.EventBatch;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.routine.RecordChecksum;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.Waits;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Reads a real broker without a cluster, so that the test decides when the reader makes requests.
class KafkaEventLogTest {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    @AutoClose
    private static KafkaBroker broker;

    @BeforeAll
    static void startBroker() throws Exception {
        broker = new KafkaBroker();
    }

    @Test
    void waitsForRecordsWithoutAConsumerThread() throws Exception {
        try (var reader = new TopicReader("idle")) {
            reader.loadValues(List.of("1", "2"));
            CompletableFuture<?> wait = reader.log.waitForRecords(reader.position);
            Waits.waitUntil(
                    "the consumer's thread has ended",
                    TestCluster.TIMEOUT,
                    () -> Thread.getAllStackTraces().keySet().stream()
                            .noneMatch(thread -> thread.getName().equals("kafka-idle")));
            assertThat(wait).isNotDone();

            reader.loadValues(List.of("3"));

            assertThat(wait).succeedsWithin(TestCluster.TIMEOUT);
            assertThat(reader.position.getOffsets()).containsEntry(0, 3L);
        }
    }

    @Test
    void detectsRewrittenLogWhenNoRequestFailedDuringTheOutage() throws Exception {
        try (var intact = new TopicReader("intact");
                var changedRecord = new TopicReader("changed-record");
                var missingRecord = new TopicReader("missing-record");
                var replacement = new TopicReader("replacement");
                KafkaProducer<String, String> producer =
                        broker.createProducer(Map.of("transactional.id", "replacement"))) {
            // Offsets 0 and 2 get records, and offsets 1 and 3 markers.
            producer.initTransactions();
            for (String value : List.of("x", "y")) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(replacement.name, value)).get();
                producer.commitTransaction();
            }
            intact.loadValues(List.of("a", "b"));
            changedRecord.loadValues(List.of("a"));
            missingRecord.loadValues(List.of("a", "b"));

            broker.stop();
            byte[] segment = Files.readAllBytes(broker.getFirstSegmentFile(replacement.name, 0));
            Files.write(broker.getFirstSegmentFile(changedRecord.name, 0), segment);
            Files.write(broker.getFirstSegmentFile(missingRecord.name, 0), segment);
            broker.start();

            intact.loadValues(List.of("c"));
            assertThatThrownBy(() -> changedRecord.readUntil(3)).hasMessageContaining("offset 0 no longer has");
            assertThatThrownBy(() -> missingRecord.readUntil(3)).hasMessageContaining("offset 1 no longer has");
        }
    }

    @Test
    void detectsRecordsAtOffsetsThatHadNone() throws Exception {
        try (var topic = new TopicReader("filled-gap")) {
            topic.loadValues(List.of("a"));
            var afterAbortedRecords = new TopicOffsets.Position(
                    3, 0, topic.position.positions().get(0).lastRecord());
            topic.loadValues(List.of("b", "c", "d"));

            topic.restartReader(topic.position.withPositions(Map.of(0, afterAbortedRecords)));

            assertThatThrownBy(() -> topic.readUntil(4))
                    .hasMessageContaining("offset 1 has a record that was not loaded");
        }
    }

    @Test
    void detectsNewerRecordInCompactedTopicWithoutTheLastLoadedRecord() throws Exception {
        try (var earlier = new TopicReader("earlier");
                var later = new TopicReader("later");
                var replayed = new TopicReader("replayed");
                var compacted = new TopicReader("compacted", 1, Map.of("cleanup.policy", "compact"));
                KafkaProducer<String, String> producer =
                        broker.createProducer(Map.of("transactional.id", "compacted"))) {
            earlier.loadValuesAt(1_000, List.of("a", "b"));
            // The marker at offset 1 stands for a compacted record.
            producer.initTransactions();
            for (String value : List.of("x", "y")) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(compacted.name, 0, 2_000L, value, value))
                        .get();
                producer.commitTransaction();
            }
            later.loadValuesAt(2_000, List.of("x", "b"));
            replayed.loadValuesAt(3_000, List.of("a", "b"));

            compacted.restartReader(compacted.position.withPositions(later.position.positions()));
            compacted.readUntil(4);
            for (TopicReader other : List.of(earlier, replayed)) {
                compacted.restartReader(compacted.position.withPositions(other.position.positions()));
                assertThatThrownBy(() -> compacted.readUntil(4))
                        .hasMessageContaining("offset 0 has a record that was not loaded");
            }
        }
    }

    /// Offset 0 survives, and an aborted transaction at offsets 1 to 50 stands for compacted records.
    @ParameterizedTest
    @CsvSource({
        "intact,            2000, last,  86400000,",
        "expired-tombstone, 2000, other, 0,",
        "no-successor,      2000, other, 86400000, no later record has its key",
        "newer-survivor,    3000, last,  86400000, offset 0 has a record that was not loaded",
        "older-survivor,    1000, last,  86400000, offset 0 has a record that was not loaded"
    })
    void checksCompactedTopicWithoutRecentRecords(
            String name, long timestampMillis, String laterKey, String retentionMillis, @Nullable String expectedError)
            throws Exception {
        try (var loaded = new TopicReader("loaded-" + name);
                var compacted = new TopicReader(
                        "compacted-" + name,
                        1,
                        Map.of("cleanup.policy", "compact", "delete.retention.ms", retentionMillis));
                KafkaProducer<String, String> producer = broker.createProducer(Map.of());
                KafkaProducer<String, String> aborting = broker.createProducer(Map.of("transactional.id", name))) {
            for (int offset = 0; offset < 50; offset++) {
                producer.send(new ProducerRecord<>(loaded.name, 0, 2_000L, offset == 49 ? "last" : "first", "a"))
                        .get();
            }
            loaded.readUntil(50);
            producer.send(new ProducerRecord<>(compacted.name, 0, timestampMillis, "first", "a"))
                    .get();
            aborting.initTransactions();
            aborting.beginTransaction();
            for (int offset = 1; offset < 50; offset++) {
                aborting.send(new ProducerRecord<>(compacted.name, 0, 2_000L, "last", "a"))
                        .get();
            }
            aborting.abortTransaction();
            for (String key : List.of("next", laterKey, "end")) {
                producer.send(new ProducerRecord<>(compacted.name, key, "b".repeat(700_000)))
                        .get();
            }

            compacted.restartReader(compacted.position.withPositions(loaded.position.positions()));

            if (expectedError == null) {
                assertThat(compacted.readUntil(54).stream()
                                .mapToInt(sizeBytes -> sizeBytes / 700_000)
                                .sum())
                        .isEqualTo(3);
            } else {
                assertThatThrownBy(() -> compacted.readUntil(54)).hasMessageContaining(expectedError);
            }
        }
    }

    /// An aborted transaction stands for the loaded record and its expired tombstone.
    @Test
    void requiresNoSuccessorAfterTombstoneRetentionWasRaised() throws Exception {
        try (var loaded = new TopicReader(
                        "low-retention", 1, Map.of("cleanup.policy", "compact", "delete.retention.ms", "0"));
                var raised = new TopicReader("raised-retention", 1, Map.of("cleanup.policy", "compact"));
                KafkaProducer<String, String> producer = broker.createProducer(Map.of());
                KafkaProducer<String, String> aborting = broker.createProducer(Map.of("transactional.id", "raised"))) {
            producer.send(new ProducerRecord<>(loaded.name, "deleted", "a")).get();
            loaded.readUntil(1);
            aborting.initTransactions();
            aborting.beginTransaction();
            aborting.send(new ProducerRecord<>(raised.name, "deleted", "a")).get();
            aborting.abortTransaction();
            producer.send(new ProducerRecord<>(raised.name, "other", "b")).get();

            raised.restartReader(raised.position.withPositions(loaded.position.positions()));
            raised.readUntil(3);

            assertThat(raised.position.getOffsets()).containsEntry(0, 3L);
        }
    }

    @Test
    void comparesDeletedRecordInTheFirstBatchOfTheLog() throws Exception {
        try (var loaded = new TopicReader("before-deletion");
                var topic = new TopicReader("deleted-prefix");
                Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()));
                KafkaProducer<String, String> producer = broker.createProducer(Map.of("linger.ms", 60_000))) {
            loaded.loadValuesAt(1_000, List.of("a", "b"));
            long nowMillis = System.currentTimeMillis();
            for (String value : List.of("x", "y", "z")) {
                var _ = producer.send(new ProducerRecord<>(topic.name, 0, nowMillis, null, value));
            }
            producer.flush();
            admin.deleteRecords(Map.of(new TopicPartition(topic.name, 0), RecordsToDelete.beforeOffset(2)))
                    .all()
                    .get();

            var intact = new TopicOffsets.Position(2, 0, RecordChecksum.of(1, nowMillis, UTF_8.encode("y")));
            topic.restartReader(topic.position.withPositions(Map.of(0, intact)));
            topic.readUntil(3);

            topic.restartReader(topic.position.withPositions(loaded.position.positions()));
            assertThatThrownBy(() -> topic.readUntil(3)).hasMessageContaining("offset 1 no longer has");
        }
    }

    @Test
    void resumesWhenFetchLimitLeavesPartitionsEmpty() throws Exception {
        int partitionCount = 8;
        try (var topic = new TopicReader("backlog", partitionCount);
                KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            IntConsumer appendRecords = sizeBytes -> {
                for (int partition = 0; partition < partitionCount; partition++) {
                    var _ = producer.send(new ProducerRecord<>(topic.name, partition, null, "1".repeat(sizeBytes)));
                }
                producer.flush();
            };
            appendRecords.accept(1);
            topic.readUntil(1);
            Collections.nCopies(7, 300_000).forEach(appendRecords::accept);

            // A fetch session reports an empty partition only if its end has moved.
            try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
                var _ = executor.scheduleWithFixedDelay(() -> appendRecords.accept(1), 0, 1, TimeUnit.MILLISECONDS);
                TopicOffsets start = topic.position;
                for (int attempt = 0; attempt < 5; attempt++) {
                    topic.restartReader(start);
                    topic.readUntil(8);

                    assertThat(topic.position.positions().values()).allMatch(position -> position.leaderEpoch() == 0);
                }
            }
        }
    }

    @Test
    void exceedsBatchSizeByAtMostOneCompressedRecord() throws Exception {
        int recordBytes = 300_000;
        int recordCount = 50;
        try (var topic = new TopicReader("compressed")) {
            List<Integer> batchSizes = topic.loadValues(Collections.nCopies(recordCount, "1".repeat(recordBytes)));

            assertThat(batchSizes).allMatch(sizeBytes -> sizeBytes < MAX_BATCH_BYTES + recordBytes);
            assertThat(batchSizes.stream()
                            .mapToInt(sizeBytes -> sizeBytes / recordBytes)
                            .sum())
                    .isEqualTo(recordCount);
        }
    }

    @Test
    void stopsAtOversizedCompressedRecordAndCanStartAfterIt() throws Exception {
        int oversizedBytes = (int) Math.max(Runtime.getRuntime().maxMemory() / 30, 17 << 20);
        try (var topic = new TopicReader("oversized");
                KafkaProducer<String, String> producer = broker.createProducer(Map.of(
                        "compression.type", "zstd",
                        "max.request.size", 2 * oversizedBytes,
                        "buffer.memory", 3L * oversizedBytes))) {
            for (String value : List.of("a", "1".repeat(oversizedBytes), "b")) {
                producer.send(new ProducerRecord<>(topic.name, value)).get();
            }

            assertThatThrownBy(() -> topic.readUntil(3)).hasMessageContaining("offset 1 of partition 0 exceeds");
            assertThat(topic.position.getOffsets()).containsEntry(0, 1L);

            var start = new TopicOffsets.Position(
                    2, -1, topic.log.readPrecedingRecords(Map.of(0, 2L)).join().get(0));
            topic.restartReader(topic.position.withPositions(Map.of(0, start)));
            topic.readUntil(3);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "lz4", "snappy", "zstd", "none"})
    void readsValuesBetweenKeysAndHeaders(String compression) throws Exception {
        // The broker would otherwise delete records with these timestamps at its next check.
        try (var topic = new TopicReader("headers-" + compression, 1, Map.of("retention.ms", "-1"));
                KafkaProducer<String, String> producer =
                        broker.createProducer(Map.of("compression.type", compression, "linger.ms", 1_000))) {
            List<Header> headers = List.of(new RecordHeader("trace", new byte[70_000]));
            var _ = producer.send(new ProducerRecord<>(topic.name, 0, 5L, null, null, headers));
            var _ = producer.send(new ProducerRecord<>(topic.name, 0, 9L, null, "first"));
            var _ = producer.send(new ProducerRecord<>(topic.name, 0, 7L, "k".repeat(70_000), "last", headers));
            producer.flush();

            topic.readUntil(3);

            assertThat(topic.position.positions().get(0).lastRecord())
                    .isEqualTo(RecordChecksum.of(2, 7, UTF_8.encode("last")));
        }
    }

    @Test
    void readersOfLargeRecordsAlternateWithinOneBudget() throws Exception {
        MemoryPool pool = MemoryPool.createRoot("loads", 2 * MAX_BATCH_BYTES);
        var budget = new LargeRecordBudget(pool);
        String value = "1".repeat(2 * MAX_BATCH_BYTES);
        try (var backlog = new TopicReader("large-backlog");
                var waiting = new TopicReader("large-waiting")) {
            for (TopicReader reader : List.of(backlog, waiting)) {
                reader.restartWithBacklog(Collections.nCopies(reader.equals(backlog) ? 10 : 1, value), budget);
            }
            backlog.readUntil(1);

            CompletableFuture<?> read = CompletableFuture.runAsync(() -> waiting.readUntil(1));
            Waits.waitUntil("the second reader waits", TestCluster.TIMEOUT, budget::hasWaitingOwner);
            assertThat(read).isNotDone();
            for (int batch = 0; batch < 3; batch++) {
                assertThat(backlog.log
                                .fetchBatch(backlog.position, MAX_BATCH_BYTES)
                                .thenApply(EventBatch::hasProgress)
                                .applyToEither(read.thenApply(_ -> false), hasProgress -> hasProgress)
                                .join())
                        .isFalse();
            }
            read.join();

            // The idle reader releases its memory too.
            backlog.log.close();
            Waits.waitUntil("the budget is free", TestCluster.TIMEOUT, () -> {
                waiting.readUntil(1);
                return pool.getUsedBytes() == 0;
            });
        }
    }

    @Test
    void readerThatReleasedItsMemoryDoesNotReadItsLargeRecordAgain() throws Exception {
        var budget = new LargeRecordBudget(MemoryPool.createRoot("loads", 2 * MAX_BATCH_BYTES));
        List<String> values = List.of("1".repeat(2 * MAX_BATCH_BYTES));
        try (var first = new TopicReader("large-first");
                var second = new TopicReader("large-second")) {
            first.restartWithBacklog(values, budget);
            second.restartWithBacklog(values, budget);
            first.readUntil(1);
            CompletableFuture<?> read = CompletableFuture.runAsync(() -> second.readUntil(1));
            Waits.waitUntil("the second reader waits", TestCluster.TIMEOUT, budget::hasWaitingOwner);
            Waits.waitUntil("the second reader has the budget", TestCluster.TIMEOUT, () -> {
                first.log.fetchBatch(first.position, MAX_BATCH_BYTES).join();
                return read.isDone();
            });

            // The second reader starts no further batch, and so keeps the whole budget.
            first.loadValues(List.of("small"));

            assertThat(first.position.getOffsets()).containsEntry(0, 2L);
        }
    }

    /// A new topic with its reader.
    private static final class TopicReader implements AutoCloseable {
        private final String name;
        private final RoutineLoadSpec spec;
        private EventLog log;
        private TopicOffsets position;

        TopicReader(String name) throws Exception {
            this(name, 1);
        }

        TopicReader(String name, int partitionCount) throws Exception {
            this(name, partitionCount, Map.of());
        }

        TopicReader(String name, int partitionCount, Map<String, String> settings) throws Exception {
            this.name = name;
            try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()))) {
                String topicId = admin.createTopics(
                                List.of(new NewTopic(name, partitionCount, (short) 1).configs(settings)))
                        .topicId(name)
                        .get()
                        .toString();
                position = new TopicOffsets(
                        topicId,
                        Maps.toMap(IntStream.range(0, partitionCount).iterator(), _ -> TopicOffsets.Position.of(0)));
            }
            spec = new RoutineLoadSpec(
                    name,
                    "",
                    List.of(),
                    1,
                    new RoutineLoadSpec.ErrorTolerance(0, 0, 1),
                    Map.of(),
                    Map.of(KafkaSettings.BROKER_LIST, broker.getAddress()));
            log = new KafkaEventLog(spec, UnaryOperator.identity(), Runnable::run);
        }

        void restartReader(TopicOffsets start) {
            position = start;
            log.close();
            log = new KafkaEventLog(spec, UnaryOperator.identity(), Runnable::run);
        }

        void restartWithBacklog(List<String> values, LargeRecordBudget budget) {
            TopicOffsets start = position;
            loadValues(values);
            position = start;
            log.close();
            log = new KafkaEventLog(spec, UnaryOperator.identity(), Runnable::run, budget, new AdminPool());
        }

        /// Appends and reads `values`, and returns the sizes of the batches.
        List<Integer> loadValues(List<String> values) {
            return loadValuesAt(System.currentTimeMillis(), values);
        }

        List<Integer> loadValuesAt(long timestampMillis, List<String> values) {
            try (KafkaProducer<String, String> producer = broker.createProducer(
                    Map.of("compression.type", "gzip", "max.request.size", 4 * MAX_BATCH_BYTES))) {
                for (String value : values) {
                    var _ = producer.send(new ProducerRecord<>(name, null, timestampMillis, null, value));
                }
            }
            return readUntil(position.getOffsets().get(0) + values.size());
        }

        List<Integer> readUntil(long endOffset) {
            List<Integer> batchSizes = new ArrayList<>();
            Waits.waitUntil("the reader reaches offset " + endOffset, TestCluster.TIMEOUT, () -> {
                EventBatch batch = log.fetchBatch(position, MAX_BATCH_BYTES).join();
                batchSizes.add(batch.getMemoryBytes());
                position = batch.getEnd();
                return Collections.min(position.getOffsets().values()) >= endOffset;
            });
            return batchSizes;
        }

        @Override
        public void close() {
            log.close();
        }
    }
}
