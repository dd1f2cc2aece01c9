package io.cinder.coordinator.label;

import static java.nio.charset.StandardCharsets.UTF_8;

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

/// The committed labels, on disk only. Confined to the event loop.
///
/// The key is the first 128 bits of the SHA-256 of the database ID and the label, so that no client can make two
/// labels collide. A record whose table was dropped counts as absent.
public final class LabelTable {
    static final int KEY_BYTES = 16;

    /// Below the removal count of every table, so the load's data counts as removed.
    private static final long REVERTED_REMOVAL_COUNT = -1;

    /// @param removalCount the table's removal count at the commit
    record CompactRecord(
            TransactionId transactionId,
            TableId tableId,
            Fingerprint fingerprint,
            long commitIndex,
            long rowCount,
            long removalCount,
            long logTimeSeconds) {}

    /// Deletes those of the records that are still expired.
    @TypeId(207)
    record DeleteLabels(List<byte[]> keys) implements Command<Empty> {}

    private final StateStore store;
    private final CatalogState catalog;
    private final StoredMap<CompactRecord> records;
    private final List<Consumer<TransactionId>> deleteListeners = new ArrayList<>();

    public LabelTable(StateStore store, HandlerRegistry handlers, CatalogState catalog) {
        this.store = store;
        this.catalog = catalog;
        this.records = store.openMap(RecordType.LABEL, CompactRecord.class);
        handlers.addInternalCommand(DeleteLabels.class, this::deleteLabels);
    }

    public Optional<CommittedLoad> findLoad(DatabaseId databaseId, Label label) {
        return records.findValue(computeKey(databaseId, label))
                .flatMap(record -> catalog.findTable(record.tableId())
                        .map(table -> new CommittedLoad(
                                record.transactionId(),
                                record.tableId(),
                                record.fingerprint(),
                                record.commitIndex(),
                                record.rowCount(),
                                table.getRemovalCount() > record.removalCount())));
    }

    /// Returns whether the record of this commit is still stored, even if it counts as absent.
    public boolean hasRecord(DatabaseId databaseId, Label label, TransactionId transactionId) {
        return records.findValue(computeKey(databaseId, label))
                .filter(record -> record.transactionId().equals(transactionId))
                .isPresent();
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
        records.putValue(
                computeKey(table.getDescriptor().databaseId(), label),
                new CompactRecord(
                        transactionId,
                        table.getId(),
                        fingerprint,
                        store.getLogIndex(),
                        rowCount,
                        table.getRemovalCount(),
                        TimeUnit.MILLISECONDS.toSeconds(store.getLogTimeMillis())));
    }

    /// Tells later duplicates of this commit that its rows are removed.
    public void markReverted(DatabaseId databaseId, Label label, TransactionId transactionId) {
        byte[] key = computeKey(databaseId, label);
        records.findValue(key)
                .filter(record -> record.transactionId().equals(transactionId))
                .ifPresent(record -> records.putValue(
                        key,
                        new CompactRecord(
                                transactionId,
                                record.tableId(),
                                record.fingerprint(),
                                record.commitIndex(),
                                record.rowCount(),
                                REVERTED_REMOVAL_COUNT,
                                record.logTimeSeconds())));
    }

    StoredMap<CompactRecord> getRecords() {
        return records;
    }

    boolean isExpired(CompactRecord record, long logTimeMillis) {
        Optional<TableState> table = catalog.findTable(record.tableId());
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
            records.findValue(key)
                    .filter(record -> isExpired(record, store.getLogTimeMillis()))
                    .ifPresent(record -> {
                        records.deleteValue(key);
                        deleteListeners.forEach(listener -> listener.accept(record.transactionId()));
                    });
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
