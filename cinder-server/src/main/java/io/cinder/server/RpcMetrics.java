package io.cinder.server;

import io.cinder.protocol.rpc.FrameCounter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/// The internal messages that a process sends.
final class RpcMetrics {
    private RpcMetrics() {}

    static void registerCounters(FrameCounter sentFrames, PrometheusRegistry registry) {
        CounterWithCallback.builder()
                .name("cinder_rpc_sent_messages_total")
                .help("Internal messages and responses that this process has sent, by the type of the request")
                .labelNames("type")
                .callback(callback -> sentFrames.visitTypes((type, count, _) -> callback.call((double) count, type)))
                .register(registry);
        CounterWithCallback.builder()
                .name("cinder_rpc_sent_bytes_total")
                .help("The size of those messages")
                .labelNames("type")
                .callback(callback -> sentFrames.visitTypes((type, _, bytes) -> callback.call((double) bytes, type)))
                .register(registry);
    }
}
