package io.cinder.load.routine;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.format.ChunkParser;
import io.cinder.format.InputChunk;
import io.cinder.format.InputPlan;
import io.cinder.format.ParseResult;
import io.cinder.protocol.routine.RecordChecksum;
import io.cinder.protocol.routine.TopicOffsets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Consecutive records of some partitions, with their values in one buffer for the parser. One thread at a time
/// uses it.
public final class EventBatch {
    /// The heap size of an [Event] and its index entries. It makes empty records fill a batch too.
    private static final int EVENT_OVERHEAD_BYTES = 48;

    /// The origin of a record.
    ///
    /// @param timestampMillis negative if the record has none
    public record Event(int partition, long offset, int leaderEpoch, long timestampMillis) {}

    private final TopicOffsets start;
    private final Map<Integer, TopicOffsets.Position> endPositions = new TreeMap<>();
    private final List<Event> events = new ArrayList<>();
    private byte[] values = new byte[2 * InputChunk.PADDING_BYTES];
    private int[] valueOffsets = {InputChunk.PADDING_BYTES};

    public EventBatch(TopicOffsets start) {
        this.start = start;
    }

    /// Appends a record, and consumes `value`.
    public void addEvent(Event event, ByteBuffer value) {
        int valueStart = valueOffsets[events.size()];
        int length = value.remaining();
        values = Bytes.ensureCapacity(values, valueStart + length + InputChunk.PADDING_BYTES, valueStart);
        value.get(values, valueStart, length);
        events.add(event);
        valueOffsets = Ints.ensureCapacity(valueOffsets, events.size() + 1, events.size());
        valueOffsets[events.size()] = valueStart + length;
    }

    /// States that the batch has every record of `partition` before `nextOffset`. Compaction and transaction
    /// markers leave offsets without records, so this can be beyond the last record.
    public void advancePartition(int partition, long nextOffset, int leaderEpoch) {
        boolean hasLastEvent = !events.isEmpty() && events.getLast().partition() == partition;
        RecordChecksum lastRecord = hasLastEvent
                ? computeChecksum(events.size() - 1)
                : requireNonNull(endPositions.getOrDefault(
                                partition, start.positions().get(partition)))
                        .lastRecord();
        endPositions.put(partition, new TopicOffsets.Position(nextOffset, leaderEpoch, lastRecord));
    }

    public int getMemoryBytes() {
        return getValueBytes() + EVENT_OVERHEAD_BYTES * events.size();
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

    List<Event> getEvents() {
        return events;
    }

    int getValueBytes() {
        return valueOffsets[events.size()] - valueOffsets[0];
    }

    long countEmptyValues() {
        return IntStream.range(0, events.size())
                .filter(index -> valueOffsets[index] == valueOffsets[index + 1])
                .count();
    }

    /// Parses the values of a range of events. The first one is line 1 of the result.
    ParseResult parseValues(int firstEvent, int endEvent, ChunkParser parser, InputPlan plan, ColumnBatch rows) {
        return parser.parseMessages(
                plan, values, Arrays.copyOfRange(valueOffsets, firstEvent, endEvent + 1), endEvent - firstEvent, rows);
    }

    /// Keeps only the first `eventCount` records.
    void truncateEvents(int eventCount) {
        events.subList(eventCount, events.size()).clear();
        endPositions.clear();
        for (int index = 0; index < eventCount; index++) {
            Event event = events.get(index);
            endPositions.put(
                    event.partition(),
                    new TopicOffsets.Position(event.offset() + 1, event.leaderEpoch(), computeChecksum(index)));
        }
    }

    private RecordChecksum computeChecksum(int eventIndex) {
        Event event = events.get(eventIndex);
        int valueStart = valueOffsets[eventIndex];
        return RecordChecksum.of(
                event.offset(),
                event.timestampMillis(),
                ByteBuffer.wrap(values, valueStart, valueOffsets[eventIndex + 1] - valueStart));
    }
}
