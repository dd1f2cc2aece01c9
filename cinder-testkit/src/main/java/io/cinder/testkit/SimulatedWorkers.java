package io.cinder.testkit;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.runtime.DelayMeter;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Runs each task after one random delay, and completes its result after another. On [SimulatedHardware], tasks
/// also wait for a thread of their class, and take time.
final class SimulatedWorkers implements Workers {
    private static final int PARALLELISM = 2;

    private final SimulatedScheduler scheduler;
    private final LongSupplier delayNanos;
    private final List<Runnable> stalledTasks = new ArrayList<>();
    private final @Nullable SimulatedHardware hardware;
    private final Multiset<WorkClass> busyThreads = EnumMultiset.create(WorkClass.class);
    private final Map<WorkClass, Queue<Runnable>> waitingTasks = new EnumMap<>(WorkClass.class);
    private final DelayMeter taskDelays = new DelayMeter();
    private Set<WorkClass> stalledClasses = Set.of();
    private boolean runningTask;
    private long blockedNanos;

    SimulatedWorkers(SimulatedScheduler scheduler, LongSupplier delayNanos, @Nullable SimulatedHardware hardware) {
        this.hardware = hardware;
        this.scheduler = scheduler;
        this.delayNanos = delayNanos;
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> submit(WorkClass workClass, Callable<T> task) {
        var result = new CompletableFuture<T>();
        if (stalledClasses.contains(workClass)) {
            stalledTasks.add(() -> scheduleTask(workClass, task, result));
        } else {
            scheduleTask(workClass, task, result);
        }
        return result;
    }

    @Override
    public int getParallelism(WorkClass workClass) {
        return PARALLELISM;
    }

    /// Counts the two random delays of the tasks of all classes.
    @Override
    public Duration getTaskDelay() {
        return taskDelays.getMeanDelay(scheduler.getNanoTime());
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

    private <T extends @Nullable Object> void scheduleTask(
            WorkClass workClass, Callable<T> task, CompletableFuture<T> result) {
        Queue<Runnable> waiting = waitingTasks.computeIfAbsent(workClass, _ -> new ArrayDeque<>());
        if (hardware != null && busyThreads.count(workClass) == PARALLELISM) {
            waiting.add(() -> scheduleTask(workClass, task, result));
            return;
        }
        busyThreads.add(workClass);
        long startDelayNanos = delayNanos.getAsLong();
        scheduler.scheduleNanos(startDelayNanos, () -> {
            Runnable completion = runTask(task, result);
            long endDelayNanos = delayNanos.getAsLong();
            scheduler.scheduleNanos(blockedNanos + endDelayNanos, () -> {
                taskDelays.recordDelay(startDelayNanos + endDelayNanos, scheduler.getNanoTime());
                busyThreads.remove(workClass);
                Optional.ofNullable(waiting.poll()).ifPresent(Runnable::run);
                completion.run();
            });
        });
    }

    /// Sets `blockedNanos`, and returns the action that completes `result`.
    private <T extends @Nullable Object> Runnable runTask(Callable<T> task, CompletableFuture<T> result) {
        if (hardware != null) {
            hardware.startTask();
        }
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
        blockedNanos += hardware == null ? 0 : hardware.finishTask();
        return completion;
    }
}
