package io.cinder.coordinator.consensus;

/// The last entry that a checkpoint of the store includes, and the members at that entry.
record LogSnapshot(LogPosition position, MemberList members) {}
