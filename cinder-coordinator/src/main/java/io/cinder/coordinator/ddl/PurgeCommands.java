package io.cinder.coordinator.ddl;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.RecycleBin;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.publish.BindingRecords;
import io.cinder.coordinator.transaction.OpenTransaction;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.core.id.TableId;
import io.cinder.protocol.correction.AppendBarrier;
import io.cinder.protocol.correction.PurgeHistory;
import io.cinder.protocol.correction.ReadPurgeScope;
import io.cinder.protocol.correction.ReleaseRemovals;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.transaction.LoadSource;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// The coordinators' part of `ADMIN PURGE TABLE`. Confined to the event loop.
public record PurgeCommands(
        StateStore store,
        CatalogState catalog,
        RecycleBin recycleBin,
        TabletDirectory tablets,
        OpenTransactions transactions,
        NodeRegistry nodes,
        BindingRecords bindingRecords,
        RowRemovals removals,
        Consumer<TableState> dropViewPartitions) {
    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addDdlCommand(PurgeHistory.class, this::purgeHistory);
        handlers.addCommand(AppendBarrier.class, _ -> new AppendBarrier.Response(store.getLogIndex()));
        handlers.addCommand(
                ReleaseRemovals.class,
                command -> new ReleaseRemovals.Response(releaseRemovals(command), store.getLogIndex()));
        handlers.addRead(ReadPurgeScope.class, request -> readScope(request.tableId()));
    }

    private void purgeHistory(PurgeHistory command) {
        FeatureLevel.checkEnabled(store.getFeatureLevel(), FeatureLevel.LEVEL_2, "ADMIN PURGE TABLE");
        catalog.findTable(command.tableId()).ifPresent(table -> {
            catalog.markTablePurged(table);
            // The keys of their groups are values of the removed rows.
            dropViewPartitions.accept(table);
            // Their pending parts are copies of the removed rows.
            transactions.getTransactions().stream()
                    .filter(open -> open.request().source() == LoadSource.REWRITE && open.hasTarget(table.getId()))
                    .toList()
                    .forEach(open -> transactions.abortTransaction(open, "The table was purged during its rewrite"));
        });
        recycleBin.eraseTableEntries(command.tableId());
        streamDroppedPartitions(command.tableId()).forEach(tablets::makeRemovalDue);
    }

    private ReleaseRemovals.Outcome releaseRemovals(ReleaseRemovals command) {
        if (command.nodes().size() != nodes.getNodes().size()
                || !command.nodes().stream().allMatch(nodes::isCurrent)) {
            return ReleaseRemovals.Outcome.NODES_CHANGED;
        }
        if (bindingRecords.hasRecord(command.tableId(), command.throughIndex())) {
            return ReleaseRemovals.Outcome.BINDINGS_RETAINED;
        }
        removals.releaseRemovals(command.tableId(), command.throughIndex(), command.barrierIndex());
        return ReleaseRemovals.Outcome.RELEASED;
    }

    private ReadPurgeScope.Scope readScope(TableId tableId) {
        // A table that was dropped before the purge loses all its tablets, but one that was recycled since keeps them.
        long purgeIndex = catalog.findRetainedTable(tableId)
                .map(TableState::getPurgeIndex)
                .orElse(0L);
        return new ReadPurgeScope.Scope(
                tableId,
                store.getEpoch(),
                store.getLogIndex(),
                removals.getRemovalsAt(tableId, purgeIndex),
                removals.getLastRemovalIndex(tableId, purgeIndex),
                // A node does not know the table of a pending part whose replica has moved away.
                transactions.getClosedIdsOfAllTables(),
                transactions.getTransactions().stream()
                        .filter(open -> open.hasTarget(tableId))
                        .map(OpenTransaction::id)
                        .toList(),
                streamDroppedPartitions(tableId).anyMatch(partition -> partition.getDropLogTimeMillis() < 0));
    }

    private Stream<PartitionState> streamDroppedPartitions(TableId tableId) {
        return tablets.getDroppedPartitions().values().stream()
                .filter(partition -> holdsValuesOf(partition.getTable(), tableId) && !partition.isStaged());
    }

    private static boolean holdsValuesOf(TableState table, TableId tableId) {
        return MaterializedView.findBaseTableId(table.getDescriptor())
                .orElse(table.getId())
                .equals(tableId);
    }
}
