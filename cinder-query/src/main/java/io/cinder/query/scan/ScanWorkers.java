package io.cinder.query.scan;

import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/// Runs the time slices of all scans in the order of their [ScanQueue]s. Event loop, but any thread may read backlogs.
///
/// Each disk has three pools, each with its own queue: for scans of views, and for short and long scans of tables. The
/// operating system divides the processors among them, so none waits for a thread that another one holds.
///
/// A thread chooses its slice when it becomes free, so no thread waits for the event loop.
final class ScanWorkers {
    private final Scheduler scheduler;
    private final Workers workers;
    private final long minShortNanos;

    /// A list, because the order of a hash map would differ between runs of a simulation.
    private final List<DiskQueue> disks = new CopyOnWriteArrayList<>();

    private record DiskQueue(Workers workers, WorkClass workClass, ScanQueue queue) {}

    ScanWorkers(Environment environment, ScanConfig config) {
        scheduler = environment.scheduler();
        workers = environment.workers();
        // Queries are thus refused before their fan-out while half of the scans are still free.
        minShortNanos = 2 * ScanConfig.MAX_SHORT_BACKLOG.toNanos() * getThreadCount() / config.maxScanCount();
    }

    int getThreadCount() {
        return workers.getParallelism(WorkClass.QUERY);
    }

    Workers getNodeWorkers() {
        return workers;
    }

    /// @param usedNanos the time of the earlier slices of the scan
    static WorkClass selectWorkClass(ScanRequest.Start request, long usedNanos) {
        if (request.tablets().stream().anyMatch(tablet -> tablet.viewSnapshot() != null)) {
            return WorkClass.VIEW_QUERY;
        }
        return request.getPriority().isLongAfter(usedNanos) ? WorkClass.LONG_QUERY : WorkClass.QUERY;
    }

    /// Counts only the tasks in `scanWorkers`, because those of another disk may be blocked.
    boolean hasIdleThread(List<Workers> scanWorkers, WorkClass workClass) {
        return scanWorkers.stream()
                        .mapToInt(
                                diskWorkers -> getQueue(diskWorkers, workClass).getSliceCount())
                        .sum()
                < getThreadCount();
    }

    Backlog getBacklog(String user) {
        Backlog backlog = Backlog.NONE;
        for (DiskQueue disk : disks) {
            backlog = backlog.max(disk.queue().getBacklog(user));
        }
        return backlog;
    }

    /// Returns the time that the busiest pool's threads need for the waiting scans of all users.
    long getQueuedNanos() {
        return disks.stream()
                .mapToLong(disk -> disk.queue().getQueuedNanos())
                .max()
                .orElse(0);
    }

    /// Queues `work` as [ScanQueue#addSlice] does. Returns a function that removes it, or is false if it has
    /// started.
    BooleanSupplier submitSlice(
            Workers diskWorkers,
            WorkClass workClass,
            ScanPriority priority,
            long usedNanos,
            int taskCount,
            SliceWork<?> work) {
        ScanQueue queue = getQueue(diskWorkers, workClass);
        ScanQueue.Slice slice = queue.addSlice(priority, usedNanos, taskCount, work);
        Futures.addCallback(
                diskWorkers.submit(workClass, scheduler, () -> runNextSlice(queue)),
                scheduler,
                Runnable::run,
                failure -> {
                    throw failure;
                });
        return () -> queue.cancelSlice(slice);
    }

    /// Blocks, and returns the rest of the work, which belongs on the event loop.
    private Runnable runNextSlice(ScanQueue queue) {
        ScanQueue.Slice slice = queue.takeSlice();
        if (slice == null) {
            return () -> {};
        }
        long startNanos = scheduler.getNanoTime();
        Runnable completion = slice.work().runFunction(slice.isLong() ? queue::hasWaitingShortSlice : () -> false);
        queue.finishSlice(slice, scheduler.getNanoTime() - startNanos);
        return completion;
    }

    private ScanQueue getQueue(Workers diskWorkers, WorkClass workClass) {
        for (DiskQueue disk : disks) {
            if (disk.workers().equals(diskWorkers) && disk.workClass() == workClass) {
                return disk.queue();
            }
        }
        disks.add(new DiskQueue(
                diskWorkers, workClass, new ScanQueue(scheduler::getNanoTime, getThreadCount(), minShortNanos)));
        return disks.getLast().queue();
    }
}
