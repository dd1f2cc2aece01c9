package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.DigitPattern;
import io.cinder.core.batch.StringDictionary;
import io.cinder.storage.segment.PackedRows.PackedColumn;

/// Replaces the codes of a [DigitPattern] in [PackedRows] with dictionary entries. Holds scratch memory; not
/// thread-safe.
///
/// Sorting the codes finds the distinct strings without a hash table, and gives a sorted dictionary.
final class PatternResolver {
    private final RowRadixSorter sorter;
    private int[] distinctCodes = new int[0];

    PatternResolver(RowRadixSorter sorter) {
        this.sorter = sorter;
    }

    /// Returns whether the dictionary is now sorted, with only used and distinct entries. The sorter then has the rows
    /// in the order of the column.
    boolean resolveCodes(WordColumns rows, PackedColumn column) {
        StringDictionary dictionary = requireNonNull(column.dictionary);
        DigitPattern pattern = requireNonNull(dictionary.getPattern());
        PackedField field = column.values;
        int rowCount = rows.getRowCount();
        if (field.getMin() >= 0) {
            rows.extendRange(field, new ValueRange(0, 0));
            return false;
        }
        long[] words = sorter.reserveWords(rowCount, rowCount);
        listWords(rows.getWords(field), rowCount, field, sorter.getRowBits(), words);
        int keyBits = field.getRange().getBitWidth();
        words = sorter.sortWords(rowCount, keyBits, keyBits, 0, /* doRowsAscend= */ true);
        // Dictionary codes are not negative, so their rows are last.
        int patternRowCount = rowCount;
        while (field.getMin() + (words[patternRowCount - 1] >>> sorter.getRowBits()) >= 0) {
            patternRowCount--;
        }
        int firstCode = dictionary.getEntryCount();
        boolean isSorted = firstCode == 0 && patternRowCount == rowCount;
        long min = field.getMin();
        if (!isSorted) {
            // The field then has 32 bits, which any code fits.
            rows.extendRange(field, new ValueRange(Integer.MIN_VALUE, Integer.MAX_VALUE));
        }
        distinctCodes = ScratchArrays.ensureLength(distinctCodes, rowCount);
        int distinctCount = renumberCodes(words, patternRowCount, field, firstCode, rows.getWords(field));
        for (int index = 0; index < distinctCount; index++) {
            distinctCodes[index] += (int) min;
        }
        pattern.addEntries(distinctCodes, distinctCount, dictionary);
        field.setRange(new ValueRange(0, dictionary.getEntryCount() - 1));
        return isSorted;
    }

    private static void listWords(long[] rowWords, int rowCount, PackedField field, int rowBits, long[] target) {
        int shift = field.getShift();
        long min = field.getMin();
        long mask = field.getMask();
        for (int row = 0; row < rowCount; row++) {
            target[row] = ((((rowWords[row] >>> shift) - min) & mask) << rowBits) | row;
        }
    }

    /// Fills `distinctCodes` with the distinct keys, and returns their number.
    private int renumberCodes(long[] sortedWords, int count, PackedField field, int firstCode, long[] rowWords) {
        int[] distinct = distinctCodes;
        int rowBits = sorter.getRowBits();
        int shift = field.getShift();
        long otherBits = ~(field.getMask() << shift);
        int rank = -1;
        int previous = -1;
        for (int index = 0; index < count; index++) {
            long word = sortedWords[index];
            int key = (int) (word >>> rowBits);
            rank += (previous - key) >>> 31;
            previous = key;
            distinct[rank] = key;
            int row = (int) word & ((1 << rowBits) - 1);
            rowWords[row] = (rowWords[row] & otherBits) | ((long) (firstCode + rank) << shift);
        }
        return rank + 1;
    }
}
