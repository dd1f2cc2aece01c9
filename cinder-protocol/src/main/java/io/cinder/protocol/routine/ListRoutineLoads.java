package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.transaction.LoadCounters;
import java.util.List;

/// Reads the jobs of a database, oldest first.
@TypeId(606)
public record ListRoutineLoads(DatabaseId databaseId) implements LinearizableRead<ListRoutineLoads.Response> {
    public record Response(List<JobStatus> jobs) {}

    /// @param counters the sums over the job's `commitCount` committed batches
    public record JobStatus(RoutineLoadJob job, TopicOffsets offsets, LoadCounters counters, long commitCount) {}
}
