package io.cinder.coordinator.transaction;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.publish.BindingRecords;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.Markers;
import io.cinder.protocol.transaction.TableWrite;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.transaction.WriteTarget;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// The commit check, on which exactly-once loading rests. Confined to the event loop.
///
/// One command checks the transaction, assigns its versions, records its label and aborts the label's other attempts,
/// so no abort, retry, restart or DDL can come between those steps.
public final class TransactionCommitter {
    private final StateStore store;
    private final CatalogState catalog;
    private final OpenTransactions transactions;
    private final TransactionHistory history;
    private final LabelTable labels;
    private final QuorumCheck quorumCheck;
    private final BindingRecords bindingRecords;
    private final Overwrites overwrites;
    private final ViewMaintenance views;
    private final List<CommitCondition> conditions = new ArrayList<>();
    private final List<BiConsumer<OpenTransaction, List<TabletManifest>>> commitListeners = new ArrayList<>();

    public TransactionCommitter(
            StateStore store,
            CatalogState catalog,
            OpenTransactions transactions,
            TransactionHistory history,
            LabelTable labels,
            QuorumCheck quorumCheck,
            BindingRecords bindingRecords,
            Overwrites overwrites,
            ViewMaintenance views) {
        this.views = views;
        this.store = store;
        this.catalog = catalog;
        this.transactions = transactions;
        this.history = history;
        this.labels = labels;
        this.quorumCheck = quorumCheck;
        this.bindingRecords = bindingRecords;
        this.overwrites = overwrites;
    }

    /// Adds a condition for every commit. Conditions are checked in the order in which they were added.
    public void addCondition(CommitCondition condition) {
        conditions.add(condition);
    }

    /// Adds a listener that runs once the tablets of a commit have their new versions, and may change state.
    public void addCommitListener(BiConsumer<OpenTransaction, List<TabletManifest>> listener) {
        commitListeners.add(listener);
    }

    public Overwrites getOverwrites() {
        return overwrites;
    }

    /// Applies `commit`. A command that commits rows together with its own state calls this from its handler.
    public CommitTransaction.Response commitTransaction(CommitTransaction commit) {
        Optional<OpenTransaction> open = transactions.findTransaction(commit.transactionId());
        if (open.isEmpty()) {
            return getClosedOutcome(commit);
        }
        OpenTransaction transaction = open.get();
        validateRequest(transaction, commit);
        List<TableId> tableIds = Lists.transform(commit.listWrites(), TableWrite::tableId);
        Optional<CommittedLoad> committedLoad = findCommittedLoad(tableIds, commit.label());
        // A two-phase transaction reserves its label, so only a table that has been recovered since can have it too.
        if (committedLoad.isPresent()
                && (transaction.twoPhase() == null
                        || tableIds.contains(committedLoad.get().tableId()))) {
            abortCompetingAttempt(transaction, committedLoad.get().transactionId());
            return new CommitTransaction.LabelCommitted(committedLoad.get());
        }
        for (Label marker : listMarkers(commit)) {
            Optional<CommittedLoad> load = findCommittedLoad(List.of(commit.tableId()), marker);
            if (load.isPresent()) {
                transactions.abortTransaction(
                        transaction,
                        "A similar file was committed by transactionId="
                                + load.get().transactionId());
                return new CommitTransaction.LabelCommitted(load.get());
            }
            Optional<String> reservation = transactions.findLabelReservation(transaction.databaseId(), marker);
            if (reservation.isPresent()) {
                return refuseCommit(transaction, reservation.get());
            }
        }
        for (CommitCondition condition : conditions) {
            Optional<String> violation = condition.findViolation(transaction, commit);
            if (violation.isPresent()) {
                return refuseCommit(transaction, violation.get());
            }
        }
        if (!quorumCheck.hasQuorum(commit)) {
            return new CommitTransaction.StaleAcknowledgements();
        }
        applyCommit(transaction, commit);
        return new CommitTransaction.Committed(store.getLogIndex());
    }

    /// Returns whether [#commitTransaction] would now commit `commit`, which has no label. It changes nothing.
    public boolean canCommit(CommitTransaction commit) {
        return transactions
                .findTransaction(commit.transactionId())
                .filter(open -> conditions.stream()
                                .allMatch(condition ->
                                        condition.findViolation(open, commit).isEmpty())
                        && quorumCheck.hasQuorum(commit))
                .isPresent();
    }

    private void applyCommit(OpenTransaction transaction, CommitTransaction commit) {
        List<TabletManifest> manifests = commit.listManifests();
        OpenTransaction.TwoPhase twoPhase = transaction.twoPhase();
        views.recordCommit(
                transaction.id(),
                manifests,
                twoPhase == null ? commit.viewDeltas() : twoPhase.findViewDeltas(store.getLogTimeMillis()));
        bindingRecords.publishCommit(transaction.id(), manifests);
        commitListeners.forEach(listener -> listener.accept(transaction, manifests));
        // Precedes the label, which would otherwise report its own rows as removed.
        overwrites.replacePartitions(transaction);
        Label label = commit.label();
        if (label != null) {
            labels.addLoad(label, commit, /* isOnePhase= */ transaction.twoPhase() == null);
        }
        for (Label marker : listMarkers(commit)) {
            labels.addLabel(
                    catalog.getTable(commit.tableId()),
                    marker,
                    transaction.id(),
                    Objects.requireNonNull(commit.markers()).fingerprint());
        }
        List<TableState> tables =
                List.copyOf(Lists.transform(commit.listWrites(), write -> catalog.getTable(write.tableId())));
        long[] removalCounts = Longs.toArray(Lists.transform(tables, TableState::getRemovalCount));
        transactions.closeTransaction(
                transaction,
                new TransactionRecord.Committed(
                        store.getStamp().epochMillis(), store.getLogIndex(), commit.counters()));
        // A file load replaces its partitions as its transaction closes, which removes none of its own rows.
        for (int index = 0; index < tables.size(); index++) {
            TableState table = tables.get(index);
            if (label != null
                    && table.getRemovalCount() > removalCounts[index]
                    && store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
                labels.setRemovalCount(table, label, transaction.id(), table.getRemovalCount());
            }
        }
        transactions
                .copyAttempts(transaction.databaseId(), label)
                .forEach(attempt -> abortCompetingAttempt(attempt, transaction.id()));
    }

    private List<Label> listMarkers(CommitTransaction commit) {
        Markers markers = commit.markers();
        return markers == null || store.getFeatureLevel() < FeatureLevel.LEVEL_3
                ? List.of()
                : markers.labels().stream()
                        .filter(marker -> !marker.equals(commit.label()))
                        .toList();
    }

    private CommitTransaction.Response refuseCommit(OpenTransaction transaction, String reason) {
        transactions.abortTransaction(transaction, reason);
        return new CommitTransaction.Aborted(reason);
    }

    private void abortCompetingAttempt(OpenTransaction attempt, TransactionId committedId) {
        transactions.abortTransaction(attempt, "The label was committed by transactionId=" + committedId);
    }

    /// Answers a commit that is repeated or late. A missing record is never taken for an abort.
    private CommitTransaction.Response getClosedOutcome(CommitTransaction commit) {
        Optional<TransactionRecord> record = history.findRecord(commit.transactionId());
        TransactionRecord.Status status = record.map(TransactionRecord::status).orElse(null);
        if (status instanceof TransactionRecord.Committed committed) {
            return new CommitTransaction.Committed(committed.commitIndex());
        }
        Optional<CommittedLoad> load = findCommittedLoad(
                record.map(TransactionRecord::listTableIds).orElse(List.of(commit.tableId())), commit.label());
        if (load.isPresent()) {
            return load.get().transactionId().equals(commit.transactionId())
                    ? new CommitTransaction.Committed(load.get().commitIndex())
                    : new CommitTransaction.LabelCommitted(load.get());
        }
        if (status instanceof TransactionRecord.Aborted aborted) {
            return new CommitTransaction.Aborted(aborted.reason());
        }
        throw new CinderException(
                ErrorCode.OUTCOME_UNKNOWN,
                "transactionId=%s is not open and has no record in the history".formatted(commit.transactionId()));
    }

    private Optional<CommittedLoad> findCommittedLoad(List<TableId> tableIds, @Nullable Label label) {
        return label == null ? Optional.empty() : labels.findLoadOfTables(tableIds, label);
    }

    private static void validateRequest(OpenTransaction transaction, CommitTransaction commit) {
        BeginTransaction begin = transaction.request();
        List<TableId> targetIds = Lists.transform(begin.listTargets(), WriteTarget::tableId);
        List<TableId> writtenIds = Lists.transform(commit.listWrites(), TableWrite::tableId);
        if (!targetIds.equals(writtenIds) || !Objects.equals(begin.label(), commit.label())) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "transactionId=%s began with tableIds=%s and label=%s, but commits with tableIds=%s and label=%s"
                            .formatted(transaction.id(), targetIds, begin.label(), writtenIds, commit.label()));
        }

        List<TabletManifest> manifests = commit.listManifests();
        Set<TabletId> tabletIds = HashSet.newHashSet(manifests.size());
        for (TabletManifest manifest : manifests) {
            if (!tabletIds.add(manifest.tabletId())
                    || manifest.segmentCount() < 1
                    || (manifest.rowCount() < 1 && manifest.restoredVersion() == 0)) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "transactionId=%s has a repeated or empty manifest=%s".formatted(transaction.id(), manifest));
            }
        }
    }
}
