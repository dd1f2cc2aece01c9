package io.cinder.sql.statement;

import org.jspecify.annotations.Nullable;

/// A statement that lists metadata. A null `databaseName` means the session's current database.
public sealed interface ShowStatement {
    RowFilter filter();

    record Databases(RowFilter filter) implements ShowStatement {}

    record Tables(boolean full, @Nullable String databaseName, RowFilter filter) implements ShowStatement {}

    record TableStatus(@Nullable String databaseName, RowFilter filter) implements ShowStatement {}

    /// @param table null for the tables of the current database, or for all tables if the session has none
    record Data(@Nullable QualifiedName table, RowFilter filter) implements ShowStatement {}

    /// Also `DESCRIBE`.
    record Columns(boolean full, QualifiedName table, RowFilter filter) implements ShowStatement {}

    record Indexes(QualifiedName table, RowFilter filter) implements ShowStatement {}

    record CreateTable(QualifiedName table, RowFilter filter) implements ShowStatement {}

    record Partitions(QualifiedName table, RowFilter filter) implements ShowStatement {}

    record Tablets(QualifiedName table, RowFilter filter) implements ShowStatement {}

    record ColumnChanges(@Nullable String databaseName, RowFilter filter) implements ShowStatement {}

    record Engines(RowFilter filter) implements ShowStatement {}

    record CharacterSets(RowFilter filter) implements ShowStatement {}

    record Collations(RowFilter filter) implements ShowStatement {}

    record Backends(RowFilter filter) implements ShowStatement {}
}
