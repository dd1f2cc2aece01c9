package io.cinder.server.sql;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.query.DivisibleResult;
import io.cinder.query.QueryResult;
import io.cinder.query.QueryUsage;
import io.cinder.query.ResultColumn;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.sql.expression.RoundingGuard;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The result of a query with a table that its user may read only through a view. The expressions of the view can fail
/// for the values that it excludes, so an error must not quote them.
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
    public List<TableId> listViewIds() {
        return result.listViewIds();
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
            // No expression causes these.
            if (failure.getCode().isRetryable() || failure.getCode() == ErrorCode.QUERY_CANCELLED) {
                throw failure;
            }
            String message = String.valueOf(failure.getMessage()).contains(RoundingGuard.VIEW_COLUMN_CAUSE)
                    ? RoundingGuard.VIEW_COLUMN_CAUSE
                    : "(message omitted, because it can quote values that a view excludes)";
            throw new CinderException(failure.getCode(), message, failure);
        }
    }

    /// The errors of other nodes would not be redacted.
    @Override
    public Optional<DivisibleResult> divideResult() {
        return Optional.empty();
    }

    @Override
    public MemoryAccount openMemoryAccount() {
        return result.openMemoryAccount();
    }

    @Override
    public void close() {
        result.close();
    }
}
