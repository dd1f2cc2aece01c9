package io.cinder.coordinator.catalog;

import com.google.common.collect.Lists;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/// The splits that double the tablets of a key table's partition. Confined to the event loop.
public final class PartitionSplits {
    private final StateStore store;
    private final TabletDirectory directory;
    private final TabletVersions versions;
    private final StoredMap<SplitState> storedSplits;
    private final Map<PartitionId, PartitionState> splittingPartitions = new TreeMap<>();

    PartitionSplits(StateStore store, TabletDirectory directory, TabletVersions versions) {
        this.store = store;
        this.directory = directory;
        this.versions = versions;
        storedSplits = store.openMap(RecordType.SPLITS, SplitState.class);
    }

    public Collection<PartitionState> getSplittingPartitions() {
        return Collections.unmodifiableCollection(splittingPartitions.values());
    }

    /// Doubles the tablets of a key table's partition, and returns the new ones, which have their sources' versions.
    public List<TabletState> startSplit(PartitionState partition, List<List<NodeId>> nodeIdsByBucket) {
        Lists.partition(nodeIdsByBucket, partition.getStored().tabletCount())
                .forEach(stripe -> directory.addStripe(partition, stripe));
        updateSplits(
                partition,
                new SplitState(partition.getSplits().endIndexes(), store.getLogIndex(), store.getLogIndex()));
        for (int index = 0; index < partition.getBucketCount(); index++) {
            partition.raiseTabletVersion(index, partition.getTabletVersion(index), partition.getLastCommitIndex());
        }
        return partition.getSplitTargets();
    }

    /// Records that the running command has given a new tablet a version without its rows.
    public void recordSplitCopy(PartitionState partition) {
        SplitState splits = partition.getSplits();
        updateSplits(partition, new SplitState(splits.endIndexes(), splits.startIndex(), store.getLogIndex()));
    }

    /// Gives each new tablet its own bucket and versions.
    public void endSplit(PartitionState partition) {
        versions.writeCheckpoint(partition);
        updateSplits(
                partition,
                new SplitState(
                        Stream.concat(partition.getSplits().endIndexes().stream(), Stream.of(store.getLogIndex()))
                                .toList(),
                        0,
                        0));
        partition.restartDeltas(store.getLogIndex());
        directory.recordLayoutChange(partition);
        directory.adoptBucketCount(partition);
    }

    void loadSplits(PartitionState partition) {
        storedSplits.findValue(partition.getId().value()).ifPresent(splits -> indexSplits(partition, splits));
    }

    void deleteSplits(PartitionState partition) {
        if (!partition.getSplits().equals(SplitState.NONE)) {
            storedSplits.deleteValue(partition.getId().value());
            splittingPartitions.remove(partition.getId());
        }
    }

    private void updateSplits(PartitionState partition, SplitState splits) {
        storedSplits.putValue(partition.getId().value(), splits);
        indexSplits(partition, splits);
    }

    private void indexSplits(PartitionState partition, SplitState splits) {
        partition.setSplits(splits);
        splittingPartitions.compute(partition.getId(), (_, _) -> splits.isRunning() ? partition : null);
    }
}
