package io.cinder.coordinator.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// The full records of closed transactions, on disk only. Confined to the event loop.
///
/// Records are keyed by transaction ID. An index keyed by `databaseId:int64 label 0x00 transactionId:int64` finds
/// them by label or label prefix.
public final class TransactionHistory {
    /// At four passes a second, above the highest rate of loads.
    private static final int MAX_EXPIRED_PER_PASS = 2000;

    private static final String LABEL_TERMINATOR = "\0";

    private record ClosedTransaction(TransactionRecord record, long closeLogTimeMillis) {}

    /// Deletes the records with IDs up to `throughId`, which were all closed before this command was planned.
    @TypeId(208)
    record ExpireHistory(long throughId) implements Command<Empty> {}

    private final StateStore store;
    private final OpenTransactions openTransactions;
    private final StoredMap<ClosedTransaction> records;
    private final StoredMap<TransactionId> labelIndex;
    private final StoredCounter expiredThroughId;

    public TransactionHistory(StateStore store, HandlerRegistry handlers, OpenTransactions openTransactions) {
        this.store = store;
        this.openTransactions = openTransactions;
        records = store.openMap(RecordType.CLOSED_TRANSACTION, ClosedTransaction.class);
        labelIndex = store.openMap(RecordType.LABEL_INDEX, TransactionId.class);
        expiredThroughId = store.openCounter("expiredTransactionId");
        openTransactions.addCloseListener(this::addRecord);
        handlers.addInternalCommand(ExpireHistory.class, this::expireRecords);
    }

    /// Returns a command that deletes some of the oldest records, if they closed by `maxCloseLogTimeMillis`.
    public List<Command<?>> planExpiry(long maxCloseLogTimeMillis) {
        var expiredIds = new ArrayList<TransactionId>();
        records.scanValues(expiredThroughId.getValue() + 1, openTransactions.getFirstUnclosedId(), closed -> {
            if (closed.closeLogTimeMillis() > maxCloseLogTimeMillis) {
                return false;
            }
            expiredIds.add(closed.record().id());
            return expiredIds.size() < MAX_EXPIRED_PER_PASS;
        });
        return expiredIds.isEmpty()
                ? List.of()
                : List.of(new ExpireHistory(expiredIds.getLast().value()));
    }

    Optional<TransactionRecord> findRecord(TransactionId transactionId) {
        return records.findValue(transactionId.value()).map(ClosedTransaction::record);
    }

    /// Returns whether the ID was reserved, and has expired unused.
    boolean isClosedWithoutBegin(TransactionId transactionId) {
        return openTransactions.isClosed(transactionId)
                && transactionId.value() > Math.max(expiredThroughId.getValue(), store.getEpochBaseId())
                && findRecord(transactionId).isEmpty();
    }

    /// Returns the newest records with IDs below `beforeId`, in ascending order; at least one unless there are none.
    List<TransactionRecord> readRecordsBefore(long beforeId, int maxCount) {
        long lastId = findLastIdBefore(beforeId);
        var page = new ArrayList<TransactionRecord>();
        records.scanValues(
                Math.max(lastId - maxCount, expiredThroughId.getValue()) + 1,
                Math.min(lastId + 1, beforeId),
                closed -> page.add(closed.record()));
        return page;
    }

    /// Bisects, because the store scans only forwards and each cluster epoch leaves a gap in the IDs.
    private long findLastIdBefore(long beforeId) {
        long lowId = expiredThroughId.getValue();
        long highId = beforeId;
        while (highId - lowId > 1) {
            long middleId = lowId + (highId - lowId) / 2;
            var found = new ArrayList<TransactionId>();
            records.scanValues(
                    middleId, highId, closed -> !found.add(closed.record().id()));
            if (found.isEmpty()) {
                highId = middleId;
            } else {
                lowId = found.getFirst().value();
            }
        }
        return lowId;
    }

    /// Returns the closed attempt at `label` that began last.
    Optional<TransactionRecord> findLastAttempt(DatabaseId databaseId, Label label) {
        List<TransactionId> attemptIds = scanIndex(databaseId, label.text() + LABEL_TERMINATOR, Integer.MAX_VALUE);
        return attemptIds.isEmpty() ? Optional.empty() : findRecord(attemptIds.getLast());
    }

    Stream<TransactionRecord> streamByLabelPrefix(DatabaseId databaseId, String labelPrefix, int limit) {
        return scanIndex(databaseId, labelPrefix, limit).stream()
                .map(transactionId -> findRecord(transactionId).orElseThrow());
    }

    private List<TransactionId> scanIndex(DatabaseId databaseId, String labelPrefix, int limit) {
        byte[] prefix = createIndexPrefix(databaseId, labelPrefix);
        var transactionIds = new ArrayList<TransactionId>();
        labelIndex.scanEntries(prefix, (key, transactionId) -> {
            if (!Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length)) {
                return false;
            }
            transactionIds.add(transactionId);
            return transactionIds.size() < limit;
        });
        return transactionIds;
    }

    private void addRecord(TransactionRecord record) {
        records.putValue(record.id().value(), new ClosedTransaction(record, store.getLogTimeMillis()));
        findIndexKey(record).ifPresent(key -> labelIndex.putValue(key, record.id()));
    }

    private void expireRecords(ExpireHistory command) {
        records.scanValues(expiredThroughId.getValue() + 1, command.throughId() + 1, closed -> {
            records.deleteValue(closed.record().id().value());
            findIndexKey(closed.record()).ifPresent(labelIndex::deleteValue);
            return true;
        });
        expiredThroughId.advanceTo(command.throughId());
    }

    private static Optional<byte[]> findIndexKey(TransactionRecord record) {
        return Optional.ofNullable(record.label())
                .map(label -> Bytes.concat(
                        createIndexPrefix(record.databaseId(), label.text() + LABEL_TERMINATOR),
                        Longs.toByteArray(record.id().value())));
    }

    private static byte[] createIndexPrefix(DatabaseId databaseId, String labelPrefix) {
        return Bytes.concat(Longs.toByteArray(databaseId.value()), labelPrefix.getBytes(UTF_8));
    }
}
