package io.cinder.protocol.metadata;

import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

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
/// @param hasNegativeRows whether a repair has subtracted rows, so that a group can have the count 0
public record ViewCoverage(
        PartitionId basePartitionId,
        List<TabletVersionRanges> gaps,
        long appliedRemovalNumber,

        long repairCount,
        boolean hasNegativeRows,
        ViewFlushState flushState,
        ViewRouting routing) {
    /// Returns the coverage of an empty view partition, without gaps.
    public static ViewCoverage createEmpty(PartitionId basePartitionId, long removalNumber) {
        return new ViewCoverage(
                basePartitionId,
                List.of(),
                removalNumber,
                0,
                false,
                ViewFlushState.ofFlushed(0, false),
                ViewRouting.DEFAULT);
    }

    /// Returns the snapshot of a tablet that has not flushed the closed generation.
    ///
    /// @param basePosition the position of the base partition at the log index of this coverage
    public ViewSnapshot createSnapshot(long basePosition) {
        long flushedPosition = flushState.flushedPosition();
        return new ViewSnapshot(
                repairCount, flushedPosition, flushState.hasBufferedDeltas() ? basePosition : flushedPosition);
    }

    public ViewCoverage withFlushState(ViewFlushState newState) {
        return new ViewCoverage(
                basePartitionId, gaps, appliedRemovalNumber, repairCount, hasNegativeRows, newState, routing);
    }

    public ViewCoverage withRouting(ViewRouting newRouting) {
        return new ViewCoverage(
                basePartitionId, gaps, appliedRemovalNumber, repairCount, hasNegativeRows, flushState, newRouting);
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
        return withGaps(gapsByTablet, repairCount);
    }

    /// Returns the coverage after a repair has added the rows of `versions`.
    public ViewCoverage fillGaps(List<TabletVersionRanges> versions, boolean addsRows) {
        SortedMap<TabletId, TabletVersionRanges> gapsByTablet = indexGaps();
        versions.forEach(ranges -> gapsByTablet.computeIfPresent(ranges.tabletId(), (_, gap) -> gap.subtract(ranges)));
        gapsByTablet.values().removeIf(TabletVersionRanges::isEmpty);
        return withGaps(gapsByTablet, repairCount + (addsRows ? 1 : 0));
    }

    /// Returns the coverage after a repair has subtracted the rows of the removals through `removalNumber`.
    public ViewCoverage applyRemovals(long removalNumber, boolean subtractsRows) {
        return new ViewCoverage(
                basePartitionId,
                gaps,
                removalNumber,
                repairCount + (subtractsRows ? 1 : 0),
                hasNegativeRows || subtractsRows,
                flushState,
                routing);
    }

    private ViewCoverage withGaps(SortedMap<TabletId, TabletVersionRanges> gapsByTablet, long newRepairCount) {
        return new ViewCoverage(
                basePartitionId,
                List.copyOf(gapsByTablet.values()),
                appliedRemovalNumber,
                newRepairCount,
                hasNegativeRows,
                flushState,
                routing);
    }
}
