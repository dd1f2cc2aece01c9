package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// The decoded rows of a merge that are not written yet. Not thread-safe.
final class MergeBuffer {
    private final List<DataType> types;
    private final long[] scratch = PackedIntegers.allocateBlock();
    private final ColumnBatch rows;
    private final ColumnBatch spare;
    private int generation;

    MergeBuffer(List<DataType> types) {
        this.types = types;
        this.rows = ColumnBatch.create(types, 0);
        this.spare = ColumnBatch.create(types, 0);
    }

    List<DataType> getTypes() {
        return types;
    }

    ColumnBatch getRows() {
        return rows;
    }

    long[] getScratch() {
        return scratch;
    }

    /// Returns an empty batch for temporary use.
    ColumnBatch getSpareBatch() {
        spare.clear();
        return spare;
    }

    /// Changes whenever the dictionaries are rebuilt, which invalidates their codes.
    int getGeneration() {
        return generation;
    }

    /// Keeps only `rowIndexes[from..to)`, and only the strings that those rows use.
    void retainRows(int[] rowIndexes, int from, int to) {
        ColumnBatch retained = getSpareBatch();
        copyRows(rows, rowIndexes, from, to, retained);
        rows.clear();
        copyRows(retained, IntStream.range(0, to - from).toArray(), 0, to - from, rows);
        generation++;
    }

    /// Appends the rows `rowIndexes[from..to)` of `source` to `target`.
    static void copyRows(ColumnBatch source, int[] rowIndexes, int from, int to, ColumnBatch target) {
        int offset = target.getRowCount();
        int[] selected = Arrays.copyOfRange(rowIndexes, from, to);
        target.ensureCapacity(offset + selected.length);
        for (int columnIndex = 0; columnIndex < source.getVectors().size(); columnIndex++) {
            copyValues(source.getVector(columnIndex), selected, target.getVector(columnIndex), offset);
        }
        target.setRowCount(offset + selected.length);
    }

    private static void copyValues(ColumnVector source, int[] selected, ColumnVector target, int offset) {
        if (source.mayHaveNulls()) {
            boolean[] nulls = target.getNullsForWrite();
            for (int index = 0; index < selected.length; index++) {
                nulls[offset + index] = source.isNull(selected[index]);
            }
        }
        switch (source) {
            case LongVector longs -> copyWords(longs.getValues(), selected, ((LongVector) target).getValues(), offset);
            case Int128Vector decimals -> {
                copyWords(decimals.getHighWords(), selected, ((Int128Vector) target).getHighWords(), offset);
                copyWords(decimals.getLowWords(), selected, ((Int128Vector) target).getLowWords(), offset);
            }
            case StringVector strings -> {
                StringVector targetStrings = (StringVector) target;
                for (int index = 0; index < selected.length; index++) {
                    targetStrings.getCodes()[offset + index] = strings.getCodes()[selected[index]];
                }
                new CodeMapping(strings.getDictionary())
                        .translateCodes(targetStrings, offset, offset + selected.length);
            }
        }
    }

    private static void copyWords(long[] source, int[] selected, long[] target, int offset) {
        for (int index = 0; index < selected.length; index++) {
            target[offset + index] = source[selected[index]];
        }
    }
}
