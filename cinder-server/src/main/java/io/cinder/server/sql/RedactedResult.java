package io.cinder.server.sql;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.query.QueryResult;
import io.cinder.query.QueryUsage;
import io.cinder.query.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The result of a query with a table that its user may read only through a view. The user's conditions can run before
/// those of the view, so an error must not quote the value that caused it.
record RedactedResult(QueryResult result) implements QueryResult {
    @Override
    public List<ResultColumn> getColumns() {
        return result.getColumns();
    }

    @Override
    public long getSnapshotIndex() {
        return result.getSnapshotIndex();
    }

    @Override
    public QueryUsage getUsage() {
        return result.getUsage();
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        try {
            return result.readBatch();
        } catch (RuntimeException thrown) {
            CinderException failure = CinderException.from(thrown);
            throw new CinderException(failure.getCode(), failure.getLogMessage(), failure);
        }
    }

    @Override
    public void close() {
        result.close();
    }
}
