package io.cinder.protocol.metadata;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import java.util.List;

/// The placement of a tablet.
///
/// @param replicaNodeIds the current replicas, by replica number; only these count for a majority
/// @param incomingNodeIds nodes that are catching up to replace a current replica
public record TabletDescriptor(TabletId id, List<NodeId> replicaNodeIds, List<NodeId> incomingNodeIds) {
    /// Returns the current replicas of a view's tablet that buffer its deltas. A third would add half to their
    /// cost, and lost deltas can be computed again.
    public List<NodeId> listBufferingNodeIds() {
        return replicaNodeIds.subList(0, Math.min(2, replicaNodeIds.size()));
    }

    /// Returns those that buffer deltas, and those that may after a move.
    public List<NodeId> listDeltaReceiverIds() {
        return incomingNodeIds.isEmpty()
                ? listBufferingNodeIds()
                : ImmutableList.copyOf(Iterables.concat(listBufferingNodeIds(), incomingNodeIds));
    }

    public int getMajorityCount() {
        return computeMajorityCount(replicaNodeIds.size());
    }

    public static int computeMajorityCount(int replicaCount) {
        return replicaCount / 2 + 1;
    }
}
