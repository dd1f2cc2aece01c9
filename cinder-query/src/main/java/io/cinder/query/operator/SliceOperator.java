package io.cinder.query.operator;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.sql.expression.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Returns chosen rows of one large batch as batches of the usual size.
final class SliceOperator implements Operator {
    private final ColumnBatch batch;
    private final int[] rows;
    private int position;

    SliceOperator(ColumnBatch batch) {
        this(batch, Vectors.createRange(0, batch.getRowCount()));
    }

    SliceOperator(ColumnBatch batch, int[] rows) {
        this.batch = batch;
        this.rows = rows;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        if (position == rows.length) {
            return null;
        }
        int start = position;
        position = Math.min(rows.length, start + BATCH_ROW_COUNT);
        return Vectors.gatherRows(batch, Arrays.copyOfRange(rows, start, position));
    }
}
