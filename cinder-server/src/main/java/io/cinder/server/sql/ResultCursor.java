package io.cinder.server.sql;

import io.cinder.core.error.CinderException;
import io.cinder.query.ResultColumn;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A result that stays open while its session runs other statements. The timeout of its statement still applies. Only
/// the session's thread uses it.
public final class ResultCursor implements AutoCloseable {
    private final StatementContext context;
    private final StatementResult.Rows result;
    private final Runnable cleanupAction;

    /// Takes over the `result` of the running statement of `session`, from within its [StatementService.ResultWriter].
    public ResultCursor(Session session, StatementResult.Rows result) {
        this.context = session.findRunningStatement().orElseThrow();
        this.result = result;
        this.cleanupAction = context.takeCleanupActions();
    }

    public List<ResultColumn> getColumns() {
        return result.columns();
    }

    public boolean isExpired() {
        return context.isCancelled() || context.getRemainingTime().isZero();
    }

    /// Returns the next row, or nothing after the last. `KILL QUERY` cancels a call that blocks.
    public Optional<List<@Nullable Object>> readRow() {
        context.getSession().setRunningStatement(context);
        try {
            return result.rows().hasNext() ? Optional.of(result.rows().next()) : Optional.empty();
        } catch (RuntimeException failure) {
            throw CinderException.from(failure);
        } finally {
            context.getSession().setRunningStatement(null);
        }
    }

    @Override
    public void close() {
        cleanupAction.run();
    }
}
