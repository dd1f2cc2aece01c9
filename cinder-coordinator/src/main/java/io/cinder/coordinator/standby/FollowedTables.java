package io.cinder.coordinator.standby;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.routine.RoutineLoadBackup;
import io.cinder.protocol.standby.ReadChanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Maps the tables and partitions of sources to those of their standbys. Confined to the event loop.
final class FollowedTables {
    /// @param copyPosition null for a visible table; for a hidden one, the last snapshot from which it got rows
    /// @param stagedIds by key, the partitions that the running round has staged for a visible table
    /// @param routineLoads those of the source, which a promotion creates
    /// @param purgeDueIndex the log index of the last round that saw a purge of the source
    record Table(
            TableId id,
            DatabaseId databaseId,
            TableId sourceId,
            @Nullable CommittedPosition copyPosition,
            Map<Long, PartitionId> stagedIds,
            RoutineLoadBackup routineLoads,
            long purgeDueIndex,
            ReadChanges.CopyProgress progress) {

        boolean isHidden() {
            return copyPosition != null;
        }

        Table withCopy(@Nullable CommittedPosition position, Map<Long, PartitionId> newStagedIds) {
            return new Table(id, databaseId, sourceId, position, newStagedIds, routineLoads, purgeDueIndex, progress);
        }

        Table withRoutineLoads(RoutineLoadBackup newRoutineLoads) {
            return new Table(
                    id, databaseId, sourceId, copyPosition, stagedIds, newRoutineLoads, purgeDueIndex, progress);
        }

        Table withProgress(ReadChanges.CopyProgress newProgress) {
            return new Table(
                    id, databaseId, sourceId, copyPosition, stagedIds, routineLoads, purgeDueIndex, newProgress);
        }

        Table withPurgeDueIndex(long logIndex) {
            return new Table(id, databaseId, sourceId, copyPosition, stagedIds, routineLoads, logIndex, progress);
        }
    }

    /// @param sourceVersions by index, the versions of the source's load tablets whose rows the partition has
    record Partition(PartitionId sourceId, long[] sourceVersions) {
        long getSourceVersion(int index) {
            return index < sourceVersions.length ? sourceVersions[index] : 0;
        }
    }

    private record Key(DatabaseId databaseId, TableId sourceId, boolean isHidden) {}

    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final StoredMap<Table> storedTables;
    private final StoredMap<Partition> storedPartitions;
    private final Map<TableId, Table> tablesById = new TreeMap<>();
    private final Map<Key, Table> tablesByKey = new HashMap<>();

    FollowedTables(StandbyContext context) {
        catalog = context.catalog();
        tablets = context.tablets();
        storedTables = context.store().openMap(RecordType.FOLLOWED_TABLE, Table.class);
        storedPartitions = context.store().openMap(RecordType.FOLLOWED_PARTITION, Partition.class);
        storedTables.forEachValue(this::indexTable);
        tablets.addDeleteListener(partition -> findPartition(partition)
                .ifPresent(_ -> storedPartitions.deleteValue(partition.getId().value())));
    }

    /// Returns the visible and the hidden tables, ordered by ID.
    List<Table> listTables(DatabaseId databaseId) {
        return tablesById.values().stream()
                .filter(table -> table.databaseId().equals(databaseId))
                .toList();
    }

    Optional<Table> findTable(DatabaseId databaseId, TableId sourceId, boolean isHidden) {
        return Optional.ofNullable(tablesByKey.get(new Key(databaseId, sourceId, isHidden)));
    }

    Table getTable(DatabaseId databaseId, TableId sourceId, boolean isHidden) {
        return findTable(databaseId, sourceId, isHidden)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TRANSACTION_ABORTED, "The standby has no copy of tableId=" + sourceId));
    }

    void putTable(Table table) {
        storedTables.putValue(table.id().value(), table);
        indexTable(table);
    }

    /// Keeps the table itself.
    void removeRecord(Table table) {
        storedTables.deleteValue(table.id().value());
        tablesById.remove(table.id());
        tablesByKey.remove(createKey(table));
    }

    void discardHiddenTable(Table hidden) {
        removeRecord(hidden);
        TableState table = catalog.getTable(hidden.id());
        List<PartitionState> partitions = table.copyPartitions();
        tablets.dropTable(table);
        partitions.forEach(tablets::makeRemovalDue);
    }

    void discardStagedPartitions(DatabaseId databaseId) {
        for (Table table : listTables(databaseId)) {
            if (!table.stagedIds().isEmpty()) {
                listStagedPartitions(table).forEach(tablets::discardStagedPartition);
                putTable(table.withCopy(null, Map.of()));
            }
        }
    }

    List<PartitionState> listStagedPartitions(Table table) {
        return new TreeMap<>(table.stagedIds())
                .values().stream().map(this::getStagedPartition).toList();
    }

    /// Returns the partition that gets the rows of the source's one, which may be staged.
    Optional<PartitionState> findTarget(Table table, ReadChanges.PartitionChange change) {
        return Optional.ofNullable(table.stagedIds().get(change.key()))
                .map(this::getStagedPartition)
                .or(() -> catalog.getTable(table.id()).findPartition(change.key()))
                .filter(partition -> findPartition(partition)
                        .filter(known -> known.sourceId().equals(change.id()))
                        .isPresent());
    }

    Optional<Partition> findPartition(PartitionState partition) {
        return storedPartitions.findValue(partition.getId().value());
    }

    void putPartition(PartitionState partition, Partition source) {
        storedPartitions.putValue(partition.getId().value(), source);
    }

    private PartitionState getStagedPartition(PartitionId id) {
        return requireNonNull(tablets.getDroppedPartitions().get(id));
    }

    private void indexTable(Table table) {
        Table previous = tablesById.put(table.id(), table);
        if (previous != null) {
            tablesByKey.remove(createKey(previous));
        }
        tablesByKey.put(createKey(table), table);
    }

    private static Key createKey(Table table) {
        return new Key(table.databaseId(), table.sourceId(), table.isHidden());
    }
}
