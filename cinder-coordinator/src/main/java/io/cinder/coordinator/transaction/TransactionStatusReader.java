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
                findStatus(id)
                        .filter(status -> status.databaseId().equals(request.databaseId()))
                        .flatMap(status ->
                                status.state() == LabelState.VISIBLE ? locateCommit(status) : Optional.of(status))
                        .orElseThrow(() -> createNotFoundError(id));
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

    /// The history outlives a dropped table. Its commit then counts only in a table that was restored with it.
    private Optional<TransactionStatus> locateCommit(TransactionStatus commit) {
        if (catalog.findTable(commit.tableId()).isPresent()) {
            return Optional.of(commit);
        }
        return Optional.ofNullable(commit.label()).stream()
                .flatMap(label -> labels.listLoads(commit.databaseId(), label).stream())
                .filter(load -> RestoredTransactionIds.getOriginalId(load.transactionId())
                        .equals(commit.id()))
                .findFirst()
                .map(load -> new TransactionStatus(
                        commit.id(),
                        commit.databaseId(),
                        load.tableId(),
                        LabelState.VISIBLE,
                        null,
                        null,
                        commit.label(),
                        commit.onePhase(),
                        null));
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
                .orElseGet(() -> new TransactionStatus(
                        id,
                        databaseId,
                        load.tableId(),
                        LabelState.VISIBLE,
                        null,
                        null,
                        label,
                        TransactionIds.isAboveRandomBase(id),
                        null));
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
                catalog.findTable(state.commit().tableId()).orElseThrow().getLayoutVersion(),
                state.commit().tablets().stream().map(this::describePart).toList(),
                findLastClosed(databaseId, requireNonNull(state.commit().label()))
                        .isPresent());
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
                        record.beginIndex()));
    }

    /// The Doris connectors parse this message.
    private static CinderException createNotFoundError(TransactionId id) {
        return new CinderException(ErrorCode.TRANSACTION_NOT_FOUND, "transaction [%s] not found".formatted(id));
    }
}
