package io.cinder.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.correction.KeyHistory;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.transaction.OpenTransaction;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.coordinator.transaction.TransactionHistory;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.protocol.correction.CommitWithDeletes;
import io.cinder.protocol.correction.DeleteRows;
import io.cinder.protocol.correction.FindUncountedDelete;
import io.cinder.protocol.correction.GetClosedTransactions;
import io.cinder.protocol.correction.ListLabelCommits;
import io.cinder.protocol.correction.ReadDeletes;
import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.correction.ScanLabels;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Applies `REVERT LOAD` and `DELETE`. Confined to the event loop.
public record RemovalCommands(
        StateStore store,
        CatalogState catalog,
        LabelTable labels,
        OpenTransactions transactions,
        TransactionHistory history,
        RecycleBin recycleBin,
        RowRemovals removals,
        KeyHistory keyHistory) {
    private static final int LABEL_PAGE_SIZE = 1_000;

    public void registerHandlers(HandlerRegistry handlers, TransactionCommitter committer) {
        handlers.addCommand(CommitWithDeletes.class, command -> commitWithDeletes(command, committer));
        handlers.addRead(GetClosedTransactions.class, request -> transactions.getClosedIds(request.tableId()));
        handlers.addDdlCommand(RevertLoads.class, this::revertLoads);
        handlers.addDdlCommand(DeleteRows.class, this::deleteRows);
        handlers.addRead(
                ListLabelCommits.class,
                request -> new ListLabelCommits.Response(
                        labels.listLoads(request.databaseId(), request.label()),
                        labels.listDroppedParts(request.databaseId(), request.label())));
        handlers.addRead(ReadDeletes.class, removals::readDeletes);
        handlers.addRead(ScanLabels.class, this::scanLabels);
        handlers.addRead(FindUncountedDelete.class, catalog.getDeletedLoads()::findUncountedDelete);
    }

    private void revertLoads(RevertLoads command) {
        FeatureLevel.checkEnabled(store.getFeatureLevel(), FeatureLevel.LEVEL_2, "REVERT LOAD");
        ListMultimap<TableState, TransactionId> idsByTable =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        for (RevertLoads.Load load : command.loads()) {
            TableState table = catalog.getTable(load.tableId());
            if (!isReverted(load)) {
                keyHistory.checkRevertible(table, load, labels);
                idsByTable.put(table, load.transactionId());
            }
        }
        Map<TableState, RowRemoval> added =
                Maps.transformValues(idsByTable.asMap(), ids -> new RowRemoval(TransactionSet.of(ids), null));
        added.forEach(removals::checkCapacity);
        added.forEach(removals::addRemoval);
        for (RevertLoads.Load load : command.loads()) {
            labels.markReverted(catalog.getTable(load.tableId()), load.label(), load.transactionId());
        }
    }

    private boolean isReverted(RevertLoads.Load load) {
        return removals.getCurrentRemovals(load.tableId()).stream()
                .anyMatch(
                        removal -> removal.isRevert() && removal.transactions().contains(load.transactionId()));
    }

    private void deleteRows(DeleteRows command) {
        FeatureLevel.checkEnabled(store.getFeatureLevel(), FeatureLevel.LEVEL_2, "DELETE");
        TableState table = catalog.getTable(command.tableId());
        DatabaseId databaseId = table.getDescriptor().databaseId();
        Label label = command.label();
        Optional<CommittedLoad> original = label == null ? Optional.empty() : labels.findLoad(table, label);
        if (original.isPresent()) {
            command.checkRepeats(original.get());
            if (store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
                catalog.getDeletedLoads().addRepeat(table, command);
            }
            return;
        }
        checkColumnsExist(table, command);
        DeleteRows.MatchedLoads counted = command.matchedLoads();
        if (counted != null && counted.snapshotIndex() > 0 && table.isRenamedAfter(counted.snapshotIndex())) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "The table was renamed during the DELETE, whose count may be that of another one; nothing was deleted");
        }
        var removal = new RowRemoval(transactions.getClosedIds(table.getId()), command.predicate());
        removals.checkCapacity(table, removal);
        // The allocation can refuse the label, so it precedes every write.
        TransactionId transactionId = label == null ? null : transactions.allocateClosedId(databaseId, label);
        if (store.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
            catalog.getDeletedLoads()
                    .addDelete(table, command, removals.getLastRemovalIndex(table.getId(), Long.MAX_VALUE));
        }
        if (label != null) {
            labels.addLabel(table, label, requireNonNull(transactionId), command.fingerprint());
        }
        removals.addRemoval(table, removal);
    }

    private static void checkColumnsExist(TableState table, DeleteRows command) {
        DeleteRows.checkSupported(table.getDescriptor());
        for (Column column : command.predicate().columns()) {
            if (!table.getDescriptor().getSchema().columns().contains(column)) {
                throw new CinderException(
                        ErrorCode.INVALID_QUERY, "Column '%s' has been dropped".formatted(column.name()));
            }
        }
    }

    private CommitTransaction.Response commitWithDeletes(CommitWithDeletes command, TransactionCommitter committer) {
        Feature.SQL_TRANSACTIONS.checkEnabled(store.getFeatureLevel());
        Optional<OpenTransaction> open =
                transactions.findTransaction(command.commit().transactionId());
        if (open.isEmpty()) {
            return committer.commitTransaction(command.commit());
        }
        try {
            boolean insertsRows = command.commit().counters().loadedRowCount() > 0;
            for (CommitWithDeletes.Delete delete : command.deletes()) {
                checkDelete(delete);
                checkNotReplaced(delete, insertsRows);
            }
        } catch (CinderException refusal) {
            transactions.abortTransaction(open.get(), refusal.getMessage());
            return new CommitTransaction.Aborted(refusal.getMessage());
        }
        CommitTransaction.Response response = committer.commitTransaction(command.commit());
        if (response instanceof CommitTransaction.Committed) {
            command.deletes().forEach(this::applyDelete);
        }
        return response;
    }

    private void checkDelete(CommitWithDeletes.Delete delete) {
        TableState table = catalog.getTable(delete.command().tableId());
        checkColumnsExist(table, delete.command());
        // A recovered partition has rows of earlier loads that the statement has not seen.
        if (table.getHistoryStartIndex() > delete.snapshotIndex()) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "Table '%s' had a RECOVER, a purge or a forced drop after the DELETE of the transaction"
                            .formatted(table.getDescriptor().getName()));
        }
        removals.checkCapacity(
                table, new RowRemoval(delete.transactions(), delete.command().predicate()));
    }

    /// Later loads keep their rows, so the counted rows would survive in their copies or replacements. A transaction
    /// without inserts has the result of having preceded any other `DELETE`.
    private void checkNotReplaced(CommitWithDeletes.Delete delete, boolean insertsRows) {
        TableId tableId = delete.command().tableId();
        DeleteRows.MatchedLoads counted = delete.command().matchedLoads();
        if (counted == null || counted.isEmpty()) {
            return;
        }
        long index = delete.snapshotIndex();
        if (recycleBin.streamPartitionsRecycledAfter(tableId, index).findAny().isPresent()
                || (insertsRows && catalog.getDeletedLoads().readView(tableId).mayHaveLostRowsAfter(counted, index))) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "Another statement may have removed or replaced the rows of table '%s' that the DELETE of the transaction counted"
                            .formatted(catalog.getTable(tableId).getDescriptor().getName()));
        }
    }

    private void applyDelete(CommitWithDeletes.Delete delete) {
        TableState table = catalog.getTable(delete.command().tableId());
        // The removal covers no load that has committed since the count, so the count is current.
        DeleteRows command = delete.command()
                .withMatchedLoads(Optional.ofNullable(delete.command().matchedLoads())
                        .map(DeleteRows.MatchedLoads.createEmpty(store.getLogIndex())::addLoads)
                        .orElse(null));
        catalog.getDeletedLoads()
                .addDelete(table, command, removals.getLastRemovalIndex(table.getId(), Long.MAX_VALUE));
        removals.addRemoval(table, new RowRemoval(delete.transactions(), command.predicate()));
    }

    private ScanLabels.Response scanLabels(ScanLabels request) {
        return new ScanLabels.Response(
                history.readPage(request, LABEL_PAGE_SIZE), findExpiryTime(request.databaseId()));
    }

    private @Nullable Instant findExpiryTime(DatabaseId databaseId) {
        long expiryLogTime = history.findExpiryLogTime().orElse(-1);
        boolean hasOlderTable = catalog.listRetainedTables().stream()
                .filter(table -> table.getDescriptor().databaseId().equals(databaseId))
                .anyMatch(table ->
                        table.findCreation().map(EntryStamp::logTimeMillis).orElse(0L) <= expiryLogTime);
        // Log time stands still without a leader, so this time is never too early.
        long ageMillis = store.getLogTimeMillis() - expiryLogTime;
        // A backup has no label texts.
        return Stream.concat(
                        labels.getBackups().streamSnapshotTimes(databaseId),
                        Stream.of(Instant.ofEpochMilli(store.getStamp().epochMillis() - ageMillis))
                                .filter(_ -> hasOlderTable))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }
}
