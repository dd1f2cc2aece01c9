package io.cinder.protocol.metadata;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.TableSchema;

/// A table, without its partitions.
public record TableDescriptor(TableId id, DatabaseId databaseId, TableDefinition definition) {
    public String getName() {
        return definition.name();
    }

    public TableSchema getSchema() {
        return definition.schema();
    }
}
