package io.cinder.load.pipeline;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Limits the running tasks of loads, because each needs a [TaskWorkspace]. It belongs to the event loop.
///
/// Tasks of a backlog get a quarter of the workspaces, so that another task seldom waits for one. Tasks that use the
/// disk get half, so that the others go on while it hangs. An expression can take minutes, so tasks with expressions
/// leave one workspace to those without, and tasks with the same expressions leave another.
final class TaskQueue {
    /// The size of a workspace, in chunks.
    static final int WORKSPACE_CHUNK_COUNT = 7;

    /// Of two classes with one priority, that with the lower limit is first, so that neither starves.
    private static final List<WorkClass> START_ORDER =
            List.of(WorkClass.DISK_LOAD, WorkClass.LOAD, WorkClass.DISK_BACKLOG, WorkClass.BACKLOG);

    record Submission<T>(CompletableFuture<T> result, BooleanSupplier removal) {
        /// Cancels the task and returns true, unless it has started.
        boolean cancelIfWaiting() {
            return removal.getAsBoolean() && result.cancel(false);
        }
    }

    private record WaitingTask(@Nullable Object expressionKey, Runnable start) {}

    private final Scheduler scheduler;
    private final WorkspacePool workspaces;
    private final MemoryPool pool;
    private final MemoryReservation reservation;
    private final long workspaceBytes;
    private final long maxRunningCount;
    private final Map<WorkClass, Queue<WaitingTask>> queues = new EnumMap<>(WorkClass.class);
    private final Multiset<WorkClass> runningTasks = EnumMultiset.create(WorkClass.class);
    private final Multiset<Object> runningExpressionKeys = HashMultiset.create();
    private final ReentrantLock overdraftLock = new ReentrantLock(/* fair= */ true);

    TaskQueue(Environment environment, PipelineConfig config) {
        scheduler = environment.scheduler();
        workspaces = new WorkspacePool(environment, config.chunkBytes());
        pool = environment.memory().getPool(MemoryShare.LOAD);
        reservation = pool.openReservation("workspaces");
        workspaceBytes = (long) WORKSPACE_CHUNK_COUNT * config.chunkBytes();
        maxRunningCount = Math.clamp(
                config.memoryBudgetBytes() / 2 / workspaceBytes,
                2,
                2 * environment.workers().getParallelism(WorkClass.LOAD));
    }

    long getMaxBacklogCount() {
        return Math.ceilDiv(maxRunningCount, 4);
    }

    /// @param expressionKey equal for tasks with the same expressions; null for a task without any
    <T> CompletableFuture<T> submitTask(
            boolean isBacklog, @Nullable Object expressionKey, Function<TaskWorkspace, T> task) {
        return queueTask(isBacklog ? WorkClass.BACKLOG : WorkClass.LOAD, expressionKey, task)
                .result();
    }

    <T> Submission<T> queueTask(WorkClass workClass, @Nullable Object expressionKey, Function<TaskWorkspace, T> task) {
        var result = new CompletableFuture<T>();
        Runnable start = () -> {
            addRunningTasks(workClass, expressionKey, 1);
            Futures.addCallback(
                    workspaces
                            .submitTask(workClass, workspace -> runTask(task, workspace))
                            .whenComplete((_, _) -> {
                                addRunningTasks(workClass, expressionKey, -1);
                                startTasks();
                            }),
                    scheduler,
                    result::complete,
                    result::completeExceptionally);
        };
        var waiting = new WaitingTask(expressionKey, start);
        getQueue(workClass).add(waiting);
        startTasks();
        return new Submission<>(result, () -> getQueue(workClass).remove(waiting));
    }

    private <T> T runTask(Function<TaskWorkspace, T> task, TaskWorkspace workspace) {
        try (var output = new OutputMemory(pool, overdraftLock)) {
            workspace.setOutputMemory(output::setSizeBytes);
            return task.apply(workspace);
        }
    }

    private void startTasks() {
        for (WorkClass workClass : START_ORDER) {
            Queue<WaitingTask> queue = getQueue(workClass);
            while (!queue.isEmpty() && hasFreeWorkspace(workClass)) {
                WaitingTask next = queue.stream()
                        .filter(this::isWithinExpressionLimits)
                        .findFirst()
                        .orElse(null);
                if (next == null) {
                    break;
                }
                queue.remove(next);
                next.start().run();
            }
        }
    }

    private Queue<WaitingTask> getQueue(WorkClass workClass) {
        return queues.computeIfAbsent(workClass, _ -> new ArrayDeque<>());
    }

    private boolean isWithinExpressionLimits(WaitingTask task) {
        return task.expressionKey() == null
                || (runningExpressionKeys.size() < maxRunningCount - 1
                        && runningExpressionKeys.count(task.expressionKey()) < Math.max(1, maxRunningCount - 2));
    }

    private boolean hasFreeWorkspace(WorkClass workClass) {
        boolean isBacklog = workClass == WorkClass.BACKLOG || workClass == WorkClass.DISK_BACKLOG;
        boolean usesDisk = workClass == WorkClass.DISK_LOAD || workClass == WorkClass.DISK_BACKLOG;
        int diskTaskCount = runningTasks.count(WorkClass.DISK_LOAD) + runningTasks.count(WorkClass.DISK_BACKLOG);
        return runningTasks.size() < maxRunningCount
                && (!isBacklog || runningTasks.count(workClass) < getMaxBacklogCount())
                && (!usesDisk || diskTaskCount < maxRunningCount / 2);
    }

    private void addRunningTasks(WorkClass workClass, @Nullable Object expressionKey, int deltaCount) {
        if (expressionKey != null) {
            runningExpressionKeys.setCount(expressionKey, runningExpressionKeys.count(expressionKey) + deltaCount);
        }
        runningTasks.setCount(workClass, runningTasks.count(workClass) + deltaCount);
        reservation.forceAddBytes(deltaCount * workspaceBytes);
    }
}
