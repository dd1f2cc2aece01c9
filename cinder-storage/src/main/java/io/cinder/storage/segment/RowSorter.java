package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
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
    /// @param rowOrder starts with `rowCount` row indexes of `batch`, which are sorted in place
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
        keys = ScratchArrays.ensureLength(keys, rowCount);

        fields.removeIf(field -> field.bitWidth() == 0);
        sortRange(fields, 0, rowOrder, 0, rowCount);
        return new SortedBatch(batch, rowOrder, stringRanks, hasMergedDictionary);
    }

    private void rankStrings(ColumnBatch batch, IntPredicate hasMergedDictionary) {
        for (int columnIndex = 0; columnIndex < batch.getVectors().size(); columnIndex++) {
            if (columnIndex == stringRanks.size()) {
                stringRanks.add(new StringRanks());
            }
            if (batch.getVector(columnIndex) instanceof StringVector strings) {
                if (hasMergedDictionary.test(columnIndex)) {
                    stringRanks
                            .get(columnIndex)
                            .useCodesAsRanks(strings.getDictionary().getEntryCount());
                } else {
                    stringRanks.get(columnIndex).rankEntries(strings.getDictionary(), dictionarySorter);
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

    private void sortRange(List<KeyField> fields, int firstField, int[] rowOrder, int from, int to) {
        Arrays.fill(keys, from, to, 0);
        int nextField = firstField;
        int freeBits = Long.SIZE;
        while (nextField < fields.size() && fields.get(nextField).bitWidth() <= freeBits) {
            KeyField field = fields.get(nextField++);
            field.appendTo(keys, rowOrder, from, to);
            freeBits -= field.bitWidth();
        }
        radixSorter.sortPairs(keys, rowOrder, from, to);
        int start = from;
        while (nextField < fields.size() && start < to) {
            int end = RadixSorter.findRunEnd(keys, start, to, -1L);
            if (end - start > 1) {
                sortRange(fields, nextField, rowOrder, start, end);
            }
            start = end;
        }
    }
}
