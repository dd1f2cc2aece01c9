package io.cinder.coordinator.machine;

/// The index and the times of a log entry. They are the state machine's only clock.
///
/// An election in an idle cluster can lose up to 10 s of log time, so records expire late but never early.
///
/// @param epochMillis the leader's wall clock, only for display and for the times in queries
/// @param logTimeMillis the sum of the monotonic time that all leaders have measured. Every expiry uses it, so a
///     jump of a wall clock expires nothing. It stands still while there is no leader.
/// @param leaderStartIndex the index of the last entry that the leader had applied when its term began
public record EntryStamp(long logIndex, long epochMillis, long logTimeMillis, long leaderStartIndex) {}
