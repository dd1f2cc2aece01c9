package io.cinder.query.routing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.cinder.core.id.NodeId;
import io.cinder.query.plan.ScanTarget;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Divides a scan's tablets evenly among their replicas, because a scan ends with its busiest node. Equal scans get
/// equal results, and so find their chunks cached.
///
/// With about one tablet per node, choosing the least busy replica alone would give some node twice its share.
final class ScanAssigner {
    private final List<ScanTarget> targets;
    private final NodeId[] assignedNodeIds;
    private final ListMultimap<NodeId, Integer> targetIndexesByNode = ArrayListMultimap.create();
    private int maxCountPerNode;

    private ScanAssigner(List<ScanTarget> targets, int nodeCount) {
        this.targets = targets;
        assignedNodeIds = new NodeId[targets.size()];
        maxCountPerNode = Math.ceilDiv(targets.size(), Math.max(1, nodeCount));
    }

    /// Returns the node of each target.
    ///
    /// @param nodeCount of the distinct nodes of `targets`
    static List<NodeId> assignNodes(List<ScanTarget> targets, int nodeCount) {
        var assigner = new ScanAssigner(targets, nodeCount);
        for (int index = 0; index < targets.size(); index++) {
            while (!assigner.tryAssignTarget(index, new HashSet<>())) {
                assigner.maxCountPerNode++;
            }
        }
        return List.of(assigner.assignedNodeIds);
    }

    /// Searches for an augmenting path. It moves only the last target of a node, which bounds the search.
    private boolean tryAssignTarget(int index, Set<NodeId> visitedNodeIds) {
        List<NodeId> nodeIds = targets.get(index).nodeIds();
        NodeId leastBusyId = Collections.min(
                nodeIds,
                Comparator.comparingInt(
                        nodeId -> targetIndexesByNode.get(nodeId).size()));
        if (targetIndexesByNode.get(leastBusyId).size() < maxCountPerNode) {
            assignTarget(index, leastBusyId);
            return true;
        }
        for (NodeId nodeId : nodeIds) {
            List<Integer> assignedIndexes = targetIndexesByNode.get(nodeId);
            if (visitedNodeIds.add(nodeId) && tryAssignTarget(assignedIndexes.getLast(), visitedNodeIds)) {
                assignedIndexes.removeLast();
                assignTarget(index, nodeId);
                return true;
            }
        }
        return false;
    }

    private void assignTarget(int index, NodeId nodeId) {
        assignedNodeIds[index] = nodeId;
        targetIndexesByNode.put(nodeId, index);
    }

    /// Like [#assignNodes], for a lookup: each request then costs more than its tablets, so few nodes get them all.
    static List<NodeId> assignFewNodes(List<ScanTarget> targets) {
        ListMultimap<NodeId, Integer> indexesByNode = ArrayListMultimap.create();
        for (int index = 0; index < targets.size(); index++) {
            for (NodeId nodeId : targets.get(index).nodeIds()) {
                indexesByNode.put(nodeId, index);
            }
        }
        var assignedNodeIds = new NodeId[targets.size()];
        for (int index = 0; index < targets.size(); index++) {
            if (assignedNodeIds[index] == null) {
                List<NodeId> nodeIds = targets.get(index).nodeIds();
                nodeIds.forEach(nodeId -> indexesByNode.get(nodeId).removeIf(other -> assignedNodeIds[other] != null));
                NodeId chosenId = Collections.max(
                        nodeIds,
                        Comparator.comparingInt(
                                nodeId -> indexesByNode.get(nodeId).size()));
                indexesByNode.get(chosenId).forEach(other -> assignedNodeIds[other] = chosenId);
            }
        }
        return List.of(assignedNodeIds);
    }
}
