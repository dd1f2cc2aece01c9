package io.cinder.coordinator.catalog;

import com.google.common.collect.Lists;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.BucketSet;
import io.cinder.protocol.metadata.RewrittenRange;
import java.util.List;

/// One [BucketSet] in memory. Only this package changes it, on the event loop.
///
/// Its tablets form a partition of their own, which is in no table and shares the life cycle of its *owner*. So
/// commits,
/// repair and moves treat them like any others, and loads never see them.
public final class BucketSetState {
    /// A range with the log entry that committed it.
    public record CommittedRange(RewrittenRange range, long logIndex, long logTimeMillis) {}

    /// @param ownerTabletId the first load tablet of the owner
    /// @param discardedCount how many of the first `ranges` their load tablets have discarded
    record Stored(TabletId ownerTabletId, List<CommittedRange> ranges, int discardedCount) {}

    private final PartitionState owner;
    private final PartitionState partition;
    private Stored stored;

    BucketSetState(PartitionState owner, PartitionState partition, Stored stored) {
        this.owner = owner;
        this.partition = partition;
        this.stored = stored;
    }

    public PartitionState getOwner() {
        return owner;
    }

    public PartitionState getPartition() {
        return partition;
    }

    public List<TabletState> getTablets() {
        return partition.getTablets();
    }

    public long getVersion() {
        return getTablets().getFirst().getVersion();
    }

    /// Returns an immutable list, in the order of the commits.
    public List<CommittedRange> getRanges() {
        return stored.ranges();
    }

    /// Returns how many of the first ranges their load tablets have discarded.
    public int getDiscardedCount() {
        return stored.discardedCount();
    }

    BucketSet toDescriptor() {
        return new BucketSet(
                partition.toDescriptor().tablets(), Lists.transform(stored.ranges(), CommittedRange::range));
    }

    Stored getStored() {
        return stored;
    }

    void setStored(Stored stored) {
        this.stored = stored;
    }

    /// Applies the ranges from the given indexes on to the load tablets.
    void updateLoadTablets(int firstRewrittenIndex, int firstDiscardedIndex) {
        for (CommittedRange committed :
                getRanges().subList(firstRewrittenIndex, getRanges().size())) {
            owner.getTablets()
                    .get(committed.range().sourceIndex())
                    .raiseRewrittenVersion(committed.range().lastVersion());
        }
        for (CommittedRange committed : getRanges().subList(firstDiscardedIndex, getDiscardedCount())) {
            owner.getTablets()
                    .get(committed.range().sourceIndex())
                    .raiseDiscardedVersion(committed.range().lastVersion());
        }
    }
}
