package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/// Computes the order of a batch's rows without moving them. Holds scratch memory; not thread-safe.
///
/// The key columns are packed into as few 64-bit words as their value ranges allow, usually one. A further word is
/// computed only for rows that tie on the preceding ones.
final class RowSorter {
    private final RadixSorter radixSorter = new RadixSorter();
    private final DictionarySorter dictionarySorter = new DictionarySorter(radixSorter);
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
        sortByFields(fields, batch.getRowCount(), rowOrder, rowCount);
        return new SortedBatch(batch, rowOrder, stringRanks, hasMergedDictionary);
    }

    /// Like the method for a batch, for all of `rows`.
    SortedPackedRows sortRows(TableSchema schema, PackedRows rows, List<KeyField> leadingFields, int[] rowOrder) {
        for (int columnIndex = 0; columnIndex < rows.getColumns().size(); columnIndex++) {
            StringRanks ranks = getStringRanks(columnIndex);
            StringDictionary dictionary = rows.getColumns().get(columnIndex).dictionary;
            if (dictionary != null) {
                ranks.rankEntries(dictionary, dictionarySorter);
            }
        }
        List<KeyField> fields = new ArrayList<>(leadingFields);
        for (int columnId : schema.sortColumnIds()) {
            addKeyFields(rows, schema.getColumnIndex(columnId), fields);
        }
        sortByFields(fields, rows.getRowCount(), rowOrder, rows.getRowCount());
        return new SortedPackedRows(rows, rowOrder, stringRanks);
    }

    private void sortByFields(List<KeyField> fields, int batchRowCount, int[] rowOrder, int rowCount) {
        fields.removeIf(field -> field.bitWidth() == 0);
        int wordEnd = findWordEnd(fields, 0);
        computeFirstWords(selectFirstWordFields(fields, wordEnd), batchRowCount, rowOrder, rowCount);
        sortRange(fields, wordEnd, rowOrder, 0, rowCount);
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
        if (column.dictionary != null) {
            StringRanks ranks = stringRanks.get(columnIndex);
            fields.add(new KeyField.Rank(
                    ranks.rankRows(words.getWords(column.values), column.values, rows.getRowCount()),
                    BitPacking.getBitWidth(ranks.getRankCount())));
            return;
        }
        fields.add(KeyField.Offset.ofField(words.getWords(column.values), column.values));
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

    private void computeFirstWords(List<KeyField> fields, int batchRowCount, int[] rows, int rowCount) {
        keys = ScratchArrays.ensureLength(keys, batchRowCount);
        Arrays.fill(keys, 0, batchRowCount, 0);
        for (KeyField field : fields) {
            field.appendAllRows(keys, batchRowCount);
        }
        if (rowCount < batchRowCount) {
            for (int index = 0; index < rowCount; index++) {
                keys[index] = keys[rows[index]];
            }
        }
    }

    /// Sorts by `keys`, and then by the fields from `nextField` on.
    private void sortRange(List<KeyField> fields, int nextField, int[] rowOrder, int from, int to) {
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
                sortRange(fields, wordEnd, rowOrder, start, end);
            }
            start = end;
        }
    }
}
