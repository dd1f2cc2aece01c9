package io.cinder.sql.statement;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A statement that changes the catalog or removes partitions. `force` bypasses the recycle bin, and aborts prepared
/// transactions.
public sealed interface DdlStatement {
    record CreateDatabase(String name, boolean ifNotExists) implements DdlStatement {}

    record DropDatabase(String name, boolean ifExists, boolean force) implements DdlStatement {}

    /// @param properties as written, with lower-case keys
    /// @param comments by the keys of [TableComments]
    record CreateTable(
            QualifiedName table,
            boolean ifNotExists,
            TableSchema schema,
            Map<String, String> properties,
            Map<String, String> comments,
            List<String> ignoredHints)
            implements DdlStatement {}

    record CreateTableLike(QualifiedName table, boolean ifNotExists, QualifiedName source) implements DdlStatement {}

    record AlterColumns(QualifiedName table, List<ColumnChange> changes) implements DdlStatement {}

    record SetProperties(QualifiedName table, Map<String, String> properties) implements DdlStatement {}

    /// @param swaps whether the table exchanges names with another
    record RenameTable(
            QualifiedName table,
            QualifiedName newName,
            boolean swaps,
            @Nullable LabelClause labels) implements DdlStatement {}

    /// @param hashColumnNames empty for `RANDOM`
    record SetBucketCount(QualifiedName table, List<String> hashColumnNames, int bucketCount) implements DdlStatement {}

    sealed interface ColumnChange {}

    record AddColumn(Column column, @Nullable String comment, boolean ifNotExists) implements ColumnChange {}

    record ModifyColumn(
            Column column, boolean hasAttributes, @Nullable String comment) implements ColumnChange {}

    record RenameColumn(String name, String newName) implements ColumnChange {}

    record DropColumn(String name, boolean ifExists) implements ColumnChange {}

    record DropTable(QualifiedName table, boolean ifExists, boolean force) implements DdlStatement {}

    /// @param partitionNames empty for the whole table
    record TruncateTable(QualifiedName table, List<String> partitionNames, boolean force) implements DdlStatement {}

    record DropPartition(QualifiedName table, String partitionName, boolean ifExists, boolean force)
            implements DdlStatement {}
}
