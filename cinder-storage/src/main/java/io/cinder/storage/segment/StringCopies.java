package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import java.util.List;

/// Measures the strings of a batch in its row groups, each of which has its own copy of those that it uses.
final class StringCopies {
    private StringCopies() {}

    /// Returns an upper bound. It counts exactly only the columns whose copies could be large.
    static long sumBytes(SortedRows sorted, List<RowGroup> rowGroups) {
        long sizeBytes = 0;
        for (int index = 0; index < sorted.getColumnCount(); index++) {
            StringDictionary dictionary = sorted.getDictionary(index);
            if (dictionary == null) {
                continue;
            }
            int maxBoundBytes =
                    Math.max(RowGroup.MAX_STRING_BYTES / sorted.getColumnCount(), dictionary.getSizeBytes());
            long boundBytes = (long) rowGroups.size() * dictionary.getSizeBytes();
            if (boundBytes > maxBoundBytes) {
                boundBytes = sumRowBytes(sorted.loadStrings(index), sorted.getRowCount());
            }
            sizeBytes += boundBytes <= maxBoundBytes
                    ? boundBytes
                    : sumDistinctBytes(sorted.loadStrings(index), sorted.rowOrder(), rowGroups);
        }
        return sizeBytes;
    }

    private static long sumRowBytes(StringVector strings, int rowCount) {
        long sizeBytes = 0;
        for (int row = 0; row < rowCount; row++) {
            sizeBytes += strings.isNull(row) ? 0 : strings.getDictionary().getLength(strings.getCodes()[row]);
        }
        return sizeBytes;
    }

    private static long sumDistinctBytes(StringVector strings, int[] rowOrder, List<RowGroup> rowGroups) {
        StringDictionary dictionary = strings.getDictionary();
        // Identifies the last row group that used each entry by its end, which is never 0.
        int[] endsByCode = new int[dictionary.getEntryCount()];
        long sizeBytes = 0;
        for (RowGroup rowGroup : rowGroups) {
            for (int position = rowGroup.from(); position < rowGroup.to(); position++) {
                int row = rowOrder[position];
                int code = strings.getCodes()[row];
                if (!strings.isNull(row) && endsByCode[code] != rowGroup.to()) {
                    endsByCode[code] = rowGroup.to();
                    sizeBytes += dictionary.getLength(code);
                }
            }
        }
        return sizeBytes;
    }
}
