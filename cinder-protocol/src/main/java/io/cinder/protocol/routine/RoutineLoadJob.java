package io.cinder.protocol.routine;

import io.cinder.core.id.TableId;

/// The definition and state of a routine load.
///
/// @param userName the owner, who created or last altered the job
/// @param reason why the job entered its state
/// @param changeEpochMillis when it did
public record RoutineLoadJob(
        JobEpoch epoch,
        String name,
        TableId tableId,
        String userName,
        RoutineLoadSpec spec,
        State state,
        String reason,
        long createEpochMillis,
        long changeEpochMillis) {
    public enum State {
        RUNNING,
        PAUSED,
        /// Terminal. The offsets remain for a later job.
        STOPPED
    }

    public long getId() {
        return epoch.jobId();
    }

    public boolean isActive() {
        return state != State.STOPPED;
    }

    /// Returns the job in its next epoch.
    public RoutineLoadJob withState(State newState, String newReason, long epochMillis) {
        return new RoutineLoadJob(
                getNextEpoch(), name, tableId, userName, spec, newState, newReason, createEpochMillis, epochMillis);
    }

    /// Returns the job in its next epoch.
    public RoutineLoadJob withDefinition(String newUserName, RoutineLoadSpec newSpec) {
        return new RoutineLoadJob(
                getNextEpoch(),
                name,
                tableId,
                newUserName,
                newSpec,
                state,
                reason,
                createEpochMillis,
                changeEpochMillis);
    }

    private JobEpoch getNextEpoch() {
        return new JobEpoch(getId(), epoch.number() + 1);
    }
}
