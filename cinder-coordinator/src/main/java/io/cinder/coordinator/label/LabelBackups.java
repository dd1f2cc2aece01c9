package io.cinder.coordinator.label;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.DeletedLoads;
import io.cinder.coordinator.catalog.RemovalStatus;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.label.LabelTable.CompactRecord;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.backup.BackupLabel;
import io.cinder.protocol.backup.CommitKind;
import io.cinder.protocol.backup.ReadBackupLabels;
import io.cinder.protocol.backup.RestoredTransactionIds;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TransactionSet;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Copies labels to and from backups. Confined to the event loop.
///
/// A label's key is a hash that includes its database's ID, and its text is not kept. So restored labels keep their
/// keys, and a lookup also tries the IDs of the databases from which tables were restored.
public final class LabelBackups {
    /// Keeps a read within a few milliseconds.
    private static final int PAGE_KEY_COUNT = 2_000;

    /// @param frozenTime null if it is `snapshotTime`
    /// @param isFollowed whether a standby has copied the table, and not a restore
    private record RestoredTable(
            TableId id,
            DatabaseId databaseId,
            List<DatabaseId> keyDatabaseIds,
            Instant snapshotTime,
            @Nullable Instant frozenTime,
            boolean isFollowed) {}

    /// A table of a backup.
    ///
    /// @param removalCount as it was at the snapshot
    /// @param findPartitionKey returns nothing if the snapshot lacks the partition of a tablet
    /// @param getKind returns the kind of a commit that is not a restored one
    public record TableAtSnapshot(
            long removalCount,
            TransactionSet laterReverts,
            Function<TabletId, Optional<Long>> findPartitionKey,
            Function<TransactionId, CommitKind> getKind) {}

    private final StateStore store;
    private final CatalogState catalog;
    private final LabelTable labels;
    private final TableSuccessions successions;
    private final RestoredCommitKinds kinds;
    private final StoredMap<RestoredTable> storedTables;
    private final Map<TableId, RestoredTable> tables = new TreeMap<>();
    private final Map<DatabaseId, List<DatabaseId>> keyIdsByDatabase = new HashMap<>();

    LabelBackups(StateStore store, CatalogState catalog, LabelTable labels) {
        this.store = store;
        this.catalog = catalog;
        this.labels = labels;
        var replacements = new TableReplacements(store, catalog, this::findSuccessorName);
        successions = new TableSuccessions(store, catalog, replacements, this::findSuccessorName);
        kinds = new RestoredCommitKinds(store, tableId -> replacements.isCopy(tableId) || isFollowed(tableId));
        storedTables = store.openMap(RecordType.RESTORED_LABELS, RestoredTable.class);
        storedTables.forEachValue(this::indexTable);
    }

    public TableSuccessions getSuccessions() {
        return successions;
    }

    public RestoredCommitKinds getKinds() {
        return kinds;
    }

    /// Returns the IDs under which the labels of a database may be stored, starting with its own.
    public List<DatabaseId> getKeyDatabaseIds(DatabaseId databaseId) {
        return keyIdsByDatabase.getOrDefault(databaseId, List.of(databaseId));
    }

    /// Lets lookups find the labels of a table that has just left staging.
    public void addTable(TableState table, SnapshotManifest source, @Nullable Instant frozenTime) {
        var restored = new RestoredTable(
                table.getId(),
                table.getDescriptor().databaseId(),
                source.labelDatabaseIds(),
                Instant.ofEpochMilli(source.epochMillis()),
                store.getFeatureLevel() >= FeatureLevel.LEVEL_3 ? frozenTime : null,
                /* isFollowed= */ false);
        removeDeletedTables();
        putTable(restored);
    }

    /// Like [#addTable], for the table of a standby.
    public void addFollowedTable(TableState table, List<DatabaseId> keyDatabaseIds, long snapshotEpochMillis) {
        putTable(new RestoredTable(
                table.getId(),
                table.getDescriptor().databaseId(),
                keyDatabaseIds,
                Instant.ofEpochMilli(snapshotEpochMillis),
                null,
                /* isFollowed= */ true));
    }

    /// Records the last snapshot from which the table of a standby has got labels.
    public void advanceSnapshotTime(TableId tableId, long epochMillis) {
        RestoredTable table = requireNonNull(tables.get(tableId));
        putTable(new RestoredTable(
                tableId,
                table.databaseId(),
                table.keyDatabaseIds(),
                Instant.ofEpochMilli(epochMillis),
                null,
                /* isFollowed= */ true));
    }

    /// Returns whether the table has labels from before its creation.
    public boolean isRestored(TableId tableId) {
        return tables.containsKey(tableId);
    }

    private boolean isFollowed(TableId tableId) {
        RestoredTable table = tables.get(tableId);
        return table != null && table.isFollowed();
    }

    private void putTable(RestoredTable table) {
        storedTables.putValue(table.id().value(), table);
        indexTable(table);
    }

    /// Adds the oldest commit of its key, so a statement without a table still means the table that loaded the label.
    public void restoreLabel(TableId tableId, BackupLabel label) {
        boolean isLevel3 = store.getFeatureLevel() >= FeatureLevel.LEVEL_3;
        List<TabletId> tabletIds = label.partitionKeys().stream()
                .filter(_ -> isLevel3)
                .flatMap(key -> catalog.getTable(tableId).findPartition(key).stream())
                .map(partition -> partition.getTablets().getFirst().getId())
                .toList();
        long removalCount = isLevel3 && label.removalConfirmed()
                ? LabelTable.CONFIRMED_REMOVAL_COUNT
                : label.dataRemoved() ? LabelTable.REVERTED_REMOVAL_COUNT : 0;
        var commits = new ArrayList<>(labels.readCommits(label.hash()));
        commits.removeIf(commit -> commit.tableId().equals(tableId));
        commits.add(new CompactRecord(
                label.transactionId(),
                tableId,
                label.fingerprint(),
                store.getLogIndex(),
                label.rowCount(),
                removalCount,
                TimeUnit.MILLISECONDS.toSeconds(store.getLogTimeMillis()),
                List.of(),
                tabletIds,
                isLevel3
                        && label.hasAllPartitions()
                        && tabletIds.size() == label.partitionKeys().size(),
                isLevel3 ? label.inputBytes() : 0,
                label.tableIndex(),
                label.otherTableCount(),
                /* isOnePhase= */ false));
        labels.writeCommits(label.hash(), commits);
        kinds.addKind(tableId, label);
    }

    /// Reads labels as they were at `logIndex`.
    public ReadBackupLabels.Page readPage(byte[] fromKey, long logIndex, Map<TableId, TableAtSnapshot> snapshotTables) {
        List<Map.Entry<byte[], CompactRecord>> entries = new ArrayList<>();
        labels.getRecords()
                .scanEntries(
                        fromKey,
                        (key, record) -> entries.add(Map.entry(key, record)) && entries.size() <= PAGE_KEY_COUNT);
        byte[] nextKey = entries.size() > PAGE_KEY_COUNT ? entries.removeLast().getKey() : new byte[0];
        return new ReadBackupLabels.Page(describeLabels(entries, logIndex, snapshotTables), nextKey);
    }

    /// Like [#readPage], for the labels with `keys`.
    public List<BackupLabel> readLabels(
            List<byte[]> keys, long logIndex, Map<TableId, TableAtSnapshot> snapshotTables) {
        return describeLabels(
                keys.stream()
                        .flatMap(key ->
                                labels.getRecords().findValue(key).map(record -> Map.entry(key, record)).stream())
                        .toList(),
                logIndex,
                snapshotTables);
    }

    private List<BackupLabel> describeLabels(
            List<Map.Entry<byte[], CompactRecord>> entries,
            long logIndex,
            Map<TableId, TableAtSnapshot> snapshotTables) {
        Map<TableId, DeletedLoads.View> deletes = new HashMap<>();
        List<BackupLabel> page = new ArrayList<>();
        for (Map.Entry<byte[], CompactRecord> entry : entries) {
            for (CompactRecord commit : entry.getValue().listCommits()) {
                TableAtSnapshot table = snapshotTables.get(commit.tableId());
                if (table != null && commit.commitIndex() <= logIndex) {
                    page.add(describeLabel(
                            entry.getKey(),
                            commit,
                            logIndex,
                            table,
                            deletes.computeIfAbsent(commit.tableId(), catalog.getDeletedLoads()::readView)));
                }
            }
        }
        return page;
    }

    private BackupLabel describeLabel(
            byte[] key, CompactRecord commit, long logIndex, TableAtSnapshot table, DeletedLoads.View deletes) {
        CompactRecord atSnapshot = table.laterReverts().contains(commit.transactionId())
                ? commit.withRemovalCount(table.removalCount())
                : commit;
        List<Long> partitionKeys = commit.tabletIds().stream()
                .flatMap(tabletId -> table.findPartitionKey().apply(tabletId).stream())
                .toList();
        RemovalStatus status = atSnapshot.getRemovalStatus(
                table.removalCount(),
                deletes,
                _ -> partitionKeys.size() == commit.tabletIds().size());
        // The state does not say whether a removal preceded the snapshot.
        boolean hasLaterRemoval = deletes.getLastDeleteIndex() > logIndex
                || catalog.getTable(commit.tableId()).getRemovalCount() > table.removalCount();
        boolean isIntact = status == RemovalStatus.NONE;
        return new BackupLabel(
                key,
                commit.tableId(),
                RestoredTransactionIds.mapId(commit.transactionId()),
                commit.fingerprint(),
                commit.rowCount(),
                !isIntact,
                status == RemovalStatus.CONFIRMED && !hasLaterRemoval,
                isIntact ? partitionKeys : List.of(),
                isIntact && commit.hasAllPartitions(),
                commit.inputBytes(),
                store.getFeatureLevel() >= FeatureLevel.LEVEL_3 ? getKind(commit, table) : null,
                commit.tableIndex(),
                commit.otherTableCount());
    }

    private CommitKind getKind(CompactRecord commit, TableAtSnapshot table) {
        TransactionId id = commit.transactionId();
        CommitKind kind = id.value() < 0
                ? kinds.getKind(commit.tableId(), id)
                : table.getKind().apply(id);
        return kind.withSuccessorName(successions
                .streamSuccessors(commit.tableId(), id, commit.commitIndex())
                .findFirst()
                .map(successorId ->
                        catalog.getTable(successorId).getDescriptor().getName().toLowerCase(Locale.ROOT))
                .orElse(null));
    }

    private Optional<String> findSuccessorName(TableId tableId, TransactionId restoredId) {
        return Optional.ofNullable(kinds.getKind(tableId, restoredId).successorName());
    }

    /// Returns the snapshot times of the database's restored tables, those in the recycle bin included.
    public Stream<Instant> streamSnapshotTimes(DatabaseId databaseId) {
        return tables.values().stream()
                .filter(table -> table.databaseId().equals(databaseId)
                        && catalog.findRetainedTable(table.id()).isPresent())
                .map(RestoredTable::snapshotTime);
    }

    /// Returns the time at which a restored table stopped aging, unless it has had a load since its restore.
    public Optional<Instant> findFrozenTime(TableState table) {
        long restoreIndex = table.findCreation().map(EntryStamp::logIndex).orElse(0L);
        return storedTables
                .findValue(table.getId().value())
                .filter(_ -> table.copyPartitions().stream()
                        .allMatch(partition -> partition.getLastCommitIndex() <= restoreIndex))
                .map(restored -> Objects.requireNonNullElse(restored.frozenTime(), restored.snapshotTime()));
    }

    /// Forgets the tables that can no longer be recovered.
    public void removeDeletedTables() {
        List<RestoredTable> previous = List.copyOf(tables.values());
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
        tables.put(table.id(), table);
        // Sorted, so that a reloaded state has the order of a replayed one.
        Stream<DatabaseId> keyIds = Stream.concat(
                        getKeyDatabaseIds(table.databaseId()).stream(), table.keyDatabaseIds().stream())
                .sorted();
        keyIdsByDatabase.put(
                table.databaseId(),
                Stream.concat(Stream.of(table.databaseId()), keyIds).distinct().toList());
    }
}
