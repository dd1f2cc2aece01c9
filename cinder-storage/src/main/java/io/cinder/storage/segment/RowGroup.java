package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import java.util.ArrayList;
import java.util.List;

/// The rows at positions `from` to `to` of a batch's sort order, and the location of their encoded chunks.
///
/// @param chunkOffsets by column; like `chunkLengths`, it is filled by [SegmentWriter#encodeRowGroups]
record RowGroup(int from, int to, int[] chunkOffsets, int[] chunkLengths) {
    /// One `long` column of a row group then fits a 1 MB L2 cache beside the row order, while it is gathered.
    private static final int MAX_ROW_COUNT = 64 * Segment.BLOCK_ROW_COUNT;

    /// Bounds the memory of a merge or scan of wide rows: once for fixed-width values, and once for string bytes.
    static final int MAX_BYTES = 8 << 20;

    static int getMaxRowCount(int columnCount) {
        return Math.clamp(MAX_BYTES / (Long.BYTES * columnCount), Segment.BLOCK_ROW_COUNT, MAX_ROW_COUNT);
    }

    static long getStringBytes(ColumnBatch batch) {
        long sizeBytes = 0;
        for (ColumnVector vector : batch.getVectors()) {
            if (vector instanceof StringVector strings) {
                sizeBytes += strings.getDictionary().getSizeBytes();
            }
        }
        return sizeBytes;
    }

    /// Divides the positions from `from` to `to` into row groups of equal size.
    static List<RowGroup> splitRows(ColumnBatch batch, int from, int to) {
        if (from == to) {
            return List.of();
        }
        int columnCount = batch.getVectors().size();
        long stringBytes = getStringBytes(batch) * (to - from) / batch.getRowCount();
        int groupCount =
                Math.max(Math.ceilDiv(to - from, getMaxRowCount(columnCount)), (int) (stringBytes / MAX_BYTES));
        int rowsPerGroup = Math.ceilDiv(to - from, groupCount);
        List<RowGroup> rowGroups = new ArrayList<>(groupCount);
        for (int start = from; start < to; start += rowsPerGroup) {
            rowGroups.add(new RowGroup(
                    start, Math.min(to, start + rowsPerGroup), new int[columnCount], new int[columnCount]));
        }
        return rowGroups;
    }
}
