package io.cinder.coordinator.routine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cinder.core.id.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/// Spreads the partitions of one job over nodes by their record rates, with few moves. Confined to the event
/// loop.
final class PartitionBalancer {
    /// What a node's report says about its current partitions.
    enum TaskState {
        /// It can take another partition.
        IN_TIME,
        LATE,
        UNKNOWN
    }

    private final Map<Integer, NodeId> ownersByPartition = new TreeMap<>();
    private final Map<Integer, Long> weightsByPartition = new HashMap<>();
    private Map<Integer, Long> sampledOffsets = Map.of();

    List<Integer> getPartitions(NodeId nodeId) {
        return List.copyOf(Maps.filterValues(ownersByPartition, nodeId::equals).keySet());
    }

    Map<NodeId, List<Integer>> groupPartitions() {
        Map<NodeId, List<Integer>> partitionsByNode = new LinkedHashMap<>();
        ownersByPartition.forEach((partition, nodeId) ->
                partitionsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(partition));
        return partitionsByNode;
    }

    int getPartitionCount() {
        return ownersByPartition.size();
    }

    /// Keeps a node on the partitions that an earlier leader gave it, and returns whether one had no owner.
    boolean adoptPartitions(NodeId nodeId, List<Integer> partitions) {
        int previousCount = ownersByPartition.size();
        partitions.forEach(partition -> ownersByPartition.putIfAbsent(partition, nodeId));
        return ownersByPartition.size() > previousCount;
    }

    /// Weighs each partition by its records since the previous sample.
    void sampleOffsets(Map<Integer, Long> offsets) {
        offsets.forEach((partition, offset) -> weightsByPartition.put(
                partition, Math.max(1, offset - sampledOffsets.getOrDefault(partition, offset))));
        sampledOffsets = offsets;
    }

    /// Gives every partition an owner, and then moves at most one: to a node without any, or from a late task to one
    /// that is in time. A move restarts two consumers, so any other imbalance is left alone.
    ///
    /// @param candidates the responsive nodes, in order of preference for a new task
    void assignPartitions(
            Set<Integer> partitions,
            List<NodeId> candidates,
            int maxTaskCount,
            Function<NodeId, TaskState> taskStates) {
        Set<NodeId> currentOwners = new HashSet<>(ownersByPartition.values());
        Map<NodeId, Long> loadsByNode = new LinkedHashMap<>();
        Stream.concat(candidates.stream().filter(currentOwners::contains), candidates.stream())
                .distinct()
                .limit(Math.min(maxTaskCount, partitions.size()))
                .forEach(nodeId -> loadsByNode.put(nodeId, 0L));
        ownersByPartition.keySet().retainAll(partitions);
        ownersByPartition.values().retainAll(loadsByNode.keySet());
        if (loadsByNode.isEmpty()) {
            return;
        }
        ownersByPartition.forEach((partition, nodeId) -> loadsByNode.merge(nodeId, getWeight(partition), Long::sum));
        for (int partition : partitions) {
            if (!ownersByPartition.containsKey(partition)) {
                NodeId lightest = Collections.min(loadsByNode.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
                ownersByPartition.put(partition, lightest);
                loadsByNode.merge(lightest, getWeight(partition), Long::sum);
            }
        }
        reduceSkew(loadsByNode, taskStates);
    }

    private void reduceSkew(Map<NodeId, Long> loadsByNode, Function<NodeId, TaskState> taskStates) {
        Comparator<NodeId> byLoad = Comparator.comparing(nodeId -> requireNonNull(loadsByNode.get(nodeId)));
        Map<NodeId, List<Integer>> partitionsByNode = groupPartitions();
        NodeId target = loadsByNode.keySet().stream()
                .filter(nodeId ->
                        !partitionsByNode.containsKey(nodeId) || taskStates.apply(nodeId) == TaskState.IN_TIME)
                .min(byLoad)
                .orElse(null);
        if (target == null) {
            return;
        }
        partitionsByNode.entrySet().stream()
                .filter(task -> task.getValue().size() > 1)
                .map(Map.Entry::getKey)
                .filter(nodeId -> !partitionsByNode.containsKey(target) || taskStates.apply(nodeId) == TaskState.LATE)
                .max(byLoad)
                .ifPresent(source -> {
                    // Weights count loaded records, so a late task can seem the lighter one. It then loses its lightest
                    // partition.
                    long gap = requireNonNull(loadsByNode.get(source)) - requireNonNull(loadsByNode.get(target));
                    ownersByPartition.put(
                            Collections.min(
                                    getPartitions(source),
                                    Comparator.comparingLong(partition -> Math.abs(gap - 2 * getWeight(partition)))),
                            target);
                });
    }

    private long getWeight(int partition) {
        return weightsByPartition.getOrDefault(partition, 1L);
    }
}
