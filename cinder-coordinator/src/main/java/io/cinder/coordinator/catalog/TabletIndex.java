package io.cinder.coordinator.catalog;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/// Finds tablets by their ID, by the nodes that hold them, and by whether they are moving. It stores nothing.
final class TabletIndex {
    private final Map<TabletId, TabletState> tablets = new HashMap<>();
    private final SetMultimap<NodeId, TabletState> tabletsByNode =
            MultimapBuilder.hashKeys().treeSetValues(TabletState.ID_ORDER).build();
    private final Multiset<NodeId> currentReplicaCounts = HashMultiset.create();
    private final NavigableSet<TabletState> movingTablets = new TreeSet<>(TabletState.ID_ORDER);
    private final Set<TabletState> incomingTablets = new TreeSet<>(TabletState.ID_ORDER);

    Optional<TabletState> findTablet(TabletId tabletId) {
        return Optional.ofNullable(tablets.get(tabletId));
    }

    Set<TabletState> getNodeTablets(NodeId nodeId) {
        return Collections.unmodifiableSet(tabletsByNode.get(nodeId));
    }

    boolean hasCurrentReplicas(NodeId nodeId) {
        return currentReplicaCounts.contains(nodeId);
    }

    int getReplicaCount() {
        return tabletsByNode.size();
    }

    NavigableSet<TabletState> getMovingTablets() {
        return Collections.unmodifiableNavigableSet(movingTablets);
    }

    Set<TabletState> getIncomingTablets() {
        return Collections.unmodifiableSet(incomingTablets);
    }

    void replacePlacement(TabletState tablet, TabletPlacement placement, long logIndex) {
        TabletPlacement previous = tablet.getPlacement();
        unindexRoles(tablet);
        tablet.getPartition().setPlacement(tablet.getIndex(), placement, logIndex);
        indexRoles(tablet);
        Set<NodeId> previousIds = Set.copyOf(previous.getHolderNodeIds());
        Set<NodeId> nodeIds = Set.copyOf(placement.getHolderNodeIds());
        Sets.difference(previousIds, nodeIds).forEach(nodeId -> tabletsByNode.remove(nodeId, tablet));
        Sets.difference(nodeIds, previousIds).forEach(nodeId -> tabletsByNode.put(nodeId, tablet));
    }

    void addTablet(TabletState tablet) {
        tablets.put(tablet.getId(), tablet);
        tablet.getPlacement().getHolders().forEach(holder -> tabletsByNode.put(holder.nodeId(), tablet));
        indexRoles(tablet);
    }

    private void indexRoles(TabletState tablet) {
        tablet.getPlacement().current().forEach(holder -> currentReplicaCounts.add(holder.nodeId()));
        if (tablet.getPlacement().incoming() != null) {
            incomingTablets.add(tablet);
        }
        if (tablet.getPlacement().isMoving()) {
            movingTablets.add(tablet);
        }
    }

    void removeTablet(TabletState tablet) {
        tablets.remove(tablet.getId());
        tablet.getPlacement().getHolders().forEach(holder -> tabletsByNode.remove(holder.nodeId(), tablet));
        unindexRoles(tablet);
    }

    private void unindexRoles(TabletState tablet) {
        tablet.getPlacement().current().forEach(holder -> currentReplicaCounts.remove(holder.nodeId()));
        if (tablet.getPlacement().isMoving()) {
            incomingTablets.remove(tablet);
            movingTablets.remove(tablet);
        }
    }
}
