package io.cinder.query.view;

import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewCoverage;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/// Divides the base rows that a scan may match into those that a materialized view covers, and the remainder.
///
/// @param viewPart only the view partitions that can be read
/// @param remainder only the base partitions with uncovered rows, in which tablets without any have the version 0
/// @param gaps for the tablets of `remainder` that are partly covered
/// @param hasNegativeRows see [ViewCoverage]
/// @param pendingRowCount the rows of `remainder` that the view will cover once it has applied its removals
record CoveredRows(
        TableSnapshot viewPart,
        TableSnapshot remainder,
        Map<TabletId, TabletVersionRanges> gaps,
        boolean hasNegativeRows,
        long pendingRowCount) {
    /// `base` and `view` must be of one log index.
    ///
    /// @param selectedPartitions those of `base` that the scan may match
    static CoveredRows divideRows(
            TableSnapshot base, TableSnapshot view, Collection<PartitionSnapshot> selectedPartitions) {
        NavigableMap<Long, PartitionSnapshot> viewPartitions = new TreeMap<>();
        NavigableMap<Long, PartitionSnapshot> basePartitions = new TreeMap<>();
        Map<TabletId, TabletVersionRanges> gaps = new HashMap<>();
        boolean hasNegativeRows = false;
        long pendingRowCount = 0;
        for (PartitionSnapshot partition : selectedPartitions) {
            long key = partition.descriptor().key();
            PartitionSnapshot viewPartition = view.partitions().get(key);
            ViewCoverage coverage =
                    viewPartition == null ? null : viewPartition.descriptor().viewCoverage();
            if (viewPartition == null
                    || coverage == null
                    || coverage.hasPendingRemovals(base.lastRemovalNumber())
                    || !coverage.basePartitionId().equals(partition.descriptor().id())) {
                basePartitions.put(key, partition);
                pendingRowCount += coverage == null ? 0 : partition.rowCount();
                continue;
            }
            viewPartitions.put(
                    key,
                    viewPartition.withViewSnapshot(coverage.createSnapshot(
                            Arrays.stream(partition.tabletVersions()).sum())));
            hasNegativeRows |= coverage.hasNegativeRows();
            if (!coverage.gaps().isEmpty()) {
                gaps.putAll(coverage.indexGaps());
                basePartitions.put(key, selectGaps(partition, gaps));
            }
        }
        return new CoveredRows(
                // A view's rows depend only on its versions, so equal queries get equal scans at any log index.
                new TableSnapshot(view.descriptor(), 0, view.layoutVersion(), viewPartitions, List.of()),
                new TableSnapshot(
                        base.descriptor(), base.logIndex(), base.layoutVersion(), basePartitions, base.removals()),
                gaps,
                hasNegativeRows,
                pendingRowCount);
    }

    boolean hasRemainder() {
        return !remainder.partitions().isEmpty();
    }

    static long countRows(TableSnapshot table) {
        return table.partitions().values().stream()
                .mapToLong(PartitionSnapshot::rowCount)
                .sum();
    }

    private static PartitionSnapshot selectGaps(PartitionSnapshot partition, Map<TabletId, TabletVersionRanges> gaps) {
        long[] versions = new long[partition.tabletVersions().length];
        long gapVersionCount = 0;
        for (int index = 0; index < versions.length; index++) {
            TabletVersionRanges gap =
                    gaps.get(partition.descriptor().tablets().get(index).id());
            if (gap != null) {
                versions[index] = partition.tabletVersions()[index];
                gapVersionCount += gap.countVersions();
            }
        }
        double gapFraction = (double) gapVersionCount
                / (double) Arrays.stream(partition.tabletVersions()).sum();
        return new PartitionSnapshot(partition.descriptor(), versions, partition.hasSharedTablets(), (long)
                Math.ceil(gapFraction * (double) partition.rowCount()));
    }
}
