package io.cinder.testkit;

import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Runs each task after one random delay, and completes its result after another.
final class SimulatedWorkers implements Workers {
    private static final int PARALLELISM = 2;

    private final SimulatedScheduler scheduler;
    private final LongSupplier delayNanos;
    private final List<Runnable> stalledTasks = new ArrayList<>();
    private Set<WorkClass> stalledClasses = Set.of();
    private boolean runningTask;
    private long blockedNanos;

    SimulatedWorkers(SimulatedScheduler scheduler, LongSupplier delayNanos) {
        this.scheduler = scheduler;
        this.delayNanos = delayNanos;
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> submit(WorkClass workClass, Callable<T> task) {
        var result = new CompletableFuture<T>();
        if (stalledClasses.contains(workClass)) {
            stalledTasks.add(() -> scheduleTask(task, result));
        } else {
            scheduleTask(task, result);
        }
        return result;
    }

    @Override
    public int getParallelism(WorkClass workClass) {
        return PARALLELISM;
    }

    void stallTasks(Set<WorkClass> workClasses) {
        stalledClasses = workClasses;
    }

    /// Delays the result of the running worker task, or else blocks the event loop.
    void blockCurrentThread(long durationNanos) {
        if (runningTask) {
            blockedNanos += durationNanos;
        } else {
            scheduler.blockFor(durationNanos);
        }
    }

    void resumeTasks() {
        stalledClasses = Set.of();
        stalledTasks.forEach(Runnable::run);
        stalledTasks.clear();
    }

    private <T extends @Nullable Object> void scheduleTask(Callable<T> task, CompletableFuture<T> result) {
        scheduler.scheduleNanos(delayNanos.getAsLong(), () -> {
            runningTask = true;
            blockedNanos = 0;
            Runnable completion;
            try {
                T value = task.call();
                completion = () -> result.complete(value);
            } catch (Exception failure) {
                completion = () -> result.completeExceptionally(failure);
            }
            runningTask = false;
            scheduler.scheduleNanos(blockedNanos + delayNanos.getAsLong(), completion);
        });
    }
}
