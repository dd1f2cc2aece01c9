package io.cinder.query;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A table whose rows the receiving node produces for each query. Thread-safe.
public interface SystemTable {
    String getDatabaseName();

    String getName();

    List<ResultColumn> getColumns();

    /// Returns the rows as objects that [io.cinder.core.schema.Values] lists. It and the iterator may block. The
    /// engine reads only the values that the query needs.
    ///
    /// @param equalityFilters the query's `column = value` conditions, by declared column name. They are hints: the
    ///     engine applies them again
    Iterator<List<@Nullable Object>> readRows(QuerySession session, Map<String, Object> equalityFilters);
}
