package io.cinder.coordinator.routine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.routine.OffsetRequest;
import io.cinder.protocol.routine.RecordChecksum;
import io.cinder.protocol.routine.RoutineLoadBackup;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The consumed offsets. They belong to a table and a topic, not to a job, so they outlive jobs. Confined to the
/// event loop.
///
/// A commit writes a record for each of its partitions, which overrides the position in the record of its key. So its
/// cost does not depend on the partitions of other tasks.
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

        byte[] encodeKey(int partition) {
            return Bytes.concat(Ints.toByteArray(partition), encodeKey());
        }
    }

    /// The widest choice of partitions that a job has made under a key.
    enum Scope {
        LISTED_PARTITIONS,
        ALL_PARTITIONS
    }

    /// @param scope null if no job has set its start at feature level 2
    private record Entry(
            Key key, TopicOffsets offsets, @Nullable Scope scope) {}

    private record PartitionPosition(Key key, int partition, TopicOffsets.Position position) {}

    /// The record of a key, and the positions that override it.
    private static final class Offsets {
        final Entry entry;
        final Map<Integer, TopicOffsets.Position> overrides = new HashMap<>();

        @Nullable
        TopicOffsets merged;

        Offsets(Entry entry) {
            this.entry = entry;
        }

        Entry getCurrentEntry() {
            if (merged == null) {
                merged = entry.offsets().withPositions(overrides);
            }
            return new Entry(entry.key(), merged, entry.scope());
        }
    }

    private static final int MIN_COUNTED_OFFSETS = 10;
    private static final String OVERRIDE_ADVICE = "add \"force\" = \"true\" to accept that";

    private final StateStore store;
    private final StoredMap<Entry> storedEntries;
    private final StoredMap<PartitionPosition> storedPositions;
    private final Map<Key, Offsets> offsetsByKey = new LinkedHashMap<>();

    /// A view, in which reading a value can take time for each of its partitions.
    private final Map<Key, Entry> entriesByKey = Maps.transformValues(offsetsByKey, Offsets::getCurrentEntry);

    OffsetStore(StateStore store) {
        this.store = store;
        storedEntries = store.openMap(RecordType.TOPIC_OFFSETS, Entry.class);
        storedEntries.forEachValue(entry -> offsetsByKey.put(entry.key(), new Offsets(entry)));
        storedPositions = store.openMap(RecordType.PARTITION_POSITION, PartitionPosition.class);
        storedPositions.forEachValue(stored ->
                requireNonNull(offsetsByKey.get(stored.key())).overrides.put(stored.partition(), stored.position()));
    }

    /// Returns the offsets of all partitions that any job has consumed under the key of `job`.
    TopicOffsets getOffsets(RoutineLoadJob job) {
        return requireNonNull(entriesByKey.get(Key.of(job))).offsets();
    }

    /// Returns the stored positions of those of `partitions` that have one.
    TopicOffsets selectOffsets(RoutineLoadJob job, Collection<Integer> partitions) {
        Offsets stored = requireNonNull(offsetsByKey.get(Key.of(job)));
        Map<Integer, TopicOffsets.Position> positions = new HashMap<>();
        for (Integer partition : partitions) {
            positions.compute(
                    partition,
                    (_, _) -> stored.overrides.getOrDefault(
                            partition, stored.entry.offsets().positions().get(partition)));
        }
        return new TopicOffsets(stored.entry.offsets().topicId(), positions);
    }

    void putPositions(RoutineLoadJob job, Map<Integer, TopicOffsets.Position> positions) {
        Key key = Key.of(job);
        if (!Feature.PUSH_BATCHES.isEnabled(store.getFeatureLevel())) {
            putOffsets(key, getOffsets(job).withPositions(positions));
            return;
        }
        Offsets stored = requireNonNull(offsetsByKey.get(key));
        stored.overrides.putAll(positions);
        stored.merged = null;
        positions.forEach((partition, position) ->
                storedPositions.putValue(key.encodeKey(partition), new PartitionPosition(key, partition, position)));
    }

    void putOffsets(Key key, TopicOffsets offsets) {
        putEntry(new Entry(key, offsets, requireNonNull(entriesByKey.get(key)).scope()));
    }

    List<RoutineLoadBackup.Offsets> exportOffsets(TableId tableId, Function<Key, Scope> scopeInference) {
        return entriesByKey.values().stream()
                .filter(entry -> entry.key().tableId().equals(tableId))
                .sorted(Comparator.comparing(entry -> entry.key().encodeKey(), Arrays::compare))
                .map(entry -> new RoutineLoadBackup.Offsets(
                        entry.key().topic(),
                        entry.key().offsetGroup(),
                        entry.offsets(),
                        Objects.requireNonNullElse(entry.scope(), scopeInference.apply(entry.key()))
                                == Scope.ALL_PARTITIONS))
                .toList();
    }

    void restoreOffsets(TableId tableId, RoutineLoadBackup.Offsets source) {
        putEntry(new Entry(
                new Key(tableId, source.topic(), source.offsetGroup()),
                source.offsets(),
                source.coversAllPartitions() ? Scope.ALL_PARTITIONS : Scope.LISTED_PARTITIONS));
    }

    boolean hasOffsets(Key key) {
        return offsetsByKey.containsKey(key);
    }

    /// Counts at least `MIN_COUNTED_OFFSETS` for each key, which takes as much heap as those.
    long countOffsets() {
        return entriesByKey.values().stream()
                .mapToLong(entry -> Math.max(
                        MIN_COUNTED_OFFSETS, entry.offsets().positions().size()))
                .sum();
    }

    Stream<TableId> streamTableIds() {
        return offsetsByKey.keySet().stream().map(Key::tableId).distinct();
    }

    void removeTable(TableId tableId) {
        for (Key key : List.copyOf(offsetsByKey.keySet())) {
            if (key.tableId().equals(tableId)) {
                deleteOverrides(offsetsByKey.remove(key));
                storedEntries.deleteValue(key.encodeKey());
            }
        }
    }

    boolean hasOtherTopicId(Key key, String topicId) {
        Entry stored = entriesByKey.get(key);
        return stored != null && !stored.offsets().topicId().equals(topicId);
    }

    /// Stores the offsets after `request`, or throws if they would skip or repeat records without `force`.
    ///
    /// @param inferredScope applies to stored offsets that have no scope
    void applyRequest(Key key, RoutineLoadSpec spec, OffsetRequest request, Scope inferredScope) {
        var none = new Entry(key, new TopicOffsets(request.topicId(), Map.of()), Scope.LISTED_PARTITIONS);
        boolean recreated = hasOtherTopicId(key, request.topicId());
        if (recreated && !request.force()) {
            throw createError(
                    "Topic '%s' was recreated after its offsets were stored, so a new start may skip or repeat records; %s"
                            .formatted(key.topic(), OVERRIDE_ADVICE));
        }
        Entry previous = recreated ? none : entriesByKey.getOrDefault(key, none);
        TopicOffsets stored = previous.offsets();
        boolean hasLevel2 = store.getFeatureLevel() >= FeatureLevel.LEVEL_2;
        Scope previousScope =
                Objects.requireNonNullElse(previous.scope(), hasLevel2 ? inferredScope : Scope.ALL_PARTITIONS);
        Map<Integer, RecordChecksum> precedingRecords = hasLevel2 ? request.precedingRecords() : Map.of();
        // A partition that was added between two jobs on all partitions is read whole, whatever the default says.
        boolean continuesAllPartitions = spec.partitions().isEmpty() && previousScope == Scope.ALL_PARTITIONS;
        Map<Integer, TopicOffsets.Position> changes = new TreeMap<>();
        for (int partition : spec.listPartitions(request.partitionCount())) {
            Long storedOffset = stored.getOffsets().get(partition);
            Long explicitOffset = request.explicitOffsets().get(partition);
            if (storedOffset == null && explicitOffset == null && continuesAllPartitions) {
                changes.put(partition, TopicOffsets.Position.of(0));
            } else if (storedOffset == null || (explicitOffset != null && request.force())) {
                long offset = explicitOffset != null ? explicitOffset : getDefaultOffset(request, partition);
                changes.put(
                        partition,
                        new TopicOffsets.Position(
                                offset, TopicOffsets.Position.NO_LEADER_EPOCH, precedingRecords.get(partition)));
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
        Scope scope = spec.partitions().isEmpty() ? Scope.ALL_PARTITIONS : previousScope;
        putEntry(new Entry(key, stored.withPositions(changes), hasLevel2 ? scope : null));
    }

    private void putEntry(Entry entry) {
        deleteOverrides(offsetsByKey.put(entry.key(), new Offsets(entry)));
        storedEntries.putValue(entry.key().encodeKey(), entry);
    }

    private void deleteOverrides(@Nullable Offsets replaced) {
        if (replaced != null) {
            replaced.overrides
                    .keySet()
                    .forEach(partition ->
                            storedPositions.deleteValue(replaced.entry.key().encodeKey(partition)));
        }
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
