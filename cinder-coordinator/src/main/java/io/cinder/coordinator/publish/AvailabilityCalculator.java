package io.cinder.coordinator.publish;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.YieldingExecutor;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.GetClusterStatus.Availability;
import io.cinder.protocol.membership.GetClusterStatus.DegradedTable;
import io.cinder.protocol.membership.GetClusterStatus.NodeStatus;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Finds what incomplete replicas mean for each table, once. It visits only the tablets of the affected nodes, so a
/// healthy cluster costs nothing per replica. Confined to the event loop.
public final class AvailabilityCalculator {
    private final CatalogState catalog;
    private final Set<NodeId> responsiveIds = new HashSet<>();
    private final Set<NodeId> writableIds = new HashSet<>();
    private final ReplicaCompleteness completeness;

    private final TabletDirectory tablets;

    /// The incomplete tablets of each affected node, or nothing if all are.
    private final Map<NodeId, Optional<Set<TabletId>>> incompleteIdsByNode = new LinkedHashMap<>();

    private final Map<PartitionState, Boolean> alternativesByPartition = new HashMap<>();
    private final Map<TableState, Effects> effectsByTable = new LinkedHashMap<>();

    private static final class Effects {
        boolean dataUnavailable;
        boolean loadsBlocked;
        boolean hasSingleCopy;
    }

    public AvailabilityCalculator(
            CatalogState catalog,
            TabletDirectory tablets,
            ReplicaCompleteness completeness,
            List<NodeStatus> statuses) {
        this.catalog = catalog;
        this.tablets = tablets;
        this.completeness = completeness;
        for (NodeStatus status : statuses) {
            NodeId nodeId = status.descriptor().getId();
            if (status.responsive()) {
                responsiveIds.add(nodeId);
            }
            if (status.responsive() && !status.refusesLoads()) {
                writableIds.add(nodeId);
            }
            Optional<Set<TabletId>> incompleteIds =
                    completeness.findIncompleteTablets(nodeId).filter(_ -> !status.refusesLoads());
            if (incompleteIds.filter(Set::isEmpty).isEmpty()) {
                incompleteIdsByNode.put(nodeId, incompleteIds);
            }
        }
    }

    public CompletableFuture<Availability> computeAvailability(YieldingExecutor executor) {
        return executor.visitElements(
                        tablets.iterateNodeTablets(List.copyOf(incompleteIdsByNode.keySet())), this::addEffects)
                .thenApply(_ -> new Availability(effectsByTable.entrySet().stream()
                        .flatMap(entry -> describeTable(entry.getKey().getDescriptor(), entry.getValue()).stream())
                        .sorted(Comparator.comparing(DegradedTable::database).thenComparing(DegradedTable::table))
                        .toList()));
    }

    private void addEffects(TabletDirectory.NodeTablets slice) {
        Optional<Set<TabletId>> incompleteIds = requireNonNull(incompleteIdsByNode.get(slice.nodeId()));
        for (TabletState tablet : slice.tablets()) {
            if (!tablet.getPartition().isDropped()
                    && (incompleteIds.isEmpty() || incompleteIds.get().contains(tablet.getId()))
                    && tablet.getPlacement().getCurrentNodeIds().contains(slice.nodeId())) {
                Effects effects =
                        effectsByTable.computeIfAbsent(tablet.getPartition().getTable(), _ -> new Effects());
                boolean hasOwnRows = tablet.findSplitSource().isEmpty();
                effects.dataUnavailable |= hasOwnRows && !isReadable(tablet);
                effects.loadsBlocked |= tablet.getPartition().findEnclosingSet().isEmpty() && blocksLoads(tablet);
                effects.hasSingleCopy |= hasOwnRows && hasSingleCopy(tablet);
            }
        }
    }

    /// Returns nothing for a staged table, which has no database yet.
    private Optional<DegradedTable> describeTable(TableDescriptor table, Effects effects) {
        return catalog.findDatabase(table.databaseId())
                .map(database -> new DegradedTable(
                        database.name(),
                        table.getName(),
                        effects.dataUnavailable,
                        effects.loadsBlocked,
                        effects.hasSingleCopy));
    }

    /// A loader avoids silent nodes, but finds a full one only when a load fails.
    private boolean blocksLoads(TabletState tablet) {
        return !hasMajority(tablet, writableIds)
                && (hasMajority(tablet, responsiveIds)
                        || !alternativesByPartition.computeIfAbsent(tablet.getPartition(), this::hasAlternativeTablet));
    }

    /// Queries skip a tablet without commits.
    private boolean isReadable(TabletState tablet) {
        return tablet.getVersion() == tablet.getLastMovedVersion() || countReadableReplicas(tablet) > 0;
    }

    private boolean hasSingleCopy(TabletState tablet) {
        return tablet.getVersion() > tablet.getLastMovedVersion()
                && tablet.getPlacement().current().size() > 1
                && countReadableReplicas(tablet) == 1;
    }

    private long countReadableReplicas(TabletState tablet) {
        return tablet.getPlacement().current().stream()
                .filter(holder -> completeness.isReadable(holder.nodeId(), tablet.getId()))
                .count();
    }

    private static boolean hasMajority(TabletState tablet, Set<NodeId> nodeIds) {
        return tablet.getPlacement().current().stream()
                        .filter(holder -> nodeIds.contains(holder.nodeId()))
                        .count()
                >= tablet.getPlacement().getMajorityCount();
    }

    /// A loader chooses among shared tablets, and avoids those with silent nodes.
    private boolean hasAlternativeTablet(PartitionState partition) {
        return catalog.hasSharedTablets(partition)
                && partition.getWriteStripe(0).stream().anyMatch(tablet -> hasMajority(tablet, writableIds));
    }
}
