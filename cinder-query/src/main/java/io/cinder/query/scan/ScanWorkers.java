package io.cinder.query.scan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/// Runs the tasks of all scans, and counts those that are queued or running. Event loop.
final class ScanWorkers {
    private final Workers workers;
    private final Multiset<Workers> activeTaskCounts = HashMultiset.create();

    ScanWorkers(Workers workers) {
        this.workers = workers;
    }

    int getThreadCount() {
        return workers.getParallelism(WorkClass.QUERY);
    }

    Workers getNodeWorkers() {
        return workers;
    }

    /// Counts only the tasks in `scanWorkers`, because those of another disk may be blocked.
    boolean hasIdleThread(List<Workers> scanWorkers) {
        return scanWorkers.stream().mapToInt(activeTaskCounts::count).sum() < getThreadCount();
    }

    <T> CompletableFuture<T> submitTask(Workers taskWorkers, Callable<T> task) {
        activeTaskCounts.add(taskWorkers);
        return taskWorkers.submit(WorkClass.QUERY, task).whenComplete((_, _) -> activeTaskCounts.remove(taskWorkers));
    }
}
