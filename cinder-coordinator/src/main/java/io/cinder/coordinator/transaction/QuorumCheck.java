package io.cinder.coordinator.transaction;

import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Decides whether a load is durable: on a majority of each tablet's current replicas, in their current incarnations.
///
/// An earlier incarnation's acknowledgement is void, because the node may have restarted with another disk.
public final class QuorumCheck {
    private final NodeRegistry nodes;
    private final TabletDirectory tablets;

    public QuorumCheck(NodeRegistry nodes, TabletDirectory tablets) {
        this.nodes = nodes;
        this.tablets = tablets;
    }

    /// Every tablet of `commit` must exist.
    boolean hasQuorum(CommitTransaction commit) {
        List<TabletManifest> manifests = commit.listManifests();
        List<CommitTransaction.Acknowledgement> acknowledgements = commit.acknowledgements();
        Map<NodeId, BitSet> tabletIndexesByNode = HashMap.newHashMap(acknowledgements.size());
        for (CommitTransaction.Acknowledgement acknowledgement : acknowledgements) {
            if (nodes.isCurrent(acknowledgement.node())) {
                tabletIndexesByNode
                        .computeIfAbsent(acknowledgement.node().nodeId(), _ -> new BitSet())
                        .or(acknowledgement.tabletIndexes());
            }
        }
        for (int tabletIndex = 0; tabletIndex < manifests.size(); tabletIndex++) {
            TabletPlacement placement = tablets.findTablet(
                            manifests.get(tabletIndex).tabletId())
                    .orElseThrow()
                    .getPlacement();
            if (countAcknowledgements(placement, tabletIndex, tabletIndexesByNode) < placement.getMajorityCount()) {
                return false;
            }
        }
        return true;
    }

    private static int countAcknowledgements(
            TabletPlacement placement, int tabletIndex, Map<NodeId, BitSet> tabletIndexesByNode) {
        int count = 0;
        for (TabletPlacement.Holder holder : placement.current()) {
            BitSet tabletIndexes = tabletIndexesByNode.get(holder.nodeId());
            if (tabletIndexes != null && tabletIndexes.get(tabletIndex)) {
                count++;
            }
        }
        return count;
    }
}
