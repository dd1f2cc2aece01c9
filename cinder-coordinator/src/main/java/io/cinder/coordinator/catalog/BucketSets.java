package io.cinder.coordinator.catalog;

import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.protocol.metadata.RewrittenRange;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/// The bucket sets into which partitions are rewritten, and the ranges of versions that they hold. Confined to the
/// event loop.
public final class BucketSets {
    private final StateStore store;
    private final TabletDirectory directory;
    private final TabletIndex index;
    private final StoredMap<BucketSetState.Stored> storedBucketSets;
    private final Map<PartitionId, BucketSetState> setsWithUndiscardedRanges = new TreeMap<>();
    private int bucketTabletCount;

    BucketSets(StateStore store, TabletDirectory directory, TabletIndex index) {
        this.store = store;
        this.directory = directory;
        this.index = index;
        storedBucketSets = store.openMap(RecordType.BUCKET_SET, BucketSetState.Stored.class);
    }

    /// Returns the number of tablets in all bucket sets.
    public int getBucketTabletCount() {
        return bucketTabletCount;
    }

    /// Gives `owner` a further, empty bucket set.
    public BucketSetState addBucketSet(PartitionState owner, List<List<NodeId>> nodeIdsByBucket) {
        PartitionState partition =
                directory.createPartition(owner.getTable(), owner.getKey(), nodeIdsByBucket, /* staged= */ false);
        var stored = new BucketSetState.Stored(owner.getTablets().getFirst().getId(), List.of(), 0);
        BucketSetState set = indexBucketSet(partition, stored);
        updateBucketSet(set, stored);
        directory.recordLayoutChange(partition);
        return set;
    }

    /// Makes readers take `range` from the tablets of `set`, which the running command has given its versions.
    public void addRewrittenRange(BucketSetState set, RewrittenRange range) {
        var committed = new BucketSetState.CommittedRange(range, store.getLogIndex(), store.getLogTimeMillis());
        updateBucketSet(
                set,
                new BucketSetState.Stored(
                        set.getStored().ownerTabletId(),
                        Stream.concat(set.getRanges().stream(), Stream.of(committed))
                                .toList(),
                        set.getDiscardedCount()));
        directory.markDescriptorChanged(set.getOwner());
    }

    /// Records that the load tablets discard the first `rangeCount` ranges of `set`. The caller tells their holders.
    public void discardRanges(BucketSetState set, int rangeCount) {
        updateBucketSet(set, new BucketSetState.Stored(set.getStored().ownerTabletId(), set.getRanges(), rangeCount));
    }

    public Collection<BucketSetState> getSetsWithUndiscardedRanges() {
        return Collections.unmodifiableCollection(setsWithUndiscardedRanges.values());
    }

    /// Returns false if `partition` is not a bucket set. The owner of a set has a lower ID, and so is loaded already.
    boolean loadSet(PartitionState partition) {
        Optional<BucketSetState.Stored> stored =
                storedBucketSets.findValue(partition.getId().value());
        stored.ifPresent(set -> indexBucketSet(partition, set));
        return stored.isPresent();
    }

    /// Deletes the records of the sets of `owner`. The caller deletes their tablets.
    void deleteSets(PartitionState owner) {
        for (BucketSetState set : owner.getBucketSets()) {
            PartitionId id = set.getPartition().getId();
            directory.deleteRecord(set.getPartition());
            storedBucketSets.deleteValue(id.value());
            setsWithUndiscardedRanges.remove(id);
            bucketTabletCount -= set.getTablets().size();
        }
    }

    private void updateBucketSet(BucketSetState set, BucketSetState.Stored stored) {
        BucketSetState.Stored previous = set.getStored();
        set.setStored(stored);
        storedBucketSets.putValue(set.getPartition().getId().value(), stored);
        indexRanges(set, previous.ranges().size(), previous.discardedCount());
    }

    private BucketSetState indexBucketSet(PartitionState partition, BucketSetState.Stored stored) {
        PartitionState owner =
                directory.findTablet(stored.ownerTabletId()).orElseThrow().getPartition();
        var set = new BucketSetState(owner, partition, stored);
        owner.addBucketSet(set);
        bucketTabletCount += set.getTablets().size();
        partition.getTablets().forEach(index::addTablet);
        indexRanges(set, 0, 0);
        return set;
    }

    private void indexRanges(BucketSetState set, int firstRewrittenIndex, int firstDiscardedIndex) {
        set.updateLoadTablets(firstRewrittenIndex, firstDiscardedIndex);
        setsWithUndiscardedRanges.compute(
                set.getPartition().getId(),
                (_, _) -> set.getDiscardedCount() < set.getRanges().size() ? set : null);
    }
}
