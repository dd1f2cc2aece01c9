package io.cinder.coordinator.ddl;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.KeyTableRules;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.PartitionLiveNumber;
import io.cinder.protocol.metadata.PartitionTtl;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TableDefinition;

/// The limits of the catalog. They are constants, because every coordinator must refuse the same commands.
public final class CatalogLimits {
    /// Every node caches the whole catalog, and reads it again after each change.
    private static final int MAX_OBJECT_COUNT = 10_000;

    private static final int MAX_NAME_LENGTH = 256;

    private static final int MAX_REPLICA_COUNT = 9;

    private CatalogLimits() {}

    public static void checkNewDatabase(Catalog catalog, String name) {
        checkRange("The length of a database name", name.length(), MAX_NAME_LENGTH);
        checkObjectCount(catalog, 1);
    }

    public static void checkNewTable(Catalog catalog, TableDefinition definition) {
        checkDefinition(definition);
        checkObjectCount(catalog, 1);
    }

    static void checkDefinition(TableDefinition definition) {
        checkRange("The length of a table name", definition.name().length(), MAX_NAME_LENGTH);
        checkRange("BUCKETS", definition.schema().bucketCount(), Stripes.MAX_TABLET_COUNT);
        checkRange("replication_num", definition.replicaCount(), MAX_REPLICA_COUNT);
        KeyTableRules.checkSchema(definition.schema());
        var _ = definition.findLabelRetention();
        var _ = PartitionTtl.findIn(definition);
        var _ = PartitionLiveNumber.findIn(definition);
    }

    static void checkNewView(Catalog catalog, String name) {
        checkRange("The length of a view name", name.length(), MAX_NAME_LENGTH);
        checkObjectCount(catalog, 1);
    }

    static void checkNameUnused(Catalog catalog, String databaseName, String tableName) {
        if (catalog.containsTableOrView(databaseName, tableName)) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS,
                    "Table '%s.%s' already exists; choose another name".formatted(databaseName, tableName));
        }
    }

    private static void checkRange(String name, int value, int max) {
        if (value < 1 || value > max) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "%s must be from 1 to %d, but is %d".formatted(name, max, value));
        }
    }

    static void checkObjectCount(Catalog catalog, int addedCount) {
        if (catalog.databases().size()
                        + catalog.tables().size()
                        + catalog.views().size()
                        + addedCount
                > MAX_OBJECT_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The catalog already has the maximum of %d databases, tables and views"
                            .formatted(MAX_OBJECT_COUNT));
        }
    }
}
