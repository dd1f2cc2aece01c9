package io.cinder.bench.workload;

import io.cinder.client.CinderClient;
import io.cinder.tools.support.RemoteFileLoad;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/// A temporary topic, its producer, and the routine load that consumes it into a table. Thread-safe.
public final class KafkaFeed implements AutoCloseable {
    private static final Duration TOPIC_TIMEOUT = Duration.ofMinutes(2);

    private final CinderClient client;
    private final String database;
    private final String jobName;
    private final String topic = "cinder-" + UUID.randomUUID();
    private final long[] sentCounts;
    private final Admin admin;
    private final KafkaProducer<byte[], byte[]> producer;

    public KafkaFeed(String brokers, int partitionCount, CinderClient client, String database, String table) {
        this(brokers, partitionCount, client, database, table, Map.of());
    }

    /// @param properties those of the routine load
    public KafkaFeed(
            String brokers,
            int partitionCount,
            CinderClient client,
            String database,
            String table,
            Map<String, String> properties) {
        this.client = client;
        this.database = database;
        jobName = table + "_feed";
        sentCounts = new long[partitionCount];
        admin = Admin.create(Map.of("bootstrap.servers", brokers));
        admin.createTopics(List.of(new NewTopic(topic, Optional.of(partitionCount), Optional.empty())))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        Waits.waitUntil("the brokers serve topic " + topic, TOPIC_TIMEOUT, this::isTopicServed);
        // With several requests in flight, a retry while the new topic gets its leaders can reorder records.
        producer = new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        brokers,
                        "batch.size",
                        256 << 10,
                        // With one request in flight, these bound the bytes per round trip.
                        "max.request.size",
                        8 << 20,
                        "send.buffer.bytes",
                        -1,
                        "max.in.flight.requests.per.connection",
                        1),
                new ByteArraySerializer(),
                new ByteArraySerializer());
        client.executeStatement(
                database, """
                CREATE ROUTINE LOAD %s ON %s PROPERTIES (%s) FROM KAFKA (
                  "kafka_broker_list" = "%s", "kafka_topic" = "%s", "property.kafka_default_offsets" = "0")
                """.formatted(jobName, table, RemoteFileLoad.formatProperties(properties), brokers, topic));
    }

    /// The creation of a topic ends before the brokers know of it, and a routine load is refused until they do.
    private boolean isTopicServed() {
        Map<TopicPartition, OffsetSpec> queries = IntStream.range(0, sentCounts.length)
                .boxed()
                .collect(Collectors.toMap(partition -> new TopicPartition(topic, partition), _ -> OffsetSpec.latest()));
        return admin.listOffsets(queries)
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .handle((_, failure) -> failure == null)
                .join();
    }

    public void sendRecord(int partition, byte[] value) {
        sendRecord(partition, value, null);
    }

    /// @param onAppended runs when the broker has answered
    public synchronized void sendRecord(int partition, byte[] value, @Nullable Callback onAppended) {
        // A record that cannot be delivered shows as an offset that is never loaded.
        var _ = producer.send(new ProducerRecord<>(topic, partition, null, value), onAppended);
        sentCounts[partition]++;
    }

    /// Returns the number of records sent to each partition.
    public synchronized long[] getSentCounts() {
        return sentCounts.clone();
    }

    public void flushRecords() {
        producer.flush();
    }

    public void setPaused(boolean paused) {
        client.executeStatement(database, (paused ? "PAUSE" : "RESUME") + " ROUTINE LOAD FOR " + jobName);
    }

    /// Returns the stored offset of each partition.
    public long[] readNextOffsets() {
        return client.executeQuery(database, "SHOW ROUTINE LOAD OFFSETS FOR " + jobName).rows().stream()
                .mapToLong(row -> Long.parseLong(String.valueOf(row.getLast())))
                .toArray();
    }

    /// Waits until the records sent so far are visible.
    public void waitUntilLoaded(Duration timeout) {
        long[] expectedOffsets = getSentCounts();
        Waits.waitUntil(
                "the routine load has caught up", timeout, () -> coversOffsets(readNextOffsets(), expectedOffsets));
    }

    public static boolean coversOffsets(long[] offsets, long[] expectedOffsets) {
        return IntStream.range(0, offsets.length)
                .allMatch(partition -> offsets[partition] >= expectedOffsets[partition]);
    }

    @Override
    public void close() {
        try (admin;
                producer) {
            try {
                client.executeStatement(database, "STOP ROUTINE LOAD FOR " + jobName);
            } finally {
                admin.deleteTopics(List.of(topic));
            }
        }
    }
}
