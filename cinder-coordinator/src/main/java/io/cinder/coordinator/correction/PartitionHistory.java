package io.cinder.coordinator.correction;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The changes of the [VersionHistory] by partition. Confined to the event loop.
///
/// The newest changes are only in memory and in their own records. They are indexed together, with one record for each
/// of their partitions, so a commit with late rows in hundreds of partitions writes no record for each.
final class PartitionHistory {
    /// A partition's record holds all its versions after this many new ones, which bounds the records of a read.
    private static final int CHECKPOINT_VERSION_COUNT = 64;

    /// Bounds the changes that a start reads. It decides what is stored, so it changes only with a feature level.
    private static final int MAX_UNINDEXED_CHANGE_COUNT = 256;

    /// Likewise bounds the records of one entry, which take about 10 ms if each version is in another partition.
    private static final int MAX_UNINDEXED_VERSION_COUNT = 8_192;

    /// @param bucketIndexes the tablet of each new version
    /// @param versionSum the sum of the partition's versions afterwards
    /// @param checkpoint those versions, or none
    /// @param changeOffsets for each new version, by how many changes it precedes that of the key; empty if by none
    private record PartitionChange(int[] bucketIndexes, long versionSum, long[] checkpoint, int[] changeOffsets) {
        /// Takes back the versions of the changes after `throughNumber`.
        ///
        /// @param keyNumber the sequence number in this record's key
        void revertVersions(long[] versions, long keyNumber, long throughNumber) {
            for (int index = 0; index < bucketIndexes.length; index++) {
                if (changeOffsets.length == 0 || keyNumber - changeOffsets[index] > throughNumber) {
                    versions[bucketIndexes[index]]--;
                }
            }
        }
    }

    private record UnindexedChange(long sequenceNumber, long[] tabletIds) {}

    private record NewVersions(ImmutableIntArray.Builder bucketIndexes, ImmutableIntArray.Builder changeOffsets) {
        NewVersions() {
            this(ImmutableIntArray.builder(), ImmutableIntArray.builder());
        }
    }

    private final TabletDirectory tablets;
    private final StoredMap<PartitionChange> records;
    private final StoredCounter indexedNumber;
    private final Deque<UnindexedChange> unindexedChanges = new ArrayDeque<>();
    private int unindexedVersionCount;

    /// The result of [#groupUnindexedChanges], until the next change.
    private @Nullable Map<PartitionState, PartitionChange> groupedChanges;

    PartitionHistory(StateStore store, TabletDirectory tablets) {
        this.tablets = tablets;
        records = store.openMap(RecordType.PARTITION_CHANGE, PartitionChange.class);
        indexedNumber = store.openCounter("indexedVersionChange");
    }

    /// Returns a sequence number after which a start must pass the changes to [#addChange].
    long getIndexedNumber(long lastSequenceNumber) {
        return Math.max(indexedNumber.getValue(), lastSequenceNumber - MAX_UNINDEXED_CHANGE_COUNT);
    }

    /// Writes the records of one commit at once, as before [Feature#PUSH_BATCHES], and returns their partitions.
    List<PartitionId> indexCommit(long sequenceNumber, List<TabletState> touchedTablets) {
        Map<PartitionState, PartitionChange> changes = Maps.transformEntries(
                Multimaps.index(touchedTablets, TabletState::getPartition).asMap(),
                (partition, touched) -> describeChange(
                        partition,
                        touched.stream().mapToInt(TabletState::getIndex).toArray(),
                        new int[0]));
        return writeRecords(sequenceNumber, changes);
    }

    void addChange(long sequenceNumber, long[] tabletIds) {
        if (tabletIds.length > 0) {
            unindexedChanges.add(new UnindexedChange(sequenceNumber, tabletIds));
            unindexedVersionCount += tabletIds.length;
            groupedChanges = null;
        }
    }

    /// Returns the partitions that get a record under `sequenceNumber`, which is that of the newest change.
    List<PartitionId> indexChangesIfDue(long sequenceNumber) {
        if (unindexedVersionCount < MAX_UNINDEXED_VERSION_COUNT
                && sequenceNumber - indexedNumber.getValue() < MAX_UNINDEXED_CHANGE_COUNT) {
            return List.of();
        }
        List<PartitionId> partitionIds = writeRecords(sequenceNumber, groupUnindexedChanges(sequenceNumber));
        indexedNumber.advanceTo(sequenceNumber);
        unindexedChanges.clear();
        unindexedVersionCount = 0;
        groupedChanges = null;
        return partitionIds;
    }

    /// Forgets the oldest change.
    void deleteChange(long sequenceNumber, List<PartitionId> partitionIds) {
        partitionIds.forEach(partitionId -> records.deleteValue(createKey(partitionId, sequenceNumber)));
        if (!unindexedChanges.isEmpty() && unindexedChanges.element().sequenceNumber() == sequenceNumber) {
            unindexedVersionCount -= unindexedChanges.remove().tabletIds().length;
        }
    }

    /// Returns the versions after a change: those of the next checkpoint or the current ones, less the commits in
    /// between.
    long[] readVersions(PartitionState partition, long sequenceNumber) {
        NavigableMap<Long, PartitionChange> laterChanges = new TreeMap<>();
        records.scanEntries(createKey(partition.getId(), sequenceNumber + 1), (key, later) -> {
            ByteBuffer fields = ByteBuffer.wrap(key);
            if (fields.getLong() != partition.getId().value()) {
                return false;
            }
            laterChanges.put(fields.getLong(), later);
            return later.checkpoint().length == 0;
        });
        long[] versions = partition.copyTabletVersions();
        if (!laterChanges.isEmpty() && laterChanges.lastEntry().getValue().checkpoint().length > 0) {
            // The tablets of later stripes were empty.
            versions = Arrays.copyOf(laterChanges.lastEntry().getValue().checkpoint(), versions.length);
        } else if (!unindexedChanges.isEmpty()) {
            long lastNumber = unindexedChanges.getLast().sequenceNumber();
            if (groupedChanges == null) {
                groupedChanges = groupUnindexedChanges(lastNumber);
            }
            laterChanges.compute(
                    lastNumber, (_, _) -> Objects.requireNonNull(groupedChanges).get(partition));
        }
        for (Map.Entry<Long, PartitionChange> later : laterChanges.entrySet()) {
            later.getValue().revertVersions(versions, later.getKey(), sequenceNumber);
        }
        return versions;
    }

    private Map<PartitionState, PartitionChange> groupUnindexedChanges(long keyNumber) {
        Map<PartitionState, NewVersions> versionsByPartition = new LinkedHashMap<>();
        for (UnindexedChange change : unindexedChanges) {
            for (long tabletId : change.tabletIds()) {
                tablets.findTablet(new TabletId(tabletId)).ifPresent(tablet -> {
                    NewVersions versions =
                            versionsByPartition.computeIfAbsent(tablet.getPartition(), _ -> new NewVersions());
                    versions.bucketIndexes().add(tablet.getIndex());
                    versions.changeOffsets().add(Math.toIntExact(keyNumber - change.sequenceNumber()));
                });
            }
        }
        return Maps.transformEntries(
                versionsByPartition,
                (partition, versions) -> describeChange(
                        partition,
                        versions.bucketIndexes().build().toArray(),
                        versions.changeOffsets().build().toArray()));
    }

    private List<PartitionId> writeRecords(long sequenceNumber, Map<PartitionState, PartitionChange> changes) {
        changes.forEach((partition, change) -> records.putValue(createKey(partition.getId(), sequenceNumber), change));
        return changes.keySet().stream().map(PartitionState::getId).toList();
    }

    private static PartitionChange describeChange(PartitionState partition, int[] bucketIndexes, int[] changeOffsets) {
        long versionSum = partition.getVersionSum();
        boolean isCheckpointDue = versionSum % CHECKPOINT_VERSION_COUNT < bucketIndexes.length;
        return new PartitionChange(
                bucketIndexes,
                versionSum,
                isCheckpointDue ? partition.copyTabletVersions() : new long[0],
                changeOffsets);
    }

    private static byte[] createKey(PartitionId partitionId, long sequenceNumber) {
        return Bytes.concat(Longs.toByteArray(partitionId.value()), Longs.toByteArray(sequenceNumber));
    }
}
