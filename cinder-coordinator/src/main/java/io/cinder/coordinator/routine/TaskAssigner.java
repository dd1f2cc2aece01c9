package io.cinder.coordinator.routine;

import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.routine.ListRoutineTasks;
import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.routine.PollRoutineTasks.Assignment;
import io.cinder.protocol.routine.PollRoutineTasks.TaskReport;
import io.cinder.protocol.routine.RoutineLoadJob;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Decides, for one leader term, which nodes consume and monitor each routine load. Confined to the event loop.
public final class TaskAssigner {
    /// Four missed polls. A wrong verdict costs only a repeated fetch, so this is far below the node timeout.
    private static final long SILENCE_TIMEOUT_MILLIS = 2_000;
    /// A new leader first hears from the running tasks, so that a failover moves nothing.
    private static final long ADOPTION_MILLIS = 1_000;
    /// Long enough to average over many batches.
    private static final long RATE_SAMPLE_MILLIS = 10_000;

    private record Poll(PollRoutineTasks request, long logTimeMillis) {}

    private static final class JobPlacement {
        final PartitionBalancer balancer = new PartitionBalancer();
        final NodeSuspensions suspensions = new NodeSuspensions();

        @Nullable
        NodeId monitor;

        long nextSampleMillis;
    }

    private final RoutineLoadJobs jobs;
    private final NodeRegistry nodes;
    private final long termStartMillis;
    private final Map<NodeId, Poll> pollsByNode = new LinkedHashMap<>();
    private final Map<Long, JobPlacement> placementsByJob = new TreeMap<>();

    public TaskAssigner(RoutineLoadJobs jobs, NodeRegistry nodes, long logTimeMillis) {
        this.jobs = jobs;
        this.nodes = nodes;
        this.termStartMillis = logTimeMillis;
    }

    public PollRoutineTasks.Response handlePoll(PollRoutineTasks request, long logTimeMillis) {
        NodeId nodeId = request.node().nodeId();
        if (!nodes.isCurrent(request.node()) || !nodes.getNode(nodeId).isActive()) {
            return new PollRoutineTasks.Response(List.of());
        }
        pollsByNode.put(nodeId, new Poll(request, logTimeMillis));
        for (TaskReport task : request.tasks()) {
            JobPlacement placement = getPlacement(task.jobId());
            placement.balancer.adoptPartitions(nodeId, task.partitions());
            placement.suspensions.recordReport(nodeId, task, logTimeMillis);
        }
        return new PollRoutineTasks.Response(jobs.streamActiveJobs()
                .flatMap(job -> findAssignment(job, nodeId).stream())
                .toList());
    }

    /// Counts a heartbeat as a poll if both that poll and its response would be empty, and returns whether it did.
    public boolean renewIdlePoll(NodeIncarnation node, long logTimeMillis) {
        Poll poll = pollsByNode.get(node.nodeId());
        if (poll == null
                || !poll.request().equals(new PollRoutineTasks(node, List.of()))
                || !nodes.getNode(node.nodeId()).isActive()
                || jobs.streamActiveJobs()
                        .anyMatch(job -> findAssignment(job, node.nodeId()).isPresent())) {
            return false;
        }
        pollsByNode.put(node.nodeId(), new Poll(poll.request(), logTimeMillis));
        return true;
    }

    public ListRoutineTasks.Response listTasks() {
        List<ListRoutineTasks.Task> tasks = new ArrayList<>();
        pollsByNode.forEach((nodeId, poll) -> poll.request()
                .tasks()
                .forEach(report -> tasks.add(new ListRoutineTasks.Task(
                        nodes.getNode(nodeId).descriptor().name(), report))));
        return new ListRoutineTasks.Response(tasks);
    }

    /// The leader's periodic pass. It revises the assignments, and returns the commands that clean up after
    /// `DROP`.
    public List<Command<?>> runPass(long logTimeMillis) {
        pollsByNode.values().removeIf(poll -> logTimeMillis - poll.logTimeMillis() > SILENCE_TIMEOUT_MILLIS);
        placementsByJob
                .keySet()
                .removeIf(jobId ->
                        jobs.findJob(jobId).filter(RoutineLoadJob::isActive).isEmpty());
        if (logTimeMillis - termStartMillis >= ADOPTION_MILLIS && !pollsByNode.isEmpty()) {
            jobs.streamActiveJobs().forEach(job -> placeJob(job, logTimeMillis));
        }
        return jobs.planMaintenance();
    }

    private void placeJob(RoutineLoadJob job, long logTimeMillis) {
        JobPlacement placement = getPlacement(job.getId());
        List<NodeId> pollingNodes = new ArrayList<>(pollsByNode.keySet());
        // A different order for each job spreads many jobs over the cluster.
        Collections.shuffle(pollingNodes, new SplittableRandom(job.getId()));
        List<NodeId> candidates = placement.suspensions.selectNodes(pollingNodes, logTimeMillis);
        Map<Integer, Long> offsets = jobs.getOffsets(job).getOffsets();
        if (logTimeMillis >= placement.nextSampleMillis) {
            placement.balancer.sampleOffsets(offsets);
            placement.nextSampleMillis = logTimeMillis + RATE_SAMPLE_MILLIS;
        }
        placement.balancer.assignPartitions(
                offsets.keySet(),
                candidates,
                job.spec().getTaskLimit(offsets.size()),
                nodeId -> hasSpareCapacity(nodeId, job));
        // The monitor runs beside a task, whose failures show whether their node reaches the brokers.
        Predicate<NodeId> hasTask =
                nodeId -> !placement.balancer.getPartitions(nodeId).isEmpty();
        if (placement.monitor == null || !hasTask.test(placement.monitor)) {
            placement.monitor = candidates.stream().filter(hasTask).findFirst().orElse(candidates.getFirst());
        }
    }

    private boolean hasSpareCapacity(NodeId nodeId, RoutineLoadJob job) {
        Poll poll = pollsByNode.get(nodeId);
        return poll != null
                && poll.request().tasks().stream()
                        .noneMatch(task -> task.jobId() == job.getId() && !task.hasSpareCapacity());
    }

    private Optional<Assignment> findAssignment(RoutineLoadJob job, NodeId nodeId) {
        JobPlacement placement = getPlacement(job.getId());
        List<Integer> partitions =
                job.state() == RoutineLoadJob.State.RUNNING ? placement.balancer.getPartitions(nodeId) : List.of();
        boolean monitorsTopic = nodeId.equals(placement.monitor);
        return partitions.isEmpty() && !monitorsTopic
                ? Optional.empty()
                : Optional.of(new Assignment(
                        job,
                        monitorsTopic ? jobs.getOffsets(job) : jobs.selectOffsets(job, partitions),
                        partitions,
                        monitorsTopic,
                        placement.suspensions.getLastError()));
    }

    private JobPlacement getPlacement(long jobId) {
        return placementsByJob.computeIfAbsent(jobId, _ -> new JobPlacement());
    }
}
