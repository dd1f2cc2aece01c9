package io.cinder.coordinator.label;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.label.LabelTable.CompactRecord;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.backup.BackupLabel;
import io.cinder.protocol.backup.ReadBackupLabels;
import io.cinder.protocol.backup.RestoredTransactionIds;
import io.cinder.protocol.backup.SnapshotManifest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/// Copies labels to and from backups. Confined to the event loop.
///
/// A label's key is a hash that includes its database's ID, and its text is not kept. So restored labels keep their
/// keys, and a lookup also tries the IDs of the databases from which tables were restored.
public final class LabelBackups {
    /// Keeps a read within a few milliseconds.
    private static final int PAGE_KEY_COUNT = 2_000;

    private record RestoredTable(
            TableId id, DatabaseId databaseId, List<DatabaseId> keyDatabaseIds, Instant snapshotTime) {}

    private final StateStore store;
    private final CatalogState catalog;
    private final LabelTable labels;
    private final StoredMap<RestoredTable> storedTables;
    private final List<RestoredTable> tables = new ArrayList<>();
    private final Map<DatabaseId, List<DatabaseId>> keyIdsByDatabase = new HashMap<>();

    LabelBackups(StateStore store, CatalogState catalog, LabelTable labels) {
        this.store = store;
        this.catalog = catalog;
        this.labels = labels;
        storedTables = store.openMap(RecordType.RESTORED_LABELS, RestoredTable.class);
        storedTables.forEachValue(this::indexTable);
    }

    /// Returns the IDs under which the labels of a database may be stored, starting with its own.
    public List<DatabaseId> getKeyDatabaseIds(DatabaseId databaseId) {
        return keyIdsByDatabase.getOrDefault(databaseId, List.of(databaseId));
    }

    /// Lets lookups find the labels of a table that has just left staging.
    public void addTable(TableState table, SnapshotManifest source) {
        var restored = new RestoredTable(
                table.getId(),
                table.getDescriptor().databaseId(),
                source.labelDatabaseIds(),
                Instant.ofEpochMilli(source.epochMillis()));
        removeDeletedTables();
        storedTables.putValue(table.getId().value(), restored);
        indexTable(restored);
    }

    /// Adds the oldest commit of its key, so a statement without a table still means the table that loaded the label.
    public void restoreLabel(TableId tableId, BackupLabel label) {
        var commits = new ArrayList<>(labels.readCommits(label.hash()));
        commits.removeIf(commit -> commit.tableId().equals(tableId));
        commits.add(new CompactRecord(
                label.transactionId(),
                tableId,
                label.fingerprint(),
                store.getLogIndex(),
                label.rowCount(),
                label.dataRemoved() ? LabelTable.REVERTED_REMOVAL_COUNT : 0,
                TimeUnit.MILLISECONDS.toSeconds(store.getLogTimeMillis()),
                List.of()));
        labels.writeCommits(label.hash(), commits);
    }

    /// Reads labels as they were at `logIndex`.
    ///
    /// @param removalCounts the tables to read, with their removal counts at `logIndex`
    public ReadBackupLabels.Page readPage(
            byte[] fromKey,
            long logIndex,
            Map<TableId, Long> removalCounts,
            BiPredicate<TableId, TransactionId> isRevertedLater) {
        List<Map.Entry<byte[], CompactRecord>> entries = new ArrayList<>();
        labels.getRecords()
                .scanEntries(
                        fromKey,
                        (key, record) -> entries.add(Map.entry(key, record)) && entries.size() <= PAGE_KEY_COUNT);
        byte[] nextKey = entries.size() > PAGE_KEY_COUNT ? entries.removeLast().getKey() : new byte[0];
        List<BackupLabel> page = new ArrayList<>();
        for (Map.Entry<byte[], CompactRecord> entry : entries) {
            for (CompactRecord commit : entry.getValue().listCommits()) {
                Long removalCount = removalCounts.get(commit.tableId());
                if (removalCount != null && commit.commitIndex() <= logIndex) {
                    page.add(new BackupLabel(
                            entry.getKey(),
                            commit.tableId(),
                            RestoredTransactionIds.mapId(commit.transactionId()),
                            commit.fingerprint(),
                            commit.rowCount(),
                            removalCount > commit.removalCount()
                                    && !isRevertedLater.test(commit.tableId(), commit.transactionId())));
                }
            }
        }
        return new ReadBackupLabels.Page(page, nextKey);
    }

    /// Returns the snapshot times of the database's restored tables.
    public Stream<Instant> streamSnapshotTimes(DatabaseId databaseId) {
        return tables.stream()
                .filter(table -> table.databaseId().equals(databaseId)
                        && catalog.findTable(table.id()).isPresent())
                .map(RestoredTable::snapshotTime);
    }

    /// Returns the time of the snapshot from which a table was restored.
    public Optional<Instant> findSnapshotTime(TableId tableId) {
        return storedTables.findValue(tableId.value()).map(RestoredTable::snapshotTime);
    }

    private void removeDeletedTables() {
        List<RestoredTable> previous = List.copyOf(tables);
        tables.clear();
        keyIdsByDatabase.clear();
        for (RestoredTable table : previous) {
            catalog.findRetainedTable(table.id())
                    .ifPresentOrElse(
                            _ -> indexTable(table),
                            () -> storedTables.deleteValue(table.id().value()));
        }
    }

    private void indexTable(RestoredTable table) {
        tables.add(table);
        // Sorted, so that a reloaded state has the order of a replayed one.
        Stream<DatabaseId> keyIds = Stream.concat(
                        getKeyDatabaseIds(table.databaseId()).stream(), table.keyDatabaseIds().stream())
                .sorted();
        keyIdsByDatabase.put(
                table.databaseId(),
                Stream.concat(Stream.of(table.databaseId()), keyIds).distinct().toList());
    }
}
