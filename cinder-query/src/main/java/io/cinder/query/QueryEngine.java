package io.cinder.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// Runs `SELECT`, `WITH` and `EXPLAIN` statements. Thread-safe. Calls block, so the event loop must not make them.
public interface QueryEngine {
    /// Takes one snapshot of all tables in `sql` and starts the query. The caller closes the result.
    ///
    /// @param parameters one value per `?`, as an object that [io.cinder.core.schema.Values] lists
    QueryResult executeQuery(String sql, List<? extends @Nullable Object> parameters, QuerySession session);

    void registerSystemTable(SystemTable table);
}
