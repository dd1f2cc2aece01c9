package io.cinder.core.schema;

import java.util.List;

/// A named query.
///
/// @param definer the user whose privileges apply to the tables of `sql`
/// @param defaultDatabase the database of the unqualified table names in `sql`
public record ViewDefinition(
        String name, String definer, String defaultDatabase, String sql, List<ViewColumn> columns, String comment) {
    /// @param sourceName its name in the result of the query, which gains columns if the table of a `*` does
    /// @param type the type when the view was created
    public record ViewColumn(String name, String sourceName, DataType type, boolean nullable) {}

    public ViewDefinition withDefaultDatabase(String databaseName) {
        return new ViewDefinition(name, definer, databaseName, sql, columns, comment);
    }
}
