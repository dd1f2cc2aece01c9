package io.cinder.load.pipeline;

import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.WorkClass;
import io.cinder.format.InputOptions;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/// Creates pipelines that share one node's budgets and scratch memory. It belongs to the event loop.
public final class PipelineFactory {
    private static final long RECENT_PUSH_NANOS = Duration.ofSeconds(1).toNanos();

    private final PipelineContext context;
    private long lastPushNanos;

    public PipelineFactory(Environment environment, PipelineConfig config, PrometheusRegistry registry) {
        var memoryBudget = new MemoryBudget(config.memoryBudgetBytes());
        var streamBudget = new StreamBudget(environment.scheduler(), config.memoryBudgetBytes() / 2);
        context = new PipelineContext(
                environment.scheduler(),
                environment.workers(),
                environment.disk(),
                new AtomicLong(),
                config,
                memoryBudget,
                streamBudget,
                new EncoderCache(),
                new WorkspacePool(environment, config.chunkBytes()));
        lastPushNanos = environment.scheduler().getNanoTime() - RECENT_PUSH_NANOS;
        GaugeWithCallback.builder()
                .name("cinder_load_memory_bytes")
                .help("The used part of the memory budget of loads")
                .callback(gauge -> gauge.call((double) memoryBudget.getUsedBytes()))
                .register(registry);
    }

    public LoadPipeline createPipeline(InputQueue input, InputOptions options) {
        lastPushNanos = context.scheduler().getNanoTime();
        return new LoadPipeline(context, input, options);
    }

    public boolean hasRecentPush() {
        return context.scheduler().getNanoTime() - lastPushNanos < RECENT_PUSH_NANOS;
    }

    /// Takes `sizeBytes` of the memory budget for a source that has no pipeline, until the result is cancelled.
    ///
    /// @param onGranted runs now, or when memory is free
    public Cancellable reserveMemory(long sizeBytes, Runnable onGranted) {
        MemoryBudget.Account account = context.memoryBudget().openAccount();
        account.requestBytes(sizeBytes, onGranted);
        return account::close;
    }

    /// Runs `task` on a worker, with the scratch memory that pipelines use.
    public <T> CompletableFuture<T> submitTask(Function<TaskWorkspace, T> task) {
        return context.workspaces().submitTask(WorkClass.LOAD, task);
    }

    public long getUsedMemoryBytes() {
        return context.memoryBudget().getUsedBytes();
    }
}
