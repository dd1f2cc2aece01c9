package io.cinder.coordinator.replication;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.ReplicaPlacer;
import io.cinder.coordinator.publish.ReplicaCompleteness;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.coordinator.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Gives each tablet the replica count of its table, one replica at a time. Confined to the event loop.
///
/// Each step is half of a move: a new replica counts once it has caught up, and a retired one stays a repair source
/// until all others hold its versions.
public final class ReplicaCountAdjuster implements LeaderTask {
    /// Choosing a target costs up to 0.3 ms with 1,000 nodes, and blocks commits meanwhile.
    private static final int MAX_TABLETS_PER_PASS = 64;

    /// A new leader then scans 520,000 tablets in 13 s.
    private static final int MAX_SCANNED_TABLETS_PER_PASS = 10_000;

    private final NodeRegistry nodes;
    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final Supplier<ReplicaCompleteness> completenessFactory;
    private final int maxIncomingPerNode;
    private final SequencedSet<PartitionState> unscannedPartitions = new LinkedHashSet<>();
    private final SequencedSet<TabletState> pendingTablets = new LinkedHashSet<>();
    private Map<TableId, Integer> scannedReplicaCounts = Map.of();
    private long scannedCatalogVersion;

    /// @param plan supplies the quota, which is that of decommissioning
    public ReplicaCountAdjuster(
            NodeRegistry nodes,
            CatalogState catalog,
            TabletDirectory tablets,
            Supplier<ReplicaCompleteness> completenessFactory,
            MovePlan plan) {
        this.nodes = nodes;
        this.catalog = catalog;
        this.tablets = tablets;
        this.completenessFactory = completenessFactory;
        this.maxIncomingPerNode = plan.getQuota(MovePlan.Reason.DECOMMISSION);
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (catalog.getVersion() != scannedCatalogVersion) {
            queueAlteredTables();
        }
        scanPartitions();
        if (pendingTablets.isEmpty()) {
            return List.of();
        }
        ReplicaCompleteness completeness = completenessFactory.get();
        var commands = new ArrayList<Command<?>>();
        Multiset<NodeId> incomingCounts = completeness.countAdvancingMoves(tablets.getIncomingTablets());
        for (int count = Math.min(MAX_TABLETS_PER_PASS, pendingTablets.size()); count > 0; count--) {
            TabletState tablet = pendingTablets.removeFirst();
            if (isUnsettled(tablet) && tablets.findTablet(tablet.getId()).isPresent()) {
                pendingTablets.addLast(tablet);
                if (tablet.getPartition().isRetained() && tablet.getPlacement().incoming() == null) {
                    (tablet.getExcessReplicaCount() < 0
                                    ? chooseTarget(tablet, incomingCounts)
                                    : chooseRetiredNode(tablet, completeness))
                            .ifPresent(nodeId ->
                                    commands.add(new ReplicaMoves.AdjustReplicaCount(tablet.getId(), nodeId)));
                }
            }
        }
        return commands;
    }

    private void scanPartitions() {
        for (int count = 0; count < MAX_SCANNED_TABLETS_PER_PASS && !unscannedPartitions.isEmpty(); ) {
            List<TabletState> partitionTablets =
                    unscannedPartitions.removeFirst().listAllTablets();
            partitionTablets.stream().filter(ReplicaCountAdjuster::isUnsettled).forEach(pendingTablets::add);
            count += partitionTablets.size();
        }
    }

    private void queueAlteredTables() {
        Map<TableId, Integer> previousCounts = scannedReplicaCounts;
        Predicate<TableState> isAltered =
                table -> previousCounts.getOrDefault(table.getId(), 0) != getReplicaCount(table);
        List<TableState> tables = catalog.listRetainedTables();
        Stream.concat(
                        tables.stream().filter(isAltered).flatMap(table -> table.copyPartitions().stream()),
                        tablets.getDroppedPartitions().values().stream()
                                .filter(partition -> isAltered.test(partition.getTable())))
                .forEach(unscannedPartitions::add);
        scannedReplicaCounts =
                tables.stream().collect(Collectors.toMap(TableState::getId, ReplicaCountAdjuster::getReplicaCount));
        scannedCatalogVersion = catalog.getVersion();
    }

    private Optional<NodeId> chooseTarget(TabletState tablet, Multiset<NodeId> incomingCounts) {
        Optional<NodeId> target = new ReplicaPlacer(
                        nodes.getNodes(),
                        incomingCounts::count,
                        nodeId -> tablets.getNodeTablets(nodeId).size(),
                        null)
                .findReplacement(tablet.getPlacement().getCurrentNodeIds())
                .filter(nodeId -> incomingCounts.count(nodeId) < maxIncomingPerNode);
        target.ifPresent(incomingCounts::add);
        return target;
    }

    /// Prefers a dead or leaving node, then one in a shared rack, then an incomplete replica, then the highest replica
    /// number. Queries read no retired replica, so the last complete one stays.
    private Optional<NodeId> chooseRetiredNode(TabletState tablet, ReplicaCompleteness completeness) {
        List<NodeRecord> holders = tablet.getPlacement().getCurrentNodeIds().reversed().stream()
                .map(nodes::getNode)
                .toList();
        List<NodeRecord> completeHolders = holders.stream()
                .filter(node -> completeness.isComplete(node.getId(), tablet.getId()))
                .toList();
        Predicate<NodeRecord> mayBeComplete = node -> node.isAlive()
                && (!completeness.hasCurrentReport(node.getId())
                        || completeness.isReadable(node.getId(), tablet.getId()));
        // After an election or a retirement, no replica counts as complete until its next heartbeat.
        if (completeHolders.isEmpty() && holders.stream().anyMatch(mayBeComplete)) {
            return Optional.empty();
        }
        Multiset<String> racks = HashMultiset.create(
                Lists.transform(holders, node -> node.descriptor().rack()));
        return holders.stream()
                .filter(node -> !completeHolders.equals(List.of(node)))
                .min(Comparator.comparing(NodeRecord::isAlive)
                        .thenComparing(NodeRecord::isUsable)
                        .thenComparingInt(node -> -racks.count(node.descriptor().rack()))
                        .thenComparing(completeHolders::contains)
                        .thenComparing(mayBeComplete::test))
                .map(NodeRecord::getId);
    }

    /// A running addition may end after the table's count has been lowered again.
    private static boolean isUnsettled(TabletState tablet) {
        return tablet.getExcessReplicaCount() != 0 || tablet.getPlacement().incoming() != null;
    }

    private static int getReplicaCount(TableState table) {
        return table.getDescriptor().definition().replicaCount();
    }
}
