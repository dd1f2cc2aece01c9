package io.cinder.coordinator.routine;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.cinder.core.id.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/// The jobs that each node consumes or monitors, with which new tasks go to the least busy nodes. Confined to the event
/// loop.
final class NodeTasks {
    private record Load(NodeId nodeId, boolean isSlow, int busyCount, int totalCount) {}

    private final SetMultimap<NodeId, Long> jobIdsByNode =
            MultimapBuilder.hashKeys().treeSetValues().build();
    private final Map<NodeId, Integer> idleCountsByNode = new HashMap<>();

    Set<Long> getJobIds(NodeId nodeId) {
        return jobIdsByNode.get(nodeId);
    }

    void replaceNodes(long jobId, Set<NodeId> previousNodeIds, Set<NodeId> nodeIds) {
        Sets.difference(previousNodeIds, nodeIds).forEach(nodeId -> jobIdsByNode.remove(nodeId, jobId));
        nodeIds.forEach(nodeId -> jobIdsByNode.put(nodeId, jobId));
    }

    void setIdleCount(NodeId nodeId, int taskCount) {
        idleCountsByNode.put(nodeId, taskCount);
    }

    /// Puts slow nodes last. It orders the nodes by their tasks that are not idle, and then by all their tasks.
    List<NodeId> sortByLoad(List<NodeId> nodeIds, Predicate<NodeId> isSlow) {
        return nodeIds.stream()
                .map(nodeId -> {
                    int totalCount = getJobIds(nodeId).size();
                    return new Load(
                            nodeId,
                            isSlow.test(nodeId),
                            Math.max(0, totalCount - idleCountsByNode.getOrDefault(nodeId, 0)),
                            totalCount);
                })
                .sorted(Comparator.comparing(Load::isSlow)
                        .thenComparingInt(Load::busyCount)
                        .thenComparingInt(Load::totalCount))
                .map(Load::nodeId)
                .toList();
    }
}
