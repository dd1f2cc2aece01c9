package io.cinder.protocol.publish;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.ReplicaId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import java.util.List;

/// A replica that a node must hold.
///
/// @param version the tablet's version at the log index of this assignment
/// @param holderNodeIds every node with a replica of the tablet, this one included: the current replicas by replica
///     number, then the incoming and outgoing ones
/// @param discardedVersion the versions through this one are rewritten, and the replica deletes their rows
public record ReplicaAssignment(
        ReplicaId replicaId,
        TabletId tabletId,
        TableId tableId,
        long version,
        List<NodeId> holderNodeIds,
        long discardedVersion) {
    public ReplicaAssignment(
            ReplicaId replicaId, TabletId tabletId, TableId tableId, long version, List<NodeId> holderNodeIds) {
        this(replicaId, tabletId, tableId, version, holderNodeIds, 0);
    }
}
