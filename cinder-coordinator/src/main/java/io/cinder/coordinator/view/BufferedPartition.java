package io.cinder.coordinator.view;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewFlushState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// A view partition with at least one generation. Only [ViewGenerations] changes it.
final class BufferedPartition {
    /// Each descriptor of the partition lists them all. A tablet that lags further stops the flushes of the others.
    static final int MAX_CLOSED_COUNT = 16;

    /// @param startVersions those of the base tablets before its first commit
    /// @param uncoveredVersions the later ones that were committed without deltas
    /// @param buckets those that have a delta
    record Open(
            long[] startVersions,
            List<TabletVersionRanges> uncoveredVersions,
            BitSet buckets,
            long startLogTimeMillis) {}

    record Closed(long startPosition, long endPosition, List<TabletVersionRanges> versions, long startLogTimeMillis) {}

    /// @param closed in the order of [ViewFlushState#closedGenerations]
    record Stored(
            TabletId firstTabletId,
            List<Closed> closed,
            @Nullable Open open) {}

    final PartitionState partition;
    Stored stored;

    /// Null from a reload of the state until its first use, when the base partition has its versions again.
    @Nullable
    DeltaCommitLog log;

    BufferedPartition(PartitionState partition, Stored stored) {
        this.partition = partition;
        this.stored = stored;
    }

    ViewFlushState getFlushState() {
        return ViewPartitions.getCoverage(partition).flushState();
    }

    long getOpenStart() {
        return getFlushState().getStartPosition(stored.closed().size());
    }

    /// Returns whether `tablet` may start another flush. One that lags would gain nothing from it.
    boolean canCloseGeneration(TabletState tablet) {
        int closedCount = stored.closed().size();
        return stored.open() != null && closedCount < MAX_CLOSED_COUNT && findNextGeneration(tablet) == closedCount;
    }

    /// Returns the buckets whose next flush is that of the closed generation at `generationIndex`.
    BitSet listDueBuckets(int generationIndex) {
        return selectBuckets(bucket -> findNextGeneration(partition.getTablets().get(bucket)) == generationIndex);
    }

    /// Returns, for each closed generation, the buckets that have yet to flush it.
    List<BitSet> listUnflushedBuckets() {
        List<BitSet> bucketsByGeneration = new ArrayList<>();
        for (ViewFlushState.ClosedGeneration generation : getFlushState().closedGenerations()) {
            bucketsByGeneration.add(selectBuckets(bucket -> generation.needsFlush(
                    bucket, partition.getTablets().get(bucket).getVersion())));
        }
        return bucketsByGeneration;
    }

    /// The inverse of [#listUnflushedBuckets], for the stored generations and the present tablet versions.
    ViewFlushState createFlushState(long flushedPosition, List<BitSet> unflushedBuckets) {
        long[] lastVersions = partition.copyTabletVersions();
        List<ViewFlushState.ClosedGeneration> generations = new ArrayList<>();
        for (BitSet buckets : unflushedBuckets) {
            long[] flushVersions = new long[lastVersions.length];
            buckets.stream().forEach(bucket -> flushVersions[bucket] = ++lastVersions[bucket]);
            generations.add(new ViewFlushState.ClosedGeneration(
                    stored.closed().get(generations.size()).endPosition(), flushVersions));
        }
        return new ViewFlushState(
                flushedPosition, !generations.isEmpty() || stored.open() != null, List.copyOf(generations));
    }

    private int findNextGeneration(TabletState tablet) {
        return getFlushState().findNextGeneration(tablet.getIndex(), tablet.getVersion());
    }

    private BitSet selectBuckets(IntPredicate isSelected) {
        var buckets = new BitSet();
        for (int bucket = 0; bucket < partition.getTablets().size(); bucket++) {
            buckets.set(bucket, isSelected.test(bucket));
        }
        return buckets;
    }
}
