package io.cinder.coordinator.catalog;

import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.protocol.transaction.TabletManifest;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/// Assigns and stores tablet versions. Confined to the event loop.
///
/// A commit does not write its versions a second time, because its binding record holds them. A partition's versions
/// are checkpointed only when binding records are released. So a tablet's stored version is the higher of its
/// checkpoint and its newest binding record.
public final class TabletVersions {
    /// @param tabletVersions without those of later stripes
    private record Checkpoint(long lastCommitIndex, long[] tabletVersions, long rowCount) {}

    private final StateStore store;
    private final CatalogState catalog;
    private final StoredMap<Checkpoint> checkpoints;

    /// The versions with which each partition left each ended cluster epoch.
    private final StoredMap<Checkpoint> epochCheckpoints;

    /// The partitions with versions above those of their checkpoints.
    private final Set<PartitionState> changedPartitions = new LinkedHashSet<>();

    public TabletVersions(StateStore store, CatalogState catalog) {
        this.store = store;
        this.catalog = catalog;
        this.checkpoints = store.openMap(RecordType.TABLET_VERSIONS, Checkpoint.class);
        this.epochCheckpoints = store.openMap(RecordType.EPOCH_VERSIONS, Checkpoint.class);
    }

    /// Gives `tablet` its next version. The caller stores it in a binding record, in the same command.
    public long assignNextVersion(TabletState tablet, TabletManifest part) {
        if (tablet.findSplitSource().isPresent()) {
            // The part of its source, which precedes this one, has raised both.
            return tablet.getVersion();
        }
        PartitionState partition = tablet.getPartition();
        partition.addRows(part.rowCount());
        long version = Math.max(tablet.getVersion() + 1, part.restoredVersion());
        partition.raiseTabletVersion(tablet.getIndex(), version, store.getLogIndex());
        partition.getTable().markChanged(partition);
        changedPartitions.add(partition);
        return tablet.getVersion();
    }

    /// Stores the versions that only binding records hold so far.
    public void writeCheckpoints() {
        changedPartitions.forEach(this::writeCheckpoint);
        changedPartitions.clear();
    }

    void writeCheckpoint(PartitionState partition) {
        checkpoints.putValue(partition.getId().value(), createCheckpoint(partition));
    }

    /// Records the partition's versions as the last ones of the current cluster epoch.
    public void writeEpochCheckpoint(PartitionState partition) {
        epochCheckpoints.putValue(createEpochKey(partition, store.getEpoch()), createCheckpoint(partition));
    }

    /// Returns the version with which the tablet left `epoch`, if that has ended and the tablet existed then.
    public Optional<Long> findLastVersionOfEpoch(TabletState tablet, int epoch) {
        if (epoch >= store.getEpoch()) {
            return Optional.empty();
        }
        return epochCheckpoints
                .findValue(createEpochKey(tablet.getPartition(), epoch))
                .filter(checkpoint -> tablet.getIndex() < checkpoint.tabletVersions().length)
                .map(checkpoint -> checkpoint.tabletVersions()[tablet.getIndex()]);
    }

    /// Restores a version from a binding record while the state is loaded. [#finishRestore] follows the last call.
    public void restoreVersion(TabletState tablet, long version, long commitIndex, long rowCount) {
        if (version > tablet.getVersion()) {
            tablet.getPartition().addRows(rowCount);
            changedPartitions.add(tablet.getPartition());
        }
        tablet.getPartition().raiseTabletVersion(tablet.getIndex(), version, commitIndex);
    }

    /// Orders each table's partitions by their last change, as replaying the log would have.
    public void finishRestore() {
        catalog.streamTables()
                .forEach(table -> table.copyPartitions().stream()
                        .sorted(Comparator.comparingLong(PartitionState::getChangeIndex))
                        .forEach(table::markChanged));
    }

    void loadCheckpoint(PartitionState partition) {
        checkpoints.findValue(partition.getId().value()).ifPresent(checkpoint -> {
            for (int index = 0; index < checkpoint.tabletVersions().length; index++) {
                partition.raiseTabletVersion(index, checkpoint.tabletVersions()[index], checkpoint.lastCommitIndex());
            }
            partition.addRows(checkpoint.rowCount());
        });
    }

    void deleteCheckpoint(PartitionState partition) {
        changedPartitions.remove(partition);
        checkpoints.deleteValue(partition.getId().value());
        for (int epoch = 0; epoch < store.getEpoch(); epoch++) {
            epochCheckpoints.deleteValue(createEpochKey(partition, epoch));
        }
    }

    private static Checkpoint createCheckpoint(PartitionState partition) {
        return new Checkpoint(partition.getLastCommitIndex(), partition.copyTabletVersions(), partition.getRowCount());
    }

    private static byte[] createEpochKey(PartitionState partition, int epoch) {
        return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(partition.getId().value())
                .putInt(epoch)
                .array();
    }
}
