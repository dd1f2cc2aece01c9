package io.cinder.coordinator.balance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.balance.UsageBalance.Resource;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.placement.ReplicaPlacer;
import io.cinder.coordinator.replication.MovePlan;
import io.cinder.coordinator.replication.TabletGroups;
import io.cinder.core.id.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/// Plans the moves that spread a tablet over racks, and each *window* of one tablet per node evenly over the nodes.
///
/// Loads fill one window at a time, so the counts of a window are the write rates to come, also where its tablets are
/// still empty. Such a move must not increase the imbalance, so it never undoes one of the [UsagePlanner].
record SpreadPlanner(TabletDirectory tablets, MovePlan plan, UsageBalance balance) {
    /// Returns false if a tablet is moving, so that the partition needs another visit.
    boolean planPartition(PartitionState partition) {
        Map<NodeId, NodeRecord> nodes = Maps.uniqueIndex(balance.getNodes(), NodeRecord::getId);
        Lists.partition(partition.getTablets(), nodes.size()).forEach(window -> planWindow(window, nodes));
        return partition.getTablets().stream().allMatch(plan::canMove);
    }

    private void planWindow(List<TabletState> window, Map<NodeId, NodeRecord> nodes) {
        Multiset<NodeId> counts = HashMultiset.create();
        window.forEach(tablet -> counts.addAll(plan.getNodeIds(tablet)));
        var placer = new ReplicaPlacer(
                nodes.values(),
                counts::count,
                nodeId -> tablets.getNodeTablets(nodeId).size(),
                new ReplicaPlacer.Scatter(window.getFirst().getId().value(), 0));
        for (TabletState tablet : window) {
            List<TabletState> group = new TabletGroups(plan).listGroup(tablet);
            List<NodeId> holderIds = plan.getNodeIds(tablet);
            if (group.isEmpty() || !nodes.keySet().containsAll(holderIds)) {
                continue;
            }
            holderIds.stream()
                    .map(nodeId -> requireNonNull(nodes.get(nodeId)))
                    .sorted(Comparator.<NodeRecord>comparingInt(node -> counts.count(node.getId()))
                            .thenComparingDouble(node -> balance.getLevel(Resource.SPACE, node))
                            .reversed())
                    .flatMap(source -> placer
                            .findReplacement(holderIds.stream()
                                    .filter(nodeId -> !nodeId.equals(source.getId()))
                                    .toList())
                            .map(targetId -> balance.createMove(group, source, requireNonNull(nodes.get(targetId))))
                            .stream())
                    .filter(move -> balance.isPossible(move) && isImprovement(move, counts))
                    .findFirst()
                    .ifPresent(move -> {
                        balance.addMove(move);
                        placer.recordMove(move.source().getId(), move.target().getId());
                        counts.remove(move.source().getId());
                        counts.add(move.target().getId());
                    });
        }
    }

    private boolean isImprovement(GroupMove move, Multiset<NodeId> counts) {
        return balance.computeRackGain(move) > 0
                || (counts.count(move.source().getId())
                                        - counts.count(move.target().getId())
                                > 1
                        && balance.computeGain(Resource.SPACE, move, 1)
                                        + balance.computeGain(Resource.WRITE_RATE, move, 1)
                                >= 0);
    }
}
