package io.cinder.coordinator.balance;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import io.cinder.protocol.membership.GetClusterStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/// Answers [CountTabletsAtRisk] from the leader's heartbeats. Confined to the event loop.
public record StopCheck(NodeRegistry nodes, TabletDirectory tablets, HeartbeatTracker heartbeats) {
    public CountTabletsAtRisk.Response countTabletsAtRisk(
            List<String> nodeNames, List<GetClusterStatus.NodeStatus> statuses) {
        List<NodeId> stoppingIds = nodeNames.stream()
                .map(name -> nodes.getNodeByName(name).getId())
                .toList();
        Set<NodeId> remainingIds = statuses.stream()
                .filter(GetClusterStatus.NodeStatus::responsive)
                .map(status -> status.descriptor().getId())
                .filter(nodeId -> !stoppingIds.contains(nodeId))
                .collect(Collectors.toSet());
        List<TabletState> tabletsAtRisk = stoppingIds.stream()
                .flatMap(nodeId -> tablets.getNodeTablets(nodeId).stream())
                .distinct()
                .filter(tablet ->
                        !tablet.getPartition().isDropped() && !hasMajority(tablet.getPlacement(), remainingIds))
                .toList();
        return new CountTabletsAtRisk.Response(
                tabletsAtRisk.size(),
                tabletsAtRisk.stream()
                        .map(tablet -> tablet.getTableDescriptor().id())
                        .distinct()
                        .toList());
    }

    private boolean hasMajority(TabletPlacement placement, Set<NodeId> remainingIds) {
        return placement.current().stream()
                        .filter(holder ->
                                remainingIds.contains(holder.nodeId()) && isComplete(placement.tabletId(), holder))
                        .count()
                >= placement.getMajorityCount();
    }

    /// A node knows its gaps only once it has applied the log through its return and the replica's assignment.
    private boolean isComplete(TabletId tabletId, TabletPlacement.Holder holder) {
        long logIndex = Math.max(
                holder.assignmentIndex(), nodes.getNode(holder.nodeId()).changeIndex());
        return heartbeats.holdsVersions(holder.nodeId(), tabletId, Long.MAX_VALUE, logIndex);
    }
}
