package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.transport.Address;
import java.util.List;

/// Returns the leader's view of the coordinator group.
@TypeId(12)
public record ListCoordinators() implements LeaderRequest<ListCoordinators.Response> {
    public record Response(List<CoordinatorStatus> coordinators) {}

    /// @param responsive it answered the leader recently
    /// @param logIndex the last entry that the leader knows it to hold
    public record CoordinatorStatus(String name, Address address, Role role, boolean responsive, long logIndex) {}

    public enum Role {
        LEADER,
        FOLLOWER,
        /// Receives the log but does not vote, until it has caught up.
        LEARNER
    }
}
