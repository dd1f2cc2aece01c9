package io.cinder.coordinator.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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
/// label meanwhile, so after a `RECOVER`, several tables can each have their own commit of one label.
public final class LabelTable {
    static final int KEY_BYTES = 16;

    /// Below the removal count of every table, so the load's data counts as removed.
    static final long REVERTED_REMOVAL_COUNT = -1;

    /// @param removalCount the table's removal count at the commit
    /// @param earlierCommits those of other tables, newest first; their own lists are empty
    record CompactRecord(
            TransactionId transactionId,
            TableId tableId,
            Fingerprint fingerprint,
            long commitIndex,
            long rowCount,
            long removalCount,
            long logTimeSeconds,
            List<CompactRecord> earlierCommits) {
        CompactRecord withRemovalCount(long count) {
            return new CompactRecord(
                    transactionId, tableId, fingerprint, commitIndex, rowCount, count, logTimeSeconds, earlierCommits);
        }

        CompactRecord withEarlierCommits(List<CompactRecord> commits) {
            return new CompactRecord(
                    transactionId, tableId, fingerprint, commitIndex, rowCount, removalCount, logTimeSeconds, commits);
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
    private final StoredMap<CompactRecord> records;
    private final LabelBackups backups;
    private final List<Consumer<TransactionId>> deleteListeners = new ArrayList<>();

    public LabelTable(StateStore store, HandlerRegistry handlers, CatalogState catalog) {
        this.store = store;
        this.catalog = catalog;
        this.records = store.openMap(RecordType.LABEL, CompactRecord.class);
        this.backups = new LabelBackups(store, catalog, this);
        handlers.addInternalCommand(DeleteLabels.class, this::deleteLabels);
    }

    /// Returns the table's own commit of `label`, or else the one of another table with which a load would conflict.
    public Optional<CommittedLoad> findLoad(TableState table, Label label) {
        return findLoad(table.getDescriptor().databaseId(), label, table.getId());
    }

    /// Returns the commit of `preferredTableId`, or else the newest one of a table that is not dropped.
    public Optional<CommittedLoad> findLoad(DatabaseId databaseId, Label label, @Nullable TableId preferredTableId) {
        List<CommittedLoad> loads = listLoads(databaseId, label);
        return loads.isEmpty()
                ? Optional.empty()
                : Optional.of(Iterables.tryFind(loads, load -> load.tableId().equals(preferredTableId))
                        .or(loads.getFirst()));
    }

    /// Returns the commits of the tables that are not dropped.
    public List<CommittedLoad> listLoads(DatabaseId databaseId, Label label) {
        var loads = new ArrayList<CommittedLoad>();
        for (DatabaseId keyId : backups.getKeyDatabaseIds(databaseId)) {
            for (CompactRecord commit : readCommits(computeKey(keyId, label))) {
                TableState table = catalog.findTable(commit.tableId()).orElse(null);
                if (table != null && table.getDescriptor().databaseId().equals(databaseId)) {
                    loads.add(new CommittedLoad(
                            commit.transactionId(),
                            commit.tableId(),
                            commit.fingerprint(),
                            commit.commitIndex(),
                            commit.rowCount(),
                            table.getRemovalCount() > commit.removalCount()));
                }
            }
        }
        return loads;
    }

    /// Returns whether the record of this commit is still stored, even if it counts as absent.
    public boolean hasRecord(DatabaseId databaseId, Label label, TransactionId transactionId) {
        return readCommits(computeKey(databaseId, label)).stream()
                .anyMatch(commit -> commit.transactionId().equals(transactionId));
    }

    /// Adds a listener that runs within the command that deletes a transaction's label, and may change state.
    public void addDeleteListener(Consumer<TransactionId> listener) {
        deleteListeners.add(listener);
    }

    /// Records that `label` commits in the entry that is being applied.
    public void addLoad(TableState table, Label label, CommitTransaction commit) {
        addLabel(
                table,
                label,
                commit.transactionId(),
                commit.fingerprint(),
                commit.counters().loadedRowCount());
    }

    public void addLabel(
            TableState table, Label label, TransactionId transactionId, Fingerprint fingerprint, long rowCount) {
        byte[] key = computeKey(table.getDescriptor().databaseId(), label);
        var commits = new ArrayList<>(readCommits(key));
        commits.removeIf(commit -> isExpired(commit, store.getLogTimeMillis()));
        commits.addFirst(new CompactRecord(
                transactionId,
                table.getId(),
                fingerprint,
                store.getLogIndex(),
                rowCount,
                table.getRemovalCount(),
                TimeUnit.MILLISECONDS.toSeconds(store.getLogTimeMillis()),
                List.of()));
        writeCommits(key, commits);
    }

    /// Tells later duplicates of this commit that its rows are removed.
    public void markReverted(TableState table, Label label, TransactionId transactionId) {
        setRemovalCount(table, label, transactionId, REVERTED_REMOVAL_COUNT);
    }

    /// Duplicates of this commit report removed data once the table's count exceeds `removalCount`.
    public void setRemovalCount(TableState table, Label label, TransactionId transactionId, long removalCount) {
        for (DatabaseId keyId : backups.getKeyDatabaseIds(table.getDescriptor().databaseId())) {
            byte[] key = computeKey(keyId, label);
            var commits = new ArrayList<>(readCommits(key));
            commits.replaceAll(commit -> commit.transactionId().equals(transactionId)
                            && commit.tableId().equals(table.getId())
                    ? commit.withRemovalCount(removalCount)
                    : commit);
            writeCommits(key, commits);
        }
    }

    public LabelBackups getBackups() {
        return backups;
    }

    StoredMap<CompactRecord> getRecords() {
        return records;
    }

    boolean isExpired(CompactRecord record, long logTimeMillis) {
        Optional<TableState> table = catalog.findRetainedTable(record.tableId());
        long ageSeconds = TimeUnit.MILLISECONDS.toSeconds(logTimeMillis) - record.logTimeSeconds();
        return table.isEmpty()
                || table.get()
                        .getDescriptor()
                        .definition()
                        .findLabelRetention()
                        .filter(retention -> ageSeconds > retention.toSeconds())
                        .isPresent();
    }

    private void deleteLabels(DeleteLabels command) {
        for (byte[] key : command.keys()) {
            // The label of a dropped table may have committed again since the leader read it.
            List<CompactRecord> commits = readCommits(key);
            Predicate<CompactRecord> isExpired = commit -> isExpired(commit, store.getLogTimeMillis());
            writeCommits(key, commits.stream().filter(isExpired.negate()).toList());
            commits.stream()
                    .filter(isExpired)
                    .forEach(commit -> deleteListeners.forEach(listener -> listener.accept(commit.transactionId())));
        }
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

    private static byte[] computeKey(DatabaseId databaseId, Label label) {
        byte[] hash = Hashing.sha256()
                .newHasher()
                .putLong(databaseId.value())
                .putString(label.text(), UTF_8)
                .hash()
                .asBytes();
        return Arrays.copyOf(hash, KEY_BYTES);
    }
}
