package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Ends a row group when its distinct strings reach [RowGroup#MAX_STRING_BYTES].
final class StringByteLimit {
    private static final int STEP_ROW_COUNT = 512;

    private StringByteLimit() {}

    /// Returns the position after the row with which the strings from `from` on reach the limit, or `to`.
    static int findEnd(SortedRows sorted, int from, int to) {
        List<Counter> counters = new ArrayList<>();
        for (int columnIndex = 0; columnIndex < sorted.getColumnCount(); columnIndex++) {
            if (sorted.getDictionary(columnIndex) != null
                    && !sorted.hasMergedDictionary().test(columnIndex)) {
                StringRanks ranks = sorted.stringRanks().get(columnIndex);
                counters.add(new Counter(
                        sorted.loadStrings(columnIndex), ranks.getRanksByCode(), new boolean[ranks.getRankCount()]));
            }
        }
        long[] addedBytes = new long[STEP_ROW_COUNT];
        long sizeBytes = 0;
        for (int start = from; start < to; start += STEP_ROW_COUNT) {
            int count = Math.min(to - start, STEP_ROW_COUNT);
            Arrays.fill(addedBytes, 0);
            for (Counter counter : counters) {
                counter.addNewLengths(sorted.rowOrder(), start, count, addedBytes);
            }
            for (int index = 0; index < count; index++) {
                sizeBytes += addedBytes[index];
                if (sizeBytes >= RowGroup.MAX_STRING_BYTES) {
                    return start + index + 1;
                }
            }
        }
        return to;
    }

    private record Counter(StringVector strings, int[] ranksByCode, boolean[] seenRanks) {
        /// Adds the length of each row's string, unless an earlier row had it. A branch on that would be unpredictable.
        void addNewLengths(int[] rows, int start, int count, long[] addedBytes) {
            StringDictionary dictionary = strings.getDictionary();
            for (int index = 0; index < count; index++) {
                int row = rows[start + index];
                if (!strings.mayHaveNulls() || !strings.isNull(row)) {
                    int code = strings.getCodes()[row];
                    int rank = ranksByCode[code];
                    addedBytes[index] += dictionary.getLength(code) & ((seenRanks[rank] ? 1 : 0) - 1);
                    seenRanks[rank] = true;
                }
            }
        }
    }
}
