package io.cinder.coordinator.catalog;

import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import java.util.List;
import java.util.stream.IntStream;

/// One partition in memory, with the versions of its tablets. Only this package changes it, on the event loop.
public final class PartitionState {
    /// @param firstTabletId the tablet of bucket 0; the others follow consecutively
    /// @param layoutIndex the log index of the partition's creation, or of the last change to its placement
    /// @param dropLogTimeMillis meaningful only if `dropped`
    record Stored(
            PartitionId id,
            TableId tableId,
            long key,
            long firstTabletId,
            int tabletCount,
            long layoutIndex,
            boolean dropped,
            long dropLogTimeMillis) {
        Stored withLayoutIndex(long logIndex) {
            return new Stored(id, tableId, key, firstTabletId, tabletCount, logIndex, dropped, dropLogTimeMillis);
        }

        Stored markActive() {
            return new Stored(id, tableId, key, firstTabletId, tabletCount, layoutIndex, false, 0);
        }

        Stored markDropped(long logTimeMillis) {
            return new Stored(id, tableId, key, firstTabletId, tabletCount, layoutIndex, true, logTimeMillis);
        }
    }

    /// A staged partition is stored as a dropped one whose removal is never due.
    static final long STAGED_DROP_TIME_MILLIS = Long.MAX_VALUE;

    private final TableState table;
    private final List<TabletState> tablets;
    private final long[] tabletVersions;
    private Stored stored;
    private long lastCommitIndex;
    private long rowCount;

    PartitionState(TableState table, Stored stored, List<TabletPlacement> placements) {
        this.table = table;
        this.stored = stored;
        this.tabletVersions = new long[placements.size()];
        this.tablets = IntStream.range(0, placements.size())
                .mapToObj(bucketIndex -> new TabletState(this, bucketIndex, placements.get(bucketIndex)))
                .toList();
    }

    public PartitionId getId() {
        return stored.id();
    }

    public long getKey() {
        return stored.key();
    }

    public TableState getTable() {
        return table;
    }

    /// Returns the tablets by bucket.
    public List<TabletState> getTablets() {
        return tablets;
    }

    /// Returns whether the partition has left its table. Its tablets stay for running queries, and accept no commit.
    public boolean isDropped() {
        return stored.dropped();
    }

    /// Returns whether an overwrite is filling the partition, which joins its table in that overwrite's commit.
    public boolean isStaged() {
        return stored.dropped() && stored.dropLogTimeMillis() == STAGED_DROP_TIME_MILLIS;
    }

    public long getRowCount() {
        return rowCount;
    }

    public long getDropLogTimeMillis() {
        return stored.dropLogTimeMillis();
    }

    public PartitionDescriptor toDescriptor() {
        return new PartitionDescriptor(
                getId(),
                getKey(),
                tablets.stream()
                        .map(tablet -> tablet.getPlacement().toDescriptor())
                        .toList());
    }

    Stored getStored() {
        return stored;
    }

    void setStored(Stored stored) {
        this.stored = stored;
    }

    public long getLastCommitIndex() {
        return lastCommitIndex;
    }

    /// Returns the log index of the last change to the placement or to a version.
    long getChangeIndex() {
        return Math.max(lastCommitIndex, stored.layoutIndex());
    }

    long getTabletVersion(int bucketIndex) {
        return tabletVersions[bucketIndex];
    }

    public long[] copyTabletVersions() {
        return tabletVersions.clone();
    }

    void addRows(long addedRowCount) {
        rowCount += addedRowCount;
    }

    void raiseTabletVersion(int bucketIndex, long version, long commitIndex) {
        tabletVersions[bucketIndex] = Math.max(tabletVersions[bucketIndex], version);
        lastCommitIndex = Math.max(lastCommitIndex, commitIndex);
    }
}
