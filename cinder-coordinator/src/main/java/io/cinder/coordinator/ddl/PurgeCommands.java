package io.cinder.coordinator.ddl;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.correction.RowRemovals;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.transaction.OpenTransaction;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.core.id.TableId;
import io.cinder.protocol.correction.PurgeHistory;
import io.cinder.protocol.correction.ReadPurgeScope;
import io.cinder.protocol.membership.FeatureLevel;
import java.util.stream.Stream;

/// The coordinators' part of `ADMIN PURGE TABLE`. Confined to the event loop.
public record PurgeCommands(
        StateStore store,
        CatalogState catalog,
        TabletDirectory tablets,
        OpenTransactions transactions,
        RowRemovals removals) {
    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addDdlCommand(PurgeHistory.class, this::purgeHistory);
        handlers.addRead(ReadPurgeScope.class, request -> readScope(request.tableId()));
    }

    private void purgeHistory(PurgeHistory command) {
        FeatureLevel.checkEnabled(store.getFeatureLevel(), FeatureLevel.LEVEL_2, "ADMIN PURGE TABLE");
        catalog.markTablePurged(catalog.getTable(command.tableId()));
        streamDroppedPartitions(command.tableId()).forEach(tablets::makeRemovalDue);
    }

    private ReadPurgeScope.Scope readScope(TableId tableId) {
        long purgeIndex = catalog.getTable(tableId).getPurgeIndex();
        return new ReadPurgeScope.Scope(
                tableId,
                store.getEpoch(),
                store.getLogIndex(),
                removals.getRemovalsAt(tableId, purgeIndex),
                removals.getLastRemovalIndex(tableId, purgeIndex),
                transactions.getClosedIds(tableId),
                transactions.getTransactions().stream()
                        .filter(open -> open.request().tableId().equals(tableId))
                        .map(OpenTransaction::id)
                        .toList(),
                streamDroppedPartitions(tableId).anyMatch(partition -> partition.getDropLogTimeMillis() < 0));
    }

    private Stream<PartitionState> streamDroppedPartitions(TableId tableId) {
        return tablets.getDroppedPartitions().values().stream()
                .filter(partition -> partition.getTable().getId().equals(tableId) && !partition.isStaged());
    }
}
