package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transport.Address;

/// Adds a running coordinator to the group, and returns once it has caught up and votes.
@TypeId(10)
public record AddCoordinator(String name, Address address) implements LeaderRequest<Empty> {}
