package io.cinder.protocol.metadata;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import java.util.List;

/// The placement of a tablet.
///
/// @param replicaNodeIds the current replicas, by replica number; only these count for a majority
/// @param incomingNodeIds nodes that are catching up to replace a current replica
/// @param remoteRanges the versions whose rows are in an object store, in ascending order
public record TabletDescriptor(
        TabletId id, List<NodeId> replicaNodeIds, List<NodeId> incomingNodeIds, List<RemoteRange> remoteRanges) {
    public TabletDescriptor(TabletId id, List<NodeId> replicaNodeIds, List<NodeId> incomingNodeIds) {
        this(id, replicaNodeIds, incomingNodeIds, List.of());
    }

    public TabletDescriptor withRemoteRanges(List<RemoteRange> ranges) {
        return ranges.isEmpty() ? this : new TabletDescriptor(id, replicaNodeIds, incomingNodeIds, ranges);
    }

    public int getMajorityCount() {
        return computeMajorityCount(replicaNodeIds.size());
    }

    public static int computeMajorityCount(int replicaCount) {
        return replicaCount / 2 + 1;
    }
}
