package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import io.cinder.storage.segment.PackedRows.PackedColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// [PackedRows] with their sort order. Not thread-safe.
final class SortedPackedRows implements SortedRows {
    private final PackedRows rows;
    private final int[] rowOrder;
    private final List<StringRanks> stringRanks;
    private final Map<Integer, StringVector> loadedStrings = new HashMap<>();

    SortedPackedRows(PackedRows rows, int[] rowOrder, List<StringRanks> stringRanks) {
        this.rows = rows;
        this.rowOrder = rowOrder;
        this.stringRanks = stringRanks;
    }

    @Override
    public int[] rowOrder() {
        return rowOrder;
    }

    @Override
    public List<StringRanks> stringRanks() {
        return stringRanks;
    }

    @Override
    public IntPredicate hasMergedDictionary() {
        return _ -> false;
    }

    @Override
    public int getRowCount() {
        return rows.getRowCount();
    }

    @Override
    public int getColumnCount() {
        return rows.getColumns().size();
    }

    @Override
    public DataType getType(int columnIndex) {
        return getColumn(columnIndex).type;
    }

    @Override
    public @Nullable StringDictionary getDictionary(int columnIndex) {
        return getColumn(columnIndex).dictionary;
    }

    @Override
    public StringVector loadStrings(int columnIndex) {
        return loadedStrings.computeIfAbsent(columnIndex, _ -> unpackStrings(getColumn(columnIndex)));
    }

    @Override
    public byte @Nullable [] encodeSortValue(int columnIndex, int position) {
        PackedColumn column = getColumn(columnIndex);
        if (readValue(column.nulls, position) != 0) {
            return null;
        }
        ColumnVector vector = ColumnVector.create(column.type, 1);
        long value = readValue(column.values, position);
        switch (vector) {
            case LongVector longs -> longs.getValues()[0] = value;
            case Int128Vector decimals -> {
                decimals.getHighWords()[0] = value;
                decimals.getLowWords()[0] = readValue(column.lowWords, position);
            }
            case StringVector strings -> {
                strings.shareDictionary(requireNonNull(column.dictionary));
                strings.getCodes()[0] = (int) value;
            }
        }
        return SortKey.encodeValue(vector, 0);
    }

    /// Decodes a column in sorted order into an empty vector, which then shares its dictionary.
    void unpackColumn(int columnIndex, ColumnVector target) {
        PackedColumn column = getColumn(columnIndex);
        int rowCount = getRowCount();
        target.ensureCapacity(rowCount + PackingKernels.PADDING_COUNT);
        long[] words = getSortedWords(column.values);
        switch (target) {
            case LongVector longs -> PackingKernels.extractField(words, 0, rowCount, column.values, longs.getValues());
            case Int128Vector decimals -> {
                PackingKernels.extractField(words, 0, rowCount, column.values, decimals.getHighWords());
                PackingKernels.extractField(
                        getSortedWords(column.lowWords), 0, rowCount, column.lowWords, decimals.getLowWords());
            }
            case StringVector strings -> {
                strings.shareDictionary(requireNonNull(column.dictionary));
                PackingKernels.extractOffsets(words, 0, rowCount, column.values, strings.getCodes());
            }
        }
        if (column.mayHaveNulls()) {
            unpackNulls(getSortedWords(column.nulls), column.nulls, target);
        }
    }

    PackedColumn getColumn(int columnIndex) {
        return rows.getColumns().get(columnIndex);
    }

    /// Returns the words that hold `field`, by position.
    long[] getSortedWords(PackedField field) {
        return rows.getWords().reorderWords(field, rowOrder);
    }

    private long readValue(PackedField field, int position) {
        return field.decodeValue(getSortedWords(field)[position]);
    }

    private StringVector unpackStrings(PackedColumn column) {
        var strings = new StringVector(column.type, getRowCount());
        strings.shareDictionary(requireNonNull(column.dictionary));
        long[] words = rows.getWords().getWords(column.values);
        int[] codes = strings.getCodes();
        for (int row = 0; row < codes.length; row++) {
            codes[row] = (int) column.values.decodeValue(words[row]);
        }
        if (column.mayHaveNulls()) {
            unpackNulls(rows.getWords().getWords(column.nulls), column.nulls, strings);
        }
        return strings;
    }

    private void unpackNulls(long[] words, PackedField field, ColumnVector target) {
        boolean[] nulls = target.getNullsForWrite();
        int shift = field.getShift();
        for (int row = 0; row < getRowCount(); row++) {
            nulls[row] = ((words[row] >>> shift) & 1) != 0;
        }
    }
}
