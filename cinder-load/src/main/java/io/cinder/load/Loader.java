package io.cinder.load;

import io.cinder.load.pipeline.PipelineFactory;
import io.cinder.load.transaction.TransactionFactory;
import io.cinder.protocol.node.NodeContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/// The parts of the load path that all sources of rows on a node share, so that they also share its budgets.
public record Loader(NodeContext node, LoadConfig config, TransactionFactory transactions, PipelineFactory pipelines) {
    public Loader(NodeContext node, LoadConfig config, PrometheusRegistry registry) {
        this(node, config, new PipelineFactory(node.environment(), config.pipeline(), registry), registry);
    }

    private Loader(NodeContext node, LoadConfig config, PipelineFactory pipelines, PrometheusRegistry registry) {
        this(
                node,
                config,
                new TransactionFactory(node, config.transaction(), pipelines.getMemory(), registry),
                pipelines);
    }
}
