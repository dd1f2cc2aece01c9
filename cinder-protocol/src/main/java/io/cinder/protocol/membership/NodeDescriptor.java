package io.cinder.protocol.membership;

import io.cinder.core.id.NodeId;
import io.cinder.protocol.transport.Address;

/// A registered node.
///
/// @param rack the failure domain
public record NodeDescriptor(
        NodeIncarnation incarnation,
        String name,
        Address address,
        int httpPort,
        String rack,
        NodeState state,
        NodeMembership membership) {
    public NodeId getId() {
        return incarnation.nodeId();
    }

    public NodeDescriptor withState(NodeState newState) {
        return new NodeDescriptor(incarnation, name, address, httpPort, rack, newState, membership);
    }

    public NodeDescriptor withMembership(NodeMembership newMembership) {
        return new NodeDescriptor(incarnation, name, address, httpPort, rack, state, newMembership);
    }
}
