package io.cinder.coordinator.balance;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.coordinator.publish.ReplicaCompleteness;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import java.util.List;

/// Answers [CountTabletsAtRisk] from the leader's heartbeats. Confined to the event loop.
public record StopCheck(NodeRegistry nodes, TabletDirectory tablets, ReplicaCompleteness completeness) {
    public CountTabletsAtRisk.Response countTabletsAtRisk(List<String> nodeNames) {
        List<NodeId> stoppingIds = nodeNames.stream()
                .map(name -> nodes.getNodeByName(name).getId())
                .toList();

        List<TabletState> tabletsAtRisk = stoppingIds.stream()
                .flatMap(nodeId -> tablets.getNodeTablets(nodeId).stream())
                .distinct()
                .filter(tablet ->
                        !tablet.getPartition().isDropped() && !hasMajority(tablet.getPlacement(), stoppingIds))
                .toList();
        return new CountTabletsAtRisk.Response(
                tabletsAtRisk.size(),
                tabletsAtRisk.stream()
                        .map(tablet -> tablet.getTableDescriptor().id())
                        .distinct()
                        .toList());
    }

    private boolean hasMajority(TabletPlacement placement, List<NodeId> stoppingIds) {
        return placement.getCurrentNodeIds().stream()
                        .filter(nodeId ->
                                !stoppingIds.contains(nodeId) && completeness.isComplete(nodeId, placement.tabletId()))
                        .count()
                >= placement.getMajorityCount();
    }
}
