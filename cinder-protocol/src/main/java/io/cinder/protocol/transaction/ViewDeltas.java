package io.cinder.protocol.transaction;

import io.cinder.core.id.PartitionId;
import java.util.BitSet;
import java.util.List;

/// What a load has sent to the replicas of the materialized views of its table. The commit takes those deltas that are
/// still valid, and succeeds without the others.
///
/// @param partitions the view partitions whose deltas aggregate all of the load's rows in their base partitions
public record ViewDeltas(List<Partition> partitions) {
    /// @param buckets those that have a delta; a view's filter can leave none
    /// @param spreadCount how many of the partition's spreads the loader has applied
    public record Partition(PartitionId id, BitSet buckets, int spreadCount) {}
}
