package io.cinder.storage.file;

import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a starting node up while its disk is full or failing.
public final class DiskRetries {
    private static final Logger LOG = LoggerFactory.getLogger(DiskRetries.class);

    /// Limits the log to one line a second.
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private DiskRetries() {}

    /// Runs the idempotent `task` in a worker, and repeats it after each I/O error. Any other failure is final,
    /// and cancelling the result ends the attempts.
    public static <T> CompletableFuture<T> submitTask(Environment environment, String operation, Callable<T> task) {
        var result = new CompletableFuture<T>();
        attemptTask(environment, operation, task, result);
        return result;
    }

    private static <T> void attemptTask(
            Environment environment, String operation, Callable<T> task, CompletableFuture<T> result) {
        Scheduler scheduler = environment.scheduler();
        Futures.addCallback(
                environment.workers().submit(WorkClass.BACKGROUND, task), scheduler, result::complete, failure -> {
                    if (failure.getCause() instanceof IOException cause && !result.isDone()) {
                        LOG.error("Cannot {}, and will try again: {}", operation, cause.toString());
                        scheduler.schedule(RETRY_DELAY, () -> attemptTask(environment, operation, task, result));
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
    }
}
