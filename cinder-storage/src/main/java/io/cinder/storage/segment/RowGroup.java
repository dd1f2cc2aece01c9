package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/// The rows at positions `from` to `to` of a batch's sort order, and the location of their encoded chunks.
///
/// @param chunkOffsets by column; like the other arrays, it is filled by [SegmentWriter#encodeRowGroups]
/// @param stringSizes the bytes that a merge needs for the decoded strings of each chunk
record RowGroup(int from, int to, int[] chunkOffsets, int[] chunkLengths, int[] stringSizes) {
    /// One `long` column of a row group then fits a 1 MB L2 cache beside the row order, while it is gathered.
    private static final int MAX_ROW_COUNT = 64 * Segment.BLOCK_ROW_COUNT;

    /// Bounds the memory of a merge or scan of wide rows.
    private static final int MAX_FIXED_WIDTH_BYTES = 8 << 20;

    /// A merge holds several copies of the strings of each row group.
    static final int MAX_STRING_BYTES = 2 << 20;

    /// A lookup of one incomplete partial row computes the inherited values of its whole row group.
    private static final int MAX_INCOMPLETE_ROW_COUNT = 2 * Segment.BLOCK_ROW_COUNT;

    static int getMaxRowCount(int columnCount) {
        return Math.clamp(MAX_FIXED_WIDTH_BYTES / (Long.BYTES * columnCount), Segment.BLOCK_ROW_COUNT, MAX_ROW_COUNT);
    }

    /// Leaves out the columns with a [MergedDictionary], which has its own limit.
    static long getStringBytes(ColumnBatch batch, IntPredicate hasMergedDictionary) {
        return sumDictionaryBytes(
                batch.getVectors().size(),
                index -> batch.getVector(index) instanceof StringVector strings && !hasMergedDictionary.test(index)
                        ? strings.getDictionary()
                        : null);
    }

    static long getStringBytes(SortedRows sorted, IntPredicate hasMergedDictionary) {
        return sumDictionaryBytes(
                sorted.getColumnCount(), index -> hasMergedDictionary.test(index) ? null : sorted.getDictionary(index));
    }

    private static long sumDictionaryBytes(int columnCount, IntFunction<@Nullable StringDictionary> getDictionary) {
        long sizeBytes = 0;
        for (int index = 0; index < columnCount; index++) {
            StringDictionary dictionary = getDictionary.apply(index);
            sizeBytes += dictionary == null ? 0 : dictionary.getSizeBytes();
        }
        return sizeBytes;
    }

    /// Divides the positions from `from` to `to` into row groups, of equal size unless their strings are too long.
    static List<RowGroup> splitRows(SortedRows sorted, int from, int to, boolean hasIncompleteRows) {
        int columnCount = sorted.getColumnCount();
        int maxRowCount =
                Math.min(getMaxRowCount(columnCount), hasIncompleteRows ? MAX_INCOMPLETE_ROW_COUNT : MAX_ROW_COUNT);
        boolean hasLongStrings = getStringBytes(sorted, sorted.hasMergedDictionary()) > MAX_STRING_BYTES;
        List<RowGroup> rowGroups = new ArrayList<>(1);
        int start = from;
        while (start < to) {
            int end = start + Math.ceilDiv(to - start, Math.ceilDiv(to - start, maxRowCount));
            if (hasLongStrings) {
                end = StringByteLimit.findEnd(sorted, start, end);
            }
            rowGroups.add(new RowGroup(start, end, new int[columnCount], new int[columnCount], new int[columnCount]));
            start = end;
        }
        return rowGroups;
    }

    /// Like [#splitRows] for the first `rowCount` positions, and for each run of rows with the same group by itself.
    static List<List<RowGroup>> splitGroups(
            SortedRows sorted, int rowCount, IntToLongFunction groupsByRow, boolean hasIncompleteRows) {
        List<List<RowGroup>> groups = new ArrayList<>();
        int[] rowOrder = sorted.rowOrder();
        for (int start = 0; start < rowCount; ) {
            long group = groupsByRow.applyAsLong(rowOrder[start]);
            int low = start + 1;
            int high = rowCount;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (groupsByRow.applyAsLong(rowOrder[middle]) == group) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            groups.add(splitRows(sorted, start, low, hasIncompleteRows));
            start = low;
        }
        return groups;
    }
}
