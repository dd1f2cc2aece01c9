package io.cinder.format.parquet;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.Column;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// Converts the values of one top-level field of a row group into vectors. Not thread-safe.
interface FieldReader {
    /// Receives the rows whose value does not fit.
    interface RejectionHandler {
        void rejectValue(int row, Column column, @Nullable Object value, String cause);
    }

    void startBatch(ColumnVector emptyVector, int maxRowCount);

    /// Returns the number of rows that are in memory, after reading more if there are none.
    int prepareRows() throws IOException;

    /// Returns an upper bound on the strings of the next `rowCount` rows, which [#prepareRows] must cover.
    long getMaxStringBytes(int rowCount);

    /// Converts at most [PhysicalValues#MAX_VALUE_COUNT] rows, which [#prepareRows] must cover.
    void readRows(ColumnVector vector, int firstRow, int endRow, RejectionHandler handler);

    static void writeNull(Column column, ColumnVector vector, int row, RejectionHandler handler) {
        if (column.nullable()) {
            vector.setNull(row);
        } else {
            handler.rejectValue(row, column, null, "the value is NULL, but the column is NOT NULL");
        }
    }
}
