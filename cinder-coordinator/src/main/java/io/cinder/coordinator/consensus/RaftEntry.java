package io.cinder.coordinator.consensus;

import io.cinder.core.codec.TypeId;

/// An entry of the replicated log, as it is stored and sent.
record RaftEntry(LogPosition position, Operation operation) {
    sealed interface Operation {}

    /// An entry for the [StateMachine].
    @TypeId(1)
    record Application(byte[] bytes) implements Operation {}

    /// The first entry of a leader. Committing it commits all entries of earlier terms.
    @TypeId(2)
    record TermStart() implements Operation {}

    /// Adds, promotes or removes `member`, which results in `members`.
    @TypeId(3)
    record MemberChange(GroupMember member, MemberList members) implements Operation {}
}
