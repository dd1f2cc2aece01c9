package io.cinder.coordinator.balance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.replication.MovePlan;
import io.cinder.coordinator.usage.Usage;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.id.NodeId;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/// Rates the moves of one round by their effect on the *imbalance*: the sum over the nodes of the squares of their
/// stored bytes and their write rates, each relative to the mean. All values are as after the planned moves.
final class UsageBalance {
    enum Resource {
        /// Differences under 1% of a disk are always tolerated.
        SPACE(0.05, 0.2),
        /// Rates fluctuate more than sizes. Differences under 1 MB/s are always tolerated.
        WRITE_RATE(0.25, 4e6);

        /// A smaller difference between two nodes, as a share of the mean, is not worth the copying.
        private final double tolerance;

        private final double minMean;

        Resource(double tolerance, double minMean) {
            this.tolerance = tolerance;
            this.minMean = minMean;
        }

        private double measureUsage(Usage usage, NodeRecord node) {
            return this == SPACE
                    ? (double) usage.sizeBytes() / node.space().capacityBytes()
                    : usage.writeBytesPerSecond();
        }
    }

    private final MovePlan plan;
    private final UsageTracker tracker;
    private final List<NodeRecord> nodes;
    private final Map<NodeId, NodeRecord> nodesById;
    private final Map<NodeId, Usage> nodeUsage;
    private final Map<Resource, Double> means = new EnumMap<>(Resource.class);
    private final double meanCapacityBytes;

    /// @param nodes the sources and targets, whose capacity is known
    UsageBalance(List<NodeRecord> nodes, UsageTracker tracker, MovePlan plan) {
        this.nodes = nodes;
        this.nodesById = Maps.uniqueIndex(nodes, NodeRecord::getId);
        this.tracker = tracker;
        this.plan = plan;
        nodeUsage = plan.computeNodeUsage();
        meanCapacityBytes = computeMean(node -> (double) node.space().capacityBytes());
        for (Resource resource : Resource.values()) {
            means.put(
                    resource,
                    Math.max(resource.minMean, computeMean(node -> resource.measureUsage(getUsage(node), node))));
        }
    }

    List<NodeRecord> getNodes() {
        return nodes;
    }

    Map<NodeId, NodeRecord> getNodesById() {
        return nodesById;
    }

    /// Returns the usage of `node` relative to the mean.
    double getLevel(Resource resource, NodeRecord node) {
        return computeLevel(resource, getUsage(node), node);
    }

    boolean exceedsTolerance(Resource resource, NodeRecord source, NodeRecord target) {
        return getLevel(resource, source) - getLevel(resource, target) > resource.tolerance;
    }

    GroupMove createMove(List<TabletState> group, NodeRecord source, NodeRecord target) {
        return new GroupMove(group, tracker.sumUsage(group), source, target);
    }

    /// Returns the decrease in the imbalance of `resource`.
    ///
    /// @param margin the gain is positive only if the difference between the nodes is this many times what is moved
    double computeGain(Resource resource, GroupMove move, double margin) {
        double sourceChange = computeLevel(resource, move.usage(), move.source());
        double targetChange = computeLevel(resource, move.usage(), move.target());
        // A node's square is weighted by its capacity, so that the minimum has equal fill ratios.
        double weight = resource == Resource.SPACE ? move.source().space().capacityBytes() / meanCapacityBytes : 1;
        return weight
                * sourceChange
                * (2 * (getLevel(resource, move.source()) - getLevel(resource, move.target()))
                        - margin * (sourceChange + targetChange));
    }

    /// Returns how many fewer replicas of a tablet share the rack of the moved one afterwards.
    int computeRackGain(GroupMove move) {
        Multiset<String> racks =
                plan.countOtherRacks(move.tablets().getFirst(), move.source().getId());
        return racks.count(move.source().descriptor().rack())
                - racks.count(move.target().descriptor().rack());
    }

    boolean isPossible(GroupMove move) {
        NodeId targetId = move.target().getId();
        long plannedBytes = getUsage(move.target()).sizeBytes()
                - tracker.getNodeUsage(targetId).sizeBytes();
        return !plan.getNodeIds(move.tablets().getFirst()).contains(targetId)
                && computeRackGain(move) >= 0
                && move.target()
                        .space()
                        .hasRoomFor(Math.max(0, plannedBytes) + move.usage().sizeBytes())
                && move.tablets().stream().allMatch(plan::canMove);
    }

    void addMove(GroupMove move) {
        NodeId sourceId = move.source().getId();
        NodeId targetId = move.target().getId();
        move.tablets().forEach(tablet -> plan.addMove(tablet, sourceId, targetId, MovePlan.Reason.BALANCE));
        nodeUsage.merge(sourceId, move.usage().negate(), Usage::add);
        nodeUsage.merge(targetId, move.usage(), Usage::add);
    }

    private double computeLevel(Resource resource, Usage usage, NodeRecord node) {
        return resource.measureUsage(usage, node) / requireNonNull(means.get(resource));
    }

    private Usage getUsage(NodeRecord node) {
        return nodeUsage.getOrDefault(node.getId(), Usage.NONE);
    }

    private double computeMean(ToDoubleFunction<NodeRecord> value) {
        return nodes.stream().mapToDouble(value).average().orElse(0);
    }
}
