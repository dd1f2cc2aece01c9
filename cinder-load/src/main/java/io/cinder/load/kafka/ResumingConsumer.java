package io.cinder.load.kafka;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.MoreCollectors;
import io.cinder.load.routine.EventBatch;
import io.cinder.protocol.routine.RecordChecksum;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.routine.TopicOffsets.Position;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;

/// A consumer that continues from stored positions only if the log before them is still the one that was loaded. It
/// blocks, and is confined to one thread.
///
/// Leader epochs reveal a truncation at an election. A broker that restarts with lost or restored files can reuse its
/// epochs, but not its connections. So after every new connection, each partition first passes a [PositionCheck].
final class ResumingConsumer implements AutoCloseable {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private final String topic;
    private final BooleanSupplier mayBeCompacted;
    private final LimitingDeserializer deserializer = new LimitingDeserializer();
    private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private final Metric connectionCount;
    private final Map<TopicPartition, PositionCheck> uncheckedPositions = new HashMap<>();
    private Object checkedConnectionCount;

    ResumingConsumer(RoutineLoadSpec spec, TopicOffsets start, int maxFetchBytes, BooleanSupplier mayBeCompacted) {
        topic = spec.topic();
        this.mayBeCompacted = mayBeCompacted;
        consumer = new KafkaConsumer<>(
                KafkaSettings.createConsumerSettings(spec.sourceProperties(), maxFetchBytes),
                deserializer,
                deserializer);
        connectionCount = consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
                .collect(MoreCollectors.onlyElement());
        seekToLastRecords(start);
    }

    /// Adds the records of one poll to `batch`, until it has `maxBatchBytes`.
    ///
    /// @throws OffsetOutOfRangeException if the log no longer has a position
    void pollRecords(Duration timeout, EventBatch batch, int maxBatchBytes) {
        deserializer.startPoll(maxBatchBytes - batch.getMemoryBytes());
        ConsumerRecords<ByteBuffer, ByteBuffer> records;
        try {
            records = consumer.poll(timeout);
        } catch (OffsetOutOfRangeException exception) {
            if (!uncheckedPositions.keySet().containsAll(exception.partitions())) {
                throw exception;
            }
            consumer.beginningOffsets(exception.partitions()).forEach(this::checkDeletedByRetention);
            return;
        }
        if (!connectionCount.metricValue().equals(checkedConnectionCount)) {
            seekToLastRecords(batch.getEnd());
            return;
        }
        checkState(
                records.nextOffsets().keySet().containsAll(records.partitions()),
                "The consumer gave no next offset for one of partitions=%s",
                records.partitions());
        // A response that reaches its size limit is empty for the remaining partitions. The client reports those too,
        // with an unchanged offset and no leader epoch, which says nothing about their logs.
        Map<Integer, Long> previousOffsets = batch.getEnd().getOffsets();
        records.nextOffsets().forEach((partition, next) -> {
            PositionCheck check = uncheckedPositions.get(partition);
            if (check != null) {
                records.records(partition).forEach(check::checkRecord);
                if (next.offset() >= check.getWindowEnd()) {
                    check.finishWindow(mayBeCompacted);
                    continueCheck(partition);
                }
            } else if (next.offset() > requireNonNull(previousOffsets.get(partition.partition()))) {
                addRecords(records.records(partition), batch);
                batch.advancePartition(
                        partition.partition(), next.offset(), next.leaderEpoch().orElse(Position.NO_LEADER_EPOCH));
            }
        });
        // A log that ends just before the stored position returns neither a record nor an error.
        List<TopicPartition> endedPartitions = uncheckedPositions.keySet().stream()
                .filter(partition -> consumer.currentLag(partition).orElse(Long.MAX_VALUE) <= 0)
                .toList();
        if (!endedPartitions.isEmpty()) {
            consumer.endOffsets(endedPartitions).forEach(this::checkLogEnd);
        }
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }

    private void seekToLastRecords(TopicOffsets offsets) {
        checkedConnectionCount = connectionCount.metricValue();
        offsets.positions()
                .forEach((partition, stored) -> uncheckedPositions.put(
                        new TopicPartition(topic, partition), new PositionCheck(partition, stored)));
        // This discards what earlier connections fetched.
        consumer.unsubscribe();
        consumer.assign(List.copyOf(uncheckedPositions.keySet()));
        List.copyOf(uncheckedPositions.keySet()).forEach(this::continueCheck);
    }

    private void continueCheck(TopicPartition partition) {
        PositionCheck check = getCheck(partition);
        if (check.isComplete()) {
            seekToStoredPosition(partition);
        } else {
            consumer.seek(partition, check.getWindowStart());
        }
    }

    private void checkDeletedByRetention(TopicPartition partition, long firstOffset) {
        if (firstOffset <= getCheck(partition).getWindowStart()) {
            throw createTruncation(partition);
        }
        getCheck(partition).setFirstOffset(firstOffset);
        continueCheck(partition);
    }

    private void checkLogEnd(TopicPartition partition, long endOffset) {
        if (endOffset < getCheck(partition).getWindowEnd()) {
            throw createTruncation(partition);
        }
    }

    private OffsetOutOfRangeException createTruncation(TopicPartition partition) {
        return new OffsetOutOfRangeException(
                Map.of(partition, getCheck(partition).getPosition().offset()));
    }

    private PositionCheck getCheck(TopicPartition partition) {
        return requireNonNull(uncheckedPositions.get(partition));
    }

    /// Given the leader epoch, the consumer first asks the broker whether the log diverged before the offset.
    private void seekToStoredPosition(TopicPartition partition) {
        Position stored = requireNonNull(uncheckedPositions.remove(partition)).getPosition();
        Optional<Integer> leaderEpoch =
                Optional.of(stored.leaderEpoch()).filter(epoch -> epoch != Position.NO_LEADER_EPOCH);
        consumer.seek(partition, new OffsetAndMetadata(stored.offset(), leaderEpoch, ""));
    }

    private static void addRecords(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, EventBatch batch) {
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
            int leaderEpoch = record.leaderEpoch().orElse(Position.NO_LEADER_EPOCH);
            batch.addEvent(
                    new EventBatch.Event(record.partition(), record.offset(), leaderEpoch, record.timestamp()),
                    getValue(record));
        }
    }

    static RecordChecksum computeChecksum(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return RecordChecksum.of(record.offset(), record.timestamp(), getValue(record));
    }

    /// A tombstone has the empty value.
    private static ByteBuffer getValue(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return Objects.requireNonNullElseGet(record.value(), () -> ByteBuffer.allocate(0));
    }
}
