package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.membership.NodeIncarnation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells the leader which partitions a node consumes, and asks which it should. Assignments are not replicated:
/// they only prevent wasted work, and a new leader learns them from these requests.
@TypeId(608)
public record PollRoutineTasks(NodeIncarnation node, List<TaskReport> tasks)
        implements LeaderRequest<PollRoutineTasks.Response> {
    /// @param lastError the transient failure that the task is retrying, or empty
    /// @param stalledMillis the time from the last success of this node's tasks of the job to their latest failure;
    ///     0 after a success
    /// @param hasSpareCapacity whether it keeps up with its partitions
    public record TaskReport(
            long jobId, List<Integer> partitions, String lastError, long stalledMillis, boolean hasSpareCapacity) {}

    public record Response(List<Assignment> assignments) {}

    /// @param offsets of `partitions`, or for the monitor of all the job's partitions; they may be outdated
    /// @param partitions those that this node consumes
    /// @param monitorsTopic whether this node watches the topic for the job
    /// @param lastError of a task on another node, which a new task reports until its first success
    public record Assignment(
            RoutineLoadJob job,
            TopicOffsets offsets,
            List<Integer> partitions,
            boolean monitorsTopic,
            @Nullable String lastError) {}
}
