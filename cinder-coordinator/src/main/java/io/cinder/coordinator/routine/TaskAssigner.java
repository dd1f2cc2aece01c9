package io.cinder.coordinator.routine;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.routine.ListRoutineTasks;
import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.routine.PollRoutineTasks.Assignment;
import io.cinder.protocol.routine.PollRoutineTasks.AssignmentKey;
import io.cinder.protocol.routine.PollRoutineTasks.TaskReport;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.TopicOffsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/// Decides, for one leader term, which nodes consume and monitor each routine load. Confined to the event loop.
public final class TaskAssigner {
    /// Four missed polls. A wrong verdict costs only a repeated fetch, so this is far below the node timeout.
    private static final long SILENCE_TIMEOUT_MILLIS = 2_000;
    /// A new leader first hears from the running tasks, so that a failover moves nothing.
    private static final long ADOPTION_MILLIS = 1_000;
    /// Bounds a pass after the failure of a node that has a task of every job.
    private static final int MAX_PLACEMENTS_PER_PASS = 200;

    private record Poll(PollRoutineTasks request, long logTimeMillis) {}

    private final RoutineLoadJobs jobs;
    private final NodeRegistry nodes;
    private final ToDoubleFunction<NodeId> slowdowns;
    private final long termStartMillis;
    private final Map<NodeId, Poll> pollsByNode = new LinkedHashMap<>();
    private final Map<Long, JobPlacement> placementsByJob = new TreeMap<>();
    private final NodeTasks nodeTasks = new NodeTasks();
    private final SequencedSet<Long> unsettledJobIds = new LinkedHashSet<>();

    /// @param slowdowns how many times as slow as the median each node is, or 1
    public TaskAssigner(
            RoutineLoadJobs jobs, NodeRegistry nodes, ToDoubleFunction<NodeId> slowdowns, long logTimeMillis) {
        this.jobs = jobs;
        this.nodes = nodes;
        this.slowdowns = slowdowns;
        this.termStartMillis = logTimeMillis;
    }

    public static void registerService(HandlerRegistry handlers, RoutineLoadJobs jobs, NodeRegistry nodes) {
        handlers.addLeaderService(
                TaskAssigner.class,
                term -> new TaskAssigner(
                        jobs, nodes, term::getSlowdown, term.batcher().getLogTimeMillis()));
        handlers.addLeaderTask(term -> term.getService(TaskAssigner.class)::runPass);
        handlers.addLeaderRequest(
                PollRoutineTasks.class,
                (term, request) -> CompletableFuture.completedFuture(term.getService(TaskAssigner.class)
                        .handlePoll(request, term.batcher().getLogTimeMillis())));
        handlers.addLeaderRequest(
                ListRoutineTasks.class,
                (term, request) -> CompletableFuture.completedFuture(
                        term.getService(TaskAssigner.class).listTasks(request)));
    }

    public PollRoutineTasks.Response handlePoll(PollRoutineTasks request, long logTimeMillis) {
        NodeId nodeId = request.node().nodeId();
        if (!nodes.isCurrent(request.node()) || !nodes.getNode(nodeId).isActive()) {
            return new PollRoutineTasks.Response(List.of(), List.of());
        }
        pollsByNode.put(nodeId, new Poll(request, logTimeMillis));
        nodeTasks.setIdleCount(nodeId, (int)
                request.tasks().stream().filter(TaskReport::isIdle).count());
        boolean isSlow = isSlow(nodeId);
        for (TaskReport task : request.tasks()) {
            getPlacement(task.jobId()).recordReport(nodeId, task, isSlow, logTimeMillis);
        }
        Set<AssignmentKey> runningKeys = new HashSet<>(request.runningKeys());
        List<Assignment> assignments = new ArrayList<>();
        List<Long> unchangedJobIds = new ArrayList<>();
        for (long jobId : nodeTasks.getJobIds(nodeId)) {
            RoutineLoadJob job = findActiveJob(jobId);
            if (job == null) {
                continue;
            }
            JobPlacement placement = getPlacement(jobId);
            List<Integer> partitions =
                    job.state() == RoutineLoadJob.State.RUNNING ? placement.getPartitions(nodeId) : List.of();
            TopicOffsets monitoredOffsets = placement.isMonitor(nodeId) ? jobs.getOffsets(job) : null;
            if (runningKeys.contains(AssignmentKey.of(job, partitions, monitoredOffsets))) {
                unchangedJobIds.add(jobId);
            } else if (monitoredOffsets != null || !partitions.isEmpty()) {
                assignments.add(new Assignment(
                        job,
                        monitoredOffsets != null ? monitoredOffsets : jobs.selectOffsets(job, partitions),
                        partitions,
                        monitoredOffsets != null,
                        placement.getLastError()));
            }
        }
        return new PollRoutineTasks.Response(assignments, unchangedJobIds);
    }

    /// Counts a heartbeat as a poll if both that poll and its response would be empty, and returns whether it did.
    public boolean renewIdlePoll(NodeIncarnation node, long logTimeMillis) {
        Poll poll = pollsByNode.get(node.nodeId());
        if (poll == null
                || !poll.request().equals(new PollRoutineTasks(node, List.of()))
                || !nodes.getNode(node.nodeId()).isActive()
                || !nodeTasks.getJobIds(node.nodeId()).isEmpty()) {
            return false;
        }
        pollsByNode.put(node.nodeId(), new Poll(poll.request(), logTimeMillis));
        return true;
    }

    public ListRoutineTasks.Response listTasks(ListRoutineTasks request) {
        Set<Long> jobIds = new HashSet<>(request.jobIds());
        List<ListRoutineTasks.Task> tasks = new ArrayList<>();
        pollsByNode.forEach((nodeId, poll) -> poll.request().tasks().stream()
                .filter(report -> jobIds.isEmpty() || jobIds.contains(report.jobId()))
                .forEach(report -> tasks.add(new ListRoutineTasks.Task(
                        nodes.getNode(nodeId).descriptor().name(), report))));
        return new ListRoutineTasks.Response(tasks);
    }

    /// The leader's periodic pass. It revises the assignments, and returns the commands that clean up after
    /// `DROP`.
    public List<Command<?>> runPass(long logTimeMillis) {
        pollsByNode.values().removeIf(poll -> logTimeMillis - poll.logTimeMillis() > SILENCE_TIMEOUT_MILLIS);
        for (long jobId : List.copyOf(placementsByJob.keySet())) {
            if (findActiveJob(jobId) == null) {
                requireNonNull(placementsByJob.remove(jobId)).removeTasks();
            }
        }
        if (logTimeMillis - termStartMillis >= ADOPTION_MILLIS && !pollsByNode.isEmpty()) {
            jobs.streamActiveJobs().forEach(job -> {
                JobPlacement placement = getPlacement(job.getId());
                Map<Integer, Long> offsets = jobs.getOffsets(job).getOffsets();
                placement.sampleRates(offsets, logTimeMillis);
                if (!placement.isSettled(job, offsets.size(), pollsByNode.keySet())) {
                    unsettledJobIds.add(job.getId());
                }
            });
            for (int count = 0; count < MAX_PLACEMENTS_PER_PASS && !unsettledJobIds.isEmpty(); count++) {
                RoutineLoadJob job = findActiveJob(unsettledJobIds.removeFirst());
                if (job != null) {
                    placeJob(job, logTimeMillis);
                }
            }
        }
        return jobs.planMaintenance();
    }

    private void placeJob(RoutineLoadJob job, long logTimeMillis) {
        JobPlacement placement = getPlacement(job.getId());
        List<NodeId> available = placement.selectNodes(List.copyOf(pollsByNode.keySet()), this::isSlow, logTimeMillis);
        placement.assignPartitions(
                job,
                jobs.getOffsets(job).positions().keySet(),
                nodeTasks.sortByLoad(available, this::isSlow),
                this::isSlow);
    }

    private boolean isSlow(NodeId nodeId) {
        return slowdowns.applyAsDouble(nodeId) > 1;
    }

    private @Nullable RoutineLoadJob findActiveJob(long jobId) {
        return jobs.findJob(jobId).filter(RoutineLoadJob::isActive).orElse(null);
    }

    private JobPlacement getPlacement(long jobId) {
        return placementsByJob.computeIfAbsent(jobId, _ -> new JobPlacement(jobId, nodeTasks));
    }
}
