package io.cinder.protocol.routine;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.membership.NodeIncarnation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells the leader which partitions a node consumes, and asks which it should. Assignments are not replicated:
/// they only prevent wasted work, and a new leader learns them from these requests.
///
/// @param runningKeys the assignments that the node runs, which the response need not repeat; empty up to release 0.3.0
@TypeId(608)
public record PollRoutineTasks(NodeIncarnation node, List<TaskReport> tasks, List<AssignmentKey> runningKeys)
        implements LeaderRequest<PollRoutineTasks.Response> {
    public PollRoutineTasks(NodeIncarnation node, List<TaskReport> tasks) {
        this(node, tasks, List.of());
    }

    /// @param lastError the transient failure that the task is retrying, or empty
    /// @param stalledMillis the time from the last success of this node's tasks of the job to their latest failure;
    ///     0 after a success
    /// @param hasSpareCapacity false if its records have been visible late for most of the last seconds
    /// @param isInTime whether they have been visible in time for several seconds; false for a new task
    /// @param isIdle whether it has no consumer, and waits for records
    public record TaskReport(
            long jobId,
            List<Integer> partitions,
            String lastError,
            long stalledMillis,
            boolean hasSpareCapacity,
            boolean isInTime,
            boolean isIdle) {}

    /// @param unchangedJobIds the jobs whose assignment has one of the request's `runningKeys`
    public record Response(List<Assignment> assignments, List<Long> unchangedJobIds) {}

    /// @param offsets of `partitions`, or for the monitor of all the job's partitions; they may be outdated
    /// @param partitions those that this node consumes
    /// @param monitorsTopic whether this node watches the topic for the job
    /// @param lastError of a task on another node, which a new task reports until its first success
    public record Assignment(
            RoutineLoadJob job,
            TopicOffsets offsets,
            List<Integer> partitions,
            boolean monitorsTopic,
            @Nullable String lastError) {
        public AssignmentKey getKey() {
            return AssignmentKey.of(job, partitions, monitorsTopic ? offsets : null);
        }
    }

    /// Changes with everything that a running task or monitor takes from an [Assignment].
    ///
    /// @param columnTypeCount grows within an epoch when an upgrade records the types
    /// @param offsetSum of the monitored offsets, each plus 1, which only grows within an epoch; otherwise 0
    public record AssignmentKey(JobEpoch epoch, int columnTypeCount, List<Integer> partitions, long offsetSum) {
        public static AssignmentKey of(
                RoutineLoadJob job, List<Integer> partitions, @Nullable TopicOffsets monitoredOffsets) {
            long offsetSum = 0;
            if (monitoredOffsets != null) {
                for (TopicOffsets.Position position :
                        monitoredOffsets.positions().values()) {
                    offsetSum += position.offset() + 1;
                }
            }
            return new AssignmentKey(job.epoch(), job.columnTypes().size(), partitions, offsetSum);
        }
    }
}
