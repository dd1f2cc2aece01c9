package io.cinder.load.kafka;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.load.routine.EventLog;
import io.cinder.protocol.routine.ConsumedRange;
import io.cinder.protocol.routine.RecordChecksum;
import io.cinder.protocol.routine.TopicOffsets.Position;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// Compares the records before a stored position with what the position states about them. Not thread-safe.
///
/// The first window of offsets runs from the last loaded record to the position, and may hold no other record. If
/// compaction has emptied it, growing windows before it are read until one has a record, and each of their records
/// must agree with the [ConsumedRange].
///
/// Compaction removes a record only for a *successor*: a later record with its key. So the last window then runs from
/// the position to that successor, unless that may have been a tombstone that has expired.
final class PositionCheck {
    private static final int WINDOW_GROWTH_FACTOR = 4;

    private final int partition;
    private final Position position;
    private long minOffset;
    private long windowStart;
    private long windowEnd;
    private boolean hasRecord;

    /// The key of the last loaded record, from when that is found missing until its successor is found.
    private ConsumedRange.@Nullable RecordKey missingKey;

    PositionCheck(int partition, Position position) {
        this.partition = partition;
        this.position = position;
        ConsumedRange range = position.consumedRange();
        RecordChecksum lastRecord = position.lastRecord();
        minOffset = range == null ? position.offset() : range.startOffset();
        windowStart = lastRecord == null ? minOffset : lastRecord.offset();
        windowEnd = position.offset();
    }

    Position getPosition() {
        return position;
    }

    long getWindowStart() {
        return windowStart;
    }

    long getWindowEnd() {
        return windowEnd;
    }

    boolean isComplete() {
        return windowStart >= windowEnd;
    }

    /// Excludes the offsets that retention has deleted.
    void setFirstOffset(long firstOffset) {
        minOffset = Math.max(minOffset, firstOffset);
        windowStart = firstOffset;
        if (firstOffset > position.offset()) {
            // The fetch at the position reports the deleted records.
            windowEnd = firstOffset;
        } else {
            startSuccessorWindow();
        }
    }

    void checkRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        if (record.offset() >= windowEnd) {
            return;
        }
        if (record.offset() >= position.offset()) {
            if (missingKey != null && missingKey.checksum() == ValueIterator.getKeyChecksum(record)) {
                missingKey = null;
                hasRecord = true;
                windowEnd = record.offset();
            }
            return;
        }
        hasRecord = true;
        RecordChecksum lastRecord = position.lastRecord();
        ConsumedRange range = position.consumedRange();
        if (lastRecord != null && record.offset() == lastRecord.offset()) {
            // Nodes with different heaps omit different values, so either checksum may lack the value.
            if (!ValueIterator.mayBeOversized(record)) {
                checkLastRecord(ResumingConsumer.computeChecksum(record));
            }
        } else if (lastRecord == null
                || record.offset() > lastRecord.offset()
                || (range != null
                        && !ValueIterator.mayBeOversized(record)
                        && !range.mayContain(
                                ResumingConsumer.computeChecksum(record), record.timestamp(), position.offset()))) {
            throw createError(record.offset(), "has a record that was not loaded");
        }
    }

    /// Throws if `record` has replaced the last loaded one.
    void checkLastRecord(RecordChecksum record) {
        RecordChecksum lastRecord = position.lastRecord();
        if (lastRecord != null && lastRecord.offset() == record.offset() && !lastRecord.equals(record)) {
            throw createMissingRecordError(lastRecord);
        }
    }

    /// Runs at the end of the log.
    void checkNoSuccessorIsMissing() {
        if (windowEnd == Long.MAX_VALUE) {
            throw createError(
                    requireNonNull(position.lastRecord()).offset(),
                    "no longer has the record that was loaded, and no later record has its key. If delete.retention.ms was lowered temporarily, the log may be intact, and the job can continue at NextOffsets");
        }
    }

    /// Completes the check, or moves to the next window.
    ///
    /// @param tombstoneRetention see [TopicAdmin#findTombstoneRetention]
    void finishWindow(Supplier<Optional<Duration>> tombstoneRetention) {
        RecordChecksum lastRecord = position.lastRecord();
        if (!hasRecord && lastRecord != null && windowStart == lastRecord.offset()) {
            missingKey =
                    findRetainedKey(tombstoneRetention.get().orElseThrow(() -> createMissingRecordError(lastRecord)));
        }
        windowEnd = windowStart;
        if (!hasRecord) {
            windowStart =
                    Math.max(minOffset, position.offset() - WINDOW_GROWTH_FACTOR * (position.offset() - windowStart));
        }
        startSuccessorWindow();
    }

    /// Returns the last loaded key if an intact log must still have it. Half of `tombstoneRetention` is a margin for
    /// the clocks, and for the duration of a compaction and of this check. A raised setting restores no tombstone.
    private ConsumedRange.@Nullable RecordKey findRetainedKey(Duration tombstoneRetention) {
        ConsumedRange range = position.consumedRange();
        ConsumedRange.RecordKey key = range == null ? null : range.lastKey();
        return key != null
                        && System.currentTimeMillis() - key.readEpochMillis()
                                < Math.min(key.tombstoneRetentionMillis(), tombstoneRetention.toMillis()) / 2
                ? key
                : null;
    }

    private void startSuccessorWindow() {
        if (isComplete() && missingKey != null) {
            windowStart = position.offset();
            windowEnd = Long.MAX_VALUE;
        }
    }

    private CinderException createMissingRecordError(RecordChecksum lastRecord) {
        return createError(lastRecord.offset(), "no longer has the record that was loaded");
    }

    private CinderException createError(long offset, String finding) {
        return EventLog.createDiscontinuity("The log of partition %d was truncated and written again: offset %d %s"
                .formatted(partition, offset, finding));
    }
}
