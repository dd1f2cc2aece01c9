package io.cinder.core.batch;

import io.cinder.core.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A reusable set of rows, as one vector per column. Not thread-safe.
public final class ColumnBatch {
    private final List<ColumnVector> vectors;
    private int rowCount;

    public ColumnBatch(List<ColumnVector> vectors, int rowCount) {
        this.vectors = List.copyOf(vectors);
        this.rowCount = rowCount;
    }

    /// Creates an empty batch.
    public static ColumnBatch create(List<DataType> types, int capacity) {
        return new ColumnBatch(
                types.stream().map(type -> ColumnVector.create(type, capacity)).toList(), 0);
    }

    public int getRowCount() {
        return rowCount;
    }

    public void setRowCount(int rowCount) {
        this.rowCount = rowCount;
    }

    public List<ColumnVector> getVectors() {
        return vectors;
    }

    public ColumnVector getVector(int columnIndex) {
        return vectors.get(columnIndex);
    }

    public void ensureCapacity(int totalRowCount) {
        for (ColumnVector vector : vectors) {
            vector.ensureCapacity(totalRowCount);
        }
    }

    /// Keeps the rows at the first `count` of the ascending `rowIndexes`.
    public void retainRows(int[] rowIndexes, int count) {
        for (ColumnVector vector : vectors) {
            vector.retainRows(rowIndexes, count);
        }
        rowCount = count;
    }

    /// Returns for each row the total length in bytes of its strings.
    public long[] sumStringLengthsByRow() {
        long[] lengths = new long[rowCount];
        for (ColumnVector vector : vectors) {
            if (vector instanceof StringVector strings) {
                for (int row = 0; row < lengths.length; row++) {
                    lengths[row] += strings.getStringLength(row);
                }
            }
        }
        return lengths;
    }

    public void clear() {
        vectors.forEach(ColumnVector::clear);
        rowCount = 0;
    }

    /// Like [#clear], but keeps the dictionaries, so that the codes of later rows continue those of the earlier ones.
    public void clearRows() {
        for (ColumnVector vector : vectors) {
            vector.clearRows(rowCount);
        }
        rowCount = 0;
    }

    /// Appends one row of objects. It allocates, so it is not for the load or scan path.
    public void addRow(List<? extends @Nullable Object> values) {
        ensureCapacity(rowCount + 1);
        for (int columnIndex = 0; columnIndex < vectors.size(); columnIndex++) {
            vectors.get(columnIndex).setObject(rowCount, values.get(columnIndex));
        }
        rowCount++;
    }

    /// Returns one row as objects. It allocates, so it is not for the load or scan path.
    public List<@Nullable Object> getRow(int rowIndex) {
        List<@Nullable Object> values = new ArrayList<>(vectors.size());
        for (ColumnVector vector : vectors) {
            values.add(vector.getObject(rowIndex));
        }
        return values;
    }
}
