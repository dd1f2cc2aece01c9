package io.cinder.coordinator.consensus;

import java.util.concurrent.CompletableFuture;

/// One member's handle on the coordinator group. All calls and completions are on the event loop.
public interface ReplicatedLog {
    /// Appends `entry`, and returns what [StateMachine#applyEntry] returned for it on this member.
    ///
    /// Fails with `NOT_LEADER`, `OVERLOADED` or `OUTCOME_UNKNOWN`.
    CompletableFuture<Object> appendEntry(byte[] entry);

    /// Completes once a quorum has confirmed, after this call, that this member leads, and its state machine has
    /// applied every entry committed before the call. Fails with `NOT_LEADER`.
    CompletableFuture<Void> confirmLeadership();

    /// If this member leads, tries to make a responsive peer the leader. Completes when that attempt has ended.
    CompletableFuture<Void> transferLeadership();
}
