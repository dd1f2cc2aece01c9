package io.cinder.load.kafka;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.load.routine.EventBatch;
import io.cinder.load.routine.EventLog;
import io.cinder.load.routine.EventLog.OffsetQuery;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.routine.TopicOffsets.Position;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/// Reads some partitions in order with one consumer, and explains any break in their offsets. It blocks, and is
/// confined to one thread.
final class PartitionReader implements AutoCloseable {
    /// Five commits a second per task: well within a second from append to visible, and few versions to compact.
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(200);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private final TopicAdmin admin;
    private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private TopicOffsets position;
    private @Nullable OffsetOutOfRangeException discontinuity;

    PartitionReader(RoutineLoadSpec spec, TopicAdmin admin, TopicOffsets start, int maxFetchBytes) {
        this.admin = admin;
        position = start;
        consumer = new KafkaConsumer<>(
                KafkaSettings.createConsumerSettings(spec.sourceProperties(), maxFetchBytes),
                new ByteBufferDeserializer(),
                new ByteBufferDeserializer());
        consumer.assign(start.positions().keySet().stream()
                .map(partition -> new TopicPartition(spec.topic(), partition))
                .toList());
        // Given the leader epoch, the consumer first asks the broker whether the log diverged before the offset.
        start.positions()
                .forEach((partition, stored) -> consumer.seek(
                        new TopicPartition(spec.topic(), partition),
                        new OffsetAndMetadata(
                                stored.offset(),
                                Optional.of(stored.leaderEpoch()).filter(epoch -> epoch != Position.NO_LEADER_EPOCH),
                                "")));
    }

    EventBatch readBatch(TopicOffsets start, int maxBytes) throws ExecutionException, InterruptedException {
        checkState(start.equals(position), "start=%s is not the end of the previous batch, %s", start, position);
        EventBatch batch = new EventBatch(start);
        long deadlineNanos = System.nanoTime() + BATCH_INTERVAL.toNanos();
        while (discontinuity == null && batch.getMemoryBytes() < maxBytes && deadlineNanos - System.nanoTime() > 0) {
            try {
                // The consumer rounds down to milliseconds, and a timeout of 0 would spin until the deadline.
                addRecords(
                        consumer.poll(Duration.ofNanos(Math.max(deadlineNanos - System.nanoTime(), 0))
                                .plusMillis(1)),
                        batch);
            } catch (OffsetOutOfRangeException exception) {
                discontinuity = exception;
            }
        }
        if (batch.hasProgress() || discontinuity != null) {
            // The consumer follows a topic's name. An unchanged ID after the fetch proves which topic it read.
            admin.describeTopic().checkIdentity(start);
        }
        if (discontinuity != null && !batch.hasProgress()) {
            throw EventLog.createDiscontinuity(describeDiscontinuity(discontinuity));
        }
        position = batch.getEnd();
        return batch;
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }

    private static void addRecords(ConsumerRecords<ByteBuffer, ByteBuffer> records, EventBatch batch) {
        for (TopicPartition partition : records.partitions()) {
            for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.records(partition)) {
                int leaderEpoch = record.leaderEpoch().orElse(Position.NO_LEADER_EPOCH);
                batch.addEvent(
                        new EventBatch.Event(record.partition(), record.offset(), leaderEpoch, record.timestamp()),
                        record.value());
            }
            checkState(
                    records.nextOffsets().containsKey(partition),
                    "The consumer gave no next offset for partition=%s",
                    partition);
        }
        records.nextOffsets()
                .forEach((partition, next) -> batch.advancePartition(
                        partition.partition(),
                        new Position(next.offset(), next.leaderEpoch().orElse(Position.NO_LEADER_EPOCH))));
    }

    private String describeDiscontinuity(OffsetOutOfRangeException exception)
            throws ExecutionException, InterruptedException {
        Map.Entry<TopicPartition, Long> first =
                exception.offsetOutOfRangePartitions().entrySet().iterator().next();
        int partition = first.getKey().partition();
        long nextOffset = first.getValue();
        long firstOffset = admin.findOffsets(List.of(partition), new OffsetQuery.Beginning())
                .getOrDefault(partition, 0L);
        if (nextOffset < firstOffset) {
            return "Offset out of range in partition %d: offsets %d-%d were deleted before they were loaded"
                    .formatted(partition, nextOffset, firstOffset - 1);
        }
        OffsetAndMetadata divergence = exception instanceof LogTruncationException truncation
                ? truncation.divergentOffsets().get(first.getKey())
                : null;
        long truncationOffset = divergence != null
                ? divergence.offset()
                : admin.findOffsets(List.of(partition), new OffsetQuery.End()).getOrDefault(partition, 0L);
        return "The log of partition %d was truncated to offset %d after the offsets before %d were loaded"
                .formatted(partition, truncationOffset, nextOffset);
    }
}
