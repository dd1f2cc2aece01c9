package io.cinder.coordinator.catalog;

import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One table in memory, with its current partitions. Only this package changes it, on the event loop.
public final class TableState {
    /// @param dropped the table has left the catalog, and remains only until its tablets are removed
    /// @param layoutVersion the log index of the last change to the schema, the partitions or their placement
    /// @param removalCount how many partitions have been dropped or replaced
    /// @param lastRemovalIndex the log index of the last change to the partitions that ended the history
    /// @param creation null for a table from feature level 1
    /// @param purgeIndex the log index of the last purge
    /// @param lastRecyclingIndex the log index at which a partition last left without ending the history
    /// @param nameIndex the log index at which the table was last renamed or recovered
    record Stored(
            TableDescriptor descriptor,
            boolean dropped,
            long layoutVersion,
            long removalCount,
            long lastRemovalIndex,
            @Nullable EntryStamp creation,
            long purgeIndex,
            long lastRecyclingIndex,
            long nameIndex) {
        Stored withLayoutVersion(long logIndex) {
            return new Stored(
                    descriptor,
                    dropped,
                    logIndex,
                    removalCount,
                    lastRemovalIndex,
                    creation,
                    purgeIndex,
                    lastRecyclingIndex,
                    nameIndex);
        }

        Stored withDescriptor(TableDescriptor newDescriptor, long logIndex) {
            return new Stored(
                    newDescriptor,
                    dropped,
                    logIndex,
                    removalCount,
                    lastRemovalIndex,
                    creation,
                    purgeIndex,
                    lastRecyclingIndex,
                    nameIndex);
        }

        Stored countRemoval(long logIndex, boolean keepsHistory) {
            return new Stored(
                    descriptor,
                    dropped,
                    logIndex,
                    removalCount + 1,
                    keepsHistory ? lastRemovalIndex : logIndex,
                    creation,
                    purgeIndex,
                    keepsHistory ? logIndex : lastRecyclingIndex,
                    nameIndex);
        }

        Stored recordEmptyDrop(long logIndex) {
            return new Stored(
                    descriptor,
                    dropped,
                    logIndex,
                    removalCount,
                    lastRemovalIndex,
                    creation,
                    purgeIndex,
                    logIndex,
                    nameIndex);
        }

        Stored endHistoryBefore(long logIndex) {
            return new Stored(
                    descriptor,
                    dropped,
                    layoutVersion,
                    removalCount,
                    Math.max(lastRemovalIndex, logIndex),
                    creation,
                    purgeIndex,
                    lastRecyclingIndex,
                    nameIndex);
        }

        Stored withPurgeIndex(long logIndex) {
            return new Stored(
                    descriptor,
                    dropped,
                    layoutVersion,
                    removalCount,
                    lastRemovalIndex,
                    creation,
                    logIndex,
                    lastRecyclingIndex,
                    nameIndex);
        }

        Stored markDropped() {
            return new Stored(
                    descriptor,
                    true,
                    layoutVersion,
                    removalCount,
                    lastRemovalIndex,
                    creation,
                    purgeIndex,
                    lastRecyclingIndex,
                    nameIndex);
        }

        Stored markNamed(long logIndex) {
            return new Stored(
                    descriptor,
                    false,
                    layoutVersion,
                    removalCount,
                    lastRemovalIndex,
                    creation,
                    purgeIndex,
                    lastRecyclingIndex,
                    logIndex);
        }
    }

    private final NavigableMap<Long, PartitionState> partitionsByKey = new TreeMap<>();

    /// The most recently changed partition is last, so a delta costs only as much as what changed.
    private final SequencedSet<PartitionState> partitionsByChange = new LinkedHashSet<>();

    private Stored stored;

    /// Derived from the entries of the [RecycleBin].
    private boolean recycled;

    /// 0 until it is first needed.
    private long definitionBytes;

    private long descriptorIndex;

    TableState(Stored stored, long descriptorIndex) {
        this.stored = stored;
        this.descriptorIndex = descriptorIndex;
    }

    public TableId getId() {
        return stored.descriptor().id();
    }

    public TableDescriptor getDescriptor() {
        return stored.descriptor();
    }

    /// Returns whether a restore is filling the table, which is in no database and so has no name yet.
    public boolean isStaged() {
        return getDescriptor().databaseId().equals(CatalogState.STAGING_DATABASE_ID);
    }

    /// Returns whether this is the hidden table with the rows of a [MaterializedView].
    public boolean isMaterializedView() {
        return getDescriptor().databaseId().equals(MaterializedView.DATABASE_ID);
    }

    public long getDefinitionBytes() {
        if (definitionBytes == 0) {
            definitionBytes = getDescriptor().definition().computeSizeBytes()
                    + getDescriptor().materializedViews().stream()
                            .mapToLong(MaterializedView::computeSizeBytes)
                            .sum();
        }
        return definitionBytes;
    }

    public long getLayoutVersion() {
        return stored.layoutVersion();
    }

    /// Returns a number that increases whenever the table loses a partition.
    public long getRemovalCount() {
        return stored.removalCount();
    }

    /// Returns the log index at which the table was created, or was last purged or recovered, or lost a
    /// partition that is not in the recycle bin.
    public long getHistoryStartIndex() {
        return Math.max(
                Math.max(stored.lastRemovalIndex(), stored.purgeIndex()),
                findCreation().map(EntryStamp::logIndex).orElse(0L));
    }

    /// Returns whether the table was renamed or recovered after `logIndex`, unless that is 0.
    public boolean isRenamedAfter(long logIndex) {
        return logIndex != 0 && stored.nameIndex() > logIndex;
    }

    public long getPurgeIndex() {
        return stored.purgeIndex();
    }

    public Optional<EntryStamp> findCreation() {
        return Optional.ofNullable(stored.creation());
    }

    public Optional<PartitionState> findPartition(long key) {
        return Optional.ofNullable(partitionsByKey.get(key));
    }

    public Optional<PartitionState> findPartitionBefore(long key) {
        return Optional.ofNullable(partitionsByKey.lowerEntry(key)).map(Map.Entry::getValue);
    }

    public Optional<PartitionState> findPartitionAfter(long key) {
        return Optional.ofNullable(partitionsByKey.higherEntry(key)).map(Map.Entry::getValue);
    }

    public int getPartitionCount() {
        return partitionsByKey.size();
    }

    /// Returns the current partitions in key order.
    public List<PartitionState> copyPartitions() {
        return List.copyOf(partitionsByKey.values());
    }

    boolean isRecycled() {
        return recycled;
    }

    void setRecycled(boolean recycled) {
        this.recycled = recycled;
    }

    /// Returns the log index at which a partition last left the table.
    public long getLastDropIndex() {
        return Math.max(stored.lastRemovalIndex(), stored.lastRecyclingIndex());
    }

    Stored getStored() {
        return stored;
    }

    /// Returns the log index at which the table last changed or entered the catalog, or 0 if that was before the state
    /// was loaded.
    long getDescriptorIndex() {
        return descriptorIndex;
    }

    void setStored(Stored stored, long logIndex) {
        if (!stored.descriptor().equals(getDescriptor()) || stored.dropped() != this.stored.dropped()) {
            definitionBytes = 0;
            descriptorIndex = logIndex;
        }
        this.stored = stored;
    }

    void addPartition(PartitionState partition) {
        partitionsByKey.put(partition.getKey(), partition);
        markChanged(partition);
    }

    void removePartition(PartitionState partition) {
        partitionsByKey.remove(partition.getKey());
        partitionsByChange.remove(partition);
    }

    void markChanged(PartitionState partition) {
        if (!partition.isDropped() && partition.getOwner().equals(partition)) {
            partitionsByChange.addLast(partition);
        }
    }

    /// Returns the partitions with a new version or placement, the last changed first.
    public Stream<PartitionState> streamPartitionsChangedAfter(long logIndex) {
        return partitionsByChange.reversed().stream().takeWhile(partition -> partition.getChangeIndex() > logIndex);
    }
}
