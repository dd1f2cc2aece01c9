package io.cinder.query.scan;

import com.google.common.collect.Range;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.query.plan.HashKeys;
import io.cinder.query.plan.PlanNode;
import io.cinder.storage.replica.SnapshotScope;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SnapshotPositions;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Excludes row groups by a segment's bounds and hash index, without reading a chunk. Thread-safe.
final class RowGroupSelector {
    private final PlanNode.TabletScan scan;
    private final @Nullable TopValueFilter topValues;
    private final RemovalList storedDeletes;
    private final long snapshotPosition;
    private final List<KeyRange> ranges;
    private final Map<List<Integer>, Optional<long[]>> hashesByColumnIds = new ConcurrentHashMap<>();

    RowGroupSelector(PlanNode fragment, int clusterEpoch, RemovalList storedDeletes) {
        this.storedDeletes = storedDeletes;
        scan = PlanNode.Gather.findScan(fragment);
        topValues = TopValueFilter.create(fragment);
        snapshotPosition = SnapshotPositions.computePosition(clusterEpoch, scan.snapshotIndex());
        ranges = scan.columns().stream()
                .flatMap(column -> scan.findRange(column.id()).stream()
                        .map(range -> KeyRange.of(column, range.lower(), range.upper())))
                .toList();
    }

    /// Returns ranges outside of which no row is needed any more.
    List<KeyRange> listRanges() {
        Optional<KeyRange> topRange = topValues == null ? Optional.empty() : topValues.findAcceptedRange();
        return topRange.isEmpty()
                ? ranges
                : Stream.concat(ranges.stream(), topRange.stream()).toList();
    }

    @Nullable
    TopValueFilter getTopValueFilter() {
        return topValues;
    }

    RemovalList getStoredDeletes() {
        return storedDeletes;
    }

    SnapshotScope getScope(ScanRequest.TabletVersion tablet) {
        return new SnapshotScope(
                scan.removals(), snapshotPosition, /* includesTombstones= */ false, tablet.keyBucket());
    }

    /// Returns tablets or segments, which are listed from the oldest, in the order in which to read them.
    <T> List<T> orderByAge(List<T> elements) {
        return topValues != null && topValues.prefersNewestRows() ? elements.reversed() : elements;
    }

    /// Returns whether one revert removes all rows of `segment`. The repair of a view reads the rows of a revert by
    /// reverting all other loads. It blocks.
    boolean isReverted(CachedSegment segment, TabletId tabletId) {
        for (RowRemoval removal : scan.removals()) {
            if (removal.isRevert() && removal.appliesToTablet(tabletId)) {
                Range<TransactionId> ids = segment.getTransactionRange();
                if (removal.transactions().contains(ids.lowerEndpoint())
                        && removal.transactions().isUniformBetween(ids.lowerEndpoint(), ids.upperEndpoint())) {
                    return true;
                }
            }
        }
        return false;
    }

    /// Returns the row groups that may have rows for the scan. It blocks.
    BitSet selectRowGroups(Segment segment, ScanRequest.TabletVersion tablet) {
        if (segment.getMinSnapshot() > snapshotPosition) {
            throw new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "A purge has erased rows of snapshot=%d from tabletId=%s"
                            .formatted(scan.snapshotIndex(), tablet.tabletId()));
        }
        if ((tablet.excludesOwnBucket() && segment.hasOnlyTabletBucket())
                || (topValues != null && !topValues.acceptsSegment(segment))) {
            return new BitSet();
        }
        BitSet rowGroups = segment.selectRowGroups(ranges);
        if (!rowGroups.isEmpty()) {
            hashesByColumnIds
                    .computeIfAbsent(
                            segment.getIndexedColumnIds(), columnIds -> HashKeys.computeHashes(scan, columnIds))
                    .ifPresent(hashes -> rowGroups.and(segment.readRowGroupsWithHashes(hashes)));
        }
        return rowGroups;
    }
}
