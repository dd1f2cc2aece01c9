package io.cinder.coordinator.consensus;

import io.cinder.protocol.transport.Address;
import io.microraft.RaftEndpoint;

/// A coordinator in a member list.
///
/// @param joinIndex the log index when it was added, which distinguishes it from a dropped member of the same name
record GroupMember(String name, Address address, long joinIndex) implements RaftEndpoint {
    @Override
    public Object getId() {
        return name;
    }

    @Override
    public String toString() {
        return name + "=" + address;
    }
}
