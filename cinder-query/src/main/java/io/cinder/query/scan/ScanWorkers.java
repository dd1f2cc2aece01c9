package io.cinder.query.scan;

import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/// Runs the tasks of all scans, and counts those that are queued or running. Event loop.
final class ScanWorkers {
    private final Workers workers;
    private int activeTaskCount;

    ScanWorkers(Workers workers) {
        this.workers = workers;
    }

    int getThreadCount() {
        return workers.getParallelism(WorkClass.QUERY);
    }

    boolean hasIdleThread() {
        return activeTaskCount < getThreadCount();
    }

    <T> CompletableFuture<T> submitTask(Callable<T> task) {
        activeTaskCount++;
        return workers.submit(WorkClass.QUERY, task).whenComplete((_, _) -> activeTaskCount--);
    }
}
