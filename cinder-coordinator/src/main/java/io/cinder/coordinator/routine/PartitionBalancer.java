package io.cinder.coordinator.routine;

import com.google.common.collect.Maps;
import io.cinder.core.id.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Spreads the partitions of one job over nodes by their record rates, with few moves. Confined to the event
/// loop.
final class PartitionBalancer {
    /// A move restarts two consumers, so smaller imbalances are left alone.
    private static final double MAX_LOAD_OVER_MEAN = 1.25;

    private final Map<Integer, NodeId> ownersByPartition = new TreeMap<>();
    private final Map<Integer, Long> weightsByPartition = new HashMap<>();
    private Map<Integer, Long> sampledOffsets = Map.of();

    List<Integer> getPartitions(NodeId nodeId) {
        return List.copyOf(Maps.filterValues(ownersByPartition, nodeId::equals).keySet());
    }

    /// Keeps a node on the partitions that an earlier leader gave it.
    void adoptPartitions(NodeId nodeId, List<Integer> partitions) {
        partitions.forEach(partition -> ownersByPartition.putIfAbsent(partition, nodeId));
    }

    /// Weighs each partition by its records since the previous sample.
    void sampleOffsets(Map<Integer, Long> offsets) {
        offsets.forEach((partition, offset) -> weightsByPartition.put(
                partition, Math.max(1, offset - sampledOffsets.getOrDefault(partition, offset))));
        sampledOffsets = offsets;
    }

    /// Gives every partition an owner, and then moves at most one to even the load.
    ///
    /// @param candidates the responsive nodes, in order of preference for a new task
    /// @param hasSpareCapacity whether the task of a node keeps up, so that a move would only delay records
    void assignPartitions(
            Set<Integer> partitions, List<NodeId> candidates, int maxTaskCount, Predicate<NodeId> hasSpareCapacity) {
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
        reduceSkew(loadsByNode, hasSpareCapacity);
    }

    private void reduceSkew(Map<NodeId, Long> loadsByNode, Predicate<NodeId> hasSpareCapacity) {
        Map.Entry<NodeId, Long> lightest = Collections.min(loadsByNode.entrySet(), Map.Entry.comparingByValue());
        Map.Entry<NodeId, Long> heaviest = Collections.max(loadsByNode.entrySet(), Map.Entry.comparingByValue());
        double meanLoad = loadsByNode.values().stream()
                .mapToLong(Long::longValue)
                .average()
                .orElseThrow();
        if (lightest.getValue() > 0
                && (heaviest.getValue() <= MAX_LOAD_OVER_MEAN * meanLoad || hasSpareCapacity.test(heaviest.getKey()))) {
            return;
        }
        // Only a partition lighter than the gap narrows it, so moves end unless the weights change.
        long gap = heaviest.getValue() - lightest.getValue();
        getPartitions(heaviest.getKey()).stream()
                .filter(partition -> getWeight(partition) < gap)
                .min(Comparator.comparingLong(partition -> Math.abs(gap - 2 * getWeight(partition))))
                .ifPresent(partition -> ownersByPartition.put(partition, lightest.getKey()));
    }

    private long getWeight(int partition) {
        return weightsByPartition.getOrDefault(partition, 1L);
    }
}
