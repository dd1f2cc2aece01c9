package io.cinder.load.pipeline;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputOptions;
import io.cinder.load.admission.FlowKey;
import io.cinder.load.admission.LoadAdmission;
import io.cinder.load.admission.LoadMemory;
import io.cinder.storage.segment.EncodedSegment;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/// Creates pipelines that share one node's budgets and scratch memory. It belongs to the event loop.
public final class PipelineFactory {
    private static final long RECENT_PUSH_NANOS = Duration.ofSeconds(1).toNanos();

    /// A flow that is alone gets a third: one chunk that a processor encodes, and one that is replicated.
    private static final int CAPACITY_CHUNKS_PER_PROCESSOR = 6;

    /// Keeps the round trips to the replicas from limiting a node with few processors.
    private static final int MIN_CAPACITY_CHUNK_COUNT = 24;

    private final MemoryPool pool;
    private final PipelineContext context;
    private long lastPushNanos;

    public PipelineFactory(Environment environment, PipelineConfig config, PrometheusRegistry registry) {
        pool = environment.memory().getPool(MemoryShare.LOAD);
        var tasks = new TaskQueue(environment, config);
        context = new PipelineContext(
                environment.scheduler(),
                environment.workers(),
                environment.disk(),
                new AtomicLong(),
                config,
                createAdmission(environment, config, tasks),
                pool,
                new Semaphore(1),
                new LoadMemory(environment.scheduler(), pool, config.memoryBudgetBytes(), config.maxLateWriteBytes()),
                new EncoderCache(),
                tasks);
        lastPushNanos = environment.scheduler().getNanoTime() - RECENT_PUSH_NANOS;
        GaugeWithCallback.builder()
                .name("cinder_load_memory_bytes")
                .help("The used part of the memory budget of loads")
                .callback(gauge -> gauge.call((double) getUsedMemoryBytes()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("cinder_pushes_waiting")
                .help("Pushes that wait for admission")
                .callback(gauge -> gauge.call((double) context.admission().getWaitingCount()))
                .register(registry);
    }

    /// Work in progress gets at most a quarter of the memory. Waiting loads get three eighths, which leaves stream
    /// state for admitted ones.
    private static LoadAdmission createAdmission(Environment environment, PipelineConfig config, TaskQueue tasks) {
        long maxBytes = config.memoryBudgetBytes() / 4;
        long chunkCount = Math.max(
                MIN_CAPACITY_CHUNK_COUNT,
                CAPACITY_CHUNKS_PER_PROCESSOR * environment.workers().getParallelism(WorkClass.LOAD));
        return new LoadAdmission(
                environment.scheduler(),
                Math.min(maxBytes, chunkCount * config.chunkBytes()),
                () -> Math.min(tasks.getMaxBacklogCount(), environment.workers().getPacedBacklogParallelism()),
                config.chunkBytes(),
                Math.ceilDiv(config.memoryBudgetBytes() / 8 * 3, InputFeeder.MAX_WAITING_BYTES));
    }

    /// See [LoadAdmission#getDelay].
    public Duration getAdmissionDelay() {
        return context.admission().getDelay();
    }

    public LoadPipeline createPipeline(FlowKey flowKey, InputQueue input, InputOptions options) {
        lastPushNanos = context.scheduler().getNanoTime();
        return new LoadPipeline(context, flowKey, input, options);
    }

    public boolean hasRecentPush() {
        return context.scheduler().getNanoTime() - lastPushNanos < RECENT_PUSH_NANOS;
    }

    /// Takes `sizeBytes` of the memory budget for a source that has no pipeline, until the result is cancelled.
    ///
    /// @param onGranted runs now, or when memory is free
    public Cancellable reserveMemory(long sizeBytes, Runnable onGranted) {
        LoadMemory.Account account = context.memory().openAccount("a batch of an event log", _ -> {});
        var isCancelled = new AtomicBoolean();
        pollMemory(account, Math.min(sizeBytes, context.config().memoryBudgetBytes()), isCancelled, onGranted);
        return () -> {
            isCancelled.set(true);
            account.close();
        };
    }

    private void pollMemory(LoadMemory.Account account, long sizeBytes, AtomicBoolean isCancelled, Runnable onGranted) {
        if (isCancelled.get()) {
            return;
        }
        if (account.tryAddBytes(sizeBytes)) {
            onGranted.run();
        } else {
            context.scheduler()
                    .schedule(
                            context.config().stallTimeout(),
                            () -> pollMemory(account, sizeBytes, isCancelled, onGranted));
        }
    }

    /// Runs `task` on a worker, with the scratch memory that pipelines use. If
    /// [TaskWorkspace#checkNotCancelled] throws, `task` may run again.
    ///
    /// @param expressionKey equal for tasks with the same expressions
    public <T> CompletableFuture<T> submitTask(Object expressionKey, Function<TaskWorkspace, T> task) {
        return context.tasks().submitTask(/* isBacklog= */ false, expressionKey, task);
    }

    /// Merges the segments of each tablet on a worker.
    public CompletableFuture<List<EncodedSegment>> mergeSegments(TableSchema schema, List<EncodedSegment> segments) {
        return context.tasks()
                .submitTask(
                        /* isBacklog= */ false,
                        /* expressionKey= */ null,
                        workspace -> workspace.mergeByTablet(schema, segments));
    }

    /// Returns what a segment takes of the memory budget.
    public static long getMemoryBytes(EncodedSegment segment) {
        return SegmentBuffer.getMemoryBytes(segment);
    }

    public LoadMemory getMemory() {
        return context.memory();
    }

    public long getUsedMemoryBytes() {
        return pool.getUsedBytes();
    }
}
