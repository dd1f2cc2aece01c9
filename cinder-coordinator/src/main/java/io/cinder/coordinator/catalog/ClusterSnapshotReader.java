package io.cinder.coordinator.catalog;

import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.RecentViewCommits;
import io.cinder.protocol.metadata.RowRemoval;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Answers [ReadSnapshot] between two log entries, so that all of its versions belong to one log index.
public final class ClusterSnapshotReader {
    private final StateStore store;
    private final CatalogState catalog;
    private final NodeRegistry nodes;
    private final RemovalSource removals;
    private final ViewCommitSource viewCommits;

    public interface ViewCommitSource {
        /// Returns the commits after `knownIndex` if `table` stores a materialized view, and otherwise none.
        List<RecentViewCommits> listRecentCommits(TableState table, long knownIndex);
    }

    public interface RemovalSource {
        /// Returns all removals of the table, or null if those of the snapshot at `knownIndex` are still sufficient.
        @Nullable
        List<RowRemoval> findChangedRemovals(TableState table, long knownIndex);

        /// Returns the sequence number of the table's newest removal, or 0.
        long getLastSequenceNumber(TableId tableId);
    }

    public ClusterSnapshotReader(
            StateStore store,
            CatalogState catalog,
            NodeRegistry nodes,
            RemovalSource removals,
            ViewCommitSource viewCommits) {
        this.viewCommits = viewCommits;
        this.removals = removals;
        this.store = store;
        this.catalog = catalog;
        this.nodes = nodes;
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addRead(ReadSnapshot.class, this::readSnapshot);
    }

    private ReadSnapshot.Response readSnapshot(ReadSnapshot request) {
        var deltas = new ArrayList<ReadSnapshot.TableDelta>();
        for (ReadSnapshot.KnownTable known : request.tables()) {
            catalog.findTable(known.tableId())
                    .filter(catalog::isReadable)
                    .ifPresent(table -> deltas.add(createDelta(table, known.logIndex())));
        }
        Catalog sentCatalog = null;
        ReadSnapshot.CatalogDelta catalogDelta = null;
        long knownVersion = request.knownCatalogVersion();
        if (knownVersion != catalog.getVersion()) {
            sentCatalog = catalog.getCatalog();
            if (sendsDeltas() && catalog.knowsChangesAfter(knownVersion)) {
                catalogDelta = new ReadSnapshot.CatalogDelta(
                        sentCatalog.tables().stream()
                                .mapToLong(table -> table.id().value())
                                .toArray(),
                        !catalog.hasViewChangeAfter(knownVersion));
                sentCatalog = new Catalog(
                        sentCatalog.version(),
                        sentCatalog.databases(),
                        sentCatalog.tables().stream()
                                .filter(table -> catalog.getTable(table.id()).getDescriptorIndex() > knownVersion)
                                .toList(),
                        sentCatalog.featureLevel(),
                        catalogDelta.omitsViews() ? List.of() : sentCatalog.views());
            }
        }
        return new ReadSnapshot.Response(
                store.getLogIndex(),
                sentCatalog,
                nodes.getVersion(),
                getNodesChangedAfter(request.knownNodesVersion()),
                deltas,
                store.getEpoch(),
                catalogDelta);
    }

    private boolean sendsDeltas() {
        return Feature.CATALOG_DELTAS.isEnabled(store.getFeatureLevel());
    }

    private List<NodeDescriptor> getNodesChangedAfter(long knownVersion) {
        if (knownVersion == nodes.getVersion()) {
            return List.of();
        }
        return nodes.getNodesIncludingRemoved().stream()
                .filter(node -> node.changeIndex() > knownVersion)
                .map(NodeRecord::descriptor)
                .toList();
    }

    private ReadSnapshot.TableDelta createDelta(TableState table, long knownIndex) {
        List<PartitionId> remainingIds = table.getLastDropIndex() > knownIndex
                ? table.copyPartitions().stream().map(PartitionState::getId).toList()
                : null;
        List<ReadSnapshot.PartitionDelta> changes = table.streamPartitionsChangedAfter(knownIndex)
                .map(partition -> createDelta(partition, knownIndex))
                .toList();
        return new ReadSnapshot.TableDelta(
                table.getId(),
                table.getLayoutVersion(),
                remainingIds,
                changes,
                removals.findChangedRemovals(table, knownIndex),
                removals.getLastSequenceNumber(table.getId()),
                viewCommits.listRecentCommits(table, knownIndex));
    }

    private ReadSnapshot.PartitionDelta createDelta(PartitionState partition, long knownIndex) {
        ReadSnapshot.TabletChanges changes =
                sendsDeltas() ? partition.findChangesAfter(knownIndex).orElse(null) : null;
        return new ReadSnapshot.PartitionDelta(
                partition.getKey(),
                changes == null && partition.getStored().layoutIndex() > knownIndex ? partition.toDescriptor() : null,
                changes == null ? partition.copyTabletVersions() : new long[0],
                catalog.hasSharedTablets(partition),
                partition.getRowCount(),
                changes);
    }
}
