package io.cinder.load;

import io.cinder.load.pipeline.PipelineConfig;
import io.cinder.load.transaction.TransactionConfig;

/// The settings of a node's load path.
public record LoadConfig(TransactionConfig transaction, PipelineConfig pipeline, PushConfig push) {
    /// Returns the defaults, whose memory limits are fractions of the heap.
    public static LoadConfig forMachine(long heapBytes, int processorCount) {
        return new LoadConfig(
                TransactionConfig.DEFAULT, PipelineConfig.forMachine(heapBytes, processorCount), PushConfig.DEFAULT);
    }
}
