package io.cinder.query.scan;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.query.operator.Operator;
import io.cinder.storage.segment.RowBitmap;

/// Removes the superseded rows of a key table from a batch, by moving its last rows to their indexes. So the cost
/// follows the hidden rows and not the remaining ones, whose order changes. One thread at a time.
final class HiddenRowRemover {
    private final int[] targetRows = new int[Operator.BATCH_ROW_COUNT];
    private final int[] sourceRows = new int[Operator.BATCH_ROW_COUNT];

    /// @param batch has all rows of the row group from `firstRow` on
    void removeRows(ColumnBatch batch, RowBitmap bitmap, int firstRow) {
        int rowCount = batch.getRowCount();
        int keptCount = rowCount - bitmap.countHiddenRows(firstRow, firstRow + rowCount);
        batch.setRowCount(keptCount);
        if (keptCount == rowCount || batch.getVectors().isEmpty()) {
            return;
        }
        int moveCount = bitmap.listRows(/* isHidden= */ true, firstRow, 0, keptCount, targetRows);
        bitmap.listRows(/* isHidden= */ false, firstRow, keptCount, rowCount, sourceRows);
        for (ColumnVector vector : batch.getVectors()) {
            switch (vector) {
                case LongVector longs -> moveValues(longs.getValues(), moveCount);
                case Int128Vector decimals -> {
                    moveValues(decimals.getHighWords(), moveCount);
                    moveValues(decimals.getLowWords(), moveCount);
                }
                case StringVector strings -> moveValues(strings.getCodes(), moveCount);
            }
            if (vector.mayHaveNulls()) {
                moveValues(vector.getNulls(), moveCount);
                vector.clearNulls(keptCount, rowCount);
            }
        }
    }

    private void moveValues(long[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[targetRows[index]] = values[sourceRows[index]];
        }
    }

    private void moveValues(int[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[targetRows[index]] = values[sourceRows[index]];
        }
    }

    private void moveValues(boolean[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[targetRows[index]] = values[sourceRows[index]];
        }
    }
}
