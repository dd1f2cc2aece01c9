package io.cinder.coordinator.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeRangeSet;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.twophase.TwoPhaseState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The open transactions, and the one place where a transaction closes. Confined to the event loop.
public final class OpenTransactions {
    /// A reason can quote input, and is stored for the history retention.
    private static final int MAX_REASON_LENGTH = 1000;

    private record RequestKey(NodeIncarnation loader, long requestNumber) {
        RequestKey(BeginTransaction request) {
            this(request.loader(), request.requestNumber());
        }
    }

    private record LabelKey(DatabaseId databaseId, Label label) {}

    private final StateStore store;
    private final StoredMap<OpenTransaction> storedTransactions;
    private final TransactionIds ids;

    private final NavigableMap<TransactionId, OpenTransaction> transactions = new TreeMap<>();

    private final Map<RequestKey, OpenTransaction> transactionsByRequest = new HashMap<>();
    private final ListMultimap<LabelKey, OpenTransaction> transactionsByLabel = ArrayListMultimap.create();
    private final SetMultimap<TableId, TransactionId> twoPhaseIdsByTable = LinkedHashMultimap.create();
    private final Multiset<String> twoPhaseUserNames = HashMultiset.create();
    private final Multiset<String> segmentUserNames = HashMultiset.create();
    private final List<Consumer<TransactionRecord>> closeListeners = new ArrayList<>();

    public OpenTransactions(StateStore store) {
        this.store = store;
        storedTransactions = store.openMap(RecordType.OPEN_TRANSACTION, OpenTransaction.class);
        ids = new TransactionIds(store);
        storedTransactions.forEachValue(this::indexTransaction);
    }

    /// Adds a listener that runs within the command that commits or aborts a transaction, and may change state.
    public void addCloseListener(Consumer<TransactionRecord> listener) {
        closeListeners.add(listener);
    }

    public Optional<OpenTransaction> findTransaction(TransactionId transactionId) {
        return Optional.ofNullable(transactions.get(transactionId));
    }

    /// Returns the open transactions, oldest first.
    public Collection<OpenTransaction> getTransactions() {
        return Collections.unmodifiableCollection(transactions.values());
    }

    /// Returns the open two-phase transactions of a table, oldest first.
    public Stream<OpenTransaction> streamTwoPhase(TableId tableId) {
        return twoPhaseIdsByTable.get(tableId).stream().map(id -> requireNonNull(transactions.get(id)));
    }

    /// Returns each table's open transactions that are not prepared, and so may still write to any partition.
    public ListMultimap<TableId, OpenTransaction> indexUnpreparedByTable() {
        ListMultimap<TableId, OpenTransaction> index = ArrayListMultimap.create();
        for (OpenTransaction transaction : transactions.values()) {
            if (!transaction.isPrepared()) {
                transaction.request().listTargets().forEach(target -> index.put(target.tableId(), transaction));
            }
        }
        return index;
    }

    public void abortTransaction(OpenTransaction transaction, String reason) {
        closeTransaction(
                transaction,
                new TransactionRecord.Aborted(
                        store.getStamp().epochMillis(), Ascii.truncate(reason, MAX_REASON_LENGTH, "...")));
    }

    /// Allocates an ID that no transaction gets. Those that have begun have lower ones, and later ones soon get
    /// higher ones.
    public TransactionId skipId() {
        return ids.allocateId();
    }

    /// Returns whether the ID has been allocated and is neither open nor reserved. That never changes again.
    boolean isClosed(TransactionId transactionId) {
        return transactionId.value() <= ids.getLastId()
                && !transactions.containsKey(transactionId)
                && !ids.isReserved(transactionId);
    }

    /// Returns a set with every transaction that has committed to the table, and none that can still do so.
    /// Restored ones have negative IDs.
    public TransactionSet getClosedIds(TableId tableId) {
        return collectClosedIds(transaction ->
                transaction.hasTarget(tableId) || transaction.request().isExtensible());
    }

    /// Like [#getClosedIds], but without the open transactions of any table.
    public TransactionSet getClosedIdsOfAllTables() {
        return collectClosedIds(_ -> true);
    }

    private TransactionSet collectClosedIds(Predicate<OpenTransaction> isExcluded) {
        RangeSet<Long> closedIds = TreeRangeSet.create(List.of(Range.closedOpen(Long.MIN_VALUE, ids.getLastId() + 1)));
        LongStream openIds = transactions.values().stream()
                .filter(isExcluded)
                .mapToLong(transaction -> transaction.id().value());
        LongStream.concat(openIds, ids.streamReservedIds())
                .forEach(id -> closedIds.remove(Range.closedOpen(id, id + 1)));
        return TransactionSet.of(closedIds);
    }

    /// Returns an ID for a command that commits `label` by itself. Throws `LABEL_IN_USE` if a load is using it.
    public TransactionId allocateClosedId(DatabaseId databaseId, Label label) {
        if (!copyAttempts(databaseId, label).isEmpty()) {
            throw new CinderException(
                    ErrorCode.LABEL_IN_USE, "Label '%s' is in use by a running load".formatted(label));
        }
        return ids.allocateId();
    }

    /// Returns an ID below which all are closed, other than those that `isExempt` accepts.
    long getFirstUnclosedId(Predicate<TransactionRecord> isExempt) {
        return Math.min(
                ids.getFirstAvailableId(),
                transactions.values().stream()
                        .filter(transaction -> !isExempt.test(transaction.toOpenRecord()))
                        .mapToLong(transaction -> transaction.id().value())
                        .findFirst()
                        .orElse(Long.MAX_VALUE));
    }

    long getLogTimeMillis() {
        return store.getLogTimeMillis();
    }

    int getFeatureLevel() {
        return store.getFeatureLevel();
    }

    TransactionIds getIds() {
        return ids;
    }

    /// Describes the two-phase transaction that holds `label`. No attempt may race it, because the winner aborts the
    /// others.
    Optional<String> findLabelReservation(DatabaseId databaseId, @Nullable Label label) {
        for (OpenTransaction attempt : copyAttempts(databaseId, label)) {
            if (attempt.twoPhase() != null) {
                return Optional.of("Label '%s' is reserved by a two-phase transaction".formatted(label));
            }
        }
        return Optional.empty();
    }

    /// Returns the open transactions with this label, oldest first.
    List<OpenTransaction> copyAttempts(DatabaseId databaseId, @Nullable Label label) {
        return label == null || transactionsByLabel.isEmpty()
                ? List.of()
                : List.copyOf(transactionsByLabel.get(new LabelKey(databaseId, label)));
    }

    Optional<OpenTransaction> findByRequest(BeginTransaction request) {
        return Optional.ofNullable(transactionsByRequest.get(new RequestKey(request)));
    }

    OpenTransaction openTransaction(TransactionId id, DatabaseId databaseId, BeginTransaction request) {
        var transaction = new OpenTransaction(
                id,
                databaseId,
                request,
                store.getStamp().epochMillis(),
                store.getLogTimeMillis() + request.timeout().toMillis(),
                null,
                null,
                false,
                store.getLogIndexFromLevel3());
        storedTransactions.insertValue(transaction.id().value(), transaction);
        indexTransaction(transaction);
        return transaction;
    }

    int getTwoPhaseCount(String userName) {
        return twoPhaseUserNames.count(userName);
    }

    /// Returns the number of segments in the manifests of the user's open transactions.
    int getRecordedSegmentCount(String userName) {
        return segmentUserNames.count(userName);
    }

    int getRecordedSegmentCount() {
        return segmentUserNames.size();
    }

    int getTwoPhaseCount() {
        return twoPhaseUserNames.size();
    }

    /// Returns whether the transaction is prepared and has not timed out, so that its client decides its outcome.
    boolean isAwaitingClient(OpenTransaction transaction) {
        return transaction.isPrepared()
                && transaction.findExpiredTimeout(store.getLogTimeMillis()).isEmpty();
    }

    void setTwoPhaseState(OpenTransaction transaction, TwoPhaseState state, @Nullable Duration idleTimeout) {
        updateTransaction(transaction.withTwoPhase(
                new OpenTransaction.TwoPhase(state, idleTimeout, store.getLogIndex(), store.getLogTimeMillis())));
    }

    void updateTransaction(OpenTransaction updated) {
        removeFromLabelIndex(requireNonNull(transactions.get(updated.id())));
        storedTransactions.putValue(updated.id().value(), updated);
        indexTransaction(updated);
    }

    void closeTransaction(OpenTransaction transaction, TransactionRecord.Status status) {
        OpenTransaction removed = transactions.remove(transaction.id());
        checkState(removed != null, "transactionId=%s is not open", transaction.id());
        segmentUserNames.remove(removed.request().userName(), removed.getRecordedSegmentCount());
        transactionsByRequest.remove(new RequestKey(transaction.request()));
        if (removed.twoPhase() != null) {
            removed.request()
                    .listTargets()
                    .forEach(target -> twoPhaseIdsByTable.remove(target.tableId(), removed.id()));
            twoPhaseUserNames.remove(removed.request().userName());
        }
        removeFromLabelIndex(transaction);
        storedTransactions.deleteValue(transaction.id().value());
        TransactionRecord record = transaction.toRecord(status);
        closeListeners.forEach(listener -> listener.accept(record));
    }

    private void removeFromLabelIndex(OpenTransaction transaction) {
        Label label = transaction.request().label();
        if (label != null) {
            transactionsByLabel.remove(new LabelKey(transaction.databaseId(), label), transaction);
        }
    }

    private void indexTransaction(OpenTransaction transaction) {
        OpenTransaction replaced = transactions.put(transaction.id(), transaction);
        if (transaction.twoPhase() != null) {
            if (replaced == null || replaced.twoPhase() == null) {
                twoPhaseUserNames.add(transaction.request().userName());
            }
            twoPhaseIdsByTable.remove(BeginTransaction.NO_TABLE_ID, transaction.id());
            transaction
                    .request()
                    .listTargets()
                    .forEach(target -> twoPhaseIdsByTable.put(target.tableId(), transaction.id()));
        }
        segmentUserNames.add(transaction.request().userName(), transaction.getRecordedSegmentCount());
        if (replaced != null) {
            segmentUserNames.remove(replaced.request().userName(), replaced.getRecordedSegmentCount());
        }
        transactionsByRequest.put(new RequestKey(transaction.request()), transaction);
        Label label = transaction.request().label();
        if (label != null) {
            transactionsByLabel.put(new LabelKey(transaction.databaseId(), label), transaction);
        }
    }
}
