package io.cinder.server.sql;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.QueryResult;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/// The rows of a query, as objects or as text. Not thread-safe.
public final class QueryRows implements Iterator<List<@Nullable Object>> {
    /// The text of this many values is formatted column by column, and then still in the CPU cache.
    private static final int SLICE_VALUE_COUNT = 4096;

    private final QueryResult result;
    private long remainingRowCount;
    private @Nullable ColumnBatch batch;
    private int rowIndex;

    @FunctionalInterface
    public interface RowWriter {
        void writeRow(ColumnText[] columns, int index) throws IOException;
    }

    /// Reads the first batch, so that most errors precede the response.
    QueryRows(QueryResult result, long maxRowCount) {
        this.result = result;
        this.remainingRowCount = maxRowCount;
        this.batch = maxRowCount == 0 ? null : result.readBatch();
    }

    @Override
    public boolean hasNext() {
        while (remainingRowCount != 0 && batch != null && rowIndex == batch.getRowCount()) {
            batch = result.readBatch();
            rowIndex = 0;
        }
        return remainingRowCount != 0 && batch != null;
    }

    @Override
    public List<@Nullable Object> next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        remainingRowCount--;
        return requireNonNull(batch).getRow(rowIndex++);
    }

    /// Unlike [#next], this allocates no object per value.
    public void writeRemainingRows(RowWriter writer) throws IOException {
        ColumnText[] columns =
                result.getColumns().stream().map(_ -> new ColumnText()).toArray(ColumnText[]::new);
        while (hasNext()) {
            ColumnBatch rows = requireNonNull(batch);
            int rowCount = Math.min(rows.getRowCount() - rowIndex, Math.ceilDiv(SLICE_VALUE_COUNT, columns.length));
            for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
                columns[columnIndex].formatRows(rows.getVector(columnIndex), rowIndex, rowCount);
            }
            for (int index = 0; index < rowCount && remainingRowCount != 0; index++, remainingRowCount--) {
                writer.writeRow(columns, index);
            }
            rowIndex += rowCount;
        }
    }
}
