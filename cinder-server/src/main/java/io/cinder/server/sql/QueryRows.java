package io.cinder.server.sql;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.QueryResult;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/// The rows of a query, as objects or as positions in its batches. Not thread-safe.
public final class QueryRows implements Iterator<List<@Nullable Object>> {
    private final QueryResult result;
    private long remainingRowCount;
    private @Nullable ColumnBatch batch;
    private int rowIndex;

    @FunctionalInterface
    public interface RowWriter {
        void writeRow(ColumnBatch batch, int rowIndex) throws IOException;
    }

    /// Reads the first batch, so that most errors precede the response.
    QueryRows(QueryResult result, long maxRowCount) {
        this.result = result;
        this.remainingRowCount = maxRowCount;
        this.batch = result.readBatch();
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
        for (; hasNext(); remainingRowCount--) {
            writer.writeRow(requireNonNull(batch), rowIndex++);
        }
    }
}
