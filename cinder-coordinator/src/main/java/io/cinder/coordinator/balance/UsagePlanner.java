package io.cinder.coordinator.balance;

import io.cinder.coordinator.balance.UsageBalance.Resource;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.replication.MovePlan;
import io.cinder.coordinator.replication.TabletGroups;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/// Plans the moves that even out stored bytes and write rates. Each decreases the imbalance, so they end.
record UsagePlanner(TabletDirectory tablets, MovePlan plan, UsageBalance balance) {
    /// The hysteresis: before a move could be reversed, its nodes must drift apart by at least as much as it moved.
    private static final double MARGIN = 1.5;

    /// The other two replicas of a tablet exclude at most two racks.
    private static final int MAX_TARGET_COUNT = 3;

    /// Plans the best move away from `source`, and returns false if none is worth its cost.
    boolean planMove(NodeRecord source, Resource resource) {
        List<NodeRecord> targets = listTargets(source, resource);
        if (targets.isEmpty()) {
            return false;
        }
        List<List<TabletState>> groups = new TabletGroups(plan)
                .streamGroups(tablets.getNodeTablets(source.getId()), source.getId())
                .toList();
        Optional<GroupMove> move = findBestMove(groups.stream(), source, targets, resource)
                .or(() -> findBestMove(groups.stream().flatMap(UsagePlanner::streamParts), source, targets, resource));
        move.ifPresent(balance::addMove);
        return move.isPresent();
    }

    /// Returns the least used node of each of the least used racks, as far as they are well below `source`.
    private List<NodeRecord> listTargets(NodeRecord source, Resource resource) {
        Map<String, NodeRecord> targetsByRack = new LinkedHashMap<>();
        balance.getNodes().stream()
                .filter(node -> node.isUsable() && balance.exceedsTolerance(resource, source, node))
                .sorted(Comparator.comparingDouble(node -> balance.getLevel(resource, node)))
                .forEachOrdered(
                        node -> targetsByRack.putIfAbsent(node.descriptor().rack(), node));
        return targetsByRack.values().stream().limit(MAX_TARGET_COUNT).toList();
    }

    /// Returns the newest and the oldest 1, 2, 4, ... tablets of a group, so that a split leaves only two groups.
    private static Stream<List<TabletState>> streamParts(List<TabletState> group) {
        return Stream.iterate(1, count -> count < group.size(), count -> 2 * count)
                .flatMap(
                        count -> Stream.of(group.subList(group.size() - count, group.size()), group.subList(0, count)));
    }

    private Optional<GroupMove> findBestMove(
            Stream<List<TabletState>> groups, NodeRecord source, List<NodeRecord> targets, Resource resource) {
        Resource other = resource == Resource.SPACE ? Resource.WRITE_RATE : Resource.SPACE;
        // A move that mainly improves the other resource would evade the tolerance of that one.
        return groups.flatMap(group -> targets.stream().map(target -> balance.createMove(group, source, target)))
                .filter(move ->
                        balance.computeGain(resource, move, MARGIN) > Math.abs(balance.computeGain(other, move, 1)))
                .filter(balance::isPossible)
                .max(Comparator.comparingDouble(
                        move -> balance.computeGain(resource, move, 1) + balance.computeGain(other, move, 1)));
    }
}
