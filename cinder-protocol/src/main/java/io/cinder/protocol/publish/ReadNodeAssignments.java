package io.cinder.protocol.publish;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.List;

/// Reads everything that a node must hold, at one log index from which it then polls.
@TypeId(181)
public record ReadNodeAssignments(NodeId nodeId) implements LinearizableRead<ReadNodeAssignments.Response> {
    /// @param retainedCommits the binding records of the node's tablets that the coordinator still keeps
    public record Response(
            long logIndex,
            List<TableDescriptor> tables,
            List<ReplicaAssignment> assignments,
            List<PublishEvent.TransactionCommitted> retainedCommits) {}
}
