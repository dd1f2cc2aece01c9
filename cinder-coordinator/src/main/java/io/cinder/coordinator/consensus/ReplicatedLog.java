package io.cinder.coordinator.consensus;

import io.cinder.protocol.transport.Address;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// One member's handle on the coordinator group. All calls and completions are on the event loop.
public interface ReplicatedLog {
    /// Appends `entry`, and returns what [StateMachine#applyEntry] returned for it on this member.
    ///
    /// Fails with `NOT_LEADER`, `OVERLOADED` or `OUTCOME_UNKNOWN`.
    CompletableFuture<Object> appendEntry(byte[] entry);

    /// Completes once a quorum has confirmed, after this call, that this member leads, and its state machine has
    /// applied every entry committed before the call. Fails with `NOT_LEADER`.
    CompletableFuture<Void> confirmLeadership();

    /// Returns the last entry that every member, voter or not, is known to hold, or 0 unless this member leads.
    long getIndexOnAllMembers();

    /// If this member leads, tries to make the voter at `successor` the leader, or any voter if that is null.
    void transferLeadership(@Nullable Address successor);

    /// Returns the member that leads, as far as this one knows.
    Optional<Address> findLeaderAddress();
}
