package io.cinder.coordinator.balance;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.ReplicaPlacer;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.coordinator.replication.ReplicaMoves;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// Chooses the moves of one pass of the [Rebalancer]. All counts are as they will be after the running moves.
///
/// A move empties a decommissioning node, or improves one of these without worsening an earlier one: the spread of a
/// tablet over racks, the spread of a partition over nodes, and the spread of all replicas. So balancing ends.
final class MovePlanner {
    /// A smaller difference between two nodes' replica counts is not worth the copying.
    private static final double TOLERATED_IMBALANCE = 0.05;

    /// New partitions favor the nodes with more free space, and balancing must not undo that.
    private static final double MIN_TARGET_SPACE_RATIO = 0.85;

    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final int maxIncomingPerNode;
    private final boolean degraded;
    private final Multiset<NodeId> incomingCounts;
    private final Map<NodeId, Integer> pendingCountChanges = new HashMap<>();
    private final List<Command<?>> moves = new ArrayList<>();

    MovePlanner(NodeRegistry nodes, TabletDirectory tablets, int maxIncomingPerNode) {
        this.nodes = nodes;
        this.tablets = tablets;
        this.maxIncomingPerNode = maxIncomingPerNode;
        incomingCounts = tablets.countIncomingReplicas();
        for (TabletState tablet : tablets.getMovingTablets()) {
            TabletPlacement.Incoming incoming = tablet.getPlacement().incoming();
            if (incoming != null) {
                changeCount(incoming.replacedNodeId(), -1);
            }
            tablet.getPlacement()
                    .outgoing()
                    .forEach(outgoing -> changeCount(outgoing.holder().nodeId(), -1));
        }
        degraded = nodes.getNodes().stream().anyMatch(node -> !node.isAlive() && countReplicas(node.getId()) > 0);
    }

    List<Command<?>> getMoves() {
        return moves;
    }

    /// Returns false if the partition needs another visit, because a move is running or has to wait.
    boolean planPartition(PartitionState partition) {
        Multiset<NodeId> partitionCounts = countPartitionReplicas(partition);
        var placer = new ReplicaPlacer(nodes.getNodes(), partitionCounts::count, this::countReplicas);
        boolean finished = true;
        for (TabletState tablet : partition.getTablets()) {
            TabletPlacement placement = tablet.getPlacement();
            Optional<ReplicaMoves.StartMove> candidate = findMove(placement, placer, partitionCounts);
            finished &= placement.incoming() == null && candidate.isEmpty();
            candidate.filter(this::fitsQuota).ifPresent(move -> {
                addMove(move);
                placer.recordMove(move.sourceNodeId(), move.targetNodeId());
                partitionCounts.remove(move.sourceNodeId());
                partitionCounts.add(move.targetNodeId());
            });
        }
        return finished;
    }

    private Optional<ReplicaMoves.StartMove> findMove(
            TabletPlacement placement, ReplicaPlacer placer, Multiset<NodeId> partitionCounts) {
        List<NodeRecord> holders = placement.getCurrentNodeIds().stream()
                .map(nodes::getNode)
                .sorted(Comparator.comparing(NodeRecord::isActive)
                        .thenComparingInt(node -> -partitionCounts.count(node.getId()))
                        .thenComparingInt(node -> -countReplicas(node.getId())))
                .toList();
        // Without a live copy, a move could not finish and would occupy its target's quota.
        if (placement.incoming() != null || holders.stream().noneMatch(NodeRecord::isAlive)) {
            return Optional.empty();
        }
        for (NodeRecord source : holders) {
            List<NodeId> otherIds = new ArrayList<>(placement.getCurrentNodeIds());
            otherIds.remove(source.getId());
            Optional<NodeId> targetId = placer.findReplacement(otherIds);
            if (targetId.isPresent()
                    && (!source.isActive()
                            || isImprovement(source, nodes.getNode(targetId.get()), otherIds, partitionCounts))) {
                return Optional.of(new ReplicaMoves.StartMove(placement.tabletId(), source.getId(), targetId.get()));
            }
        }
        return Optional.empty();
    }

    private boolean isImprovement(
            NodeRecord source, NodeRecord target, List<NodeId> otherIds, Multiset<NodeId> partitionCounts) {
        // Repair needs the bandwidth, and the dead node may return.
        if (degraded) {
            return false;
        }
        long rackGain = countInSameRack(source, otherIds) - countInSameRack(target, otherIds);
        if (rackGain != 0) {
            return rackGain > 0;
        }
        int partitionDifference = partitionCounts.count(source.getId()) - partitionCounts.count(target.getId());
        int sourceCount = countReplicas(source.getId());
        boolean unevenOverall =
                sourceCount - countReplicas(target.getId()) > Math.max(1, TOLERATED_IMBALANCE * sourceCount);
        return (partitionDifference > 1 || (partitionDifference == 1 && unevenOverall))
                && target.space().usableBytes()
                        >= MIN_TARGET_SPACE_RATIO * source.space().usableBytes();
    }

    /// Decommissioning may use half of a node's quota and balancing a quarter, so that repair never waits for them.
    private boolean fitsQuota(ReplicaMoves.StartMove move) {
        int divisor = nodes.getNode(move.sourceNodeId()).isActive() ? 4 : 2;
        return incomingCounts.count(move.targetNodeId()) < Math.max(1, maxIncomingPerNode / divisor);
    }

    private void addMove(ReplicaMoves.StartMove move) {
        moves.add(move);
        incomingCounts.add(move.targetNodeId());
        changeCount(move.sourceNodeId(), -1);
        changeCount(move.targetNodeId(), 1);
    }

    private void changeCount(NodeId nodeId, int change) {
        pendingCountChanges.merge(nodeId, change, Integer::sum);
    }

    private int countReplicas(NodeId nodeId) {
        return tablets.getNodeTablets(nodeId).size() + pendingCountChanges.getOrDefault(nodeId, 0);
    }

    private long countInSameRack(NodeRecord node, List<NodeId> otherIds) {
        return otherIds.stream()
                .map(otherId -> nodes.getNode(otherId).descriptor().rack())
                .filter(node.descriptor().rack()::equals)
                .count();
    }

    private static Multiset<NodeId> countPartitionReplicas(PartitionState partition) {
        Multiset<NodeId> counts = HashMultiset.create();
        for (TabletState tablet : partition.getTablets()) {
            counts.addAll(tablet.getPlacement().getCurrentNodeIds());
            TabletPlacement.Incoming incoming = tablet.getPlacement().incoming();
            if (incoming != null) {
                counts.remove(incoming.replacedNodeId());
                counts.add(incoming.holder().nodeId());
            }
        }
        return counts;
    }
}
