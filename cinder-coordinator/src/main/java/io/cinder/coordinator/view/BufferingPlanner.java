package io.cinder.coordinator.view;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.BufferingReplicas;
import io.cinder.protocol.metadata.TabletDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Moves the buffering of view tablets away from silent and slow nodes, and out of a common rack.
///
/// A handover costs a flush of the partition, and the new replica has to summarize its rankings again. So it needs a
/// strictly better pair of replicas, and nothing moves back because a node has recovered.
final class BufferingPlanner {
    /// A node is slow if its slowdown has this value at two consecutive checks.
    private static final double MIN_SLOWDOWN = 3;

    private static final Duration SLOWDOWN_CHECK_INTERVAL = Duration.ofSeconds(3);

    /// The slowdown of a node falls once its work has left, but its machine stays slow.
    private static final Duration SLOW_DURATION = Duration.ofMinutes(2);

    private static final int MAX_VISITED_TABLET_COUNT = 2_000;

    private final NodeRegistry nodes;
    private final LeaderContext term;
    private final Map<NodeId, Long> slowUntilMillis = new HashMap<>();
    private final Set<PartitionId> checkedPartitionIds = new HashSet<>();
    private Set<NodeId> suspectedIds = Set.of();
    private Set<NodeId> silentIds = Set.of();
    private long nextCheckMillis;
    private long checkedNodesVersion;

    BufferingPlanner(NodeRegistry nodes, LeaderContext term) {
        this.nodes = nodes;
        this.term = term;
    }

    /// A node counts as dead only after ten seconds of silence, in which the memory of all other replicas fills.
    boolean isResponsive(NodeId nodeId) {
        return nodes.getNode(nodeId).isAlive() && !silentIds.contains(nodeId);
    }

    boolean isSlow(NodeId nodeId) {
        return slowUntilMillis.containsKey(nodeId);
    }

    /// Returns the commands for the partitions that no pass has seen since the last change of a node.
    List<Command<?>> planHandovers(Collection<BufferedPartition> partitions, long logTimeMillis) {
        Set<NodeId> earlierSilentIds = silentIds;
        silentIds = Set.copyOf(term.silentNodeIds().get());
        if (logTimeMillis >= nextCheckMillis
                || nodes.getVersion() != checkedNodesVersion
                || !silentIds.equals(earlierSilentIds)) {
            checkedNodesVersion = nodes.getVersion();
            checkedPartitionIds.clear();
        }
        if (logTimeMillis >= nextCheckMillis) {
            updateSlowNodes(logTimeMillis);
        }
        List<Command<?>> commands = new ArrayList<>();
        int visitedCount = 0;
        // The newest partitions have the most deltas and queries.
        for (BufferedPartition buffered : List.copyOf(partitions).reversed()) {
            PartitionState partition = buffered.partition;
            if (visitedCount < MAX_VISITED_TABLET_COUNT && checkedPartitionIds.add(partition.getId())) {
                visitedCount += partition.getBucketCount();
                Map<Integer, List<Integer>> numbersByBucket = new TreeMap<>();
                partition
                        .getTablets()
                        .forEach(tablet -> findBetterReplicas(tablet)
                                .ifPresent(numbers -> numbersByBucket.put(tablet.getIndex(), numbers)));
                if (!numbersByBucket.isEmpty()) {
                    commands.add(
                            new BufferingAssignments.MoveViewBuffers(buffered.stored.firstTabletId(), numbersByBucket));
                }
            }
        }
        return commands;
    }

    private void updateSlowNodes(long logTimeMillis) {
        nextCheckMillis = logTimeMillis + SLOWDOWN_CHECK_INTERVAL.toMillis();
        Set<NodeId> currentIds = nodes.getNodes().stream()
                .map(NodeRecord::getId)
                .filter(nodeId -> term.getSlowdown(nodeId) >= MIN_SLOWDOWN)
                .collect(Collectors.toSet());
        Sets.intersection(currentIds, suspectedIds)
                .forEach(nodeId -> slowUntilMillis.put(nodeId, logTimeMillis + SLOW_DURATION.toMillis()));
        slowUntilMillis.values().removeIf(untilMillis -> untilMillis <= logTimeMillis);
        suspectedIds = currentIds;
    }

    /// Among equally good pairs, it prefers one with the replicas that already have the deltas.
    private Optional<List<Integer>> findBetterReplicas(TabletState tablet) {
        TabletDescriptor descriptor = tablet.getPlacement().toDescriptor();
        List<NodeId> nodeIds = descriptor.replicaNodeIds();
        if (nodeIds.size() <= BufferingReplicas.DEFAULT_NUMBERS.size()) {
            return Optional.empty();
        }
        BufferingReplicas current = BufferingAssignments.getReplicas(tablet);
        int currentCost = computeCost(current.listNextNodeIds(descriptor));
        if (currentCost == 0) {
            return Optional.empty();
        }
        ToIntFunction<List<Integer>> getCost = pair -> computeCost(Lists.transform(pair, nodeIds::get));
        return IntStream.range(0, nodeIds.size())
                .boxed()
                .flatMap(second -> IntStream.range(0, second).mapToObj(first -> List.of(first, second)))
                .filter(pair -> getCost.applyAsInt(pair) < currentCost)
                .min(Comparator.comparingInt(getCost)
                        .thenComparingLong(pair -> pair.stream()
                                .filter(number -> !current.readableNumbers().contains(number))
                                .count()));
    }

    /// A silent node outweighs all else, and a common rack outweighs two slow nodes.
    private int computeCost(List<NodeId> pair) {
        List<NodeRecord> records = Lists.transform(pair, nodes::getNode);
        int cost = records.getFirst()
                        .descriptor()
                        .rack()
                        .equals(records.getLast().descriptor().rack())
                ? 3
                : 0;
        for (NodeRecord node : records) {
            cost += !isResponsive(node.getId()) ? 6 : isSlow(node.getId()) ? 1 : 0;
        }
        return cost;
    }
}
