package io.cinder.coordinator.view;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.protocol.metadata.RecentViewCommits;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewCommit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/// The recent commits with deltas of one view partition, which every coordinator derives from the log. It is a bounded
/// cache and is not stored. Confined to the event loop.
final class DeltaCommitLog {
    /// Replicas read it ten times a second, so this lasts over a second at 20,000 commits a second.
    private static final int CAPACITY = 1 << 15;

    private record Entry(ViewCommit commit, BitSet buckets, List<TabletVersionRanges> baseVersions, long logIndex) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final long[] evictedPositions;

    /// The commits through this position are unknown or evicted.
    private long startPosition;

    /// @param startPosition the commits through this position are unknown
    DeltaCommitLog(int bucketCount, long startPosition) {
        this.startPosition = startPosition;
        evictedPositions = new long[bucketCount];
        Arrays.fill(evictedPositions, startPosition);
    }

    void addCommit(ViewCommit commit, BitSet buckets, List<TabletVersionRanges> baseVersions, long logIndex) {
        entries.add(new Entry(commit, buckets, baseVersions, logIndex));
        if (entries.size() > CAPACITY) {
            evictFirst();
        }
    }

    void evictThrough(long position) {
        while (!entries.isEmpty() && entries.getFirst().commit().position() <= position) {
            evictFirst();
        }
    }

    Optional<List<TabletVersionRanges>> findBaseVersions(long position) {
        return entries.reversed().stream()
                .filter(entry -> entry.commit().position() == position)
                .findFirst()
                .map(Entry::baseVersions);
    }

    long getEvictedPosition(int bucket) {
        return evictedPositions[bucket];
    }

    List<ViewCommit> listCommitsAfter(int bucket, long position) {
        List<ViewCommit> newestFirst = new ArrayList<>();
        for (Entry entry : entries.reversed()) {
            if (entry.commit().position() <= position) {
                break;
            }
            if (entry.buckets().get(bucket)) {
                newestFirst.add(entry.commit());
            }
        }
        return List.copyOf(newestFirst.reversed());
    }

    /// Returns the last commits after the log entry at `knownIndex`.
    RecentViewCommits listRecentCommits(PartitionState partition, long endPosition, long knownIndex) {
        List<RecentViewCommits.Entry> newestFirst = new ArrayList<>();
        long listedStart = startPosition;
        for (Entry entry : entries.reversed()) {
            if (entry.logIndex() <= knownIndex || newestFirst.size() == RecentViewCommits.MAX_ENTRY_COUNT) {
                listedStart = entry.commit().position();
                break;
            }
            newestFirst.add(new RecentViewCommits.Entry(entry.commit(), entry.buckets()));
        }
        return new RecentViewCommits(
                partition.getKey(), partition.getId(), listedStart, endPosition, List.copyOf(newestFirst.reversed()));
    }

    private void evictFirst() {
        Entry entry = entries.removeFirst();
        startPosition = entry.commit().position();
        BitSet buckets = entry.buckets();
        for (int bucket = buckets.previousSetBit(evictedPositions.length - 1);
                bucket >= 0;
                bucket = buckets.previousSetBit(bucket - 1)) {
            evictedPositions[bucket] = entry.commit().position();
        }
    }
}
