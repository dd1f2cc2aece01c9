package io.cinder.core.runtime.system;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.math.IntMath;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.core.runtime.DelayMeter;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Runs each [WorkClass] on its own pool, whose threads start on demand and end when idle. Thread-safe.
///
/// The queues have no limit of their own, because each caller bounds its tasks by a memory budget or a task count.
public final class PooledWorkers implements Workers, AutoCloseable {
    /// A log has at most one write and one fsync in progress; the others serve file creation and metadata.
    private static final int LOG_IO_THREAD_COUNT = 4;

    /// At 200 µs for a read, they look up 80,000 keys a second whose pages are not cached.
    private static final int KEY_INDEX_THREAD_COUNT = 16;

    /// At 30 ms for a request, they read 2,000 column chunks a second.
    private static final int REMOTE_IO_THREAD_COUNT = 64;

    private static final long IDLE_TIMEOUT_SECONDS = 60;

    /// The threads that a pool can have beside its own, per processor.
    private static final int MAX_DETACHED_TASKS_PER_PROCESSOR = 16;

    /// Their tasks start the pacing of other work.
    private static final Set<WorkClass> CLIENT_CLASSES = EnumSet.of(
            WorkClass.LOAD, WorkClass.DISK_LOAD, WorkClass.QUERY, WorkClass.VIEW_QUERY, WorkClass.LONG_QUERY);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final ScopedValue<RunningTask> CURRENT_TASK = ScopedValue.newInstance();

    /// Belongs to the thread of the task.
    private final class RunningTask implements AutoCloseable {
        private final WorkClass workClass;
        private @Nullable ThreadPoolExecutor enlargedPool;

        RunningTask(WorkClass workClass) {
            this.workClass = workClass;
        }

        void detach() {
            ThreadPoolExecutor pool = requireNonNull(pools.get(workClass));
            synchronized (pool) {
                int threadCount = pool.getCorePoolSize() + 1;
                if (enlargedPool == null
                        && threadCount
                                <= getParallelism(workClass) + MAX_DETACHED_TASKS_PER_PROCESSOR * processorCount) {
                    enlargedPool = pool;
                    pool.setMaximumPoolSize(threadCount);
                    pool.setCorePoolSize(threadCount);
                }
            }
        }

        @Override
        public void close() {
            ThreadPoolExecutor pool = enlargedPool;
            if (pool != null) {
                synchronized (pool) {
                    pool.setCorePoolSize(pool.getCorePoolSize() - 1);
                    pool.setMaximumPoolSize(pool.getCorePoolSize());
                }
            }
        }
    }

    private final Scheduler scheduler;
    private final int processorCount;
    private final WorkPacer bulkPacer;
    private final WorkPacer backlogPacer;
    private final DelayMeter taskDelays = new DelayMeter();
    private final Map<WorkClass, ThreadPoolExecutor> pools = new ConcurrentHashMap<>();

    public PooledWorkers(Scheduler scheduler, int processorCount) {
        checkArgument(processorCount > 0, "processorCount=%s is not positive", processorCount);
        this.scheduler = scheduler;
        this.processorCount = processorCount;
        // Only the bulk pacer reads it, under its lock.
        var idleMeter = new IdleProcessorMeter(Ticker.systemTicker(), Path.of("/proc"));
        this.bulkPacer = new WorkPacer(
                Ticker.systemTicker(), processorCount, PacingPolicy.BULK, idleMeter::measureIdleProcessors);
        this.backlogPacer = new WorkPacer(Ticker.systemTicker(), processorCount, PacingPolicy.BACKLOG, () -> 0);
        for (WorkClass workClass : WorkClass.values()) {
            pools.put(workClass, createPool(workClass));
        }
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> submit(WorkClass workClass, Callable<T> task) {
        return submit(workClass, scheduler, task);
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> submit(
            WorkClass workClass, Scheduler scheduler, Callable<T> task) {
        if (CLIENT_CLASSES.contains(workClass)) {
            bulkPacer.recordClientTask();
            backlogPacer.recordClientTask();
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        long submitNanos = System.nanoTime();
        requireNonNull(pools.get(workClass)).execute(() -> {
            try (var running = new RunningTask(workClass)) {
                long startNanos = readWorkClock(workClass);
                T value = ScopedValue.where(CURRENT_TASK, running).call(task::call);
                long workNanos = readWorkClock(workClass) - startNanos;
                if (workClass == WorkClass.BACKLOG || workClass == WorkClass.DISK_BACKLOG) {
                    paceStep(backlogPacer);
                }
                scheduler.execute(() -> {
                    if (workClass == WorkClass.LOAD || workClass == WorkClass.LOG_IO) {
                        long nowNanos = System.nanoTime();
                        taskDelays.recordDelay(nowNanos - submitNanos - workNanos, nowNanos);
                    }
                    result.complete(value);
                });
            } catch (Exception failure) {
                scheduler.execute(() -> result.completeExceptionally(failure));
            } catch (Error fatalError) {
                scheduler.execute(() -> {
                    throw fatalError;
                });
            }
        });
        return result;
    }

    @Override
    public int getParallelism(WorkClass workClass) {
        return switch (workClass) {
            case LOG_IO -> LOG_IO_THREAD_COUNT;
            case KEY_INDEX -> Math.max(KEY_INDEX_THREAD_COUNT, processorCount);
            case VIEW -> 1;
            case REMOTE_IO -> REMOTE_IO_THREAD_COUNT;
            case LOAD, DISK_LOAD, QUERY, VIEW_QUERY, LONG_QUERY, BULK -> Math.max(2, processorCount);
            // Half of the processors stay free for the work on which a client waits.
            case BACKLOG, DISK_BACKLOG, BACKGROUND, COPY, BULK_IO -> Math.max(2, processorCount / 2);
        };
    }

    @Override
    public Duration getTaskDelay() {
        return taskDelays.getMeanDelay(System.nanoTime());
    }

    @Override
    public void recordRemoteLoad() {
        bulkPacer.recordClientTask();
    }

    @Override
    public void paceBulkTask() {
        paceStep(bulkPacer);
    }

    @Override
    public double getBulkProcessorLimit() {
        return bulkPacer.getLimit();
    }

    @Override
    public int getPacedBulkParallelism() {
        // One more task sends its rows meanwhile.
        return IntMath.saturatedAdd(bulkPacer.getUsefulTaskCount(), 1);
    }

    @Override
    public int getPacedBacklogParallelism() {
        return backlogPacer.getUsefulTaskCount();
    }

    /// The task may be one of another instance, such as that of a disk.
    @Override
    public void detachCurrentTask() {
        if (CURRENT_TASK.isBound()) {
            CURRENT_TASK.get().detach();
        }
    }

    @Override
    public void replaceThreads(WorkClass workClass) {
        ThreadPoolExecutor replaced = requireNonNull(pools.put(workClass, createPool(workClass)));
        replaced.shutdown();
        List<Runnable> waitingTasks = new ArrayList<>();
        replaced.getQueue().drainTo(waitingTasks);
        waitingTasks.forEach(task -> forwardTask(workClass, task));
    }

    /// Discards later tasks. Running ones are not interrupted, because an interrupt closes the file that they use.
    @Override
    public void close() {
        pools.values().forEach(ExecutorService::shutdown);
    }

    /// Passes a task of a replaced pool to the current one, unless that has been closed.
    private void forwardTask(WorkClass workClass, Runnable task) {
        ThreadPoolExecutor current = requireNonNull(pools.get(workClass));
        if (!current.isShutdown()) {
            current.execute(task);
        }
    }

    private ThreadPoolExecutor createPool(WorkClass workClass) {
        int threadCount = getParallelism(workClass);
        var pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                createThreadFactory(workClass),
                (task, _) -> forwardTask(workClass, task));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /// A `LOAD` task never blocks, so all but its CPU time is a delay: preemption, stolen time or a collection pause.
    private static long readWorkClock(WorkClass workClass) {
        return workClass == WorkClass.LOAD ? THREADS.getCurrentThreadCpuTime() : System.nanoTime();
    }

    private static void paceStep(WorkPacer pacer) {
        Uninterruptibles.sleepUninterruptibly(pacer.recordStep(ThreadTimes.measureStep()));
    }

    private static ThreadFactory createThreadFactory(WorkClass workClass) {
        String namePrefix = workClass.name().toLowerCase(Locale.ROOT) + "-";
        ThreadFactory threads = Thread.ofPlatform().daemon().name(namePrefix, 1).factory();
        int niceIncrement = switch (workClass) {
            case LOG_IO, LOAD, DISK_LOAD, VIEW -> 0;
            case BACKLOG, DISK_BACKLOG, LONG_QUERY, BULK -> ThreadPriority.BULK_NICE_INCREMENT;
            case QUERY, VIEW_QUERY, BACKGROUND, COPY, KEY_INDEX, BULK_IO, REMOTE_IO ->
                ThreadPriority.QUERY_NICE_INCREMENT;
        };
        if (niceIncrement == 0) {
            return threads;
        }
        return worker -> threads.newThread(() -> {
            ThreadPriority.increaseNiceValue(niceIncrement);
            worker.run();
        });
    }
}
