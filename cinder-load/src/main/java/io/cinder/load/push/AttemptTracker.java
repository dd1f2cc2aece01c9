package io.cinder.load.push;

import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transaction.BeginTransaction.Attempt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Tells which attempts at a label make progress on a live loader. It belongs to the event loop.
///
/// Loaders ask each other directly, so the common push, which has no competitor, pays nothing for it.
final class AttemptTracker {
    /// An upload that is silent for longer counts as stalled.
    private static final Duration MAX_UPLOAD_SILENCE = Duration.ofSeconds(1);

    private final NodeContext node;
    private final Duration probeTimeout;
    private final Map<TransactionId, InputQueue> localBodies = new HashMap<>();

    AttemptTracker(NodeContext node, Duration probeTimeout) {
        this.node = node;
        this.probeTimeout = probeTimeout;
        node.rpc().registerHandler(ProbeAttempt.class, request -> {
            InputQueue body = localBodies.get(request.transactionId());
            return CompletableFuture.completedFuture(new ProbeAttempt.Response(
                    body != null && body.isComplete(), body != null && body.hasReceivedWithin(MAX_UPLOAD_SILENCE)));
        });
    }

    void addAttempt(TransactionId transactionId, InputQueue body) {
        localBodies.put(transactionId, body);
    }

    void removeAttempt(TransactionId transactionId) {
        localBodies.remove(transactionId);
    }

    /// Returns those of `attempts` whose loaders confirm in time that they have the whole body. It never fails.
    ///
    /// @param includesUploads also returns those that are still receiving it
    CompletableFuture<List<Attempt>> findActiveAttempts(List<Attempt> attempts, boolean includesUploads) {
        List<Attempt> activeAttempts = new ArrayList<>();
        List<CompletableFuture<?>> probes = new ArrayList<>();
        for (Attempt attempt : attempts) {
            node.metadata()
                    .findCachedNode(attempt.loaderNodeId())
                    .ifPresent(loader -> probes.add(node.rpc()
                            .call(loader.address(), new ProbeAttempt(attempt.transactionId()), probeTimeout)
                            .thenAccept(response -> {
                                if (response.hasWholeBody() || (includesUploads && response.isReceiving())) {
                                    activeAttempts.add(attempt);
                                }
                            })));
        }
        return Futures.allOf(probes).handle((_, _) -> activeAttempts);
    }
}
