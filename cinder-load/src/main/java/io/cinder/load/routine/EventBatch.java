package io.cinder.load.routine;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.format.ChunkParser;
import io.cinder.format.InputChunk;
import io.cinder.format.InputPlan;
import io.cinder.format.ParseResult;
import io.cinder.load.pipeline.EncodedChunk;
import io.cinder.load.pipeline.WindowEncoder;
import io.cinder.protocol.routine.ConsumedRange;
import io.cinder.protocol.routine.RecordChecksum;
import io.cinder.protocol.routine.TopicOffsets;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Consecutive records of some partitions, with their values in one buffer for the parser. One thread at a time
/// uses it.
public final class EventBatch {
    /// The heap size of an [Event] and its index entries. It makes empty records fill a batch too.
    private static final int EVENT_OVERHEAD_BYTES = 48;

    private static final int WORDS_PER_EVENT = 4;

    /// The origin of a record.
    ///
    /// @param timestampMillis negative if the record has none
    /// @param keyChecksum the CRC32C of the key; 0 for a tombstone or a record without a key
    public record Event(int partition, long offset, int leaderEpoch, long timestampMillis, int keyChecksum) {
        public Event(int partition, long offset, int leaderEpoch, long timestampMillis) {
            this(partition, offset, leaderEpoch, timestampMillis, 0);
        }
    }

    private final TopicOffsets start;
    private final Map<Integer, TopicOffsets.Position> endPositions = new TreeMap<>();

    /// The fields of each [Event]. As objects, they would make every young collection copy a whole batch of them.
    private long[] eventWords = new long[0];

    private String outage = "";
    private boolean hasBacklog;
    private WriterSchemas schemas = WriterSchemas.NONE;
    private long readEpochMillis;
    private long tombstoneRetentionMillis;
    private int eventCount;
    private int advancedEventCount;
    private byte[] values = new byte[2 * InputChunk.PADDING_BYTES];
    private int[] valueOffsets = {InputChunk.PADDING_BYTES};

    public EventBatch(TopicOffsets start) {
        this.start = start;
    }

    /// Sets the times for [ConsumedRange.RecordKey], before records with keys are added.
    public void setReadTime(long epochMillis, long tombstoneRetentionMillis) {
        readEpochMillis = epochMillis;
        this.tombstoneRetentionMillis = tombstoneRetentionMillis;
    }

    /// Appends a record, and consumes `value`.
    public void addEvent(Event event, ByteBuffer value) {
        int valueStart = valueOffsets[eventCount];
        int length = value.remaining();
        values = Bytes.ensureCapacity(values, valueStart + length + InputChunk.PADDING_BYTES, valueStart);
        value.get(values, valueStart, length);
        int firstWord = WORDS_PER_EVENT * eventCount++;
        eventWords = Longs.ensureCapacity(eventWords, firstWord + WORDS_PER_EVENT, firstWord);
        eventWords[firstWord] = ((long) event.leaderEpoch() << Integer.SIZE) | event.partition();
        eventWords[firstWord + 1] = event.offset();
        eventWords[firstWord + 2] = event.timestampMillis();
        eventWords[firstWord + 3] = event.keyChecksum();
        valueOffsets = Ints.ensureCapacity(valueOffsets, eventCount + 1, eventCount);
        valueOffsets[eventCount] = valueStart + length;
    }

    /// States that the batch has every record of `partition` before `nextOffset`. Compaction and transaction
    /// markers leave offsets without records, so this can be beyond the last record. The records since the previous
    /// call must belong to `partition`.
    public void advancePartition(int partition, long nextOffset, int leaderEpoch) {
        List<RecordChecksum> lastRecords = IntStream.range(
                        Math.max(advancedEventCount, eventCount - ConsumedRange.MAX_FINGERPRINT_COUNT), eventCount)
                .mapToObj(this::computeChecksum)
                .toList();
        long minTimestampMillis = Long.MAX_VALUE;
        long maxTimestampMillis = Long.MIN_VALUE;
        int keyChecksum = 0;
        for (; advancedEventCount < eventCount; advancedEventCount++) {
            Event event = getEvent(advancedEventCount);
            minTimestampMillis = Math.min(minTimestampMillis, event.timestampMillis());
            maxTimestampMillis = Math.max(maxTimestampMillis, event.timestampMillis());
            keyChecksum = event.keyChecksum();
        }
        var extension = new ConsumedRange.Extension(
                lastRecords,
                minTimestampMillis,
                maxTimestampMillis,
                keyChecksum == 0
                        ? null
                        : new ConsumedRange.RecordKey(keyChecksum, readEpochMillis, tombstoneRetentionMillis));
        endPositions.put(partition, getEndPosition(partition).advanceTo(nextOffset, leaderEpoch, extension));
    }

    /// States why some partition could not be read, although the others could.
    public void setOutage(String description) {
        outage = description;
    }

    /// Returns the empty string if there is none.
    public String getOutage() {
        return outage;
    }

    /// States that the log had further records whenever the reader looked.
    public void markBacklog() {
        hasBacklog = true;
    }

    public boolean hasBacklog() {
        return hasBacklog;
    }

    /// Returns the IDs of the Avro schemas that the records state, in the order of their first use.
    public SequencedSet<Integer> listSchemaIds() {
        SequencedSet<Integer> ids = new LinkedHashSet<>();
        for (int index = 0; index < eventCount; index++) {
            WriterSchemas.findSchemaId(getValue(index)).ifPresent(ids::add);
        }
        return ids;
    }

    public void setSchemas(WriterSchemas newSchemas) {
        schemas = newSchemas;
    }

    WriterSchemas getSchemas() {
        return schemas;
    }

    public int getMemoryBytes() {
        return getValueBytes() + EVENT_OVERHEAD_BYTES * eventCount;
    }

    public boolean hasProgress() {
        return !start.containsOffsets(new TopicOffsets(start.topicId(), endPositions));
    }

    public TopicOffsets getEnd() {
        return start.withPositions(endPositions);
    }

    TopicOffsets getStart() {
        return start;
    }

    int getEventCount() {
        return eventCount;
    }

    Event getEvent(int index) {
        int firstWord = WORDS_PER_EVENT * index;
        return new Event(
                (int) eventWords[firstWord],
                eventWords[firstWord + 1],
                (int) (eventWords[firstWord] >> Integer.SIZE),
                eventWords[firstWord + 2],
                (int) eventWords[firstWord + 3]);
    }

    int getValueBytes() {
        return valueOffsets[eventCount] - valueOffsets[0];
    }

    long countEmptyValues() {
        return IntStream.range(0, eventCount)
                .filter(index -> valueOffsets[index] == valueOffsets[index + 1])
                .count();
    }

    /// The first value is line 1 of the result.
    EncodedChunk encodeValues(WindowEncoder encoder) {
        return encoder.encodeMessages(values, valueOffsets, eventCount);
    }

    /// Parses the values, as [ChunkParser#parseMessages] does. The first one is line 1 of the result.
    ParseResult parseValues(
            ChunkParser parser, InputPlan plan, ColumnBatch rows, int maxRowCount, Runnable onBatchFull) {
        return parser.parseMessages(plan, values, valueOffsets, eventCount, rows, maxRowCount, onBatchFull);
    }

    /// Returns a batch with the records from `firstEvent` to `endEvent`.
    ///
    /// @param sliceStart the end of the slice before `firstEvent`
    EventBatch sliceEvents(TopicOffsets sliceStart, int firstEvent, int endEvent) {
        if (firstEvent == 0 && endEvent == eventCount) {
            return this;
        }
        var slice = new EventBatch(sliceStart);
        slice.schemas = schemas;
        slice.setReadTime(readEpochMillis, tombstoneRetentionMillis);
        for (int index = firstEvent; index < endEvent; index++) {
            Event event = getEvent(index);
            slice.addEvent(event, getValue(index));
            if (index + 1 == endEvent || getEvent(index + 1).partition() != event.partition()) {
                slice.advancePartition(event.partition(), event.offset() + 1, event.leaderEpoch());
            }
        }
        if (endEvent == eventCount) {
            slice.endPositions.putAll(endPositions);
        }
        return slice;
    }

    private TopicOffsets.Position getEndPosition(int partition) {
        return requireNonNull(
                endPositions.getOrDefault(partition, start.positions().get(partition)));
    }

    private RecordChecksum computeChecksum(int eventIndex) {
        Event event = getEvent(eventIndex);
        return RecordChecksum.of(event.offset(), event.timestampMillis(), getValue(eventIndex));
    }

    ByteBuffer getValue(int eventIndex) {
        int valueStart = valueOffsets[eventIndex];
        return ByteBuffer.wrap(values, valueStart, valueOffsets[eventIndex + 1] - valueStart);
    }
}
