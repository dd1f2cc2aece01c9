package io.cinder.testkit;

import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Runs each task after one random delay, and completes its result after another.
final class SimulatedWorkers implements Workers {
    private static final int PARALLELISM = 2;

    private final SimulatedScheduler scheduler;
    private final LongSupplier delayNanos;

    SimulatedWorkers(SimulatedScheduler scheduler, LongSupplier delayNanos) {
        this.scheduler = scheduler;
        this.delayNanos = delayNanos;
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> submit(WorkClass workClass, Callable<T> task) {
        var result = new CompletableFuture<T>();
        scheduler.scheduleNanos(delayNanos.getAsLong(), () -> {
            try {
                T value = task.call();
                scheduler.scheduleNanos(delayNanos.getAsLong(), () -> result.complete(value));
            } catch (Exception failure) {
                scheduler.scheduleNanos(delayNanos.getAsLong(), () -> result.completeExceptionally(failure));
            }
        });
        return result;
    }

    @Override
    public int getParallelism(WorkClass workClass) {
        return PARALLELISM;
    }
}
