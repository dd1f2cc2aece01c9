package io.cinder.load.pipeline;

import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import java.io.IOException;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/// What the pipelines of one node share.
///
/// @param idleWorkspaces thread-safe; it never holds more workspaces than tasks have run at once
record PipelineContext(
        Scheduler scheduler,
        Workers workers,
        Disk disk,
        AtomicLong spoolFileCount,
        PipelineConfig config,
        MemoryBudget memoryBudget,
        StreamBudget streamBudget,
        EncoderCache encoders,
        Deque<TaskWorkspace> idleWorkspaces) {
    SpoolFile createSpoolFile() throws IOException {
        return new SpoolFile(disk, "spool-" + spoolFileCount.incrementAndGet());
    }

    /// Runs `task` on a worker with the most recently used workspace, which is the most likely one to be in a cache.
    <T> CompletableFuture<T> submitTask(Function<TaskWorkspace, T> task) {
        return workers.submit(WorkClass.LOAD, () -> {
            TaskWorkspace idle = idleWorkspaces.pollFirst();
            TaskWorkspace workspace = idle != null ? idle : new TaskWorkspace(config.chunkBytes());
            T result = task.apply(workspace);
            // One unusually long record should not enlarge the scratch memory forever.
            if (workspace.getBuffer().length <= 4L * config.chunkBytes()) {
                idleWorkspaces.addFirst(workspace);
            }
            return result;
        });
    }
}
