package io.cinder.load.routine;

import com.google.common.collect.Sets;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.load.Loader;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.routine.PollRoutineTasks.Assignment;
import io.cinder.protocol.routine.PollRoutineTasks.AssignmentKey;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Keeps a node's routine load tasks equal to what the coordinator leader assigns. It belongs to the event loop.
public final class RoutineLoadService {
    private final TaskContext context;
    private final Map<Long, AssignmentKey> keysByJob = new TreeMap<>();
    private final Map<Long, ConsumerTask> tasksByJob = new TreeMap<>();
    private final Map<Long, TopicMonitor> monitorsByJob = new TreeMap<>();
    private @Nullable Cancellable pollTimer;
    private boolean leaderReportsNoTasks;
    private boolean isPollingSuspended;

    public RoutineLoadService(
            Loader loader, EventLog.Connector connector, RoutineLoadConfig config, PrometheusRegistry registry) {
        context = new TaskContext(loader, connector, config, new RoutineLoadMetrics(registry));
    }

    /// Polls for assignments until the process ends.
    public RoutineLoadService start() {
        pollAssignments();
        return this;
    }

    /// A node without tasks polls only when a heartbeat's response asks for it, which saves an idle node's CPU time.
    public void recordHeartbeat(Heartbeat.Response response) {
        leaderReportsNoTasks = response.hasNoRoutineTasks();
        if (isPollingSuspended && !leaderReportsNoTasks) {
            isPollingSuspended = false;
            pollAssignments();
        }
    }

    private void pollAssignments() {
        pollTimer = null;
        // The successor of a stopped task needs the stored offsets.
        tasksByJob.forEach((jobId, task) -> {
            if (task.isStopped()) {
                keysByJob.remove(jobId);
            }
        });
        var request = new PollRoutineTasks(
                context.loader().node().incarnation(),
                tasksByJob.values().stream().map(ConsumerTask::createReport).toList(),
                List.copyOf(keysByJob.values()));
        Futures.addCallback(
                context.callCoordinator(request),
                context.getScheduler(),
                response -> {
                    applyAssignments(response);
                    schedulePoll();
                },
                _ -> schedulePoll());
    }

    private void schedulePoll() {
        isPollingSuspended = leaderReportsNoTasks && tasksByJob.isEmpty() && monitorsByJob.isEmpty();
        if (!isPollingSuspended) {
            pollTimer = context.getScheduler().schedule(context.config().pollInterval(), this::pollAssignments);
        }
    }

    private void pollEarly() {
        if (pollTimer != null) {
            pollTimer.cancel();
            pollAssignments();
        }
    }

    private void applyAssignments(PollRoutineTasks.Response response) {
        keysByJob.keySet().retainAll(new HashSet<>(response.unchangedJobIds()));
        for (Assignment assignment : response.assignments()) {
            keysByJob.put(assignment.job().getId(), assignment.getKey());
            updateTask(assignment);
            updateMonitor(assignment);
        }
        for (long jobId : List.copyOf(Sets.union(tasksByJob.keySet(), monitorsByJob.keySet()))) {
            if (!keysByJob.containsKey(jobId)) {
                stopTask(jobId);
                stopMonitor(jobId);
            }
        }
    }

    private void updateTask(Assignment assignment) {
        long jobId = assignment.job().getId();
        ConsumerTask previous = tasksByJob.get(jobId);
        if (previous != null && previous.isRunning(assignment)) {
            return;
        }
        stopTask(jobId);
        if (!assignment.partitions().isEmpty()) {
            var task = new ConsumerTask(context, assignment, this::getBatchBytes, previous, this::pollEarly);
            tasksByJob.put(jobId, task);
            task.start();
        }
    }

    private void updateMonitor(Assignment assignment) {
        long jobId = assignment.job().getId();
        TopicMonitor previous = monitorsByJob.get(jobId);
        if (previous != null
                && assignment.monitorsTopic()
                && previous.getEpoch().equals(assignment.job().epoch())) {
            previous.setOffsets(assignment.offsets());
            return;
        }
        stopMonitor(jobId);
        if (assignment.monitorsTopic()) {
            var monitor = new TopicMonitor(context, assignment);
            monitorsByJob.put(jobId, monitor);
            context.getScheduler().execute(monitor::runChecks);
        }
    }

    private void stopTask(long jobId) {
        Optional.ofNullable(tasksByJob.remove(jobId)).ifPresent(ConsumerTask::stop);
    }

    private void stopMonitor(long jobId) {
        Optional.ofNullable(monitorsByJob.remove(jobId)).ifPresent(TopicMonitor::stop);
    }

    private int getBatchBytes() {
        int busyCount = 0;
        for (ConsumerTask task : tasksByJob.values()) {
            busyCount += task.isIdle() ? 0 : 1;
        }
        return Math.min(context.config().maxBatchBytes(), context.config().totalBatchBytes() / Math.max(busyCount, 1));
    }
}
