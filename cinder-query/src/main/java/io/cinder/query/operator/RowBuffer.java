package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.DataType;
import io.cinder.sql.expression.Vectors;
import java.util.List;

/// A growing copy of rows.
final class RowBuffer {
    /// The arrays and boxed indexes with which an operator sorts or links each row.
    private static final long ROW_OVERHEAD_BYTES = 32;

    private final ColumnBatch rows;

    RowBuffer(List<DataType> types) {
        rows = ColumnBatch.create(types, 0);
    }

    ColumnBatch getRows() {
        return rows;
    }

    int getRowCount() {
        return rows.getRowCount();
    }

    void appendBatch(ColumnBatch batch) {
        appendRows(batch, Vectors.createRange(0, batch.getRowCount()));
    }

    void appendRows(ColumnBatch batch, int[] sourceRows) {
        int start = rows.getRowCount();
        rows.ensureCapacity(start + sourceRows.length);
        for (int column = 0; column < rows.getVectors().size(); column++) {
            ColumnVector source = batch.getVector(column);
            ColumnVector target = rows.getVector(column);
            for (int index = 0; index < sourceRows.length; index++) {
                Vectors.copyValue(source, sourceRows[index], target, start + index);
            }
        }
        rows.setRowCount(start + sourceRows.length);
    }

    long getSizeBytes() {
        return ROW_OVERHEAD_BYTES * getRowCount()
                + rows.getVectors().stream().mapToLong(Vectors::getSizeBytes).sum();
    }
}
