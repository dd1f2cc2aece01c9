package io.cinder.coordinator.routine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.protocol.routine.OffsetRequest;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/// The consumed offsets. They belong to a table and a topic, not to a job, so they outlive jobs. Confined to the
/// event loop.
final class OffsetStore {
    record Key(TableId tableId, String topic, String offsetGroup) {
        static Key of(TableId tableId, RoutineLoadSpec spec) {
            return new Key(tableId, spec.topic(), spec.offsetGroup());
        }

        static Key of(RoutineLoadJob job) {
            return of(job.tableId(), job.spec());
        }

        /// A topic name cannot contain a slash.
        byte[] encodeKey() {
            return (tableId.value() + "/" + topic + "/" + offsetGroup).getBytes(UTF_8);
        }
    }

    private record Entry(Key key, TopicOffsets offsets) {}

    private static final String OVERRIDE_ADVICE = "add \"force\" = \"true\" to accept that";

    private final StoredMap<Entry> storedEntries;
    private final Map<Key, TopicOffsets> offsetsByKey = new LinkedHashMap<>();

    OffsetStore(StateStore store) {
        storedEntries = store.openMap(RecordType.TOPIC_OFFSETS, Entry.class);
        storedEntries.forEachValue(entry -> offsetsByKey.put(entry.key(), entry.offsets()));
    }

    /// Returns the offsets of all partitions that any job has consumed under the key of `job`.
    TopicOffsets getOffsets(RoutineLoadJob job) {
        return requireNonNull(offsetsByKey.get(Key.of(job)));
    }

    void putOffsets(Key key, TopicOffsets offsets) {
        offsetsByKey.put(key, offsets);
        storedEntries.putValue(key.encodeKey(), new Entry(key, offsets));
    }

    Stream<TableId> streamTableIds() {
        return offsetsByKey.keySet().stream().map(Key::tableId).distinct();
    }

    void removeTable(TableId tableId) {
        for (Key key : List.copyOf(offsetsByKey.keySet())) {
            if (key.tableId().equals(tableId)) {
                offsetsByKey.remove(key);
                storedEntries.deleteValue(key.encodeKey());
            }
        }
    }

    boolean hasOtherTopicId(Key key, String topicId) {
        TopicOffsets stored = offsetsByKey.get(key);
        return stored != null && !stored.topicId().equals(topicId);
    }

    /// Returns the offsets after `request`, or throws if they would skip or repeat records without `force`.
    TopicOffsets resolveRequest(Key key, RoutineLoadSpec spec, OffsetRequest request) {
        TopicOffsets none = new TopicOffsets(request.topicId(), Map.of());
        boolean recreated = hasOtherTopicId(key, request.topicId());
        if (recreated && !request.force()) {
            throw createError(
                    "Topic '%s' was recreated after its offsets were stored, so a new start may skip or repeat records; %s"
                            .formatted(key.topic(), OVERRIDE_ADVICE));
        }
        TopicOffsets stored = recreated ? none : offsetsByKey.getOrDefault(key, none);
        Map<Integer, TopicOffsets.Position> changes = new TreeMap<>();
        for (int partition : spec.listPartitions(request.partitionCount())) {
            Long storedOffset = stored.getOffsets().get(partition);
            Long explicitOffset = request.explicitOffsets().get(partition);
            if (storedOffset == null) {
                // A partition that was added between two jobs is read whole, whatever the default says.
                boolean isAddedPartition =
                        spec.partitions().isEmpty() && !stored.positions().isEmpty();
                long offset = explicitOffset != null
                        ? explicitOffset
                        : isAddedPartition ? 0 : getDefaultOffset(request, partition);
                changes.put(partition, TopicOffsets.Position.of(offset));
            } else if (explicitOffset != null && request.force()) {
                changes.put(partition, TopicOffsets.Position.of(explicitOffset));
            } else if (explicitOffset != null && !explicitOffset.equals(storedOffset)) {
                throw createError(
                        "Starting partition %d at offset %d would %s offsets %d-%d; omit the offsets to continue from the stored ones, or %s"
                                .formatted(
                                        partition,
                                        explicitOffset,
                                        explicitOffset > storedOffset ? "skip" : "repeat",
                                        Math.min(storedOffset, explicitOffset),
                                        Math.max(storedOffset, explicitOffset) - 1,
                                        OVERRIDE_ADVICE));
            }
        }
        return stored.withPositions(changes);
    }

    private static long getDefaultOffset(OffsetRequest request, int partition) {
        Long offset = request.defaultOffsets().get(partition);
        if (offset == null) {
            throw createError(
                    "Partition %d has no stored offset; set property.kafka_default_offsets to OFFSET_BEGINNING, OFFSET_END or a time, or set kafka_offsets"
                            .formatted(partition));
        }
        return offset;
    }

    private static CinderException createError(String message) {
        return new CinderException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
