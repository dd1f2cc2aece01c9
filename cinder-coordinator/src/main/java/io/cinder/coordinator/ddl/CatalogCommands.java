package io.cinder.coordinator.ddl;

import com.google.common.collect.ImmutableMap;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.label.TableSuccessions;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.coordinator.transaction.TwoPhaseConflicts;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.DropCause;
import io.cinder.protocol.ddl.DropDatabase;
import io.cinder.protocol.ddl.DropPartition;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.ddl.RenameTable;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.rpc.Empty;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Applies DDL. Each command validates everything before its first change.
public final class CatalogCommands {
    /// Drops a partition that has outlived its table's `partition_ttl`.
    @TypeId(505)
    record ExpirePartition(TableId tableId, long partitionKey) implements Command<Empty> {}

    /// Drops a [StagingTable] that has outlived its statement.
    @TypeId(764)
    record DropStagingTable(TableId tableId) implements Command<Empty> {}

    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final RecycleBin recycleBin;
    private final PartitionAllocator allocator;
    private final TwoPhaseConflicts conflicts;
    private final TableSuccessions successions;

    public CatalogCommands(
            CatalogState catalog,
            TabletDirectory tablets,
            RecycleBin recycleBin,
            PartitionAllocator allocator,
            TwoPhaseConflicts conflicts,
            TableSuccessions successions) {
        this.successions = successions;
        this.catalog = catalog;
        this.tablets = tablets;
        this.recycleBin = recycleBin;
        this.allocator = allocator;
        this.conflicts = conflicts;
    }

    public void registerHandlers(HandlerRegistry handlers) {
        new DefinitionLimits(catalog).registerPreconditions(handlers);
        handlers.addPrecondition(
                TruncateTable.class,
                command -> checkTableId(command.databaseName(), command.tableName(), command.tableId()));
        handlers.addPrecondition(
                DropPartition.class,
                command -> checkTableId(command.databaseName(), command.tableName(), command.tableId()));
        handlers.addDdlCommand(CreateDatabase.class, this::createDatabase);
        handlers.addDdlCommand(DropDatabase.class, this::dropDatabase);
        handlers.addDdlCommand(CreateTable.class, this::createTable);
        handlers.addDdlCommand(DropTable.class, this::dropTable);
        handlers.addDdlCommand(RenameTable.class, this::renameTable);
        handlers.addDdlCommand(TruncateTable.class, this::truncateTable);
        handlers.addDdlCommand(DropPartition.class, this::dropPartition);
        handlers.addInternalCommand(
                DropStagingTable.class,
                command -> catalog.findTable(command.tableId())
                        .filter(table ->
                                PartitionExpirer.findStagingTimeout(table).isPresent())
                        .ifPresent(table -> dropTable(table, /* force= */ true)));
        handlers.addInternalCommand(
                ExpirePartition.class,
                command -> catalog.findTable(command.tableId())
                        .flatMap(table -> table.findPartition(command.partitionKey()))
                        .filter(partition -> conflicts
                                .findPreparedConflict(List.of(partition))
                                .isEmpty())
                        .ifPresent(partition ->
                                recycleBin.dropPartition(partition, DropCause.PARTITION_TTL, /* force= */ false)));
    }

    private void createDatabase(CreateDatabase command) {
        if (catalog.getCatalog().findDatabase(command.name()).isEmpty()) {
            CatalogLimits.checkNewDatabase(catalog.getCatalog(), command.name());
            catalog.addDatabase(command.name());
        } else if (!command.ifNotExists()) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS, "Database '%s' already exists".formatted(command.name()));
        }
    }

    private void dropDatabase(DropDatabase command) {
        if (command.ifExists()
                && catalog.getCatalog().findDatabase(command.name()).isEmpty()) {
            return;
        }
        DatabaseId databaseId = getDatabaseId(command.name());
        List<TableState> tables = catalog.streamTables()
                .filter(table -> table.getDescriptor().databaseId().equals(databaseId))
                .toList();
        conflicts.releaseTables(tables, command.force());
        recycleBin.dropDatabase(catalog.getCatalog().getDatabase(command.name()), tables, command.force());
    }

    private void createTable(CreateTable command) {
        DatabaseId databaseId = getDatabaseId(command.databaseName());
        TableDefinition definition = selectLayout(command.definition());
        if (catalog.getCatalog().containsTableOrView(command.databaseName(), definition.name())) {
            if (command.ifNotExists()) {
                return;
            }
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS,
                    "Table '%s.%s' already exists".formatted(command.databaseName(), definition.name()));
        }
        CatalogLimits.checkNewTable(catalog.getCatalog(), definition);
        allocator.checkCapacity(definition, 1);
        TableState table = catalog.addTable(databaseId, catalog.recordCreatedColumnOrder(databaseId, definition));
        if (definition.schema().partitioning() == null) {
            allocator.createPartition(table, Partitioning.DEFAULT_PARTITION_KEY);
        }
    }

    private TableDefinition selectLayout(TableDefinition requested) {
        int featureLevel = catalog.getCatalog().featureLevel();
        return featureLevel >= FeatureLevel.LEVEL_2 ? requested.shareTablets() : requested;
    }

    private void dropTable(DropTable command) {
        if (!command.ifExists()
                || findTable(command.databaseName(), command.tableName()).isPresent()) {
            dropTable(getTable(command.databaseName(), command.tableName()), command.force());
        }
    }

    private void dropTable(TableState table, boolean force) {
        conflicts.releaseTables(List.of(table), force);
        recycleBin.dropTable(table, DropCause.DROP_TABLE, force);
    }

    private void renameTable(RenameTable command) {
        FeatureLevel.checkEnabled(catalog.getCatalog().featureLevel(), FeatureLevel.LEVEL_2, "ALTER TABLE RENAME");
        TableState table = getTable(command.databaseName(), command.tableName());
        if (command.swaps()) {
            TableState other = getTable(command.databaseName(), command.newName());
            if (other.equals(table)) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Cannot swap table '%s' with itself".formatted(command.tableName()));
            }
            if (PartitionExpirer.findStagingTimeout(table).isPresent()) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Cannot swap table '%s', because the table with that name expires"
                                .formatted(command.tableName()));
            }
            Map<TableState, String> names = ImmutableMap.of(
                    table,
                    other.getDescriptor().getName(),
                    other,
                    table.getDescriptor().getName());
            successions.runRename(
                    names,
                    command.labels(),
                    () -> new ViewCommands(catalog)
                            .runColumnChange(
                                    List.of(table.getDescriptor(), other.getDescriptor()),
                                    () -> catalog.setTableNames(names)));
            return;
        }
        if (!command.newName().equalsIgnoreCase(command.tableName())) {
            CatalogLimits.checkNameUnused(catalog.getCatalog(), command.databaseName(), command.newName());
        }
        Map<TableState, String> names = Map.of(table, command.newName());
        successions.runRename(names, command.labels(), () -> catalog.setTableNames(names));
    }

    private void truncateTable(TruncateTable command) {
        TableState table = getTable(command.databaseName(), command.tableName());
        List<PartitionState> partitions = command.partitionKeys().isEmpty()
                ? table.copyPartitions()
                : command.partitionKeys().stream()
                        .distinct()
                        .map(key -> getPartition(table, key))
                        .toList();
        TableDefinition definition = table.getDescriptor().definition();
        boolean isLarge =
                Feature.BOUNDED_COMMANDS.isEnabled(catalog.getCatalog().featureLevel())
                        && (long) partitions.size() * definition.schema().bucketCount() > Stripes.MAX_TABLET_COUNT;
        if (!isLarge) {
            allocator.checkCapacity(definition, partitions.size());
        }
        conflicts.checkPartitionsDroppable(partitions, command.force());
        // Placing so many tablets would stall all commits, and loads create the partitions that they need.
        boolean createsSuccessors = !isLarge && (command.force() || !omitsSuccessors(definition, partitions.size()));
        for (PartitionState partition : partitions) {
            recycleBin.dropPartition(partition, DropCause.TRUNCATE, command.force());
            if (createsSuccessors) {
                allocator.createPartition(table, partition.getKey());
            }
        }
    }

    /// Empty partitions must not evict rows from the recycle bin. Loads create those that they need.
    private boolean omitsSuccessors(TableDefinition table, int partitionCount) {
        return catalog.getCatalog().featureLevel() >= FeatureLevel.LEVEL_3
                && table.schema().partitioning() != null
                && tablets.getReplicaCount()
                                + (long) partitionCount * table.schema().bucketCount() * table.replicaCount()
                        > RecycleBinLimits.MAX_CLUSTER_REPLICA_COUNT;
    }

    private void dropPartition(DropPartition command) {
        TableState table = getTable(command.databaseName(), command.tableName());
        if (table.getDescriptor().getSchema().partitioning() == null) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Table '%s.%s' is not partitioned; use TRUNCATE TABLE to remove its rows"
                            .formatted(command.databaseName(), command.tableName()));
        }
        if (!command.ifExists() || table.findPartition(command.partitionKey()).isPresent()) {
            PartitionState partition = getPartition(table, command.partitionKey());
            conflicts.checkPartitionsDroppable(List.of(partition), command.force());
            recycleBin.dropPartition(partition, DropCause.DROP_PARTITION, command.force());
        }
    }

    /// In a table with another partition unit, the same key covers other rows.
    private void checkTableId(String databaseName, String tableName, @Nullable TableId expectedId) {
        if (expectedId != null && !getTable(databaseName, tableName).getId().equals(expectedId)) {
            throw new CinderException(
                    ErrorCode.TABLE_NOT_FOUND,
                    "The name '%s.%s' no longer refers to tableId=%s".formatted(databaseName, tableName, expectedId));
        }
    }

    private DatabaseId getDatabaseId(String name) {
        return catalog.getCatalog()
                .findDatabase(name)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.DATABASE_NOT_FOUND, "Database '%s' does not exist".formatted(name)))
                .id();
    }

    private Optional<TableState> findTable(String databaseName, String tableName) {
        return catalog.getCatalog().findTable(databaseName, tableName).flatMap(table -> catalog.findTable(table.id()));
    }

    private TableState getTable(String databaseName, String tableName) {
        return findTable(databaseName, tableName)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TABLE_NOT_FOUND, "Table '%s.%s' does not exist".formatted(databaseName, tableName)));
    }

    private static PartitionState getPartition(TableState table, long key) {
        return table.findPartition(key)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.PARTITION_NOT_FOUND,
                        "Table '%s' has no partition for %s"
                                .formatted(table.getDescriptor().getName(), formatKey(key))));
    }

    private static String formatKey(long key) {
        return key == Partitioning.DEFAULT_PARTITION_KEY
                ? "NULL"
                : Values.decodeDateTime(key).toString();
    }
}
