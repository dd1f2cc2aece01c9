package io.cinder.coordinator.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.DeletedLoads;
import io.cinder.coordinator.catalog.RemovalStatus;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.backup.RestoredTransactionIds;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The committed labels, on disk only. Confined to the event loop.
///
/// The key is the first 128 bits of the SHA-256 of the database ID and the label, so that no client can make two
/// labels collide.
///
/// A commit belongs to its table's ID, and counts as absent while that table is dropped. Another table may commit the
/// label meanwhile, so after a `RECOVER`, several tables can each have their own commit of one label. The same holds
/// for the commits of a table that a restored copy has replaced.
///
/// A load into several tables has one commit in each, with the same transaction ID and fingerprint.
public final class LabelTable {
    static final int KEY_BYTES = 16;

    /// Below the removal count of every table. Marks a revert before feature level 3, and a restored label whose
    /// backup reports a possible removal.
    static final long REVERTED_REMOVAL_COUNT = -1;

    /// Marks a confirmed removal from feature level 3.
    static final long CONFIRMED_REMOVAL_COUNT = -2;

    /// Covers a year of daily partitions, in about 1 KB.
    private static final int MAX_PARTITION_COUNT = 400;

    /// @param removalCount the table's removal count at the commit
    /// @param earlierCommits those of other tables, newest first; their own lists are empty
    /// @param tabletIds one tablet of each partition that the load wrote; empty before feature level 3
    /// @param hasAllPartitions whether `tabletIds` is complete
    /// @param inputBytes the size of the payload; 0 before feature level 3
    /// @param tableIndex as in [CommittedLoad], like `otherTableCount`
    /// @param isOnePhase whether the history is known to keep no record for the sake of this label
    record CompactRecord(
            TransactionId transactionId,
            TableId tableId,
            Fingerprint fingerprint,
            long commitIndex,
            long rowCount,
            long removalCount,
            long logTimeSeconds,
            List<CompactRecord> earlierCommits,
            List<TabletId> tabletIds,
            boolean hasAllPartitions,
            long inputBytes,
            int tableIndex,
            int otherTableCount,
            boolean isOnePhase) {

        /// @param isPresent whether the partition of a tablet is in the table
        RemovalStatus getRemovalStatus(
                long tableRemovalCount, DeletedLoads.View deletes, Predicate<TabletId> isPresent) {
            boolean isRestored = transactionId.value() < 0;
            if (removalCount == CONFIRMED_REMOVAL_COUNT || (removalCount == REVERTED_REMOVAL_COUNT && !isRestored)) {
                return RemovalStatus.CONFIRMED;
            }
            if (rowCount == 0) {
                return RemovalStatus.NONE;
            }
            if (!tabletIds.stream().allMatch(isPresent)) {
                return RemovalStatus.CONFIRMED;
            }
            return deletes.getStatus(transactionId, commitIndex)
                    .combineWith(
                            !hasAllPartitions && tableRemovalCount > removalCount
                                    ? RemovalStatus.POSSIBLE
                                    : RemovalStatus.NONE);
        }

        CompactRecord withRemovalCount(long count) {
            return new CompactRecord(
                    transactionId,
                    tableId,
                    fingerprint,
                    commitIndex,
                    rowCount,
                    count,
                    logTimeSeconds,
                    earlierCommits,
                    tabletIds,
                    hasAllPartitions,
                    inputBytes,
                    tableIndex,
                    otherTableCount,
                    isOnePhase);
        }

        CompactRecord withEarlierCommits(List<CompactRecord> commits) {
            return new CompactRecord(
                    transactionId,
                    tableId,
                    fingerprint,
                    commitIndex,
                    rowCount,
                    removalCount,
                    logTimeSeconds,
                    commits,
                    tabletIds,
                    hasAllPartitions,
                    inputBytes,
                    tableIndex,
                    otherTableCount,
                    isOnePhase);
        }

        /// Returns this commit and the earlier ones.
        List<CompactRecord> listCommits() {
            return earlierCommits.isEmpty()
                    ? List.of(this)
                    : Stream.concat(Stream.of(withEarlierCommits(List.of())), earlierCommits.stream())
                            .toList();
        }
    }

    /// Deletes those of the records that are still expired.
    @TypeId(207)
    record DeleteLabels(List<byte[]> keys) implements Command<Empty> {}

    private final StateStore store;
    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final StoredMap<CompactRecord> records;
    private final LabelBackups backups;
    private final LabelLog log;
    private final List<Consumer<TransactionId>> deleteListeners = new ArrayList<>();

    /// A commit needs its key three times.
    private @Nullable LabelKey lastKey;

    private record LabelKey(DatabaseId databaseId, Label label, byte[] bytes) {}

    public LabelTable(StateStore store, HandlerRegistry handlers, CatalogState catalog, TabletDirectory tablets) {
        this.tablets = tablets;
        this.store = store;
        this.catalog = catalog;
        this.records = store.openMap(RecordType.LABEL, CompactRecord.class);
        this.backups = new LabelBackups(store, catalog, this);
        this.log = new LabelLog(store);
        handlers.addInternalCommand(DeleteLabels.class, this::deleteLabels);
        handlers.addPrefetcher(DeleteLabels.class, command -> command.keys().forEach(records::prefetchValue));
        handlers.addPrefetcher(BeginTransaction.class, begin -> prefetchLabel(begin.tableId(), begin.label()));
        handlers.addPrefetcher(CommitTransaction.class, commit -> prefetchLabel(commit.tableId(), commit.label()));
        handlers.addPrefetcher(
                BeginAndCommit.class,
                push -> prefetchLabel(push.commit().tableId(), push.commit().label()));
    }

    /// Lets another thread read what a lookup of `label` in the table will need.
    public void prefetchLabel(TableId tableId, @Nullable Label label) {
        TableState table = catalog.findTable(tableId).orElse(null);
        if (table != null && label != null) {
            for (DatabaseId keyId :
                    backups.getKeyDatabaseIds(table.getDescriptor().databaseId())) {
                records.prefetchValue(computeKey(keyId, label));
            }
        }
    }

    /// Returns the table's own commit of `label`, or else the one of another table with which a load would conflict.
    public Optional<CommittedLoad> findLoad(TableState table, Label label) {
        return findLoad(table.getDescriptor().databaseId(), label, table.getId());
    }

    /// Returns the commit that a load into `tableIds` would repeat or conflict with. Dropped tables are ignored.
    ///
    /// The result covers the rows of all tables. It has no fingerprint unless each has its own commit of one load,
    /// which is not so after the restore of only one of them, for example.
    public Optional<CommittedLoad> findLoadOfTables(List<TableId> tableIds, Label label) {
        List<CommittedLoad> loads = new ArrayList<>(tableIds.size());
        boolean isComplete = true;
        for (TableId tableId : tableIds) {
            Optional<CommittedLoad> load = catalog.findTable(tableId).flatMap(table -> findLoad(table, label));
            load.ifPresent(loads::add);
            isComplete &= load.isPresent()
                    && load.get().tableId().equals(tableId)
                    && load.get().hasSameOrigin(loads.getFirst())
                    && load.get().otherTableCount() == tableIds.size() - 1;
        }
        if (isComplete) {
            return loads.stream().reduce(CommittedLoad::combineWith);
        }
        return loads.isEmpty()
                ? Optional.empty()
                : Optional.of(loads.getFirst())
                        .map(load ->
                                tableIds.size() == 1 && load.otherTableCount() == 0 ? load : load.withoutFingerprint());
    }

    /// Returns the commit of `preferredTableId`, or else the newest one of [#listCurrentLoads].
    public Optional<CommittedLoad> findLoad(DatabaseId databaseId, Label label, @Nullable TableId preferredTableId) {
        List<CommittedLoad> loads = listCurrentLoads(databaseId, label, preferredTableId);
        if (preferredTableId != null
                && !loads.isEmpty()
                && label.isDerived()
                && store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
            // Another table may have had this table's name, or the same file.
            return loads.stream()
                    .filter(load -> load.tableId().equals(preferredTableId))
                    .findFirst();
        }
        return loads.isEmpty()
                ? Optional.empty()
                : Optional.of(Iterables.tryFind(loads, load -> load.tableId().equals(preferredTableId))
                        .or(loads.getFirst()));
    }

    /// Like [#listLoads], but a commit that has a successor in [TableSuccessions] is absent for that successor, and
    /// for a request without a table. The original of a commit that the successor has too stays, for its history.
    /// A replaced part of a load into several tables is absent for all other tables, so a repeat can load.
    ///
    /// @param tableId the table of the request
    public List<CommittedLoad> listCurrentLoads(DatabaseId databaseId, Label label, @Nullable TableId tableId) {
        List<CommittedLoad> loads = listLoads(databaseId, label);
        return loads.isEmpty()
                ? loads
                : loads.stream()
                        .filter(load -> backups.getSuccessions()
                                .streamSuccessors(load.tableId(), load.transactionId(), load.commitIndex())
                                .filter(successorId -> tableId == null
                                        || tableId.equals(successorId)
                                        || (load.otherTableCount() > 0 && !tableId.equals(load.tableId())))
                                .allMatch(successorId -> isRestoredIn(successorId, load, loads)))
                        .toList();
    }

    private static boolean isRestoredIn(TableId tableId, CommittedLoad original, List<CommittedLoad> loads) {
        return loads.stream()
                .anyMatch(load -> load.tableId().equals(tableId)
                        && RestoredTransactionIds.getOriginalId(load.transactionId())
                                .equals(original.transactionId()));
    }

    /// Returns the commits of the tables that are not dropped.
    public List<CommittedLoad> listLoads(DatabaseId databaseId, Label label) {
        var loads = new ArrayList<CommittedLoad>();
        for (DatabaseId keyId : backups.getKeyDatabaseIds(databaseId)) {
            for (CompactRecord commit : readCommits(computeKey(keyId, label))) {
                TableState table = catalog.findTable(commit.tableId()).orElse(null);
                if (table != null && table.getDescriptor().databaseId().equals(databaseId)) {
                    RemovalStatus status = commit.getRemovalStatus(
                            table.getRemovalCount(),
                            catalog.getDeletedLoads().readView(table.getId()),
                            this::isInTable);
                    loads.add(new CommittedLoad(
                            commit.transactionId(),
                            commit.tableId(),
                            commit.fingerprint(),
                            commit.commitIndex(),
                            commit.rowCount(),
                            status != RemovalStatus.NONE,
                            status == RemovalStatus.CONFIRMED,
                            commit.tableIndex(),
                            commit.otherTableCount()));
                }
            }
        }
        return loads;
    }

    /// Returns the dropped tables that have a part of a load into several tables with this label.
    public List<TableId> listDroppedParts(DatabaseId databaseId, Label label) {
        return backups.getKeyDatabaseIds(databaseId).stream()
                .flatMap(keyId -> readCommits(computeKey(keyId, label)).stream())
                .filter(commit -> commit.otherTableCount() > 0
                        && catalog.findTable(commit.tableId()).isEmpty())
                .map(CompactRecord::tableId)
                .toList();
    }

    /// Returns the size of the payload with which `load` committed `label`, or 0 if that is unknown.
    public long getInputBytes(DatabaseId databaseId, Label label, CommittedLoad load) {
        return backups.getKeyDatabaseIds(databaseId).stream()
                .flatMap(keyId -> readCommits(computeKey(keyId, label)).stream())
                .filter(commit -> commit.transactionId().equals(load.transactionId()))
                .mapToLong(CompactRecord::inputBytes)
                .findFirst()
                .orElse(0);
    }

    private boolean isInTable(TabletId tabletId) {
        return tablets.findTablet(tabletId)
                .filter(tablet -> !tablet.getPartition().isDropped())
                .isPresent();
    }

    /// Returns whether the record of this commit is still stored, even if it counts as absent.
    public boolean hasRecord(DatabaseId databaseId, Label label, TransactionId transactionId) {
        return readCommits(computeKey(databaseId, label)).stream()
                .anyMatch(commit -> commit.transactionId().equals(transactionId));
    }

    /// Adds a listener that runs within the command that deletes the label of a transaction that may have had two
    /// phases. It may change state.
    public void addDeleteListener(Consumer<TransactionId> listener) {
        deleteListeners.add(listener);
    }

    /// Records that `label` commits to its tables in the entry that is being applied.
    public void addLoad(Label label, CommitTransaction commit, boolean isOnePhase) {
        List<TableWrite> writes = commit.listWrites();
        List<CompactRecord> added = new ArrayList<>(writes.size());
        for (TableWrite write : writes) {
            long rowCount = writes.size() == 1 ? commit.counters().loadedRowCount() : write.getRowCount();
            added.add(createRecord(
                    catalog.getTable(write.tableId()),
                    commit.transactionId(),
                    commit.fingerprint(),
                    new LoadCounters(rowCount, 0, 0, commit.counters().inputBytes()),
                    write.tablets(),
                    added.size(),
                    writes.size() - 1,
                    isOnePhase));
        }
        addCommits(catalog.getTable(commit.tableId()), label, added);
    }

    /// Like [#addLoad], for a commit without rows.
    public void addLabel(TableState table, Label label, TransactionId transactionId, Fingerprint fingerprint) {
        addCommits(
                table,
                label,
                List.of(createRecord(
                        table,
                        transactionId,
                        fingerprint,
                        LoadCounters.ZERO,
                        List.of(),
                        0,
                        0,
                        /* isOnePhase= */ false)));
    }

    private CompactRecord createRecord(
            TableState table,
            TransactionId transactionId,
            Fingerprint fingerprint,
            LoadCounters counters,
            List<TabletManifest> parts,
            int tableIndex,
            int otherTableCount,
            boolean isOnePhase) {
        boolean recordsPartitions = store.getFeatureLevel() >= FeatureLevel.LEVEL_3;
        NavigableMap<Long, TabletId> tabletIdsByKey = new TreeMap<>();
        if (recordsPartitions) {
            parts.forEach(part -> tabletIdsByKey.putIfAbsent(
                    tablets.findTablet(part.tabletId())
                            .orElseThrow()
                            .getPartition()
                            .getKey(),
                    part.tabletId()));
        }
        return new CompactRecord(
                transactionId,
                table.getId(),
                fingerprint,
                store.getLogIndex(),
                counters.loadedRowCount(),
                table.getRemovalCount(),
                TimeUnit.MILLISECONDS.toSeconds(store.getLogTimeMillis()),
                List.of(),
                ImmutableList.copyOf(Iterables.limit(tabletIdsByKey.values(), MAX_PARTITION_COUNT)),
                recordsPartitions && tabletIdsByKey.size() <= MAX_PARTITION_COUNT,
                store.getFeatureLevel() >= FeatureLevel.LEVEL_3 ? counters.inputBytes() : 0,
                tableIndex,
                otherTableCount,
                isOnePhase && Feature.PUSH_BATCHES.isEnabled(store.getFeatureLevel()));
    }

    private void addCommits(TableState table, Label label, List<CompactRecord> added) {
        byte[] key = computeKey(table.getDescriptor().databaseId(), label);
        writeCommits(key, ImmutableList.copyOf(Iterables.concat(added, removeExpired(readCommits(key), _ -> {}))));
        log.recordChange(table.getDescriptor().databaseId(), key);
    }

    /// Tells later duplicates of this commit that its rows are removed.
    public void markReverted(TableState table, Label label, TransactionId transactionId) {
        setRemovalCount(
                table,
                label,
                transactionId,
                store.getFeatureLevel() >= FeatureLevel.LEVEL_3 ? CONFIRMED_REMOVAL_COUNT : REVERTED_REMOVAL_COUNT);
    }

    /// Unless the record has all partitions of this commit, a removal is possible once the table's count exceeds
    /// `removalCount`.
    public void setRemovalCount(TableState table, Label label, TransactionId transactionId, long removalCount) {
        for (DatabaseId keyId : backups.getKeyDatabaseIds(table.getDescriptor().databaseId())) {
            byte[] key = computeKey(keyId, label);
            var commits = new ArrayList<>(readCommits(key));
            commits.replaceAll(commit -> commit.transactionId().equals(transactionId)
                            && commit.tableId().equals(table.getId())
                    ? commit.withRemovalCount(removalCount)
                    : commit);
            writeCommits(key, commits);
            log.recordChange(table.getDescriptor().databaseId(), key);
        }
    }

    public LabelLog getLog() {
        return log;
    }

    public LabelBackups getBackups() {
        return backups;
    }

    StoredMap<CompactRecord> getRecords() {
        return records;
    }

    private boolean isExpired(CompactRecord record, long logTimeMillis) {
        return record.logTimeSeconds() < getMinLogTimeSeconds(record.tableId(), logTimeMillis);
    }

    /// Returns the commit time of the table's oldest labels that have not expired at `logTimeMillis`.
    long getMinLogTimeSeconds(TableId tableId, long logTimeMillis) {
        return catalog.findRetainedTable(tableId)
                .map(table -> table.getDescriptor()
                        .definition()
                        .findLabelRetention()
                        .map(retention -> TimeUnit.MILLISECONDS.toSeconds(logTimeMillis) - retention.toSeconds())
                        .orElse(Long.MIN_VALUE))
                .orElse(Long.MAX_VALUE);
    }

    private void deleteLabels(DeleteLabels command) {
        for (byte[] key : command.keys()) {
            var deleted = new ArrayList<CompactRecord>();
            // The label of a dropped table may have committed again since the leader read it.
            writeCommits(key, removeExpired(readCommits(key), deleted::add));
            for (CompactRecord commit : deleted) {
                if (!commit.isOnePhase()) {
                    deleteListeners.forEach(listener -> listener.accept(commit.transactionId()));
                }
            }
        }
    }

    /// Returns the commits that stay, and passes the others to `onExpired`.
    private List<CompactRecord> removeExpired(List<CompactRecord> commits, Consumer<CompactRecord> onExpired) {
        var retained = new ArrayList<CompactRecord>();
        for (CompactRecord commit : commits) {
            if (isExpired(commit, store.getLogTimeMillis())) {
                backups.getKinds().deleteKind(commit);
                onExpired.accept(commit);
            } else {
                retained.add(commit);
            }
        }
        return retained;
    }

    List<CompactRecord> readCommits(byte[] key) {
        return records.findValue(key).map(CompactRecord::listCommits).orElse(List.of());
    }

    void writeCommits(byte[] key, List<CompactRecord> commits) {
        if (commits.isEmpty()) {
            records.deleteValue(key);
        } else {
            records.putValue(key, commits.getFirst().withEarlierCommits(commits.subList(1, commits.size())));
        }
    }

    private byte[] computeKey(DatabaseId databaseId, Label label) {
        if (lastKey == null
                || !lastKey.label().equals(label)
                || !lastKey.databaseId().equals(databaseId)) {
            lastKey = new LabelKey(databaseId, label, hashLabel(databaseId, label));
        }
        return lastKey.bytes();
    }

    private static byte[] hashLabel(DatabaseId databaseId, Label label) {
        byte[] hash = Hashing.sha256()
                .newHasher()
                .putLong(databaseId.value())
                .putString(label.text(), UTF_8)
                .hash()
                .asBytes();
        return Arrays.copyOf(hash, KEY_BYTES);
    }
}
