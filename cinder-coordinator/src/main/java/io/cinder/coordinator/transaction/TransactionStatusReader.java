package io.cinder.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.backup.RestoredTransactionIds;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.twophase.GetTransactionStatus;
import io.cinder.protocol.twophase.TransactionSelector;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.twophase.TwoPhaseState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Describes open and closed transactions to two-phase clients. Confined to the event loop.
public record TransactionStatusReader(
        CatalogState catalog,
        TabletDirectory tablets,
        LabelTable labels,
        OpenTransactions transactions,
        TransactionHistory history) {
    TransactionStatus readStatus(GetTransactionStatus request) {
        return switch (request.selector()) {
            case TransactionSelector.ById(TransactionId id) ->
                findInDatabase(request.databaseId(), id).orElseThrow(() -> createNotFoundError(id));
            case TransactionSelector.ByLabel(Label label) ->
                findLabelHolder(request.databaseId(), label, null)
                        .map(holder -> findLaterAbort(holder, label).orElse(holder))
                        .or(() -> findLastClosed(request.databaseId(), label)
                                .filter(status -> status.state() == LabelState.ABORTED))
                        .orElseThrow(() -> new CinderException(
                                ErrorCode.TRANSACTION_NOT_FOUND,
                                "transaction with label [%s] not found".formatted(label)));
        };
    }

    TransactionStatus getStatus(TransactionId id) {
        return findStatus(id).orElseThrow(() -> createNotFoundError(id));
    }

    /// Returns the transaction that committed `label`, or else the oldest open one with it. The commit of a recovered
    /// table does not hide a two-phase transaction that has reserved the label, except from that table's own loads.
    Optional<TransactionStatus> findLabelHolder(DatabaseId databaseId, Label label, @Nullable TableId tableId) {
        return labels.findLoad(databaseId, label, tableId)
                .filter(load -> load.tableId().equals(tableId)
                        || transactions.findLabelReservation(databaseId, label).isEmpty())
                .map(load -> describeLoad(databaseId, label, load))
                .or(() -> transactions.copyAttempts(databaseId, label).stream()
                        .findFirst()
                        .map(this::describeOpen));
    }

    Optional<TransactionStatus> findLastClosed(DatabaseId databaseId, Label label) {
        return history.findLastAttempt(databaseId, label).map(record -> describeRecord(record, null));
    }

    private Optional<TransactionStatus> findStatus(TransactionId id) {
        return transactions
                .findTransaction(id)
                .map(this::describeOpen)
                .or(() -> history.findRecord(id).map(record -> describeRecord(record, null)));
    }

    private Optional<TransactionStatus> findInDatabase(DatabaseId databaseId, TransactionId id) {
        TransactionStatus status = findStatus(id)
                .filter(found -> found.databaseId().equals(databaseId))
                .orElse(null);
        if (status == null) {
            return labels.getBackups().getKinds().listTwoPhaseLabels(id).stream()
                    .flatMap(label -> findTableOfCommit(databaseId, label, id)
                            .map(tableId -> describeCommit(id, databaseId, tableId, label, /* onePhase= */ false))
                            .stream())
                    .findFirst();
        }
        if (status.state() != LabelState.VISIBLE || isInCurrentTable(status)) {
            return Optional.of(status);
        }
        // The history outlives a dropped or replaced table, whose commit counts only if it was restored.
        return Optional.ofNullable(status.label())
                .flatMap(label -> findTableOfCommit(databaseId, label, id)
                        .map(tableId -> tableId.equals(status.tableId())
                                ? status
                                : describeCommit(id, databaseId, tableId, label, status.onePhase())));
    }

    private boolean isInCurrentTable(TransactionStatus commit) {
        var committed = (TransactionRecord.Committed)
                history.findRecord(commit.id()).orElseThrow().status();
        return catalog.findTable(commit.tableId()).isPresent()
                && labels.getBackups()
                        .getSuccessions()
                        .streamSuccessors(commit.tableId(), commit.id(), committed.commitIndex())
                        .findAny()
                        .isEmpty();
    }

    /// Returns the table that has the commit of `label` whose original or restored ID is `id`.
    private Optional<TableId> findTableOfCommit(DatabaseId databaseId, Label label, TransactionId id) {
        return labels.listCurrentLoads(databaseId, label, null).stream()
                .filter(load -> load.transactionId().equals(id)
                        || RestoredTransactionIds.getOriginalId(load.transactionId())
                                .equals(id))
                .map(CommittedLoad::tableId)
                .findFirst();
    }

    /// A two-phase transaction can begin after the commit of its label only while that commit counts as absent. If the
    /// commit counts again, as after a `RECOVER`, it must not confirm that transaction.
    private Optional<TransactionStatus> findLaterAbort(TransactionStatus holder, Label label) {
        if (holder.state() != LabelState.VISIBLE) {
            return Optional.empty();
        }
        long commitIndex = labels.findLoad(holder.databaseId(), label, holder.tableId())
                .orElseThrow()
                .commitIndex();
        return history.findLastAttempt(holder.databaseId(), label)
                .filter(attempt -> attempt.twoPhase()
                        && attempt.getState() == LabelState.ABORTED
                        && attempt.beginIndex() > commitIndex
                        && catalog.findTable(attempt.tableId()).isPresent())
                .map(attempt -> describeRecord(attempt, null));
    }

    /// The history keeps a two-phase commit for as long as its label, so a load without a record had one phase.
    private TransactionStatus describeLoad(DatabaseId databaseId, Label label, CommittedLoad load) {
        TransactionId id = load.transactionId();
        return history.findRecord(id)
                .map(record -> describeRecord(record, null))
                .orElseGet(() -> describeCommit(
                        id,
                        databaseId,
                        load.tableId(),
                        label,
                        id.value() < 0
                                ? labels.getBackups()
                                        .getKinds()
                                        .getKind(load.tableId(), id)
                                        .onePhase()
                                : TransactionIds.isAboveRandomBase(id)));
    }

    private static TransactionStatus describeCommit(
            TransactionId id, DatabaseId databaseId, TableId tableId, Label label, boolean onePhase) {
        return new TransactionStatus(id, databaseId, tableId, LabelState.VISIBLE, null, null, label, onePhase, null);
    }

    private TransactionStatus describeOpen(OpenTransaction transaction) {
        OpenTransaction.TwoPhase twoPhase = transaction.twoPhase();
        return describeRecord(
                transaction.toOpenRecord(),
                twoPhase == null ? null : describeProgress(transaction.databaseId(), twoPhase.state()));
    }

    /// The table and the tablets exist, because [TwoPhaseConflicts] aborts a transaction when they are dropped.
    private TransactionStatus.Progress describeProgress(DatabaseId databaseId, TwoPhaseState state) {
        return new TransactionStatus.Progress(
                state,
                state.commit().tableId().equals(BeginTransaction.NO_TABLE_ID)
                        ? 0
                        : catalog.getTable(state.commit().tableId()).getLayoutVersion(),
                state.commit().listManifests().stream().map(this::describePart).toList(),
                findLastClosed(databaseId, requireNonNull(state.commit().label()))
                        .isPresent(),
                state.commit().otherWrites().stream()
                        .map(write -> catalog.getTable(write.tableId()).getLayoutVersion())
                        .toList());
    }

    private TransactionStatus.Part describePart(TabletManifest manifest) {
        TabletPlacement placement =
                tablets.findTablet(manifest.tabletId()).orElseThrow().getPlacement();
        return new TransactionStatus.Part(manifest, placement.toDescriptor(), placement.getHolderNodeIds());
    }

    private TransactionStatus describeRecord(TransactionRecord record, TransactionStatus.@Nullable Progress progress) {
        String abortReason = record.status() instanceof TransactionRecord.Aborted aborted ? aborted.reason() : null;
        boolean isKindKnown = record.getState() == LabelState.PREPARE || TransactionIds.isAboveRandomBase(record.id());
        return new TransactionStatus(
                record.id(),
                record.databaseId(),
                record.tableId(),
                record.getState(),
                abortReason,
                progress,
                record.label(),
                isKindKnown && !record.twoPhase(),
                new TransactionStatus.Origin(
                        record.userName(),
                        record.tableName(),
                        record.twoPhase()
                                && catalog.findTable(record.tableId())
                                        .filter(table -> table.isRenamedAfter(1))
                                        .isPresent(),
                        record.beginIndex(),
                        record.otherTableIds()));
    }

    /// The Doris connectors parse this message.
    private static CinderException createNotFoundError(TransactionId id) {
        return new CinderException(ErrorCode.TRANSACTION_NOT_FOUND, "transaction [%s] not found".formatted(id));
    }
}
