package io.cinder.load.pipeline;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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
///
/// Expressions are *slow* while an unfinished task with them has overrun (see [WorkspacePool]). Tasks with slow
/// expressions exceed half of the workspaces only while no other task waits. One that arrives *preempts* such a task,
/// which then runs again from its start. So a task with expressions must be restartable. Slow tasks do not count
/// against the shares of a backlog or of the disk.
final class TaskQueue {
    /// The size of a workspace, in chunks.
    static final int WORKSPACE_CHUNK_COUNT = 7;

    /// Of two classes with one priority, that with the lower limit is first, so that neither starves.
    private static final List<WorkClass> START_ORDER =
            List.of(WorkClass.DISK_LOAD, WorkClass.LOAD, WorkClass.DISK_BACKLOG, WorkClass.BACKLOG);

    /// @param overrun completes if the task's expressions turn out to be slow
    record Submission<T>(CompletableFuture<T> result, CompletableFuture<?> overrun, BooleanSupplier removal) {
        /// Cancels the task and returns true, unless it is running or has ended.
        boolean cancelIfWaiting() {
            return removal.getAsBoolean() && result.cancel(false);
        }
    }

    /// Thrown by [TaskWorkspace#checkNotCancelled] in a task that will run again.
    static final class PreemptionException extends CinderException {
        private PreemptionException() {
            super(ErrorCode.OVERLOADED, "The task was preempted");
        }
    }

    private static final class Task<T> {
        final WorkClass workClass;
        final @Nullable Object expressionKey;
        final Function<TaskWorkspace, T> function;
        final CompletableFuture<T> result = new CompletableFuture<>();

        final CompletableFuture<Void> overrun = new CompletableFuture<>();
        volatile boolean isOverrunReported;
        volatile boolean isPreempted;

        Task(WorkClass workClass, @Nullable Object expressionKey, Function<TaskWorkspace, T> function) {
            this.workClass = workClass;
            this.expressionKey = expressionKey;
            this.function = function;
        }
    }

    private final Scheduler scheduler;
    private final WorkspacePool workspaces;
    private final MemoryPool pool;
    private final MemoryReservation reservation;
    private final long workspaceBytes;
    private final long maxRunningCount;
    private final int workerCount;
    private final Map<WorkClass, Deque<Task<?>>> queues = new EnumMap<>(WorkClass.class);
    private final Multiset<WorkClass> runningTasks = EnumMultiset.create(WorkClass.class);
    private final Multiset<Object> runningExpressionKeys = HashMultiset.create();
    private final Multiset<Object> slowExpressionKeys = HashMultiset.create();

    /// In start order.
    private final List<Task<?>> runningExpressionTasks = new ArrayList<>();

    private final ReentrantLock overdraftLock = new ReentrantLock(/* fair= */ true);

    TaskQueue(Environment environment, PipelineConfig config) {
        scheduler = environment.scheduler();
        workspaces = new WorkspacePool(environment, config.chunkBytes());
        pool = environment.memory().getPool(MemoryShare.LOAD);
        reservation = pool.openReservation("workspaces");
        workspaceBytes = (long) WORKSPACE_CHUNK_COUNT * config.chunkBytes();
        workerCount = environment.workers().getParallelism(WorkClass.LOAD);
        maxRunningCount = Math.clamp(config.memoryBudgetBytes() / 2 / workspaceBytes, 2, 2 * workerCount);
    }

    /// Returns whether a further task could run beside the next one.
    boolean hasIdleWorker() {
        return runningTasks.size() + 2 <= Math.min(maxRunningCount, workerCount);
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
        var queued = new Task<>(workClass, expressionKey, task);
        getQueue(workClass).add(queued);
        startTasks();
        return new Submission<>(queued.result, queued.overrun, () -> removeTask(queued));
    }

    private boolean removeTask(Task<?> task) {
        boolean isRemoved = getQueue(task.workClass).remove(task);
        if (isRemoved && task.overrun.isDone()) {
            slowExpressionKeys.remove(task.expressionKey);
            startTasks();
        }
        return isRemoved;
    }

    private <T> void startTask(Task<T> task) {
        addRunningTasks(task, 1);
        Futures.addCallback(
                workspaces.submitTask(
                        task.workClass,
                        workspace -> runTask(task.function, workspace),
                        hasOverrun -> checkRunningTask(task, hasOverrun)),
                scheduler,
                value -> {
                    endTask(task);
                    task.result.complete(value);
                },
                failure -> {
                    if (failure instanceof PreemptionException) {
                        requeueTask(task);
                    } else {
                        endTask(task);
                        task.result.completeExceptionally(failure);
                    }
                });
    }

    /// Runs on the worker of `task`.
    private void checkRunningTask(Task<?> task, boolean hasOverrun) {
        if (task.isPreempted) {
            throw new PreemptionException();
        }
        if (hasOverrun && !task.isOverrunReported) {
            task.isOverrunReported = true;
            scheduler.execute(() -> recordOverrun(task));
        }
    }

    private void recordOverrun(Task<?> task) {
        if (task.expressionKey != null && !task.result.isDone()) {
            slowExpressionKeys.add(task.expressionKey);
            task.overrun.complete(null);
            startTasks();
        }
    }

    private void requeueTask(Task<?> task) {
        addRunningTasks(task, -1);
        task.isPreempted = false;
        getQueue(task.workClass).addFirst(task);
        startTasks();
    }

    private void endTask(Task<?> task) {
        addRunningTasks(task, -1);
        if (task.overrun.isDone()) {
            slowExpressionKeys.remove(task.expressionKey);
        }
        startTasks();
    }

    private <T> T runTask(Function<TaskWorkspace, T> task, TaskWorkspace workspace) {
        try (var output = new OutputMemory(pool, overdraftLock)) {
            workspace.setOutputMemory(output::setSizeBytes);
            return task.apply(workspace);
        }
    }

    private void startTasks() {
        startEligibleTasks(getGuaranteedSlowCount());
        if (slowExpressionKeys.isEmpty()) {
            return;
        }
        if (queues.values().stream().flatMap(Deque::stream).allMatch(this::isSlow)) {
            startEligibleTasks(maxRunningCount);
        } else if (countRunningSlowTasks() > getGuaranteedSlowCount()
                && runningExpressionTasks.stream().noneMatch(task -> task.isPreempted)) {
            preemptSlowTask();
        }
    }

    private void startEligibleTasks(long maxSlowCount) {
        for (WorkClass workClass : START_ORDER) {
            Deque<Task<?>> queue = getQueue(workClass);
            while (!queue.isEmpty() && hasFreeWorkspace(workClass)) {
                long slowCount = countRunningSlowTasks();
                Task<?> next = queue.stream()
                        .filter(task -> slowCount < maxSlowCount || !isSlow(task))
                        .filter(task -> isWithinExpressionLimits(task, slowCount))
                        .findFirst()
                        .orElse(null);
                if (next == null) {
                    break;
                }
                queue.remove(next);
                startTask(next);
            }
        }
    }

    /// Selects the newest task of the expressions with the most tasks, so that the least work is lost.
    private void preemptSlowTask() {
        runningExpressionTasks.reversed().stream()
                .filter(this::isSlow)
                .max(Comparator.comparingInt(task -> runningExpressionKeys.count(task.expressionKey)))
                .ifPresent(task -> task.isPreempted = true);
    }

    private boolean isSlow(Task<?> task) {
        return slowExpressionKeys.contains(task.expressionKey);
    }

    private long countRunningSlowTasks() {
        return runningExpressionTasks.stream().filter(this::isSlow).count();
    }

    private long getGuaranteedSlowCount() {
        return maxRunningCount / 2;
    }

    private Deque<Task<?>> getQueue(WorkClass workClass) {
        return queues.computeIfAbsent(workClass, _ -> new ArrayDeque<>());
    }

    private boolean isWithinExpressionLimits(Task<?> task, long slowCount) {
        // Of only two workspaces, a slow task keeps one. Another task may then use the other.
        boolean mayUseLastWorkspace = maxRunningCount == 2 && slowCount > 0 && !isSlow(task);
        return task.expressionKey == null
                || ((mayUseLastWorkspace || runningExpressionKeys.size() < maxRunningCount - 1)
                        && runningExpressionKeys.count(task.expressionKey) < Math.max(1, maxRunningCount - 2));
    }

    private static boolean usesDisk(WorkClass workClass) {
        return workClass == WorkClass.DISK_LOAD || workClass == WorkClass.DISK_BACKLOG;
    }

    private boolean hasFreeWorkspace(WorkClass workClass) {
        boolean isBacklog = workClass == WorkClass.BACKLOG || workClass == WorkClass.DISK_BACKLOG;
        int diskTaskCount = countFastTasks(WorkClass.DISK_LOAD) + countFastTasks(WorkClass.DISK_BACKLOG);
        return runningTasks.size() < maxRunningCount
                && (!isBacklog || countFastTasks(workClass) < getMaxBacklogCount())
                && (!usesDisk(workClass) || diskTaskCount < maxRunningCount / 2);
    }

    private int countFastTasks(WorkClass workClass) {
        int count = runningTasks.count(workClass);
        for (Task<?> task : runningExpressionTasks) {
            count -= task.workClass == workClass && isSlow(task) ? 1 : 0;
        }
        return count;
    }

    private void addRunningTasks(Task<?> task, int deltaCount) {
        Object expressionKey = task.expressionKey;
        if (expressionKey != null) {
            runningExpressionKeys.setCount(expressionKey, runningExpressionKeys.count(expressionKey) + deltaCount);
            if (deltaCount > 0) {
                runningExpressionTasks.add(task);
            } else {
                runningExpressionTasks.remove(task);
            }
        }
        runningTasks.setCount(task.workClass, runningTasks.count(task.workClass) + deltaCount);
        reservation.forceAddBytes(deltaCount * workspaceBytes);
    }
}
