package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.Column;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// `ALTER TABLE ... ADD`, `DROP`, `RENAME` and `MODIFY COLUMN`. The changes apply in order, and all or none of them.
@TypeId(710)
public record AlterColumns(UUID requestId, TableId tableId, List<Change> changes) implements DdlCommand {
    public sealed interface Change {}

    /// @param column the coordinator replaces its ID
    @TypeId(1)
    public record Add(Column column, @Nullable String comment, boolean ifNotExists) implements Change {
        public Add(Column column, @Nullable String comment) {
            this(column, comment, /* ifNotExists= */ false);
        }
    }

    @TypeId(2)
    public record Drop(String columnName, boolean ifExists) implements Change {
        public Drop(String columnName) {
            this(columnName, /* ifExists= */ false);
        }
    }

    /// @param column the coordinator ignores its ID
    /// @param hasAttributes whether the statement gives a nullability or a default. Only `NOT NULL` can go.
    @TypeId(3)
    public record Widen(
            Column column, boolean hasAttributes, @Nullable String comment) implements Change {}

    /// Needs `Feature.COLUMN_CHANGES`.
    @TypeId(4)
    public record Rename(String columnName, String newName) implements Change {}
}
