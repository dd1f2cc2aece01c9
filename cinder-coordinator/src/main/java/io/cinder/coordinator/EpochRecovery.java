package io.cinder.coordinator;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletVersions;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.view.ViewPartitions;
import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.rpc.Empty;
import java.util.List;
import java.util.stream.Stream;

/// Starts a new cluster epoch after the coordinator group was recovered from a member that may lack the newest entries.
///
/// Nodes may hold IDs and versions that those entries assigned. So the new epoch voids every incarnation, allocates
/// IDs from a new range, and records each tablet's version, above which a node must discard what it holds.
final class EpochRecovery {
    /// Above the number of columns that lost entries can have added. Merged segments may hold those under their IDs.
    private static final int SKIPPED_SCHEMA_VERSION_COUNT = 10_000;

    @TypeId(209)
    record StartEpoch() implements Command<Empty> {}

    private final StateStore store;
    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final TabletVersions versions;
    private final OpenTransactions transactions;
    private final ViewPartitions viewPartitions;

    EpochRecovery(
            StateStore store,
            CatalogState catalog,
            TabletDirectory tablets,
            TabletVersions versions,
            OpenTransactions transactions,
            ViewPartitions viewPartitions) {
        this.viewPartitions = viewPartitions;
        this.store = store;
        this.catalog = catalog;
        this.tablets = tablets;
        this.versions = versions;
        this.transactions = transactions;
    }

    void registerHandlers(HandlerRegistry handlers) {
        handlers.addInternalCommand(StartEpoch.class, _ -> startEpoch());
    }

    private void startEpoch() {
        // Replicas of views may have combined the rows of lost versions with those of others.
        catalog.streamTables().toList().forEach(viewPartitions::dropPartitions);
        Stream.concat(
                        catalog.streamTables().flatMap(table -> table.copyPartitions().stream()),
                        tablets.getDroppedPartitions().values().stream())
                .flatMap(PartitionState::streamWithBucketSets)
                .forEach(versions::writeEpochCheckpoint);
        List.copyOf(transactions.getTransactions())
                .forEach(transaction ->
                        transactions.abortTransaction(transaction, "The coordinators were recovered with data loss"));
        catalog.listRetainedTables().forEach(this::skipColumnIds);
        store.incrementEpoch();
    }

    private void skipColumnIds(TableState table) {
        TableDefinition current = table.getDescriptor().definition();
        catalog.replaceDefinition(
                table,
                new TableDefinition(
                        current.name(),
                        current.schema().skipVersions(SKIPPED_SCHEMA_VERSION_COUNT),
                        current.replicaCount(),
                        current.properties()));
    }
}
