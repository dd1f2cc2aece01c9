package io.cinder.protocol.metadata;

import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/// States which rows of a base partition one partition of a [MaterializedView] aggregates. At every log index:
///
/// > The view partition aggregates exactly the rows of the base partition that are in no gap, and that no
/// > [RowRemoval] through `appliedRemovalNumber` removes.
///
/// So without pending removals, the view partition and the base rows in its gaps give the base partition's answer.
/// A view partition consists of its tablets and the deltas that their replicas buffer; see [ViewSnapshot].
///
/// @param gaps the versions of base tablets that have no deltas in the view, by tablet ID; none is empty
/// @param appliedRemovalNumber the sequence number of the last removal that the view reflects
/// @param repairCount how many repairs have added rows
/// @param recentRepairIds the transactions of the last few of those, oldest first
/// @param hasNegativeRows whether a repair has subtracted rows, so that a group can have the count 0
public record ViewCoverage(
        PartitionId basePartitionId,
        List<TabletVersionRanges> gaps,
        long appliedRemovalNumber,
        long repairCount,
        List<TransactionId> recentRepairIds,
        boolean hasNegativeRows,
        ViewFlushState flushState,
        ViewRouting routing) {
    /// Each scan request carries them.
    private static final int MAX_RECENT_REPAIR_COUNT = 4;

    /// Returns the coverage of an empty view partition, without gaps.
    public static ViewCoverage createEmpty(PartitionId basePartitionId, long removalNumber) {
        return new ViewCoverage(
                basePartitionId,
                List.of(),
                removalNumber,
                0,
                List.of(),
                false,
                ViewFlushState.ofFlushed(0, false),
                ViewRouting.DEFAULT);
    }

    /// Returns the snapshot of a tablet that has not flushed any closed generation.
    ///
    /// @param basePosition the position of the base partition at the log index of this coverage
    public ViewSnapshot createSnapshot(long basePosition) {
        long flushedPosition = flushState.flushedPosition();
        return new ViewSnapshot(
                repairCount,
                flushedPosition,
                flushState.hasBufferedDeltas() ? basePosition : flushedPosition,
                recentRepairIds);
    }

    public ViewCoverage withFlushState(ViewFlushState newState) {
        return new ViewCoverage(
                basePartitionId,
                gaps,
                appliedRemovalNumber,
                repairCount,
                recentRepairIds,
                hasNegativeRows,
                newState,
                routing);
    }

    public ViewCoverage withRouting(ViewRouting newRouting) {
        return new ViewCoverage(
                basePartitionId,
                gaps,
                appliedRemovalNumber,
                repairCount,
                recentRepairIds,
                hasNegativeRows,
                flushState,
                newRouting);
    }

    /// @param lastRemovalNumber that of the base table, at the log index of this coverage
    public boolean hasPendingRemovals(long lastRemovalNumber) {
        return appliedRemovalNumber < lastRemovalNumber;
    }

    public SortedMap<TabletId, TabletVersionRanges> indexGaps() {
        SortedMap<TabletId, TabletVersionRanges> gapsByTablet = new TreeMap<>();
        gaps.forEach(gap -> gapsByTablet.put(gap.tabletId(), gap));
        return gapsByTablet;
    }

    public boolean containsGaps(List<TabletVersionRanges> versions) {
        Map<TabletId, TabletVersionRanges> gapsByTablet = indexGaps();
        return versions.stream()
                .allMatch(ranges -> gapsByTablet.containsKey(ranges.tabletId())
                        && ranges.subtract(gapsByTablet.get(ranges.tabletId())).isEmpty());
    }

    public ViewCoverage addGaps(List<TabletVersionRanges> versions) {
        SortedMap<TabletId, TabletVersionRanges> gapsByTablet = indexGaps();
        versions.stream()
                .filter(ranges -> !ranges.isEmpty())
                .forEach(ranges -> gapsByTablet.merge(ranges.tabletId(), ranges, TabletVersionRanges::union));
        return withGaps(gapsByTablet);
    }

    public ViewCoverage fillGaps(List<TabletVersionRanges> versions) {
        SortedMap<TabletId, TabletVersionRanges> gapsByTablet = indexGaps();
        versions.forEach(ranges -> gapsByTablet.computeIfPresent(ranges.tabletId(), (_, gap) -> gap.subtract(ranges)));
        gapsByTablet.values().removeIf(TabletVersionRanges::isEmpty);
        return withGaps(gapsByTablet);
    }

    public ViewCoverage applyRemovals(long removalNumber) {
        return new ViewCoverage(
                basePartitionId,
                gaps,
                removalNumber,
                repairCount,
                recentRepairIds,
                hasNegativeRows,
                flushState,
                routing);
    }

    /// Counts a repair that has added rows.
    public ViewCoverage addRepair(TransactionId transactionId, boolean isNegative) {
        List<TransactionId> ids = Stream.concat(recentRepairIds.stream(), Stream.of(transactionId))
                .skip(recentRepairIds.size() < MAX_RECENT_REPAIR_COUNT ? 0 : 1)
                .toList();
        return new ViewCoverage(
                basePartitionId,
                gaps,
                appliedRemovalNumber,
                repairCount + 1,
                ids,
                hasNegativeRows || isNegative,
                flushState,
                routing);
    }

    private ViewCoverage withGaps(SortedMap<TabletId, TabletVersionRanges> gapsByTablet) {
        return new ViewCoverage(
                basePartitionId,
                List.copyOf(gapsByTablet.values()),
                appliedRemovalNumber,
                repairCount,
                recentRepairIds,
                hasNegativeRows,
                flushState,
                routing);
    }
}
