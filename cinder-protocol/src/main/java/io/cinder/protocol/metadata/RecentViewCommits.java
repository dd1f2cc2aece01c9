package io.cinder.protocol.metadata;

import io.cinder.core.id.PartitionId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// All commits with deltas for a view partition after `startPosition`, and through `endPosition`.
///
/// A snapshot passes them on to the replica that a query reads, which otherwise asks a coordinator first.
///
/// @param entries in the order of their positions
public record RecentViewCommits(
        long partitionKey, PartitionId partitionId, long startPosition, long endPosition, List<Entry> entries) {
    /// Replicas poll ten times a second, so this many cover the interval at 1,000 commits a second.
    public static final int MAX_ENTRY_COUNT = 128;

    /// @param buckets those that have a delta
    public record Entry(ViewCommit commit, BitSet buckets) {}

    /// The commits of one tablet in the same range of positions.
    public record TabletRange(long startPosition, long endPosition, List<ViewCommit> commits) {}

    public TabletRange selectBucket(int bucket) {
        List<ViewCommit> commits = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            if (entry.buckets().get(bucket)) {
                commits.add(entry.commit());
            }
        }
        return new TabletRange(startPosition, endPosition, commits);
    }

    /// Extends the range backwards by that of `earlier`, if no commit can be between them.
    RecentViewCommits prependCommits(@Nullable RecentViewCommits earlier) {
        if (earlier == null
                || !earlier.partitionId.equals(partitionId)
                || earlier.endPosition < startPosition
                || earlier.startPosition >= startPosition) {
            return this;
        }
        List<Entry> all = new ArrayList<>(earlier.entries.size() + entries.size());
        for (Entry entry : earlier.entries) {
            if (entry.commit().position() <= startPosition) {
                all.add(entry);
            }
        }
        all.addAll(entries);
        int omittedCount = Math.max(0, all.size() - MAX_ENTRY_COUNT);
        return new RecentViewCommits(
                partitionKey,
                partitionId,
                omittedCount == 0
                        ? earlier.startPosition
                        : all.get(omittedCount - 1).commit().position(),
                endPosition,
                all.subList(omittedCount, all.size()));
    }
}
