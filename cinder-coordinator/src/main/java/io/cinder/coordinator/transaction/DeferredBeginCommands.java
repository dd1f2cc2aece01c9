package io.cinder.coordinator.transaction;

import com.google.common.collect.Streams;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.WriteTarget;
import java.util.Optional;
import java.util.function.Supplier;

/// Applies the commands of pushes that started without a log entry; see [ReservationService].
///
/// A short push whose label has no commit and no open attempt logs its begin with its commit, which saves one entry. A
/// longer one logs its begin by itself. Until then, the label's state is unchanged, and the history has no record of
/// the attempt. Unused reservations leave gaps between transaction IDs.
public record DeferredBeginCommands(
        StateStore store,
        NodeRegistry nodes,
        CatalogState catalog,
        OpenTransactions transactions,
        TransactionHistory history) {
    @TypeId(163)
    record ReserveIds(int count) implements Command<TransactionId> {}

    public void registerHandlers(HandlerRegistry handlers, TransactionCommitter committer) {
        handlers.addInternalFunction(
                ReserveIds.class,
                command -> new TransactionId(transactions.getIds().reserveIds(command.count())));
        handlers.addCommand(DeferredBegin.class, this::beginTransaction);
        handlers.addCommand(
                BeginAndCommit.class,
                command -> beginAndCommit(command.begin(), () -> committer.commitTransaction(command.commit())));
    }

    /// Applies `begin`, and then `commit` unless the reservation has expired.
    public CommitTransaction.Response beginAndCommit(DeferredBegin begin, Supplier<CommitTransaction.Response> commit) {
        beginTransaction(begin);
        return history.isClosedWithoutBegin(begin.transactionId())
                ? new CommitTransaction.Aborted("The reservation of its ID expired")
                : commit.get();
    }

    private Empty beginTransaction(DeferredBegin begin) {
        if (transactions.getIds().isReserved(begin.transactionId())) {
            long reservationIndex = transactions.getIds().claimId(begin.transactionId());
            Optional<String> violation = findViolation(begin, reservationIndex);
            OpenTransaction transaction =
                    transactions.openTransaction(begin.transactionId(), begin.databaseId(), begin.request());
            violation.ifPresent(reason -> transactions.abortTransaction(transaction, reason));
        }
        return Empty.INSTANCE;
    }

    /// Covers what the commit does not check.
    private Optional<String> findViolation(DeferredBegin begin, long reservationIndex) {
        BeginTransaction request = begin.request();
        if (!nodes.isCurrent(request.loader())) {
            return Optional.of("The loader with nodeId=%s restarted"
                    .formatted(request.loader().nodeId()));
        }
        // An earlier leader may have answered after it was deposed, and so after an `ALTER TABLE` that it never saw.
        if (reservationIndex <= store.getStamp().leaderStartIndex()) {
            Optional<String> change = Streams.zip(
                            request.listTargets().stream(), begin.listSchemaVersions().stream(), this::findTableChange)
                    .flatMap(Optional::stream)
                    .findFirst();
            if (change.isPresent()) {
                return change;
            }
        }
        return transactions.findLabelReservation(begin.databaseId(), request.label());
    }

    private Optional<String> findTableChange(WriteTarget target, int schemaVersion) {
        if (catalog.findTable(target.tableId())
                .filter(table -> table.getDescriptor().getSchema().version() != schemaVersion)
                .isPresent()) {
            return Optional.of(
                    "schemaVersion=%d was replaced during a change of the coordinator leader".formatted(schemaVersion));
        }
        return new TableNameCondition(catalog).isRenamedAfter(target, target.catalogVersion())
                ? Optional.of("The table was renamed during a change of the coordinator leader")
                : Optional.empty();
    }
}
