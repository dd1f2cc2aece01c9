package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.rpc.Empty;

/// Removes a coordinator from the group, if it is a member.
@TypeId(11)
public record DropCoordinator(String name) implements LeaderRequest<Empty> {}
