package io.cinder.storage.key;

import io.cinder.storage.key.SegmentHandle.KeyRowset;
import io.cinder.storage.replica.Rowset;

/// What [KeyCompactionPolicy] knows of a rowset. Its *active* segments are those with rows that are not history.
///
/// @param deadRowCount the rows of the active segments that are superseded, reverted or hidden, with an estimate of
///     those in other buckets
/// @param minHistoryVersion the lowest stamped version of its history segments, or the maximum if it has none
/// @param isIncomplete see [RowCompleter]
/// @param liveBytes an estimate of the values of the other rows
record RowsetSummary(
        KeyRowset entry,
        int activeSegmentCount,
        long activeBytes,
        long activeRowCount,
        long deadRowCount,
        long versionTableBytes,
        long minHistoryVersion,
        boolean isIncomplete,
        long liveBytes) {
    private static final int TYPICAL_ROW_BYTES = 32;

    /// It blocks.
    static RowsetSummary compute(KeyRowset entry, KeyView view) {
        int segmentCount = 0;
        long sizeBytes = 0;
        long rowCount = 0;
        long deadRowCount = 0;
        long liveBytes = 0;
        long versionTableBytes = 0;
        long minHistoryVersion = Long.MAX_VALUE;
        boolean isIncomplete = false;
        for (SegmentHandle handle : entry.handles()) {
            KeySegment segment = handle.openSegment();
            isIncomplete |= view.getCompleter().isIncomplete(segment);
            if (view.isHistory(segment)) {
                minHistoryVersion = Math.min(minHistoryVersion, view.getStampedVersion(segment));
            } else if (segment.getRowCount() > 0) {
                SupersededRows vector = segment.getVector();
                segmentCount++;
                sizeBytes += segment.getSegment().getSizeBytes();
                rowCount += segment.getRowCount();
                versionTableBytes += segment.getSegment().getVersionTableBytes();
                long liveCount = segment.getRowCount()
                        - (vector == null ? 0 : vector.getRowCount())
                        - segment.countRowsOutside(view.getEffectiveVersions(segment));
                liveCount /= segment.getIndex()
                        .getHashSpread()
                        .countBuckets(view.getBucket().count());
                deadRowCount += segment.getRowCount() - liveCount;
                liveBytes +=
                        (long) ((double) segment.getColumnBytes(view.getSchema()) * liveCount / segment.getRowCount());
            }
        }
        return new RowsetSummary(
                entry,
                segmentCount,
                sizeBytes,
                rowCount,
                deadRowCount,
                versionTableBytes,
                minHistoryVersion,
                isIncomplete,
                liveBytes);
    }

    /// Describes a rowset that no view covers.
    static RowsetSummary estimate(KeyRowset entry) {
        Rowset rowset = entry.rowset();
        long sizeBytes = rowset.getSizeBytes();
        // The segments of a merged one may be history, which a merge does not reduce.
        int segmentCount = rowset.getLoadTransactionId() == null ? 1 : rowset.getSegmentCount();
        return new RowsetSummary(
                entry, segmentCount, sizeBytes, sizeBytes / TYPICAL_ROW_BYTES, 0, 0, Long.MAX_VALUE, false, 0);
    }

    Rowset getRowset() {
        return entry.rowset();
    }

    boolean isLoad() {
        return getRowset().getLoadTransactionId() != null;
    }

    long getLiveRowCount() {
        return activeRowCount - deadRowCount;
    }
}
