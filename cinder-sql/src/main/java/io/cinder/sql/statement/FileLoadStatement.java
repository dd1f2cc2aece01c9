package io.cinder.sql.statement;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The statements that start, list and cancel file loads.
public sealed interface FileLoadStatement {
    /// @param label qualified by its database
    record LoadLabel(
            QualifiedName label,
            List<DataDescription> descriptions,
            Map<String, String> sourceProperties,
            Map<String, String> properties)
            implements FileLoadStatement {}

    /// @param options its other clauses, under the names of a push's options
    record DataDescription(
            List<String> patterns, String tableName, List<String> partitionNames, Map<String, String> options) {}

    record ShowLoad(@Nullable String databaseName, RowFilter filter) implements FileLoadStatement {}

    /// @param filter selects among the rows of `SHOW LOAD`
    record CancelLoad(@Nullable String databaseName, RowFilter filter) implements FileLoadStatement {}
}
