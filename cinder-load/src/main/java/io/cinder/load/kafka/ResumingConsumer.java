package io.cinder.load.kafka;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cinder.load.routine.EventBatch;
import io.cinder.protocol.routine.RecordChecksum;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.routine.TopicOffsets.Position;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/// A consumer that continues from stored positions only if the log before them is still the one that was loaded. It
/// blocks, and is confined to one thread.
///
/// Leader epochs reveal a truncation at an election. A broker that restarts with lost or restored files can reuse its
/// epochs, but not its connections. So a partition passes a [PositionCheck] on each new connection that serves it.
final class ResumingConsumer implements AutoCloseable {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private final String topic;
    private final Supplier<Optional<Duration>> tombstoneRetention;
    private final LimitingDeserializer deserializer = new LimitingDeserializer();
    private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private final ConsumerNetwork network;
    private final Map<TopicPartition, PositionCheck> uncheckedPositions = new HashMap<>();
    private @Nullable String oversizedRecord;

    ResumingConsumer(
            RoutineLoadSpec spec,
            TopicOffsets start,
            int maxFetchBytes,
            Supplier<Optional<Duration>> tombstoneRetention,
            ConsumerMemory memory) {
        topic = spec.topic();
        this.tombstoneRetention = tombstoneRetention;
        consumer = new KafkaConsumer<>(
                KafkaSettings.createConsumerSettings(spec.sourceProperties(), maxFetchBytes),
                new ByteBufferDeserializer(),
                deserializer);
        network = new ConsumerNetwork(consumer, topic, memory);
        consumer.assign(start.positions().keySet().stream()
                .map(partition -> new TopicPartition(topic, partition))
                .toList());
        consumer.assignment().forEach(partition -> startCheck(partition, start));
    }

    /// Adds the records of one poll to `batch`, until it has `maxBatchBytes`.
    ///
    /// @throws OffsetOutOfRangeException if the log no longer has a position
    void pollRecords(Duration timeout, EventBatch batch, int maxBatchBytes) {
        network.discardStartedFetchIfBlocking();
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
        Set<TopicPartition> reconnectedPartitions = network.takeReconnectedPartitions();
        TopicOffsets previousEnd = batch.getEnd();
        reconnectedPartitions.forEach(partition -> startCheck(partition, previousEnd));
        checkState(
                records.nextOffsets().keySet().containsAll(records.partitions()),
                "The consumer gave no next offset for one of partitions=%s",
                records.partitions());
        // A response that reaches its size limit is empty for the remaining partitions. The client reports those too,
        // with an unchanged offset and no leader epoch, which says nothing about their logs.
        Map<Integer, Long> previousOffsets = previousEnd.getOffsets();
        records.nextOffsets().forEach((partition, next) -> {
            if (reconnectedPartitions.contains(partition)) {
                return;
            }
            network.takeDeletedRecord(partition)
                    .ifPresent(record -> new PositionCheck(partition.partition(), getPosition(previousEnd, partition))
                            .checkLastRecord(record));
            PositionCheck check = uncheckedPositions.get(partition);
            if (check != null) {
                records.records(partition).forEach(check::checkRecord);
                if (next.offset() >= check.getWindowEnd()) {
                    check.finishWindow(tombstoneRetention);
                    continueCheck(partition);
                }
            } else if (next.offset() > requireNonNull(previousOffsets.get(partition.partition()))) {
                addRecords(partition, records.records(partition), next, batch);
            }
        });
        network.releaseConsumedResponses();
        // A log that ends just before the stored position returns neither a record nor an error.
        List<TopicPartition> endedPartitions = uncheckedPositions.keySet().stream()
                .filter(partition -> consumer.currentLag(partition).orElse(Long.MAX_VALUE) <= 0)
                .toList();
        if (!endedPartitions.isEmpty()) {
            consumer.endOffsets(endedPartitions).forEach(this::checkLogEnd);
        }
    }

    /// Returns whether the last response of some partition's broker stated records that no poll has returned yet.
    boolean hasBacklog() {
        return consumer.assignment().stream()
                .anyMatch(partition -> consumer.currentLag(partition).orElse(0) > 0);
    }

    ConsumerNetwork getNetwork() {
        return network;
    }

    /// Describes a record that is too large to read. The caller must not poll again after one.
    Optional<String> findOversizedRecord() {
        return Optional.ofNullable(oversizedRecord)
                .or(() -> network.findOversizedResponse()
                        .map(cause -> "The next batch of records is too large: " + cause));
    }

    /// Returns why one of the partitions cannot be fetched at present.
    Optional<String> findOutage() {
        return consumer.assignment().stream()
                .flatMap(partition -> network.findOutage(partition).stream())
                .min(Comparator.naturalOrder());
    }

    /// See [ConsumerNetwork#checkLeaderIsCurrent].
    void checkLeadersAreCurrent(Set<TopicPartition> partitions, TopicOffsets offsets) {
        partitions.forEach(partition -> network.checkLeaderIsCurrent(
                partition, getPosition(offsets, partition).leaderEpoch()));
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }

    private void startCheck(TopicPartition partition, TopicOffsets offsets) {
        uncheckedPositions.put(partition, new PositionCheck(partition.partition(), getPosition(offsets, partition)));
        continueCheck(partition);
    }

    private static Position getPosition(TopicOffsets offsets, TopicPartition partition) {
        return requireNonNull(offsets.positions().get(partition.partition()));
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
        RecordChecksum lastRecord = getCheck(partition).getPosition().lastRecord();
        if (lastRecord != null && lastRecord.offset() < firstOffset) {
            network.watchDeletedRecord(partition, lastRecord.offset());
        }
        getCheck(partition).setFirstOffset(firstOffset);
        continueCheck(partition);
    }

    private void checkLogEnd(TopicPartition partition, long endOffset) {
        getCheck(partition).checkNoSuccessorIsMissing();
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

    private void addRecords(
            TopicPartition partition,
            List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
            OffsetAndMetadata next,
            EventBatch batch) {
        EventBatch.Event lastEvent = null;
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
            if (ValueIterator.isOversized(record)) {
                oversizedRecord = "The record at offset %d of partition %d exceeds maxValueBytes=%d"
                        .formatted(record.offset(), record.partition(), ValueIterator.MAX_VALUE_BYTES);
                if (lastEvent != null) {
                    batch.advancePartition(partition.partition(), lastEvent.offset() + 1, lastEvent.leaderEpoch());
                }
                return;
            }
            int leaderEpoch = record.leaderEpoch().orElse(Position.NO_LEADER_EPOCH);
            int keyChecksum = record.value() == null ? 0 : ValueIterator.getKeyChecksum(record);
            lastEvent = new EventBatch.Event(
                    record.partition(), record.offset(), leaderEpoch, record.timestamp(), keyChecksum);
            batch.addEvent(lastEvent, getValue(record));
        }
        batch.advancePartition(
                partition.partition(), next.offset(), next.leaderEpoch().orElse(Position.NO_LEADER_EPOCH));
    }

    static RecordChecksum computeChecksum(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return RecordChecksum.of(record.offset(), record.timestamp(), getValue(record));
    }

    /// A tombstone has the empty value.
    private static ByteBuffer getValue(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        return Objects.requireNonNullElseGet(record.value(), () -> ByteBuffer.allocate(0));
    }
}
