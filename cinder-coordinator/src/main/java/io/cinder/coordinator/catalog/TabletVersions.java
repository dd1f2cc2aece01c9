package io.cinder.coordinator.catalog;

import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import java.util.Comparator;

/// Assigns and stores tablet versions. Confined to the event loop.
///
/// A commit does not write its versions a second time, because its binding record holds them. A partition's versions
/// are checkpointed only when binding records are released. So a tablet's stored version is the higher of its
/// checkpoint and its newest binding record.
public final class TabletVersions {
    private record Checkpoint(long lastCommitIndex, long[] tabletVersions) {}

    private final StateStore store;
    private final CatalogState catalog;
    private final StoredMap<Checkpoint> checkpoints;

    public TabletVersions(StateStore store, CatalogState catalog) {
        this.store = store;
        this.catalog = catalog;
        this.checkpoints = store.openMap(RecordType.TABLET_VERSIONS, Checkpoint.class);
    }

    /// Gives `tablet` its next version. The caller stores it in a binding record, in the same command.
    public long assignNextVersion(TabletState tablet) {
        PartitionState partition = tablet.getPartition();
        partition.raiseTabletVersion(tablet.getBucketIndex(), tablet.getVersion() + 1, store.getLogIndex());
        partition.getTable().markChanged(partition);
        return tablet.getVersion();
    }

    public void writeCheckpoint(PartitionState partition) {
        checkpoints.putValue(
                partition.getId().value(),
                new Checkpoint(partition.getLastCommitIndex(), partition.copyTabletVersions()));
    }

    /// Restores a version from a binding record while the state is loaded. [#finishRestore] follows the last call.
    public void restoreVersion(TabletState tablet, long version, long commitIndex) {
        tablet.getPartition().raiseTabletVersion(tablet.getBucketIndex(), version, commitIndex);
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
            for (TabletState tablet : partition.getTablets()) {
                restoreVersion(
                        tablet, checkpoint.tabletVersions()[tablet.getBucketIndex()], checkpoint.lastCommitIndex());
            }
        });
    }

    void deleteCheckpoint(PartitionState partition) {
        checkpoints.deleteValue(partition.getId().value());
    }
}
