package io.cinder.core.runtime;

import io.cinder.core.error.CinderException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Starts chains of futures on the event loop, and ends them without losing exceptions.
public final class Futures {
    private Futures() {}

    /// Starts `operation` on the event loop from any thread. An exception that it throws fails the result.
    public static <T extends @Nullable Object> CompletableFuture<T> callOnEventLoop(
            Scheduler scheduler, Supplier<CompletableFuture<T>> operation) {
        return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, scheduler);
    }

    /// Starts `operation` on the loop `callee`, and completes the result on the loop `caller`.
    public static <T extends @Nullable Object> CompletableFuture<T> callAcrossLoops(
            Scheduler caller, Scheduler callee, Supplier<CompletableFuture<T>> operation) {
        return callOnEventLoop(callee, operation).whenCompleteAsync((_, _) -> {}, caller);
    }

    /// Completes on the event loop once `delay` has passed.
    public static CompletableFuture<Void> completeAfter(Scheduler scheduler, Duration delay) {
        var elapsed = new CompletableFuture<Void>();
        scheduler.schedule(delay, () -> elapsed.complete(null));
        return elapsed;
    }

    /// Completes after all of `futures`, even if one fails earlier. It fails if any of them did.
    public static CompletableFuture<Void> allOf(Collection<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }

    /// Blocks for the result of `future`, or throws its failure as a `CinderException`. Not for the event loop.
    public static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw CinderException.from(failure);
        }
    }

    /// Calls `onSuccess` or `onFailure` on the thread that completes `future`.
    ///
    /// `whenComplete` would store an exception from a callback in a future that nobody reads. This rethrows it on
    /// the event loop, where it stops the process like any other invariant violation.
    public static <T extends @Nullable Object> void addCallback(
            CompletableFuture<T> future,
            Scheduler scheduler,
            Consumer<T> onSuccess,
            Consumer<CinderException> onFailure) {
        var _ = future.whenComplete((result, failure) -> {
            try {
                if (failure == null) {
                    onSuccess.accept(result);
                } else {
                    onFailure.accept(CinderException.from(failure));
                }
            } catch (RuntimeException | Error callbackFailure) {
                scheduler.execute(() -> {
                    throw callbackFailure;
                });
            }
        });
    }

    /// Runs `step` on the event loop until it yields false. A recursive chain of futures would overflow the stack when
    /// it completes.
    public static CompletableFuture<Void> repeatStep(Scheduler scheduler, Supplier<CompletableFuture<Boolean>> step) {
        var result = new CompletableFuture<Void>();
        continueLoop(scheduler, step, result);
        return result;
    }

    private static void continueLoop(
            Scheduler scheduler, Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> result) {
        addCallback(
                callOnEventLoop(scheduler, step),
                scheduler,
                continues -> {
                    if (continues) {
                        continueLoop(scheduler, step, result);
                    } else {
                        result.complete(null);
                    }
                },
                result::completeExceptionally);
    }
}
