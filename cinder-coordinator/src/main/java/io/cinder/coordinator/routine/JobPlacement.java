package io.cinder.coordinator.routine;

import com.google.common.primitives.Ints;
import io.cinder.coordinator.routine.PartitionBalancer.TaskState;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.routine.PollRoutineTasks.TaskReport;
import io.cinder.protocol.routine.RoutineLoadJob;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The nodes that consume and monitor one job, and what they last reported. Confined to the event loop.
final class JobPlacement {
    /// Long enough to average over many batches.
    private static final long RATE_SAMPLE_MILLIS = 10_000;

    private final long jobId;
    private final NodeTasks nodeTasks;
    private final PartitionBalancer balancer = new PartitionBalancer();
    private final NodeSuspensions suspensions = new NodeSuspensions();
    private final Map<NodeId, TaskReport> reportsByNode = new HashMap<>();
    private Map<NodeId, List<Integer>> partitionsByNode = Map.of();
    private @Nullable NodeId monitor;
    private long nextSampleMillis;

    /// Whether a task has been late or has failed since the last [#assignPartitions].
    private boolean hasUnhealthyTask;

    JobPlacement(long jobId, NodeTasks nodeTasks) {
        this.jobId = jobId;
        this.nodeTasks = nodeTasks;
    }

    List<Integer> getPartitions(NodeId nodeId) {
        return partitionsByNode.getOrDefault(nodeId, List.of());
    }

    boolean isMonitor(NodeId nodeId) {
        return nodeId.equals(monitor);
    }

    /// See [NodeSuspensions#getLastError].
    @Nullable
    String getLastError() {
        return suspensions.getLastError();
    }

    /// Returns the nodes that may have tasks. One that has lost its task gets no other while it is slow.
    List<NodeId> selectNodes(List<NodeId> nodeIds, Predicate<NodeId> isSlow, long nowMillis) {
        List<NodeId> available = suspensions.selectNodes(nodeIds, nowMillis);
        List<NodeId> recovered = available.stream()
                .filter(nodeId -> !suspensions.wasSuspended(nodeId)
                        || !isSlow.test(nodeId)
                        || partitionsByNode.containsKey(nodeId))
                .toList();
        return recovered.isEmpty() ? available : recovered;
    }

    void recordReport(NodeId nodeId, TaskReport report, boolean isNodeSlow, long nowMillis) {
        if (balancer.adoptPartitions(nodeId, report.partitions())) {
            indexTasks();
        }
        reportsByNode.put(nodeId, report);
        suspensions.recordReport(nodeId, report, nowMillis);
        // While all tasks are late, as after a start or under overload, a move only adds restarts.
        if (isNodeSlow
                && !report.hasSpareCapacity()
                && (reportsByNode.size() == 1 || reportsByNode.values().stream().anyMatch(TaskReport::isInTime))) {
            suspensions.suspendNode(nodeId, nowMillis);
        }
        hasUnhealthyTask |= !report.hasSpareCapacity() || !report.lastError().isEmpty();
    }

    void sampleRates(Map<Integer, Long> offsets, long nowMillis) {
        if (nowMillis >= nextSampleMillis) {
            balancer.sampleOffsets(offsets);
            nextSampleMillis = nowMillis + RATE_SAMPLE_MILLIS;
        }
    }

    /// Returns whether [#assignPartitions] would change nothing.
    boolean isSettled(RoutineLoadJob job, int partitionCount, Set<NodeId> responsiveNodeIds) {
        int expectedTaskCount =
                Ints.min(job.spec().getTaskLimit(partitionCount), partitionCount, responsiveNodeIds.size());
        return !hasUnhealthyTask
                && monitor != null
                && balancer.getPartitionCount() == partitionCount
                && partitionsByNode.size() == expectedTaskCount
                && responsiveNodeIds.containsAll(partitionsByNode.keySet());
    }

    /// @param candidates not empty, in order of preference for a new task
    void assignPartitions(
            RoutineLoadJob job, Set<Integer> partitions, List<NodeId> candidates, Predicate<NodeId> isSlow) {
        balancer.assignPartitions(
                partitions,
                candidates,
                job.spec().getTaskLimit(partitions.size()),
                nodeId -> getTaskState(nodeId, isSlow));
        indexTasks();
        reportsByNode.keySet().retainAll(partitionsByNode.keySet());
        hasUnhealthyTask = false;
        // The monitor runs beside a task, whose failures show whether their node reaches the brokers.
        if (monitor == null || !partitionsByNode.containsKey(monitor)) {
            monitor = candidates.stream()
                    .filter(partitionsByNode::containsKey)
                    .findFirst()
                    .orElse(null);
        }
    }

    void removeTasks() {
        nodeTasks.replaceNodes(jobId, partitionsByNode.keySet(), Set.of());
    }

    private TaskState getTaskState(NodeId nodeId, Predicate<NodeId> isSlow) {
        TaskReport report = reportsByNode.get(nodeId);
        if (report == null
                || !report.partitions().equals(getPartitions(nodeId))
                || !report.lastError().isEmpty()) {
            return TaskState.UNKNOWN;
        }
        if (!report.hasSpareCapacity()) {
            return TaskState.LATE;
        }
        return report.isInTime() && !isSlow.test(nodeId) ? TaskState.IN_TIME : TaskState.UNKNOWN;
    }

    private void indexTasks() {
        Map<NodeId, List<Integer>> previous = partitionsByNode;
        partitionsByNode = balancer.groupPartitions();
        nodeTasks.replaceNodes(jobId, previous.keySet(), partitionsByNode.keySet());
    }
}
