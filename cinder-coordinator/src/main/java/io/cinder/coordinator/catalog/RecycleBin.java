package io.cinder.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.ddl.DropCause;
import io.cinder.protocol.ddl.ListRecycleBin;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The dropped databases, tables and partitions that can be recovered. Confined to the event loop.
///
/// No row moves: a recycled partition keeps its replicas, and a recycled table its ID, and so its labels and offsets.
public final class RecycleBin {
    /// A database has one entry for each of its tables, and then one for itself.
    ///
    /// @param database as it was at the drop
    /// @param table as it was at the drop; null for a database
    /// @param tableCount how many tables a database had
    public record Entry(
            long id,
            DropCause cause,
            EntryStamp stamp,
            DatabaseDescriptor database,
            ListRecycleBin.@Nullable Table table,
            List<PartitionId> partitionIds,
            int tableCount) {
        public boolean isPartition() {
            return switch (cause) {
                case DROP_PARTITION, TRUNCATE, OVERWRITE, PARTITION_TTL -> true;
                case DROP_DATABASE, DROP_TABLE, ERASED -> false;
            };
        }
    }

    private final StateStore store;
    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final StoredMap<Entry> storedEntries;
    private final StoredCounter entryIds;
    private final NavigableMap<Long, Entry> entries = new TreeMap<>();
    private final SetMultimap<TableId, Entry> entriesByTable = MultimapBuilder.hashKeys()
            .treeSetValues(Comparator.comparingLong(Entry::id))
            .build();

    public RecycleBin(StateStore store, CatalogState catalog, TabletDirectory tablets) {
        this.store = store;
        this.catalog = catalog;
        this.tablets = tablets;
        storedEntries = store.openMap(RecordType.RECYCLE_BIN_ENTRY, Entry.class);
        entryIds = store.openCounter("recycleBinEntryId");
        storedEntries.forEachValue(this::indexEntry);
    }

    /// Returns the entries by ID, and so oldest first.
    public NavigableMap<Long, Entry> getEntries() {
        return Collections.unmodifiableNavigableMap(entries);
    }

    /// Returns a number that the IDs of all later entries exceed.
    public long getLastEntryId() {
        return entryIds.getLastId();
    }

    /// Returns the entries of a table and of its partitions, oldest first.
    public List<Entry> listTableEntries(TableId tableId) {
        return List.copyOf(entriesByTable.get(tableId));
    }

    /// Returns the entries of the tables that were dropped with the database of `entry`.
    public List<Entry> listDatabaseTables(Entry entry) {
        return entries.subMap(entry.id() - entry.tableCount(), entry.id()).values().stream()
                .filter(member -> member.cause() == DropCause.DROP_DATABASE)
                .toList();
    }

    public List<PartitionState> getPartitions(Entry entry) {
        return entry.partitionIds().stream()
                .map(id -> requireNonNull(tablets.getDroppedPartitions().get(id)))
                .toList();
    }

    /// Returns them oldest first.
    public Stream<PartitionState> streamPartitionsRecycledAfter(TableId tableId, long logIndex) {
        return listTableEntries(tableId).stream()
                .filter(entry -> entry.stamp().logIndex() > logIndex)
                .flatMap(entry -> getPartitions(entry).stream());
    }

    /// Requires the entry of a partition, or of a table that is not erased.
    public TableState getTable(Entry entry) {
        return catalog.getTableIncludingDropped(requireNonNull(entry.table()).id());
    }

    /// A partition without rows gets no entry, which would hide an earlier one of its key.
    public void dropPartition(PartitionState partition, DropCause cause, boolean force) {
        if (force || !isEnabled()) {
            tablets.dropPartition(partition);
            return;
        }
        TableState table = partition.getTable();
        tablets.detachPartition(partition);
        catalog.updateTable(table, table.getStored().countRemoval(store.getLogIndex(), /* keepsHistory= */ true));
        if (partition.hasCommits()) {
            addTableEntry(cause, table, List.of(partition));
        }
    }

    /// Makes a staged partition the one of its key, and recycles the partition that it replaces.
    public void overwritePartition(PartitionState staged) {
        staged.getTable()
                .findPartition(staged.getKey())
                .ifPresent(replaced -> dropPartition(replaced, DropCause.OVERWRITE, /* force= */ false));
        tablets.attachPartition(staged);
    }

    public void dropTable(TableState table, DropCause cause, boolean force) {
        if (isEnabled() && force) {
            eraseTableEntries(table.getId());
            addTableEntry(DropCause.ERASED, table, List.of());
        } else if (isEnabled()) {
            List<PartitionState> partitions = table.copyPartitions();
            partitions.forEach(tablets::detachPartition);
            addTableEntry(cause, table, partitions);
        }
        tablets.dropTable(table);
    }

    public void dropDatabase(DatabaseDescriptor database, List<TableState> tables, boolean force) {
        tables.forEach(table -> dropTable(table, DropCause.DROP_DATABASE, force));
        if (force) {
            catalog.getViews().removeDatabase(database.id());
            entries.values().stream()
                    .filter(entry ->
                            entry.database().id().equals(database.id()) && entry.cause() == DropCause.DROP_TABLE)
                    .toList()
                    .forEach(entry -> eraseTableEntries(getTable(entry).getId()));
        } else if (isEnabled()) {
            putEntry(new Entry(
                    entryIds.allocateId(),
                    DropCause.DROP_DATABASE,
                    store.getStamp(),
                    database,
                    null,
                    List.of(),
                    tables.size()));
        }
        catalog.removeDatabase(database.id());
    }

    /// The caller has checked that `name` is free, or that the partition's key has no rows.
    public void recoverEntry(Entry entry, String name) {
        if (entry.isPartition()) {
            restorePartitions(entry);
            catalog.advanceVersion();
        } else if (entry.table() != null) {
            catalog.setTableNames(Map.of(restorePartitions(entry), name));
        } else {
            Map<TableState, String> names = new LinkedHashMap<>();
            for (Entry member : listDatabaseTables(entry)) {
                TableState table = restorePartitions(member);
                names.put(table, table.getDescriptor().getName());
            }
            deleteEntry(entry);
            catalog.getViews().renameDatabase(entry.database(), name);
            catalog.putDatabase(new DatabaseDescriptor(entry.database().id(), name));
            catalog.setTableNames(names);
        }
    }

    /// Deletes an entry, and those that cannot be recovered without it.
    ///
    /// @param isUrgent whether the tablets are removed even if queries from before the drop still read them
    public void expireEntry(Entry entry, boolean isUrgent) {
        if (entry.isPartition()) {
            releaseEntry(entry, isUrgent);
        } else if (entry.table() != null) {
            listTableEntries(entry.table().id()).forEach(member -> releaseEntry(member, isUrgent));
        } else {
            catalog.getViews().removeDatabase(entry.database().id());
            deleteEntry(entry);
        }
    }

    /// Removes the table's recycled tablets at once. If the table itself is recycled, only its name stays.
    public void eraseTableEntries(TableId tableId) {
        for (Entry entry : listTableEntries(tableId)) {
            releaseEntry(entry, /* isUrgent= */ true);
            if (!entry.isPartition()) {
                putEntry(new Entry(
                        entry.id(), DropCause.ERASED, entry.stamp(), entry.database(), entry.table(), List.of(), 0));
            }
        }
    }

    private boolean isEnabled() {
        return store.getFeatureLevel() >= FeatureLevel.LEVEL_2;
    }

    /// Earlier snapshots end here, because nothing records the period in which the partitions were absent.
    private TableState restorePartitions(Entry entry) {
        TableState table = getTable(entry);
        List<PartitionState> partitions = getPartitions(entry);
        deleteEntry(entry);
        for (PartitionState partition : partitions) {
            table.findPartition(partition.getKey()).ifPresent(tablets::dropPartition);
            tablets.attachPartition(partition);
        }
        catalog.updateTable(table, table.getStored().endHistoryBefore(store.getLogIndex()));
        catalog.getDeletedLoads().addRecovery(table.getId());
        return table;
    }

    private void releaseEntry(Entry entry, boolean isUrgent) {
        deleteEntry(entry);
        if (entry.cause() == DropCause.ERASED) {
            return;
        }
        if (isUrgent) {
            getPartitions(entry).forEach(tablets::makeRemovalDue);
        }
        TableState table = getTable(entry);
        if (entry.isPartition()) {
            catalog.updateTable(
                    table, table.getStored().endHistoryBefore(entry.stamp().logIndex()));
        } else {
            tablets.deleteTableIfUnused(table);
            // Starts the sweep for the table's labels.
            catalog.advanceVersion();
        }
    }

    private void addTableEntry(DropCause cause, TableState table, List<PartitionState> partitions) {
        TableDescriptor descriptor = table.getDescriptor();
        putEntry(new Entry(
                entryIds.allocateId(),
                cause,
                store.getStamp(),
                catalog.findDatabase(descriptor.databaseId()).orElseThrow(),
                new ListRecycleBin.Table(descriptor.id(), descriptor.getName()),
                partitions.stream().map(PartitionState::getId).toList(),
                0));
    }

    private void putEntry(Entry entry) {
        storedEntries.putValue(entry.id(), entry);
        indexEntry(entry);
    }

    private void indexEntry(Entry entry) {
        entries.put(entry.id(), entry);
        if (entry.table() != null) {
            entriesByTable.put(entry.table().id(), entry);
            markContents(entry, /* recycled= */ true);
        }
    }

    private void deleteEntry(Entry entry) {
        storedEntries.deleteValue(entry.id());
        entries.remove(entry.id());
        if (entry.table() != null) {
            entriesByTable.remove(entry.table().id(), entry);
            markContents(entry, /* recycled= */ false);
        }
    }

    private void markContents(Entry entry, boolean recycled) {
        getPartitions(entry).forEach(partition -> partition.setRecycled(recycled));
        if (!entry.isPartition() && entry.cause() != DropCause.ERASED) {
            getTable(entry).setRecycled(recycled);
        }
    }
}
