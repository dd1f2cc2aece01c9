package io.cinder.storage.segment;

import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The rows of `segment` whose version is in `versions`.
///
/// @param mask narrows them further, in a key table
public record SegmentSelection(
        Segment segment, VersionSet versions, @Nullable RowMask mask) {
    public SegmentSelection(Segment segment, VersionSet versions) {
        this(segment, versions, null);
    }

    /// @throws CinderException with `VERSION_NOT_AVAILABLE` for some of the versions of a combined segment
    public SegmentSelection {
        if (segment.isCombined() && !versions.containsRange(segment.getMinVersion(), segment.getMaxVersion())) {
            throw new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "Cannot read only versions=%s: a merge has combined the rows from minVersion=%d to maxVersion=%d"
                            .formatted(versions, segment.getMinVersion(), segment.getMaxVersion()));
        }
    }

    /// Returns the selected versions in ascending order, each with its row count in all of `selections`. It blocks.
    public static List<SegmentVersion> readVersions(List<SegmentSelection> selections) {
        Map<Long, SegmentVersion> totals = new TreeMap<>();
        for (SegmentSelection selection : selections) {
            for (SegmentVersion entry : selection.readMaskedVersions()) {
                if (selection.versions.contains(entry.version())) {
                    totals.merge(entry.version(), entry, SegmentVersion::addRows);
                }
            }
        }
        return List.copyOf(totals.values());
    }

    /// Returns the rows of a row group that the mask hides. It may block.
    public int[] readHiddenRows(int rowGroupIndex) {
        if (mask == null) {
            return new int[0];
        }
        int rowCount = segment.getRowCount(rowGroupIndex);
        RowBitmap rows = RowBitmap.copyOf(mask.openRowGroup(rowGroupIndex), rowCount);
        return IntStream.range(0, rowCount)
                .filter(row -> !rows.containsRow(row))
                .toArray();
    }

    /// Returns the segment's versions with the counts of the rows that pass the mask, if there are any.
    private List<SegmentVersion> readMaskedVersions() {
        List<SegmentVersion> entries = segment.readVersions();
        if (mask == null) {
            return entries;
        }
        var rowCounts = new VersionCounter(entries);
        var rowVersions = new LongVector(Segment.VERSION_COLUMN.type(), 0);
        int[] rows = new int[Segment.BLOCK_ROW_COUNT];
        for (int index = 0; index < segment.getRowGroupCount(); index++) {
            RowMask.RowGroupMask rowGroupMask = mask.openRowGroup(index);
            ColumnChunk chunk = segment.readChunk(index, Segment.VERSION_COLUMN);
            for (int start = 0; start < chunk.getRowCount(); start += rows.length) {
                int count = Segment.getBlockSize(start, chunk.getRowCount());
                chunk.decodeRows(start, start + count, rowVersions);
                for (int row = 0; row < count; row++) {
                    rows[row] = row;
                }
                rowCounts.addRows(rowVersions.getValues(), rows, rowGroupMask.selectRows(start, rows, count));
            }
        }
        return rowCounts.listVersions();
    }

    /// Returns true if a reader need not look at the version of each row.
    public boolean coversAllRows() {
        return versions.containsRange(segment.getMinVersion(), segment.getMaxVersion());
    }
}
