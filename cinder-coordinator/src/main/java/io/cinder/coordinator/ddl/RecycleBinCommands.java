package io.cinder.coordinator.ddl;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.label.TableSuccessions;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.transaction.TwoPhaseConflicts;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.ddl.DropCause;
import io.cinder.protocol.ddl.ListRecycleBin;
import io.cinder.protocol.ddl.RecoverEntry;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/// Lists, recovers and expires the entries of the [RecycleBin]. Confined to the event loop.
public final class RecycleBinCommands {
    private static final int PAGE_SIZE = 2_000;

    /// @param isEarly whether the entries give way to new data before the end of their retention
    @TypeId(762)
    record ExpireEntries(List<Long> entryIds, boolean isEarly) implements Command<Empty> {}

    private final StateStore store;
    private final CatalogState catalog;
    private final RecycleBin recycleBin;
    private final RowRemovals removals;
    private final TwoPhaseConflicts conflicts;
    private final TableSuccessions successions;
    private final StoredCounter earlyExpiryEpochMillis;

    public RecycleBinCommands(
            StateStore store,
            CatalogState catalog,
            RecycleBin recycleBin,
            RowRemovals removals,
            TwoPhaseConflicts conflicts,
            TableSuccessions successions) {
        this.successions = successions;
        this.store = store;
        this.catalog = catalog;
        this.recycleBin = recycleBin;
        this.removals = removals;
        this.conflicts = conflicts;
        earlyExpiryEpochMillis = store.openCounter("earlyExpiryEpochMillis");
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addRead(ListRecycleBin.class, this::listEntries);
        handlers.addDdlCommand(RecoverEntry.class, this::recoverEntry);
        handlers.addInternalCommand(ExpireEntries.class, this::expireEntries);
        handlers.addGauge(
                "recycle_bin_entries",
                "Entries of the recycle bin",
                () -> recycleBin.getEntries().size());
        handlers.addGauge(
                "early_expiry_time_seconds",
                "The Unix time at which the recycle bin last lost an entry before its retention ended, or 0",
                () -> earlyExpiryEpochMillis.getValue() / 1000);
    }

    private void expireEntries(ExpireEntries command) {
        command.entryIds()
                .forEach(id -> findEntry(id).ifPresent(entry -> recycleBin.expireEntry(entry, command.isEarly())));
        if (command.isEarly()) {
            earlyExpiryEpochMillis.advanceTo(store.getStamp().epochMillis());
        }
    }

    private void recoverEntry(RecoverEntry command) {
        RecycleBin.Entry entry = findEntry(command.entryId())
                .filter(found -> found.cause() != DropCause.ERASED)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_ARGUMENT, "The object has just been recovered, expired or purged"));
        if (entry.isPartition()) {
            checkPartitionRecoverable(recycleBin.getPartitions(entry).getFirst());
            if (store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
                removals.excludeFromLaterDeletes(entry);
            }
        } else if (entry.table() != null) {
            checkTableRecoverable(entry, command.name());
            successions.runRecovery(
                    recycleBin.getTable(entry),
                    command.name(),
                    entry.stamp().logIndex(),
                    command.labels(),
                    () -> recycleBin.recoverEntry(entry, command.name()));
            return;
        } else {
            checkDatabaseRecoverable(entry, command.name());
        }
        recycleBin.recoverEntry(entry, command.name());
    }

    private void checkPartitionRecoverable(PartitionState partition) {
        TableState table = catalog.getTable(partition.getTable().getId());
        String name = table.getDescriptor().getName();
        List<PartitionState> successors =
                table.findPartition(partition.getKey()).stream().toList();
        if (successors.stream().anyMatch(PartitionState::hasCommits)
                || conflicts.findPreparedConflict(successors).isPresent()) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS,
                    "The partition of table '%s' has received new rows; truncate it first, or copy the old rows with FOR VERSION AS OF"
                            .formatted(name));
        }
        if (PartitionExpirer.createExpiryTest(
                        table,
                        Instant.ofEpochMilli(store.getStamp().epochMillis()),
                        newest -> newest.hasCommits() || store.getFeatureLevel() < FeatureLevel.LEVEL_3)
                .test(partition)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The partition would expire again at once; raise the partition_ttl or partition_live_number of table '%s' first"
                            .formatted(name));
        }
    }

    private void checkTableRecoverable(RecycleBin.Entry entry, String name) {
        DatabaseDescriptor database = findCurrentDatabase(entry)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.DATABASE_NOT_FOUND,
                        "The table's database '%s' has been dropped; use RECOVER DATABASE first"
                                .formatted(entry.database().name())));
        CatalogLimits.checkNameUnused(catalog.getCatalog(), database.name(), name);
        CatalogLimits.checkObjectCount(catalog.getCatalog(), 1);
    }

    private void checkDatabaseRecoverable(RecycleBin.Entry entry, String name) {
        if (catalog.getCatalog().findDatabase(name).isPresent()) {
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS, "Database '%s' already exists; choose another name".formatted(name));
        }
        CatalogLimits.checkObjectCount(catalog.getCatalog(), 1 + entry.tableCount());
    }

    private ListRecycleBin.Response listEntries(ListRecycleBin request) {
        return new ListRecycleBin.Response(
                recycleBin.getEntries().tailMap(request.afterEntryId(), false).values().stream()
                        .limit(PAGE_SIZE)
                        .map(this::describeEntry)
                        .toList());
    }

    private ListRecycleBin.Item describeEntry(RecycleBin.Entry entry) {
        ListRecycleBin.Table table = entry.table();
        List<RecycleBin.Entry> members = table == null ? recycleBin.listDatabaseTables(entry) : List.of(entry);
        ListRecycleBin.Partition partition = null;
        if (entry.isPartition()) {
            PartitionState state = recycleBin.getPartitions(entry).getFirst();
            TableDescriptor current = state.getTable().getDescriptor();
            table = new ListRecycleBin.Table(current.id(), current.getName());
            partition = new ListRecycleBin.Partition(
                    state.getId(), state.getKey(), current.getSchema().partitioning());
        }
        return new ListRecycleBin.Item(
                entry.id(),
                entry.cause(),
                entry.stamp().epochMillis(),
                entry.stamp().logIndex(),
                findCurrentDatabase(entry).orElse(entry.database()),
                table,
                partition,
                members.stream()
                        .flatMap(member -> recycleBin.getPartitions(member).stream())
                        .mapToLong(PartitionState::getRowCount)
                        .sum(),
                table == null ? entry.tableCount() - members.size() : 0,
                store.getFeatureLevel() < FeatureLevel.LEVEL_3 && entry.isPartition() && removals.hasDeleteAfter(entry),
                members.stream()
                        .flatMap(member ->
                                recycleBin.getPartitions(member).stream().limit(1))
                        .anyMatch(state ->
                                removals.getLastChangeIndex(state.getTable().getId()) > 0));
    }

    private Optional<RecycleBin.Entry> findEntry(long entryId) {
        return Optional.ofNullable(recycleBin.getEntries().get(entryId));
    }

    private Optional<DatabaseDescriptor> findCurrentDatabase(RecycleBin.Entry entry) {
        return catalog.findDatabase(entry.database().id());
    }
}
