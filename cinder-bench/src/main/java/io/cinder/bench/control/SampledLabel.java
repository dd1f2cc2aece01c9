package io.cinder.bench.control;

import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import java.util.concurrent.CompletableFuture;

/// A committed label, whose retry must return `transactionId`.
public record SampledLabel(TableId tableId, Label label, TransactionId transactionId) {
    /// A prime, so that the sampled labels come from all nodes and sources.
    static final int INTERVAL = 9_973;

    CompletableFuture<Boolean> checkDeduplication(LightweightNode node) {
        return node.beginLoad(tableId, label)
                .thenApply(response -> response instanceof BeginTransaction.LabelCommitted(CommittedLoad load)
                        && load.transactionId().equals(transactionId));
    }
}
