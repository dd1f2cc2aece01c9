package io.cinder.server.memory;

import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.ToLongFunction;

/// Exposes each share of a [MemoryBudget].
public final class MemoryMetrics {
    private MemoryMetrics() {}

    public static void registerGauges(MemoryBudget memory, PrometheusRegistry registry) {
        createGauge(memory, MemoryPool::getUsedBytes)
                .name("cinder_memory_used_bytes")
                .help("Heap and direct memory that a share has reserved")
                .register(registry);
        createGauge(memory, MemoryPool::getAvailableBytes)
                .name("cinder_memory_available_bytes")
                .help("Further memory that a share could reserve now")
                .register(registry);
    }

    private static GaugeWithCallback.Builder createGauge(MemoryBudget memory, ToLongFunction<MemoryPool> getBytes) {
        return GaugeWithCallback.builder().labelNames("share").callback(callback -> {
            for (MemoryShare share : MemoryShare.values()) {
                MemoryPool pool = memory.getPool(share);
                callback.call((double) getBytes.applyAsLong(pool), pool.getName());
            }
        });
    }
}
