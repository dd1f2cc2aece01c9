package io.cinder.coordinator.node;

import io.cinder.core.id.NodeId;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.NodeState;
import java.util.UUID;

/// The replicated state of one node.
///
/// @param startNonce that of the current incarnation
/// @param changeIndex the log index of the last change to `descriptor`
/// @param changeLogTimeMillis the log time of that change
public record NodeRecord(
        NodeDescriptor descriptor, UUID startNonce, long changeIndex, long changeLogTimeMillis, NodeSpace space) {
    public NodeId getId() {
        return descriptor.getId();
    }

    public boolean isActive() {
        return descriptor.membership() == NodeMembership.ACTIVE;
    }

    boolean isRemoved() {
        return descriptor.membership() == NodeMembership.REMOVED;
    }

    /// Returns whether the node may get more replicas.
    public boolean isUsable() {
        return isAlive() && isActive() && !space.isAlmostFull();
    }

    public boolean isAlive() {
        return descriptor.state() == NodeState.ALIVE;
    }
}
