package io.cinder.core.runtime;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Runs blocking or CPU-intensive tasks outside the event loop.
///
/// Tasks run concurrently and in any order. A task never waits for another task or for the event loop, because a
/// simulation runs them all on one thread.
public interface Workers {
    /// Runs `task`, then completes the result on the event loop. Any thread may call this.
    <T extends @Nullable Object> CompletableFuture<T> submit(WorkClass workClass, Callable<T> task);

    /// Like the other overload, for a caller on the further event loop `scheduler`.
    default <T extends @Nullable Object> CompletableFuture<T> submit(
            WorkClass workClass, Scheduler scheduler, Callable<T> task) {
        return submit(workClass, task).whenCompleteAsync((_, _) -> {}, scheduler);
    }

    /// Returns how many tasks of `workClass` can run at once.
    int getParallelism(WorkClass workClass);

    /// Returns how long the recent `LOAD` and `LOG_IO` tasks have waited on average: for a thread, for a processor, and
    /// for the event loop to take their result. Waiting for a disk does not count.
    default Duration getTaskDelay() {
        return Duration.ZERO;
    }

    /// Makes bulk work yield, because a load on another node waits for this one.
    default void recordRemoteLoad() {}

    /// Blocks while bulk work exceeds its share of the processors. A `BULK` task calls it after each step.
    default void paceBulkTask() {}

    /// Returns that share, as a number of processors.
    default double getBulkProcessorLimit() {
        return getParallelism(WorkClass.BULK);
    }

    /// Returns how many `BULK` tasks that share keeps busy now.
    default int getPacedBulkParallelism() {
        return Integer.MAX_VALUE;
    }

    /// Returns how many `BACKLOG` tasks can run now without delaying other requests.
    default int getPacedBacklogParallelism() {
        return Integer.MAX_VALUE;
    }

    /// Lets another task start in place of the calling one, which cannot return soon. It keeps its thread.
    default void detachCurrentTask() {}

    /// Gives the waiting and later tasks of `workClass` new threads, because the running ones may never return.
    default void replaceThreads(WorkClass workClass) {}
}
