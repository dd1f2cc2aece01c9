package io.cinder.protocol.routine;

import com.google.common.collect.Lists;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.DataType;
import java.util.List;
import java.util.Map;

/// The definition and state of a routine load.
///
/// @param userName the owner, who created or last altered the job
/// @param reason why the job entered its state
/// @param changeEpochMillis when it did
/// @param columnNames the table's columns when the job was created, which name the fields of its records unless `spec`
///     does; empty at feature level 1
/// @param ownerIndex the log index at which `userName` became the owner, from feature level 3; otherwise 0
/// @param columnTypes the table's columns by name when the job was created or last altered, which type the fields in
///     its expressions; empty below feature level 3
public record RoutineLoadJob(
        JobEpoch epoch,
        String name,
        TableId tableId,
        String userName,
        RoutineLoadSpec spec,
        State state,
        String reason,
        long createEpochMillis,
        long changeEpochMillis,
        List<String> columnNames,
        long ownerIndex,
        Map<String, DataType> columnTypes) {
    public enum State {
        RUNNING,
        PAUSED,
        /// Terminal. The offsets remain for a later job.
        STOPPED
    }

    public long getId() {
        return epoch.jobId();
    }

    /// Returns its table, and then its child tables.
    public List<TableId> listTableIds() {
        return Lists.asList(tableId, spec.childTableIds().toArray(TableId[]::new));
    }

    public boolean isActive() {
        return state != State.STOPPED;
    }

    /// Returns the job in its next epoch.
    public RoutineLoadJob withState(State newState, String newReason, long epochMillis) {
        return new RoutineLoadJob(
                getNextEpoch(),
                name,
                tableId,
                userName,
                spec,
                newState,
                newReason,
                createEpochMillis,
                epochMillis,
                columnNames,
                ownerIndex,
                columnTypes);
    }

    /// Returns the job in its next epoch.
    public RoutineLoadJob withDefinition(String newUserName, long newOwnerIndex, RoutineLoadSpec newSpec) {
        return new RoutineLoadJob(
                getNextEpoch(),
                name,
                tableId,
                newUserName,
                newSpec,
                state,
                reason,
                createEpochMillis,
                changeEpochMillis,
                columnNames,
                newOwnerIndex,
                columnTypes);
    }

    public RoutineLoadJob withColumnNames(List<String> newColumnNames) {
        return new RoutineLoadJob(
                epoch,
                name,
                tableId,
                userName,
                spec,
                state,
                reason,
                createEpochMillis,
                changeEpochMillis,
                newColumnNames,
                ownerIndex,
                columnTypes);
    }

    public RoutineLoadJob withColumnTypes(Map<String, DataType> newColumnTypes) {
        return new RoutineLoadJob(
                epoch,
                name,
                tableId,
                userName,
                spec,
                state,
                reason,
                createEpochMillis,
                changeEpochMillis,
                columnNames,
                ownerIndex,
                newColumnTypes);
    }

    /// Returns the job without the value that its reason may quote.
    public RoutineLoadJob withRedactedReason() {
        return new RoutineLoadJob(
                epoch,
                name,
                tableId,
                userName,
                spec,
                state,
                SkippedRecord.redactPauseReason(reason),
                createEpochMillis,
                changeEpochMillis,
                columnNames,
                ownerIndex,
                columnTypes);
    }

    private JobEpoch getNextEpoch() {
        return new JobEpoch(getId(), epoch.number() + 1);
    }
}
