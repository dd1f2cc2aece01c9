package io.cinder.storage.repair;

import com.google.common.collect.Comparators;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.HedgedAttempts;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.protocol.replica.RepairPriority;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.segment.VersionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/// Imports one response to [FetchVersions] from any peer, within the bandwidth limits. It belongs to the event loop.
///
/// Peers store different bytes for the same versions, so a copy cannot continue at another peer. If its source stalls
/// while a read waits, a second copy starts, and the first one to finish cancels the other. Without a read, a second
/// copy would only add to the traffic that may have delayed the first.
final class HedgedImport implements CopyControl {
    /// Ten times what a range takes at 1 Gbit/s.
    private static final Duration STALL_TIMEOUT = Duration.ofMillis(100);

    /// A busy source answers within this time, so that only one of them reads or extracts rows.
    private static final Duration BACKGROUND_HEDGE_DELAY = Duration.ofMillis(500);

    private final Scheduler scheduler;
    private final ReplicaStore replicas;
    private final PeerClient peers;
    private final BandwidthLimiter limiter;
    private final Replica replica;
    private final List<NodeId> unusedNodeIds;
    private final CompletableFuture<Long> result = new CompletableFuture<>();
    private final HedgedAttempts<Integer> attempts;
    private final Set<NodeId> emptyNodeIds = new HashSet<>();
    private FetchVersions request;
    private CompletableFuture<Void> delay = CompletableFuture.completedFuture(null);
    private Future<?> awaitedResponse = delay;
    private @Nullable NodeId lastSourceId;
    private int attemptCount;

    HedgedImport(
            Scheduler scheduler,
            ReplicaStore replicas,
            PeerClient peers,
            BandwidthLimiter limiter,
            Replica replica,
            FetchVersions request) {
        this.scheduler = scheduler;
        this.replicas = replicas;
        this.peers = peers;
        this.limiter = limiter;
        this.replica = replica;
        this.request = request;
        this.attempts = new HedgedAttempts<>(scheduler);
        this.unusedNodeIds = new ArrayList<>(replica.getPeerNodeIds());
    }

    /// Returns the number of bytes installed, or 0 if no peer has any of the versions, once the limits allow more.
    CompletableFuture<Long> importVersions() {
        if (request.urgent() || !replicas.isKeyTablet(replica)) {
            startAttempt();
        } else {
            Futures.addCallback(
                    peers.readSplitSource(replica.getTabletId()),
                    scheduler,
                    this::startAtSource,
                    _ -> startAtSource(Optional.empty()));
        }
        return result.thenCompose(importedBytes -> {
            if (importedBytes == 0 && !readsSplitSource() && emptyNodeIds.containsAll(replica.getPeerNodeIds())) {
                replicas.unmaskLastCopies(replica, VersionSet.fromArray(request.versionRanges()));
            }
            return delay.thenApply(_ -> importedBytes);
        });
    }

    /// Raises the priority, because a read has started to wait.
    void markUrgent() {
        request = new FetchVersions(request.epoch(), request.tabletId(), request.versionRanges(), /* urgent= */ true);
        watchResponse(awaitedResponse);
        CompletableFuture<Void> backgroundDelay = delay;
        scheduler.execute(() -> backgroundDelay.complete(null));
    }

    @Override
    public RepairPriority getPriority() {
        return request.getPriority();
    }

    @Override
    public CompletableFuture<Void> chargeBytes(long byteCount, Duration sourceDelay) {
        if (lastSourceId != null && byteCount > 0) {
            peers.getSourceRanking().recordDelay(lastSourceId, sourceDelay);
        }
        Duration duration = Comparators.max(sourceDelay, limiter.chargeBytes(byteCount, getPriority()));
        if (result.isDone()) {
            return CompletableFuture.failedFuture(new CancellationException("Another peer was faster"));
        }
        delay = duration.isZero()
                ? CompletableFuture.completedFuture(null)
                : Futures.completeAfter(scheduler, duration);
        return delay;
    }

    @Override
    public void watchResponse(Future<?> response) {
        awaitedResponse = response;
        if (request.urgent() && !response.isDone()) {
            attempts.scheduleHedge(STALL_TIMEOUT, () -> {
                if (!response.isDone() && !result.isDone()) {
                    startAttempt();
                }
            });
        }
    }

    /// Until a split ends, its new tablet has the same versions as its source, whose replicas have all of them.
    private void startAtSource(Optional<TabletDescriptor> source) {
        source.ifPresent(tablet -> {
            request = new FetchVersions(request.epoch(), tablet.id(), request.versionRanges(), request.urgent());
            unusedNodeIds.clear();
            unusedNodeIds.addAll(tablet.replicaNodeIds());
        });
        startAttempt();
    }

    private boolean readsSplitSource() {
        return !request.tabletId().equals(replica.getTabletId());
    }

    /// Afterwards the tablets have different versions, so a response counts only if the split has outlasted it.
    private CompletableFuture<Optional<FetchVersions.Response>> checkSplitIsRunning(
            Optional<FetchVersions.Response> response) {
        return response.isEmpty() || !readsSplitSource()
                ? CompletableFuture.completedFuture(response)
                : peers.readSplitSource(replica.getTabletId()).thenApply(source -> source.flatMap(_ -> response));
    }

    private void startAttempt() {
        attempts.startAttempt(
                attemptCount++,
                this::importFromAnyPeer,
                importedBytes -> {
                    if (importedBytes > 0 || attempts.getPendingKeys().isEmpty()) {
                        attempts.discardAll();
                        result.complete(importedBytes);
                    }
                },
                failure -> {
                    if (attempts.getPendingKeys().isEmpty()) {
                        attempts.discardAll();
                        result.completeExceptionally(failure);
                    }
                });
    }

    private CompletableFuture<Long> importFromAnyPeer() {
        Runnable purgeCheck = replicas.getPurgeFence().createGenerationCheck(replica.getTableId());
        CompletableFuture<Optional<FetchVersions.Response>> call = peers.callAnyNode(
                unusedNodeIds,
                request,
                request.urgent() ? PeerClient.URGENT_HEDGE_DELAY : BACKGROUND_HEDGE_DELAY,
                this::recordResponse);
        awaitedResponse = call;
        return call.thenCompose(this::checkSplitIsRunning)
                .thenCompose(response -> response.isEmpty() || result.isDone()
                        ? CompletableFuture.completedFuture(0L)
                        : importResponse(response.get(), purgeCheck));
    }

    /// Returns whether the peer has any of the versions.
    private boolean recordResponse(FetchVersions.Response response) {
        if (response.rowsets().isEmpty()) {
            emptyNodeIds.add(response.source().nodeId());
        }
        return !response.rowsets().isEmpty();
    }

    private CompletableFuture<Long> importResponse(FetchVersions.Response response, Runnable purgeCheck) {
        NodeId sourceId = response.source().nodeId();
        if (!unusedNodeIds.remove(sourceId)) {
            // Another attempt already copies from this peer.
            return CompletableFuture.completedFuture(0L);
        }
        lastSourceId = sourceId;
        var _ = chargeBytes(response.countInlineBytes(), response.delay());
        WorkClass workClass = request.urgent() ? WorkClass.QUERY : WorkClass.COPY;
        return peers.getSourceRanking()
                .trackImport(
                        sourceId,
                        unusedNodeIds,
                        new RowsetImporter(
                                        replicas,
                                        peers,
                                        replica,
                                        request.tabletId(),
                                        response,
                                        workClass,
                                        this,
                                        purgeCheck)
                                .importRowsets());
    }
}
