package io.cinder.protocol.metadata;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.id.PartitionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A partition and its placement.
///
/// @param key see [io.cinder.core.schema.Partitioning]
/// @param tablets in the order of their [Stripes], and in each by bucket
/// @param bucketCount the table's when the partition was created
/// @param viewCoverage null unless the partition belongs to a [MaterializedView]
/// @param bucketSets where the rewritten versions of `tablets` are stored
public record PartitionDescriptor(
        PartitionId id,
        long key,
        List<TabletDescriptor> tablets,
        int bucketCount,
        @Nullable ViewCoverage viewCoverage,
        List<BucketSet> bucketSets) {
    /// Describes a partition with one stripe.
    public PartitionDescriptor(PartitionId id, long key, List<TabletDescriptor> tablets) {
        this(id, key, tablets, tablets.size());
    }

    public PartitionDescriptor(PartitionId id, long key, List<TabletDescriptor> tablets, int bucketCount) {
        this(id, key, tablets, bucketCount, null, List.of());
    }

    /// Returns the load tablets, and then those of each [BucketSet].
    public Iterable<TabletDescriptor> listAllTablets() {
        return Iterables.concat(tablets, Iterables.concat(Lists.transform(bucketSets, BucketSet::tablets)));
    }
}
