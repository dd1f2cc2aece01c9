package io.cinder.storage.segment;

import com.google.common.math.LongMath;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// Computes the order of a batch's rows without moving them. Holds scratch memory; not thread-safe.
///
/// The key columns are packed into as few 64-bit words as their value ranges allow, usually one. A further word is
/// computed only for rows that tie on the preceding ones.
final class RowSorter {
    private final RadixSorter radixSorter = new RadixSorter();
    private final DictionarySorter dictionarySorter = new DictionarySorter(radixSorter);
    private final RowRadixSorter rowRadixSorter = new RowRadixSorter();
    private final PatternResolver patternResolver = new PatternResolver(rowRadixSorter);
    private final List<StringRanks> stringRanks = new ArrayList<>();
    private long[] keys = new long[0];

    /// Sorts by `leadingFields`, then by the sort key of `schema`, whose columns are the first ones of `batch`.
    ///
    /// @param rowOrder starts with `rowCount` ascending row indexes of `batch`, which are sorted in place
    SortedBatch sortRows(
            TableSchema schema,
            ColumnBatch batch,
            List<KeyField> leadingFields,
            int[] rowOrder,
            int rowCount,
            IntPredicate hasMergedDictionary) {
        rankStrings(batch, hasMergedDictionary);
        List<KeyField> fields = new ArrayList<>(leadingFields);
        for (int columnId : schema.sortColumnIds()) {
            addKeyFields(batch, schema.getColumnIndex(columnId), fields);
        }
        sortByFields(fields, batch.getRowCount(), rowOrder, rowCount, null);
        return new SortedBatch(batch, rowOrder, stringRanks, hasMergedDictionary);
    }

    /// Like the method for a batch, for all of `rows`.
    SortedPackedRows sortRows(TableSchema schema, PackedRows rows, List<KeyField> leadingFields, int[] rowOrder) {
        int presortedIndex = -1;
        for (int columnIndex = 0; columnIndex < rows.getColumns().size(); columnIndex++) {
            StringRanks ranks = getStringRanks(columnIndex);
            PackedRows.PackedColumn column = rows.getColumns().get(columnIndex);
            if (column.dictionary == null) {
                continue;
            }
            if (column.dictionary.getPattern() == null || !patternResolver.resolveCodes(rows.getWords(), column)) {
                ranks.rankEntries(column.dictionary, dictionarySorter);
                continue;
            }
            ranks.useAllCodesAsRanks(column.dictionary.getEntryCount());
            if (presortedIndex < 0
                    && schema.sortColumnIds()
                            .contains(schema.columns().get(columnIndex).id())) {
                presortedIndex = columnIndex;
                rowRadixSorter.copyRows(rows.getRowCount(), rowOrder);
            }
        }
        List<KeyField> fields = new ArrayList<>(leadingFields);
        KeyField presortedField = null;
        for (int columnId : schema.sortColumnIds()) {
            addKeyFields(rows, schema.getColumnIndex(columnId), fields);
            presortedField = schema.getColumnIndex(columnId) == presortedIndex ? fields.getLast() : presortedField;
        }
        sortByFields(fields, rows.getRowCount(), rowOrder, rows.getRowCount(), presortedField);
        return new SortedPackedRows(rows, rowOrder, stringRanks);
    }

    /// @param presortedField the rows are stably sorted by it; if it is null, they ascend
    private void sortByFields(
            List<KeyField> fields, int batchRowCount, int[] rowOrder, int rowCount, @Nullable KeyField presortedField) {
        fields.removeIf(field -> field.bitWidth() == 0);
        if (fields.isEmpty() || rowCount == 0) {
            return;
        }
        int wordEnd = findWordEnd(fields, 0);
        List<KeyField> firstFields = selectFirstWordFields(fields, wordEnd);
        computeFirstWords(firstFields, batchRowCount);
        long varyingBits = findVaryingBits(keys, batchRowCount);
        int keyBits = Math.min(Long.bitCount(varyingBits), RowRadixSorter.getMaxKeyBits(batchRowCount));
        long keyMask = Long.expand(-1L << (Long.bitCount(varyingBits) - keyBits), varyingBits);
        long[] words = rowRadixSorter.reserveWords(rowCount, batchRowCount);
        listWords(keys, keyMask, rowOrder, rowCount, rowRadixSorter.getRowBits(), words);
        long presortedMask = presortedField == null ? 0 : maskField(firstFields, presortedField);
        int leadingBits = presortedMask == 0 ? keyBits : Long.bitCount(keyMask & -presortedMask & ~presortedMask);
        int presortedBits = Long.bitCount(keyMask & presortedMask);
        words = rowRadixSorter.sortWords(rowCount, keyBits, leadingBits, presortedBits, presortedField == null);
        rowRadixSorter.copyRows(rowCount, rowOrder);
        if (keyMask != varyingBits || wordEnd < fields.size()) {
            sortTies(fields, wordEnd, words, rowOrder, rowCount);
        }
    }

    /// Returns the bits of `field` in the word of `fields`, or 0.
    private static long maskField(List<KeyField> fields, KeyField field) {
        int index = fields.indexOf(field);
        int shift = fields.subList(index + 1, fields.size()).stream()
                .mapToInt(KeyField::bitWidth)
                .sum();
        return index < 0 ? 0 : ((1L << field.bitWidth()) - 1) << shift;
    }

    private static long findVaryingBits(long[] keys, int count) {
        long first = keys[0];
        long varyingBits = 0;
        for (int row = 0; row < count; row++) {
            varyingBits |= keys[row] ^ first;
        }
        return varyingBits;
    }

    private static void listWords(long[] keys, long keyMask, int[] rows, int count, int rowBits, long[] words) {
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            words[index] = (Long.compress(keys[row], keyMask) << rowBits) | row;
        }
    }

    /// Sorts the runs of equal keys among the sorted `words` by their whole first word, and by the later fields.
    private void sortTies(List<KeyField> fields, int nextField, long[] words, int[] rowOrder, int rowCount) {
        int rowBits = rowRadixSorter.getRowBits();
        int start = findTie(words, 0, rowCount, rowBits);
        while (start < rowCount) {
            int end = RadixSorter.findRunEnd(words, start, rowCount, -1L << rowBits);
            boolean isSorted = nextField == fields.size();
            for (int index = start; index < end; index++) {
                words[index] = keys[rowOrder[index]];
                isSorted &= words[index] == words[start];
            }
            if (!isSorted) {
                sortRange(fields, nextField, words, rowOrder, start, end);
            }
            start = findTie(words, end, rowCount, rowBits);
        }
    }

    /// Returns the first index from `from` on whose key equals the next one, or `to`.
    private static int findTie(long[] words, int from, int to, int rowBits) {
        for (int index = from; index < to - 1; index++) {
            if ((words[index] ^ words[index + 1]) >>> rowBits == 0) {
                return index;
            }
        }
        return to;
    }

    private StringRanks getStringRanks(int columnIndex) {
        if (columnIndex == stringRanks.size()) {
            stringRanks.add(new StringRanks());
        }
        return stringRanks.get(columnIndex);
    }

    private void addKeyFields(PackedRows rows, int columnIndex, List<KeyField> fields) {
        PackedRows.PackedColumn column = rows.getColumns().get(columnIndex);
        WordColumns words = rows.getWords();
        if (column.mayHaveNulls()) {
            // Subtracting 1 inverts the flag, so that NULL sorts first.
            fields.add(new KeyField.Offset(words.getWords(column.nulls), column.nulls.getShift(), 1, 1, 0, 1));
        }
        if (column.dictionary != null && !stringRanks.get(columnIndex).areAllCodesUsed()) {
            StringRanks ranks = stringRanks.get(columnIndex);
            fields.add(new KeyField.Rank(
                    ranks.rankRows(words.getWords(column.values), column.values, rows.getRowCount()),
                    BitPacking.getBitWidth(ranks.getRankCount())));
            return;
        }
        KeyField.Offset offsets = KeyField.Offset.ofField(words.getWords(column.values), column.values);
        // Times that differ by at least one unit of their type also differ without the bits below that unit.
        int lowBitCount = column.type.kind() == TypeKind.DATETIME
                ? LongMath.log2(Values.MICROS_PER_SECOND / LongMath.pow(10, column.type.scale()), RoundingMode.FLOOR)
                : 0;
        fields.add(offsets.selectLeadingBits(Math.max(offsets.bitWidth() - lowBitCount, 0)));
        if (column.lowWords.getBitWidth() > 0) {
            long[] lowWords = new long[rows.getRowCount()];
            PackingKernels.extractField(words.getWords(column.lowWords), 0, lowWords.length, column.lowWords, lowWords);
            fields.add(KeyField.Offset.ofUnsigned(lowWords));
        }
    }

    private void rankStrings(ColumnBatch batch, IntPredicate hasMergedDictionary) {
        for (int columnIndex = 0; columnIndex < batch.getVectors().size(); columnIndex++) {
            StringRanks ranks = getStringRanks(columnIndex);
            if (batch.getVector(columnIndex) instanceof StringVector strings) {
                if (hasMergedDictionary.test(columnIndex)) {
                    ranks.useCodesAsRanks(strings.getDictionary().getEntryCount());
                } else {
                    ranks.rankEntries(strings.getDictionary(), dictionarySorter);
                }
            }
        }
    }

    private void addKeyFields(ColumnBatch batch, int columnIndex, List<KeyField> fields) {
        ColumnVector vector = batch.getVector(columnIndex);
        int rowCount = batch.getRowCount();
        if (vector.mayHaveNulls()) {
            fields.add(new KeyField.NullFlag(vector.getNulls()));
        }
        switch (vector) {
            case LongVector longs ->
                fields.add(KeyField.Offset.ofSigned(zeroNullRows(vector, longs.getValues(), rowCount), rowCount));
            case Int128Vector decimals -> {
                fields.add(KeyField.Offset.ofSigned(zeroNullRows(vector, decimals.getHighWords(), rowCount), rowCount));
                fields.add(KeyField.Offset.ofUnsigned(zeroNullRows(vector, decimals.getLowWords(), rowCount)));
            }
            case StringVector strings -> {
                StringRanks ranks = stringRanks.get(columnIndex);
                fields.add(new KeyField.Rank(
                        ranks.rankRows(strings, rowCount), BitPacking.getBitWidth(ranks.getRankCount())));
            }
        }
    }

    /// NULL rows must tie, so that later key columns order them.
    private static long[] zeroNullRows(ColumnVector vector, long[] values, int rowCount) {
        if (vector.mayHaveNulls()) {
            boolean[] nulls = vector.getNulls();
            for (int row = 0; row < rowCount; row++) {
                values[row] = nulls[row] ? 0 : values[row];
            }
        }
        return values;
    }

    /// Returns the end of the fields from `firstField` on that fit one word.
    private static int findWordEnd(List<KeyField> fields, int firstField) {
        int end = firstField;
        int freeBits = Long.SIZE;
        while (end < fields.size() && fields.get(end).bitWidth() <= freeBits) {
            freeBits -= fields.get(end++).bitWidth();
        }
        return end;
    }

    /// Fills the free bits of the first word with the leading bits of the next field, which leaves few ties.
    private static List<KeyField> selectFirstWordFields(List<KeyField> fields, int wordEnd) {
        List<KeyField> selected = new ArrayList<>(fields.subList(0, wordEnd));
        if (wordEnd < fields.size() && fields.get(wordEnd) instanceof KeyField.Offset next) {
            int freeBits =
                    Long.SIZE - selected.stream().mapToInt(KeyField::bitWidth).sum();
            if (freeBits > 0) {
                selected.add(next.selectLeadingBits(freeBits));
            }
        }
        return selected;
    }

    private void computeFirstWords(List<KeyField> fields, int batchRowCount) {
        keys = ScratchArrays.ensureLength(keys, batchRowCount);
        Arrays.fill(keys, 0, batchRowCount, 0);
        for (KeyField field : fields) {
            field.appendAllRows(keys, batchRowCount);
        }
    }

    /// Sorts by `keys`, and then by the fields from `nextField` on.
    private void sortRange(List<KeyField> fields, int nextField, long[] keys, int[] rowOrder, int from, int to) {
        radixSorter.sortPairs(keys, rowOrder, from, to);
        int start = from;
        while (nextField < fields.size() && start < to) {
            int end = RadixSorter.findRunEnd(keys, start, to, -1L);
            if (end - start > 1) {
                int wordEnd = findWordEnd(fields, nextField);
                Arrays.fill(keys, start, end, 0);
                for (int field = nextField; field < wordEnd; field++) {
                    fields.get(field).appendTo(keys, rowOrder, start, end);
                }
                sortRange(fields, wordEnd, keys, rowOrder, start, end);
            }
            start = end;
        }
    }
}
