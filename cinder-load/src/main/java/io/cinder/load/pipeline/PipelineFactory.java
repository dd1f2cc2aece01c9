package io.cinder.load.pipeline;

import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.WorkClass;
import io.cinder.format.InputOptions;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/// Creates pipelines that share one node's budgets and scratch memory. It belongs to the event loop.
public final class PipelineFactory {
    private final PipelineContext context;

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
        GaugeWithCallback.builder()
                .name("cinder_load_memory_bytes")
                .help("The used part of the memory budget of loads")
                .callback(gauge -> gauge.call((double) memoryBudget.getUsedBytes()))
                .register(registry);
    }

    public LoadPipeline createPipeline(InputQueue input, InputOptions options) {
        return new LoadPipeline(context, input, options);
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
