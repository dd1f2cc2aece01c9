package io.cinder.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.consensus.GroupRecovery;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.ddl.StagingTable;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ColumnOrder;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The databases and tables. Confined to the event loop.
public final class CatalogState {
    /// No database has this ID.
    public static final DatabaseId STAGING_DATABASE_ID = new DatabaseId(0);

    private final StateStore store;
    private final StoredMap<DatabaseDescriptor> storedDatabases;
    private final StoredMap<TableState.Stored> storedTables;
    private final StoredViews views;
    private final DeletedLoads deletedLoads;
    private final StoredCounter objectIds;
    private final StoredCounter version;

    /// The log index at which an upgrade shared the tablets of existing tables, or 0.
    private final StoredCounter sharingIndex;

    private final Map<DatabaseId, DatabaseDescriptor> databases =
            new TreeMap<>(Comparator.comparingLong(DatabaseId::value));

    /// In the order of their IDs, dropped ones included.
    private final Map<TableId, TableState> tables = new LinkedHashMap<>();

    private final List<Runnable> changeListeners = new ArrayList<>();
    private final List<Runnable> renameListeners = new ArrayList<>();
    private final Map<DatabaseId, String> readOnlyReasons = new HashMap<>();
    private final long loadedVersion;
    private long databaseChangeIndex;
    private @Nullable Catalog cachedCatalog;

    public CatalogState(StateStore store) {
        this.store = store;
        storedDatabases = store.openMap(RecordType.DATABASE, DatabaseDescriptor.class);
        storedTables = store.openMap(RecordType.TABLE, TableState.Stored.class);
        views = new StoredViews(store);
        deletedLoads = new DeletedLoads(store);
        objectIds = store.openCounter("catalogObjectId");
        version = store.openCounter("catalogVersion");
        loadedVersion = version.getValue();
        sharingIndex = store.openCounter("tabletSharingIndex");
        storedDatabases.forEachValue(database -> databases.put(database.id(), database));
        storedTables.forEachValue(table -> tables.put(table.descriptor().id(), new TableState(table, 0)));
    }

    /// Returns the immutable catalog, in which names are looked up.
    public Catalog getCatalog() {
        if (cachedCatalog == null) {
            cachedCatalog = new Catalog(
                    version.getValue(),
                    List.copyOf(databases.values()),
                    streamTables()
                            .filter(table -> !table.isStaged() && !table.isMaterializedView())
                            .map(TableState::getDescriptor)
                            .toList(),
                    store.getFeatureLevel(),
                    views.listViews().stream()
                            .filter(view -> databases.containsKey(view.databaseId()))
                            .toList());
        }
        return cachedCatalog;
    }

    /// Returns whether the tables and views record which of them have changed after the catalog's `knownVersion`.
    boolean knowsChangesAfter(long knownVersion) {
        return knownVersion > 0
                && knownVersion >= Math.max(loadedVersion, GroupRecovery.getEpochStartIndex(store.getEpoch()))
                && knownVersion <= getVersion();
    }

    /// A view is in the catalog only while its database is.
    boolean hasViewChangeAfter(long knownVersion) {
        return Math.max(views.getChangeIndex(), databaseChangeIndex) > knownVersion;
    }

    public long sumDefinitionBytes() {
        return streamTables().mapToLong(TableState::getDefinitionBytes).sum();
    }

    public long sumDefinitionBytesIncludingDropped() {
        return tables.values().stream()
                .mapToLong(TableState::getDefinitionBytes)
                .sum();
    }

    public StoredViews getViews() {
        return views;
    }

    /// Returns the tables that are not dropped.
    public Stream<TableState> streamTables() {
        return tables.values().stream().filter(table -> !table.getStored().dropped());
    }

    /// Returns the log index of the last change to a database or a table definition.
    public long getVersion() {
        return version.getValue();
    }

    /// Returns the table, unless it is dropped.
    public Optional<TableState> findTable(TableId tableId) {
        return Optional.ofNullable(tables.get(tableId))
                .filter(table -> !table.getStored().dropped());
    }

    /// Returns the table if it is in the catalog or can be recovered.
    public Optional<TableState> findRetainedTable(TableId tableId) {
        return Optional.ofNullable(tables.get(tableId)).filter(CatalogState::isRetained);
    }

    /// See [#findRetainedTable].
    public List<TableState> listRetainedTables() {
        return tables.values().stream().filter(CatalogState::isRetained).toList();
    }

    private static boolean isRetained(TableState table) {
        return !table.getStored().dropped() || table.isRecycled();
    }

    /// Throws `TABLE_NOT_FOUND` if the table is dropped.
    public TableState getTable(TableId tableId) {
        return findTable(tableId)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TABLE_NOT_FOUND, "The table with tableId=%s does not exist".formatted(tableId)));
    }

    public Optional<DatabaseDescriptor> findDatabase(DatabaseId databaseId) {
        return Optional.ofNullable(databases.get(databaseId));
    }

    /// The caller stores this, and repeats it when the state is loaded.
    ///
    /// @param reason null for a writable database
    public void setReadOnlyReason(DatabaseId databaseId, @Nullable String reason) {
        readOnlyReasons.compute(databaseId, (_, _) -> reason);
    }

    public boolean isReadOnly(DatabaseId databaseId) {
        return readOnlyReasons.containsKey(databaseId);
    }

    /// Throws `READ_ONLY` for a standby, and for a source that has been handed over to one.
    public void checkWritable(DatabaseId databaseId) {
        String reason = readOnlyReasons.get(databaseId);
        if (reason != null) {
            throw new CinderException(
                    ErrorCode.READ_ONLY,
                    "Database '%s' is read-only: %s"
                            .formatted(
                                    findDatabase(databaseId)
                                            .map(DatabaseDescriptor::name)
                                            .orElse(""),
                                    reason));
        }
    }

    public void addDatabase(String name) {
        putDatabase(new DatabaseDescriptor(new DatabaseId(objectIds.allocateId()), name));
    }

    void putDatabase(DatabaseDescriptor database) {
        databases.put(database.id(), database);
        storedDatabases.putValue(database.id().value(), database);
        databaseChangeIndex = store.getLogIndex();
        advanceVersion();
    }

    /// Removes a database whose tables are all dropped.
    public void removeDatabase(DatabaseId databaseId) {
        databases.remove(databaseId);
        storedDatabases.deleteValue(databaseId.value());
        databaseChangeIndex = store.getLogIndex();
        advanceVersion();
    }

    public TableState addTable(DatabaseId databaseId, TableDefinition definition) {
        var descriptor = new TableDescriptor(new TableId(objectIds.allocateId()), databaseId, definition);
        var table = new TableState(describeNewTable(descriptor), store.getLogIndex());
        tables.put(table.getId(), table);
        updateTable(table, table.getStored());
        advanceVersion();
        return table;
    }

    /// Returns the table whose rows `table` aggregates, if that is a materialized view and its base table is retained.
    public Optional<TableState> findBaseTable(TableState table) {
        return MaterializedView.findBaseTableId(table.getDescriptor()).flatMap(this::findRetainedTable);
    }

    /// Returns false for a staged table, and for a materialized view whose base table is dropped.
    boolean isReadable(TableState table) {
        return table.isMaterializedView()
                ? findBaseTable(table)
                        .filter(base -> !base.getStored().dropped())
                        .isPresent()
                : !table.isStaged();
    }

    /// Moves a staged table to a database. Its history starts now.
    public void activateStagedTable(TableState table, DatabaseId databaseId) {
        var descriptor = new TableDescriptor(
                table.getId(),
                databaseId,
                recordColumnOrder(databaseId, table.getDescriptor().definition()));
        updateTable(table, describeNewTable(descriptor));
        advanceVersion();
    }

    private TableState.Stored describeNewTable(TableDescriptor descriptor) {
        EntryStamp creation = store.getFeatureLevel() >= FeatureLevel.LEVEL_2 ? store.getStamp() : null;
        return new TableState.Stored(descriptor, false, store.getLogIndex(), 0, 0, creation, 0, 0, 0);
    }

    public void replaceDefinition(TableState table, TableDefinition definition) {
        replaceDescriptor(table, table.getDescriptor().withDefinition(definition));
    }

    public void replaceDescriptor(TableState table, TableDescriptor descriptor) {
        updateTable(table, table.getStored().withDescriptor(descriptor, store.getLogIndex()));
        advanceVersion();
    }

    /// Puts each table into the catalog under its new name, whether or not it was dropped.
    public void setTableNames(Map<TableState, String> names) {
        // In a swap, each definition depends on the other table as it was before.
        Map<TableState, TableDefinition> definitions = new LinkedHashMap<>();
        names.forEach((table, name) -> definitions.put(table, createRenamedDefinition(table, name)));
        definitions.forEach((table, definition) -> {
            TableDescriptor current = table.getDescriptor();
            TableDescriptor renamed = current.withDefinition(definition);
            updateTable(
                    table,
                    table.getStored()
                            .withDescriptor(renamed, store.getLogIndex())
                            .markNamed(store.getLogIndex()));
        });
        advanceVersion();
        renameListeners.forEach(Runnable::run);
    }

    private TableDefinition createRenamedDefinition(TableState table, String name) {
        TableDescriptor current = table.getDescriptor();
        TableDefinition renamed = current.definition().renameTable(name, store.getFeatureLevel(), store.getLogIndex());
        // The last step of CREATE TABLE AS is a rename.
        return StagingTable.findTimeout(current.getName()).isPresent()
                ? recordCreatedColumnOrder(current.databaseId(), renamed)
                : recordColumnOrder(current.databaseId(), renamed);
    }

    /// Returns `definition` with the [ColumnOrder] that results from receiving the loads of the last table of its name.
    private TableDefinition recordColumnOrder(DatabaseId databaseId, TableDefinition definition) {
        return recordColumnOrder(databaseId, definition, ColumnOrder::recordChange);
    }

    /// Like [#recordColumnOrder], for a table that is being created.
    public TableDefinition recordCreatedColumnOrder(DatabaseId databaseId, TableDefinition definition) {
        return recordColumnOrder(databaseId, definition, ColumnOrder::recordCreation);
    }

    private TableDefinition recordColumnOrder(
            DatabaseId databaseId, TableDefinition definition, BinaryOperator<TableDefinition> recordChange) {
        if (!Feature.INPUT_CONTRACTS.isEnabled(store.getFeatureLevel())) {
            return definition;
        }
        String name = definition.name();
        return tables.values().stream()
                .filter(other -> other.getDescriptor().databaseId().equals(databaseId)
                        && (!other.getStored().dropped() || isRetained(other))
                        && getLastUseIndex(other, name) > 0)
                .max(Comparator.comparingLong(other -> getLastUseIndex(other, name)))
                .map(previous -> recordChange.apply(previous.getDescriptor().definition(), definition))
                .orElse(definition);
    }

    /// Returns a log index that orders the tables which have had `name`, or 0 if `table` is none of them.
    private static long getLastUseIndex(TableState table, String name) {
        TableDefinition definition = table.getDescriptor().definition();
        if (!definition.name().equalsIgnoreCase(name)) {
            return definition.getRenameIndex(name.toLowerCase(Locale.ROOT));
        }
        // In a swap, one table takes the name at the index at which the other loses it.
        return table.getStored().dropped() ? table.getStored().layoutVersion() + 1 : Long.MAX_VALUE;
    }

    /// Lets loads write rows of any bucket to each tablet of the existing tables.
    public void shareTablets() {
        sharingIndex.advanceTo(store.getLogIndex());
        streamTables()
                .forEach(table -> replaceDefinition(
                        table, table.getDescriptor().definition().shareTablets()));
    }

    /// Returns false if each tablet of `partition` holds only its own bucket, as in one without a load since the
    /// upgrade.
    public boolean hasSharedTablets(PartitionState partition) {
        return partition.getTable().getDescriptor().getSchema().hasSharedTablets()
                && partition.getLastCommitIndex() >= sharingIndex.getValue();
    }

    public DeletedLoads getDeletedLoads() {
        return deletedLoads;
    }

    /// Makes the snapshots of the table from before the running entry unreadable.
    public void endHistory(TableState table) {
        updateTable(table, table.getStored().endHistoryBefore(store.getLogIndex()));
    }

    public void markTablePurged(TableState table) {
        updateTable(table, table.getStored().withPurgeIndex(store.getLogIndex()));
        advanceVersion();
    }

    void markTableDropped(TableState table) {
        updateTable(table, table.getStored().markDropped());
        advanceVersion();
    }

    TableState getTableIncludingDropped(TableId tableId) {
        return requireNonNull(tables.get(tableId), () -> "Unknown tableId=" + tableId);
    }

    void updateTable(TableState table, TableState.Stored stored) {
        table.setStored(stored, store.getLogIndex());
        storedTables.putValue(table.getId().value(), stored);
    }

    void deleteTable(TableState table) {
        tables.remove(table.getId());
        storedTables.deleteValue(table.getId().value());
        deletedLoads.removeTable(table.getId());
    }

    /// Adds a listener that runs within each command that changes the catalog, and may change state.
    public void addChangeListener(Runnable listener) {
        changeListeners.add(listener);
    }

    /// Like [#addChangeListener], for [#setTableNames].
    public void addRenameListener(Runnable listener) {
        renameListeners.add(listener);
    }

    /// Makes every node read the changes to the catalog.
    public void advanceVersion() {
        version.advanceTo(store.getLogIndex());
        cachedCatalog = null;
        changeListeners.forEach(Runnable::run);
    }
}
