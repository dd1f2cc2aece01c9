package io.cinder.coordinator.replication;

import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.usage.Usage;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.id.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/// Chooses the targets of one round of the [NodeEvacuator], among the racks with the fewest replicas of a tablet.
///
/// A rebuild ends with its slowest target, so all get an equal share of its bytes, and a larger group is split.
/// Decommissioning has time, and gives whole groups to the emptiest nodes.
final class TargetChooser {
    /// A larger excess over the mean keeps more groups whole, and lengthens the rebuild by as much.
    private static final double MAX_SHARE_RATIO = 1.1;

    /// Under half a minute of copying, which is not worth a split.
    private static final long MIN_SHARE_BYTES = 8_000_000_000L;

    /// Stands for the fixed cost of a move, and spreads empty tablets.
    private static final long MOVE_OVERHEAD_BYTES = 1 << 20;

    private final NodeRegistry nodes;
    private final UsageTracker usage;
    private final MovePlan plan;
    private final Map<NodeId, Usage> nodeUsage;
    private final Map<NodeId, Long> incomingBytes = new HashMap<>();
    private long totalBytes;

    TargetChooser(NodeRegistry nodes, UsageTracker usage, MovePlan plan) {
        this.nodes = nodes;
        this.usage = usage;
        this.plan = plan;
        nodeUsage = plan.computeNodeUsage();
    }

    /// Counts a replica that must move, or is moving. All calls precede the first [#planGroup].
    void addLeavingReplica(TabletState tablet) {
        totalBytes += getCostBytes(tablet);
        tablet.getPlacement()
                .getIncomingNodeIds()
                .forEach(nodeId -> incomingBytes.merge(nodeId, getCostBytes(tablet), Long::sum));
    }

    /// Returns the tablets that have to wait for another move.
    List<TabletState> planGroup(List<TabletState> group, NodeRecord source) {
        List<NodeId> nodeIds = plan.getNodeIds(group.getFirst());
        List<NodeRecord> candidates = listCandidates(group.getFirst(), source.getId());
        List<TabletState> waiting = new ArrayList<>();
        for (TabletState tablet : group) {
            if (!tablet.getPartition().isRetained() || !plan.getNodeIds(tablet).contains(source.getId())) {
                continue;
            }
            if (!plan.canMove(tablet) || !nodeIds.containsAll(plan.getNodeIds(tablet))) {
                waiting.add(tablet);
                continue;
            }
            // Without a live copy, a move could not finish and would occupy its target's quota.
            if (!candidates.isEmpty()
                    && nodes.countLiveNodes(tablet.getPlacement().getHolderNodeIds()) > 0) {
                NodeId targetId = chooseTarget(tablet, source, candidates).getId();
                plan.addMove(
                        tablet,
                        source.getId(),
                        targetId,
                        source.isAlive() ? MovePlan.Reason.DECOMMISSION : MovePlan.Reason.REBUILD);
                incomingBytes.merge(targetId, getCostBytes(tablet), Long::sum);
                nodeUsage.merge(targetId, new Usage(getCostBytes(tablet), 0), Usage::add);
            }
        }
        return waiting;
    }

    private List<NodeRecord> listCandidates(TabletState tablet, NodeId sourceId) {
        List<NodeId> holderIds = plan.getNodeIds(tablet);
        Multiset<String> racks = plan.countOtherRacks(tablet, sourceId);
        Map<Integer, List<NodeRecord>> nodesByRackCount = nodes.getNodes().stream()
                .filter(node -> node.isUsable() && !holderIds.contains(node.getId()))
                .collect(Collectors.groupingBy(
                        node -> racks.count(node.descriptor().rack()), TreeMap::new, Collectors.toList()));
        return nodesByRackCount.values().stream().findFirst().orElse(List.of());
    }

    private NodeRecord chooseTarget(TabletState tablet, NodeRecord source, List<NodeRecord> candidates) {
        long costBytes = getCostBytes(tablet);
        double shareBytes = Math.max(MIN_SHARE_BYTES, MAX_SHARE_RATIO * totalBytes / candidates.size());
        Predicate<NodeRecord> lacksSpace = node -> !node.space().hasRoomFor(getIncomingBytes(node) + costBytes);
        return findNeighborTarget(tablet, source.getId())
                .filter(node -> candidates.contains(node) && !lacksSpace.test(node))
                .filter(node -> source.isAlive() || getIncomingBytes(node) + costBytes <= shareBytes)
                .orElseGet(() -> Collections.min(
                        candidates,
                        Comparator.<NodeRecord, Boolean>comparing(lacksSpace::test)
                                .thenComparingLong(node -> source.isAlive() ? 0 : getIncomingBytes(node))
                                .thenComparingDouble(this::computeFillRatio)));
    }

    /// Returns the node that has replaced `sourceId` in the next partition's tablet.
    private Optional<NodeRecord> findNeighborTarget(TabletState tablet, NodeId sourceId) {
        List<NodeId> neighborIds = new ArrayList<>(
                TabletGroups.findNextTablet(tablet).map(plan::getNodeIds).orElse(List.of()));
        boolean hasLeft = !neighborIds.contains(sourceId);
        neighborIds.removeAll(plan.getNodeIds(tablet));
        return hasLeft && neighborIds.size() == 1
                ? Optional.of(nodes.getNode(neighborIds.getFirst()))
                : Optional.empty();
    }

    private double computeFillRatio(NodeRecord node) {
        return (double) nodeUsage.getOrDefault(node.getId(), Usage.NONE).sizeBytes()
                / Math.max(1, node.space().capacityBytes());
    }

    private long getIncomingBytes(NodeRecord node) {
        return incomingBytes.getOrDefault(node.getId(), 0L);
    }

    private long getCostBytes(TabletState tablet) {
        return usage.getUsage(tablet).sizeBytes() + MOVE_OVERHEAD_BYTES;
    }
}
