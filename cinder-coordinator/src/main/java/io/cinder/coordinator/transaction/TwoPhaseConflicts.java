package io.cinder.coordinator.transaction;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// Decides between two-phase transactions and the commands that drop their partitions. Confined to the event loop.
///
/// The client of a prepared transaction has discarded its rows, so such a command asks first, unless it is forced. A
/// drop that goes ahead aborts the transactions that have written to the partition.
public final class TwoPhaseConflicts {
    private final OpenTransactions transactions;
    private final TabletDirectory tablets;

    public TwoPhaseConflicts(OpenTransactions transactions, TabletDirectory tablets) {
        this.transactions = transactions;
        this.tablets = tablets;
        tablets.addDropListener(partition ->
                abortTransactions(streamWriters(partition), "A partition of the load was dropped or replaced"));
    }

    /// Describes a prepared transaction that has rows in one of `partitions`.
    public Optional<String> findPreparedConflict(List<PartitionState> partitions) {
        return describePrepared(partitions.stream().flatMap(this::streamWriters));
    }

    public void checkPartitionsDroppable(List<PartitionState> partitions, boolean force) {
        if (!force) {
            findPreparedConflict(partitions).ifPresent(TwoPhaseConflicts::refuseDrop);
        }
    }

    /// Aborts the two-phase transactions of `tables`, or throws if one is prepared and the drop is not forced. One
    /// without rows counts too, because its client expects its commit to succeed.
    public void releaseTables(List<TableState> tables, boolean force) {
        List<OpenTransaction> open = tables.stream()
                .flatMap(table -> transactions.streamTwoPhase(table.getId()))
                .toList();
        if (!force) {
            describePrepared(open.stream()).ifPresent(TwoPhaseConflicts::refuseDrop);
        }
        abortTransactions(open.stream(), "The table was dropped");
    }

    private Stream<OpenTransaction> streamWriters(PartitionState partition) {
        return transactions
                .streamTwoPhase(partition.getTable().getId())
                .filter(transaction -> transaction.getRecordedManifests().stream()
                        .flatMap(manifest -> tablets.findTablet(manifest.tabletId()).stream())
                        .anyMatch(tablet -> tablet.getPartition().getId().equals(partition.getId())));
    }

    private void abortTransactions(Stream<OpenTransaction> conflicting, String reason) {
        conflicting.toList().forEach(transaction -> transactions.abortTransaction(transaction, reason));
    }

    private static Optional<String> describePrepared(Stream<OpenTransaction> candidates) {
        return candidates
                .filter(OpenTransaction::isPrepared)
                .findFirst()
                .map(transaction -> "This would abort the prepared transactionId=%s with label '%s'"
                        .formatted(transaction.id(), transaction.request().label()));
    }

    private static void refuseDrop(String conflict) {
        throw new CinderException(
                ErrorCode.INVALID_TRANSACTION_STATE,
                conflict + "; commit or abort it first, or add FORCE to discard its rows and bypass the recycle bin");
    }
}
