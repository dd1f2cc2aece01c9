package io.cinder.coordinator.view;

import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.view.ReadViewCommits;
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

    private record Entry(ReadViewCommits.Commit commit, BitSet buckets, List<TabletVersionRanges> baseVersions) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final long[] evictedPositions;

    /// @param startPosition the commits through this position are unknown
    DeltaCommitLog(int bucketCount, long startPosition) {
        evictedPositions = new long[bucketCount];
        Arrays.fill(evictedPositions, startPosition);
    }

    void addCommit(ReadViewCommits.Commit commit, BitSet buckets, List<TabletVersionRanges> baseVersions) {
        entries.add(new Entry(commit, buckets, baseVersions));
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

    List<ReadViewCommits.Commit> listCommitsAfter(int bucket, long position) {
        List<ReadViewCommits.Commit> newestFirst = new ArrayList<>();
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

    private void evictFirst() {
        Entry entry = entries.removeFirst();
        BitSet buckets = entry.buckets();
        for (int bucket = buckets.previousSetBit(evictedPositions.length - 1);
                bucket >= 0;
                bucket = buckets.previousSetBit(bucket - 1)) {
            evictedPositions[bucket] = entry.commit().position();
        }
    }
}
