package io.cinder.load.standby;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Tasks of any duration that run for as long as another process polls them. It belongs to the event loop.
final class PolledTasks<K, R> {
    /// How long a poll waits for the result.
    static final Duration POLL_DURATION = Duration.ofSeconds(2);

    /// Spans the election of a leader that continues to poll.
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

    private final class Task {
        final CompletableFuture<R> result = new CompletableFuture<>();
        Cancellable expiry = () -> {};
        CompletableFuture<R> poll = new CompletableFuture<>();
        volatile boolean isCancelled;

        void checkActive() {
            if (isCancelled) {
                throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The task is no longer polled");
            }
        }
    }

    private final Scheduler scheduler;
    private final Map<K, Task> tasks = new HashMap<>();

    PolledTasks(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /// Completes with the result of the task, or with `pending` if that takes longer than [#POLL_DURATION].
    ///
    /// @param start runs unless the task is known, and gets a thread-safe check that throws after a cancellation
    CompletableFuture<R> pollTask(K key, R pending, Function<Runnable, CompletableFuture<R>> start) {
        Task task = tasks.computeIfAbsent(key, _ -> startTask(start));
        task.expiry.cancel();
        task.expiry = scheduler.schedule(IDLE_TIMEOUT, () -> {
            task.isCancelled = true;
            tasks.remove(key);
        });
        if (task.result.isDone()) {
            return task.result;
        }
        if (task.poll.isDone()) {
            task.poll = new CompletableFuture<>();
        }
        CompletableFuture<R> poll = task.poll;
        Cancellable timer = scheduler.schedule(POLL_DURATION, () -> poll.complete(pending));
        return poll.whenComplete((_, _) -> timer.cancel());
    }

    private Task startTask(Function<Runnable, CompletableFuture<R>> start) {
        var task = new Task();
        Futures.addCallback(
                Futures.callOnEventLoop(scheduler, () -> start.apply(task::checkActive)),
                scheduler,
                result -> {
                    task.result.complete(result);
                    task.poll.complete(result);
                },
                failure -> {
                    task.result.completeExceptionally(failure);
                    task.poll.completeExceptionally(failure);
                });
        return task;
    }
}
