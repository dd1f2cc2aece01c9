package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.transaction.LoadCounters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads the jobs of a database, oldest first.
///
/// @param jobName selects the jobs with this name, or all if it is null; a leader of release 0.3.0 ignores it
@TypeId(606)
public record ListRoutineLoads(
        DatabaseId databaseId, @Nullable String jobName) implements LinearizableRead<ListRoutineLoads.Response> {
    public ListRoutineLoads(DatabaseId databaseId) {
        this(databaseId, null);
    }

    public record Response(List<JobStatus> jobs) {}

    /// @param counters the sums over the job's `commitCount` committed batches
    public record JobStatus(RoutineLoadJob job, TopicOffsets offsets, LoadCounters counters, long commitCount) {}
}
