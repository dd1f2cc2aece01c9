package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.membership.NodeIncarnation;
import java.util.List;

/// Tells the leader which partitions a node consumes, and asks which it should. Assignments are not replicated:
/// they only prevent wasted work, and a new leader learns them from these requests.
@TypeId(608)
public record PollRoutineTasks(NodeIncarnation node, List<TaskReport> tasks)
        implements LeaderRequest<PollRoutineTasks.Response> {
    /// @param lastError the transient failure that the task is retrying, or empty
    public record TaskReport(long jobId, List<Integer> partitions, String lastError) {}

    public record Response(List<Assignment> assignments) {}

    /// @param offsets of all the job's partitions; they may be outdated
    /// @param partitions those that this node consumes
    /// @param monitorsTopic whether this node watches the topic for the job
    public record Assignment(
            RoutineLoadJob job, TopicOffsets offsets, List<Integer> partitions, boolean monitorsTopic) {}
}
