package io.cinder.query.scan;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.query.plan.HashKeys;
import io.cinder.query.plan.PlanNode;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SnapshotPositions;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/// Excludes row groups by a segment's key bounds and hash index, without reading a chunk. Thread-safe.
final class RowGroupSelector {
    private final PlanNode.TabletScan scan;
    private final long snapshotPosition;
    private final List<KeyRange> ranges;
    private final Map<List<Integer>, Optional<long[]>> hashesByColumnIds = new ConcurrentHashMap<>();

    RowGroupSelector(PlanNode.TabletScan scan, int clusterEpoch) {
        snapshotPosition = SnapshotPositions.computePosition(clusterEpoch, scan.snapshotIndex());
        this.scan = scan;
        ranges = scan.columns().stream()
                .flatMap(column -> scan.findRange(column.id()).stream()
                        .map(range -> KeyRange.of(column, range.lower(), range.upper())))
                .toList();
    }

    /// Returns the row groups that may have rows for the scan. It blocks.
    BitSet selectRowGroups(Segment segment, ScanRequest.TabletVersion tablet) {
        if (segment.getMinSnapshot() > snapshotPosition) {
            throw new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "A purge has erased rows of snapshot=%d from tabletId=%s"
                            .formatted(scan.snapshotIndex(), tablet.tabletId()));
        }
        if (tablet.excludesOwnBucket() && segment.hasOnlyTabletBucket()) {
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
