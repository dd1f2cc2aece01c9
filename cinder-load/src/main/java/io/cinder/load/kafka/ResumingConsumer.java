package io.cinder.load.kafka;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cinder.load.routine.EventBatch;
import io.cinder.load.routine.EventLog;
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
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/// A consumer that continues from stored positions only if the log before them is still the one that was loaded. It
/// blocks, and is confined to one thread.
///
/// Leader epochs reveal a truncation at an election. A broker that is restored from a backup reuses its epochs, so each
/// partition first fetches its last loaded record again and compares the checksum.
final class ResumingConsumer implements AutoCloseable {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private final Map<TopicPartition, Position> uncheckedPositions = new HashMap<>();

    ResumingConsumer(RoutineLoadSpec spec, TopicOffsets start, int maxFetchBytes) {
        consumer = new KafkaConsumer<>(
                KafkaSettings.createConsumerSettings(spec.sourceProperties(), maxFetchBytes),
                new ByteBufferDeserializer(),
                new ByteBufferDeserializer());
        start.positions()
                .forEach((partition, stored) ->
                        uncheckedPositions.put(new TopicPartition(spec.topic(), partition), stored));
        consumer.assign(List.copyOf(uncheckedPositions.keySet()));
        new HashMap<>(uncheckedPositions).forEach((partition, stored) -> {
            if (stored.lastRecord() == null) {
                seekToStoredPosition(partition);
            } else {
                consumer.seek(partition, stored.lastRecord().offset());
            }
        });
    }

    /// Adds the records of one poll to `batch`.
    ///
    /// @throws OffsetOutOfRangeException if the log no longer has a position
    void pollRecords(Duration timeout, EventBatch batch) {
        ConsumerRecords<ByteBuffer, ByteBuffer> records;
        try {
            records = consumer.poll(timeout);
        } catch (OffsetOutOfRangeException exception) {
            if (!uncheckedPositions.keySet().containsAll(exception.partitions())) {
                throw exception;
            }
            // Retention may have deleted the last loaded record and no later one.
            exception.partitions().forEach(this::seekToStoredPosition);
            return;
        }
        checkState(
                records.nextOffsets().keySet().containsAll(records.partitions()),
                "The consumer gave no next offset for one of partitions=%s",
                records.partitions());
        records.nextOffsets().forEach((partition, next) -> {
            if (uncheckedPositions.containsKey(partition)) {
                checkLastRecord(partition, records.records(partition));
                seekToStoredPosition(partition);
            } else {
                addRecords(records.records(partition), batch);
                batch.advancePartition(
                        partition.partition(), next.offset(), next.leaderEpoch().orElse(Position.NO_LEADER_EPOCH));
            }
        });
        // A log that ends just before the last loaded record returns neither a record nor an error.
        uncheckedPositions.keySet().stream()
                .filter(partition -> consumer.currentLag(partition).orElse(Long.MAX_VALUE) <= 0)
                .toList()
                .forEach(this::seekToStoredPosition);
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }

    /// Accepts a missing record, because compaction may have removed it.
    private void checkLastRecord(TopicPartition partition, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        RecordChecksum expected =
                requireNonNull(requireNonNull(uncheckedPositions.get(partition)).lastRecord());
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
            if (record.offset() == expected.offset()
                    && !expected.equals(RecordChecksum.of(record.offset(), record.timestamp(), getValue(record)))) {
                throw EventLog.createDiscontinuity(
                        "The log of partition %d was truncated and written again: offset %d no longer has the record that was loaded"
                                .formatted(partition.partition(), expected.offset()));
            }
        }
    }

    /// Given the leader epoch, the consumer first asks the broker whether the log diverged before the offset.
    private void seekToStoredPosition(TopicPartition partition) {
        Position stored = requireNonNull(uncheckedPositions.remove(partition));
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

    /// A tombstone has the empty value.
    private static ByteBuffer getValue(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return Objects.requireNonNullElseGet(record.value(), () -> ByteBuffer.allocate(0));
    }
}
