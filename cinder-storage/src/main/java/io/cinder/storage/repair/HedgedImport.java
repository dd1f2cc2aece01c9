package io.cinder.storage.repair;

import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.HedgedAttempts;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Imports one response to [FetchVersions] from any peer. It belongs to the event loop.
///
/// Peers store different bytes for the same versions, so a copy cannot continue at another peer. If its source stalls,
/// a second copy starts instead, and the first one to finish cancels the other.
final class HedgedImport {
    /// Ten times what a range takes at 1 Gbit/s.
    private static final Duration URGENT_HEDGE_DELAY = Duration.ofMillis(100);

    /// Longer, because a second copy adds to the traffic that may have delayed the first.
    private static final Duration BACKGROUND_HEDGE_DELAY = Duration.ofMillis(500);

    private final ReplicaStore replicas;
    private final PeerClient peers;
    private final Replica replica;
    private final FetchVersions request;
    private final List<NodeId> unusedNodeIds;
    private final List<RowsetImporter> importers = new ArrayList<>();
    private final CompletableFuture<Long> result = new CompletableFuture<>();
    private final HedgedAttempts<Integer> attempts;
    private int attemptCount;

    HedgedImport(Scheduler scheduler, ReplicaStore replicas, PeerClient peers, Replica replica, FetchVersions request) {

        this.replicas = replicas;
        this.peers = peers;
        this.replica = replica;
        this.request = request;
        this.attempts = new HedgedAttempts<>(scheduler);
        this.unusedNodeIds = new ArrayList<>(replica.getPeerNodeIds());
    }

    /// Returns the number of bytes installed, which is 0 if no peer has any of the versions.
    CompletableFuture<Long> importVersions() {
        startAttempt();
        return result;
    }

    private void startAttempt() {
        attempts.startAttempt(
                attemptCount++,
                this::importFromAnyPeer,
                importedBytes -> {
                    if (importedBytes > 0 || attempts.getPendingKeys().isEmpty()) {
                        cancelAttempts();
                        result.complete(importedBytes);
                    }
                },
                failure -> {
                    if (attempts.getPendingKeys().isEmpty()) {
                        cancelAttempts();
                        result.completeExceptionally(failure);
                    }
                });
    }

    private void cancelAttempts() {
        attempts.discardAll();
        importers.forEach(importer -> importer.getCopier().cancel());
    }

    private CompletableFuture<Long> importFromAnyPeer() {
        return peers.callAnyPeer(
                        unusedNodeIds, request, response -> !response.rowsets().isEmpty())
                .thenCompose(response -> response.isEmpty() || result.isDone()
                        ? CompletableFuture.completedFuture(0L)
                        : importResponse(response.get()));
    }

    private CompletableFuture<Long> importResponse(FetchVersions.Response response) {
        unusedNodeIds.remove(response.source().nodeId());
        var importer = new RowsetImporter(
                replicas, peers, replica, response, request.urgent() ? WorkClass.QUERY : WorkClass.BACKGROUND);
        Duration hedgeDelay = request.urgent() ? URGENT_HEDGE_DELAY : BACKGROUND_HEDGE_DELAY;
        importer.getCopier()
                .setRequestListener(range -> attempts.scheduleHedge(hedgeDelay, () -> {
                    if (!range.isDone()) {
                        startAttempt();
                    }
                }));
        importers.add(importer);
        return importer.importRowsets();
    }
}
