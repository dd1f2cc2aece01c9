package io.cinder.load.pipeline;

import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;

/// Runs tasks on workers with reused [TaskWorkspace]s. It belongs to the event loop.
///
/// A workspace has about seven times the size of a chunk, so the pool frees those that only a past burst needed.
public final class WorkspacePool {
    /// Allocating a workspace takes milliseconds, which is negligible at this interval.
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

    /// A task that takes longer, because of a slow expression, no longer counts against the threads of its pool.
    private static final long OVERRUN_NANOS = Duration.ofMillis(500).toNanos();

    /// Runs on a task's worker, within each [TaskWorkspace#checkNotCancelled].
    interface TaskMonitor {
        void checkTask(boolean hasOverrun);
    }

    private record IdleWorkspace(TaskWorkspace workspace, long lastUseNanos) {}

    private final Scheduler scheduler;
    private final Workers workers;
    private final int chunkBytes;

    /// Workers take and return the entries, so that a queued task holds no workspace.
    private final Deque<IdleWorkspace> idleWorkspaces = new ConcurrentLinkedDeque<>();

    private boolean isEvictionScheduled;

    public WorkspacePool(Environment environment, int chunkBytes) {
        this.scheduler = environment.scheduler();
        this.workers = environment.workers();
        this.chunkBytes = chunkBytes;
    }

    /// Runs `task` with the most recently used workspace, which is the most likely one to be in a CPU cache. If `task`
    /// throws, its workspace is discarded.
    public <T> CompletableFuture<T> submitTask(WorkClass workClass, Function<TaskWorkspace, T> task) {
        return submitTask(workClass, task, _ -> {});
    }

    <T> CompletableFuture<T> submitTask(WorkClass workClass, Function<TaskWorkspace, T> task, TaskMonitor monitor) {
        scheduleEviction();
        long nowNanos = scheduler.getNanoTime();
        return workers.submit(workClass, () -> {
            IdleWorkspace idle = idleWorkspaces.pollFirst();
            TaskWorkspace workspace = idle != null ? idle.workspace() : new TaskWorkspace(chunkBytes);
            long startNanos = scheduler.getNanoTime();
            workspace.setOverrunCheck(() -> {
                boolean hasOverrun = scheduler.getNanoTime() - startNanos >= OVERRUN_NANOS;
                if (hasOverrun) {
                    workers.detachCurrentTask();
                }
                monitor.checkTask(hasOverrun);
            });
            T result = task.apply(workspace);
            if (workspace.isReusable()) {
                workspace.setCancellation(() -> false);
                workspace.setOverrunCheck(() -> {});
                idleWorkspaces.addFirst(new IdleWorkspace(workspace, nowNanos));
            }
            return result;
        });
    }

    private void scheduleEviction() {
        if (!isEvictionScheduled) {
            isEvictionScheduled = true;
            scheduler.schedule(IDLE_TIMEOUT, this::evictIdleWorkspaces);
        }
    }

    private void evictIdleWorkspaces() {
        isEvictionScheduled = false;
        long nowNanos = scheduler.getNanoTime();
        idleWorkspaces.removeIf(idle -> nowNanos - idle.lastUseNanos() >= IDLE_TIMEOUT.toNanos());
        if (!idleWorkspaces.isEmpty()) {
            scheduleEviction();
        }
    }
}
