package io.cinder.protocol.metadata;

import org.jspecify.annotations.Nullable;

/// A partition at one log index.
///
/// @param tabletVersions indexed by bucket; 0 for a tablet that no load has touched
/// @param hasSharedTablets whether a tablet may hold rows of other buckets than its own
/// @param rowCount an estimate for planning; 0 from a coordinator of 0.1.0
/// @param viewSnapshot null unless a query reads this partition of a materialized view
/// @param recentCommits null unless the partition belongs to a materialized view and has had a commit lately
public record PartitionSnapshot(
        PartitionDescriptor descriptor,
        long[] tabletVersions,
        boolean hasSharedTablets,
        long rowCount,
        @Nullable ViewSnapshot viewSnapshot,
        @Nullable RecentViewCommits recentCommits) {

    public PartitionSnapshot(
            PartitionDescriptor descriptor, long[] tabletVersions, boolean hasSharedTablets, long rowCount) {
        this(descriptor, tabletVersions, hasSharedTablets, rowCount, null, null);
    }

    public PartitionSnapshot withViewSnapshot(ViewSnapshot snapshot) {
        return new PartitionSnapshot(descriptor, tabletVersions, hasSharedTablets, rowCount, snapshot, recentCommits);
    }

    PartitionSnapshot withRecentCommits(@Nullable RecentViewCommits commits) {
        return new PartitionSnapshot(descriptor, tabletVersions, hasSharedTablets, rowCount, viewSnapshot, commits);
    }
}
