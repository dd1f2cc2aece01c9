package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.sql.expression.Vectors;
import java.util.List;

/// A growing copy of rows.
final class RowBuffer implements AutoCloseable {
    /// The arrays and boxed indexes with which an operator sorts or links each row.
    private static final long ROW_OVERHEAD_BYTES = 48;

    private final ColumnBatch rows;
    private final MemoryAccount memory;

    RowBuffer(List<DataType> types, ExecutionContext context) {
        rows = ColumnBatch.create(types, 0);
        memory = context.memory().openChild();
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
        memory.addBytes(ROW_OVERHEAD_BYTES * sourceRows.length);
        for (int column = 0; column < rows.getVectors().size(); column++) {
            appendValues(batch.getVector(column), sourceRows, rows.getVector(column));
        }
        rows.setRowCount(getRowCount() + sourceRows.length);
    }

    @Override
    public void close() {
        memory.close();
    }

    private void appendValues(ColumnVector source, int[] sourceRows, ColumnVector target) {
        int start = getRowCount();
        memory.growVector(target, (long) start + sourceRows.length);
        if (target instanceof StringVector strings) {
            long stringBytes = 0;
            for (int row : sourceRows) {
                stringBytes += source.getStringLength(row);
            }
            memory.growDictionary(strings.getDictionary(), sourceRows.length, stringBytes);
        }
        for (int index = 0; index < sourceRows.length; index++) {
            Vectors.copyValue(source, sourceRows[index], target, start + index);
        }
    }
}
