package io.cinder.coordinator.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.backup.CommitKind;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.correction.EraseLoadErrors;
import io.cinder.protocol.correction.ScanLabels;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/// The full records of closed transactions, on disk only. Confined to the event loop.
///
/// Records are keyed by transaction ID. An index keyed by `databaseId:int64 label 0x00 transactionId:int64` finds
/// them by label or label prefix.
///
/// Records expire in the order of their IDs. A two-phase transaction can stay prepared indefinitely, and must not delay
/// that, so its record expires in the order of closing instead. If it has committed, the record then stays for as long
/// as its label, because a client that restores an old state repeats the commit by ID.
public final class TransactionHistory {
    /// Takes the event loop a few milliseconds.
    private static final int MAX_EXPIRED_PER_PASS = 1_000;

    /// Takes the event loop a few milliseconds.
    private static final int MAX_SCANNED_PER_ERASURE = 4000;

    private static final String LABEL_TERMINATOR = "\0";

    private record ClosedTransaction(TransactionRecord record, long closeLogTimeMillis) {}

    /// Deletes the records with IDs up to `throughId`, which were all closed before this command was planned.
    @TypeId(208)
    record ExpireHistory(long throughId, long maxCloseLogTimeMillis) implements Command<Empty> {}

    /// Deletes the oldest records below `endId`, up to `maxCount` or the first that closed after the time. The leader
    /// then need not read them to plan the command. It requires [Feature#PUSH_BATCHES].
    @TypeId(1501)
    record ExpireHistoryPage(long endId, long maxCloseLogTimeMillis, int maxCount) implements Command<Empty> {}

    /// Ends the retention period of closed two-phase transactions.
    @TypeId(164)
    record ExpireTwoPhaseHistory(List<TransactionId> ids) implements Command<Empty> {}

    private record Closure(long logTimeMillis, TransactionId id) {
        Closure(ClosedTransaction closed) {
            this(closed.closeLogTimeMillis(), closed.record().id());
        }

        byte[] toKey() {
            return Bytes.concat(Longs.toByteArray(logTimeMillis), Longs.toByteArray(id.value()));
        }
    }

    private final StateStore store;
    private final LabelTable labels;
    private final StoredMap<Closure> twoPhaseClosures;
    private final OpenTransactions openTransactions;
    private final StoredMap<ClosedTransaction> records;
    private final StoredMap<TransactionId> labelIndex;
    private final StoredCounter expiredThroughId;
    private final StoredCounter expiredCloseTime;

    /// No record that closed after this log time has expired. It is 0 until the first expiry at feature level 2.
    private final StoredCounter expiryLogTime;

    public TransactionHistory(
            StateStore store, HandlerRegistry handlers, OpenTransactions openTransactions, LabelTable labels) {
        this.labels = labels;
        this.store = store;
        this.openTransactions = openTransactions;
        records = store.openMap(RecordType.CLOSED_TRANSACTION, ClosedTransaction.class);
        labelIndex = store.openMap(RecordType.LABEL_INDEX, TransactionId.class);
        twoPhaseClosures = store.openMap(RecordType.TWO_PHASE_EXPIRY, Closure.class);
        expiredThroughId = store.openCounter("expiredTransactionId");
        expiredCloseTime = store.openCounter("expiredTwoPhaseCloseTime");
        expiryLogTime = store.openCounter("historyExpiryLogTime");
        openTransactions.addCloseListener(this::addRecord);
        handlers.addInternalCommand(ExpireHistory.class, this::expireRecords);
        handlers.addInternalCommand(ExpireHistoryPage.class, this::expirePage);
        handlers.addInternalCommand(
                ExpireTwoPhaseHistory.class, command -> command.ids().forEach(this::expireTwoPhaseRecord));
        labels.addDeleteListener(id -> records.findValue(id.value()).ifPresent(this::deleteIfUnreferenced));
    }

    /// Returns a command that deletes some of the oldest records, if they closed by `maxCloseLogTimeMillis`.
    public LeaderTask.Page planExpiry(long maxCloseLogTimeMillis) {
        var twoPhaseIds = new ArrayList<TransactionId>();
        twoPhaseClosures.scanValues(
                expiredCloseTime.getValue(),
                maxCloseLogTimeMillis + 1,
                closure -> twoPhaseIds.add(closure.id()) && twoPhaseIds.size() < MAX_EXPIRED_PER_PASS);
        long startId = expiredThroughId.getValue() + 1;
        long endId = openTransactions.getFirstUnclosedId(TransactionHistory::expiresByCloseTime);
        boolean hasPages = Feature.PUSH_BATCHES.isEnabled(store.getFeatureLevel());
        List<TransactionRecord> expired =
                listExpired(startId, endId, maxCloseLogTimeMillis, hasPages ? 1 : MAX_EXPIRED_PER_PASS);
        var commands = new ArrayList<Command<?>>();
        boolean isFull = Math.max(expired.size(), twoPhaseIds.size()) == MAX_EXPIRED_PER_PASS;
        if (!expired.isEmpty()) {
            long lastId = expired.getLast().id().value();
            commands.add(
                    hasPages
                            ? new ExpireHistoryPage(endId, maxCloseLogTimeMillis, MAX_EXPIRED_PER_PASS)
                            : new ExpireHistory(lastId, maxCloseLogTimeMillis));
            isFull |= hasPages
                    && !listExpired(lastId + MAX_EXPIRED_PER_PASS, endId, maxCloseLogTimeMillis, 1)
                            .isEmpty();
        }
        if (!twoPhaseIds.isEmpty()) {
            commands.add(new ExpireTwoPhaseHistory(twoPhaseIds));
        }
        return new LeaderTask.Page(commands, isFull);
    }

    /// Returns the records from `startId` on, up to the first that closed after `maxCloseLogTimeMillis`.
    private List<TransactionRecord> listExpired(long startId, long endId, long maxCloseLogTimeMillis, int maxCount) {
        var expired = new ArrayList<TransactionRecord>();
        records.scanValues(
                startId,
                endId,
                closed -> closed.closeLogTimeMillis() <= maxCloseLogTimeMillis
                        && expired.add(closed.record())
                        && expired.size() < maxCount);
        return expired;
    }

    /// Erases the table's abort reasons in one page of records, and returns the start of the next page, if there is
    /// one.
    public Optional<Long> eraseAbortReasons(EraseLoadErrors command) {
        // A purge that is repeated after its timeout continues from here.
        StoredCounter erasedEndId =
                store.openCounter("erasedReasonsEndId/" + command.tableId().value());
        var page = new ArrayList<TransactionRecord>();
        records.scanValues(
                Math.max(command.fromId(), erasedEndId.getValue()),
                command.getEndId(),
                closed -> page.add(closed.record()) && page.size() < MAX_SCANNED_PER_ERASURE);
        page.stream()
                .filter(record ->
                        record.listTableIds().contains(command.tableId()) && record.getState() == LabelState.ABORTED)
                // Unlike the scan, a lookup sees a deletion in the same log entry.
                .flatMap(record -> records.findValue(record.id().value()).stream())
                .forEach(closed -> records.putValue(
                        closed.record().id().value(),
                        new ClosedTransaction(closed.record().withErasedReason(), closed.closeLogTimeMillis())));
        Optional<Long> nextId = page.size() < MAX_SCANNED_PER_ERASURE
                ? Optional.empty()
                : Optional.of(page.getLast().id().value() + 1);
        erasedEndId.advanceTo(Math.min(nextId.orElse(command.getEndId()), command.getFirstUnclosedId()));
        return nextId;
    }

    Optional<TransactionRecord> findRecord(TransactionId transactionId) {
        return records.findValue(transactionId.value()).map(ClosedTransaction::record);
    }

    /// Returns the kind of a commit whose label is stored. One without a record had one phase.
    public CommitKind getCommitKind(TransactionId transactionId) {
        if (!TransactionIds.isAboveRandomBase(transactionId)) {
            return CommitKind.UNKNOWN;
        }
        return findRecord(transactionId)
                .filter(TransactionRecord::twoPhase)
                .map(record -> new CommitKind(/* onePhase= */ false, record.label(), /* successorName= */ null))
                .orElse(CommitKind.ONE_PHASE);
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

    Optional<DatabaseId> findNextDatabase(DatabaseId databaseId) {
        var found = new ArrayList<DatabaseId>();
        labelIndex.scanEntries(
                createIndexPrefix(new DatabaseId(databaseId.value() + 1), ""),
                (key, _) -> !found.add(new DatabaseId(Longs.fromByteArray(key))));
        return found.stream().findFirst();
    }

    /// Returns the next records in label order.
    public List<TransactionRecord> readPage(ScanLabels request, int limit) {
        byte[] prefix = createIndexPrefix(request.databaseId(), request.labelPrefix());
        byte[] fromKey = Optional.ofNullable(request.after())
                .flatMap(TransactionHistory::findIndexKey)
                .map(key -> Bytes.concat(key, new byte[1]))
                .orElse(prefix);
        return scanIndex(prefix, fromKey, limit).stream()
                .map(transactionId -> findRecord(transactionId).orElseThrow())
                .toList();
    }

    /// Returns a log time after which no expired record had closed, if any record has expired.
    public OptionalLong findExpiryLogTime() {
        if (expiredThroughId.getValue() == 0) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(expiryLogTime.getValue() == 0 ? store.getLogTimeMillis() : expiryLogTime.getValue());
    }

    private List<TransactionId> scanIndex(DatabaseId databaseId, String labelPrefix, int limit) {
        byte[] prefix = createIndexPrefix(databaseId, labelPrefix);
        return scanIndex(prefix, prefix, limit);
    }

    private List<TransactionId> scanIndex(byte[] prefix, byte[] fromKey, int limit) {
        var transactionIds = new ArrayList<TransactionId>();
        labelIndex.scanEntries(fromKey, (key, transactionId) -> {
            if (!Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length)) {
                return false;
            }
            transactionIds.add(transactionId);
            return transactionIds.size() < limit;
        });
        return transactionIds;
    }

    private void addRecord(TransactionRecord record) {
        var closed = new ClosedTransaction(record, store.getLogTimeMillis());
        records.putValue(record.id().value(), closed);
        if (expiresByCloseTime(record)) {
            var closure = new Closure(closed);
            twoPhaseClosures.putValue(closure.toKey(), closure);
        }
        findIndexKey(record).ifPresent(key -> labelIndex.putValue(key, record.id()));
    }

    private void expirePage(ExpireHistoryPage command) {
        List<TransactionRecord> expired = listExpired(
                expiredThroughId.getValue() + 1, command.endId(), command.maxCloseLogTimeMillis(), command.maxCount());
        if (!expired.isEmpty()) {
            deleteExpired(expired, expired.getLast().id().value(), command.maxCloseLogTimeMillis());
        }
    }

    private void expireRecords(ExpireHistory command) {
        deleteExpired(
                listExpired(
                        expiredThroughId.getValue() + 1, command.throughId() + 1, Long.MAX_VALUE, Integer.MAX_VALUE),
                command.throughId(),
                command.maxCloseLogTimeMillis());
    }

    private void deleteExpired(List<TransactionRecord> expired, long throughId, long maxCloseLogTimeMillis) {
        for (TransactionRecord record : expired) {
            if (!expiresByCloseTime(record)) {
                deleteRecord(record);
            }
        }
        expiredThroughId.advanceTo(throughId);
        if (store.getFeatureLevel() >= FeatureLevel.LEVEL_2) {
            expiryLogTime.advanceTo(maxCloseLogTimeMillis);
        }
    }

    private void expireTwoPhaseRecord(TransactionId id) {
        records.findValue(id.value()).ifPresent(closed -> {
            twoPhaseClosures.deleteValue(new Closure(closed).toKey());
            expiredCloseTime.advanceTo(closed.closeLogTimeMillis());
            deleteIfUnreferenced(closed);
        });
    }

    private void deleteIfUnreferenced(ClosedTransaction closed) {
        TransactionRecord record = closed.record();
        if (expiresByCloseTime(record)
                && twoPhaseClosures.findValue(new Closure(closed).toKey()).isEmpty()
                && !labels.hasRecord(record.databaseId(), requireNonNull(record.label()), record.id())) {
            deleteRecord(record);
        }
    }

    private void deleteRecord(TransactionRecord record) {
        records.deleteValue(record.id().value());
        findIndexKey(record).ifPresent(labelIndex::deleteValue);
    }

    private static boolean expiresByCloseTime(TransactionRecord record) {
        return record.twoPhase() && TransactionIds.isAboveRandomBase(record.id());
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
