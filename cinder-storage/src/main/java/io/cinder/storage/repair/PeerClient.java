package io.cinder.storage.repair;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.HedgedAttempts;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.protocol.replica.ReadSplitSource;
import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/// Sends requests to other nodes, and hedges them so that a paused peer holds none up. It belongs to the event loop.
public final class PeerClient {
    /// For a request on which a client waits: many times a healthy round trip with a small read.
    static final Duration URGENT_HEDGE_DELAY = Duration.ofMillis(25);
    /// Long enough to extract versions from a segment of the largest size.
    private static final Duration HEDGED_CALL_TIMEOUT = Duration.ofSeconds(20);
    /// After this time, the peers that had nothing are asked again while another is silent.
    private static final Duration REPEAT_DELAY = Duration.ofMillis(200);

    private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(2);

    /// Ranges that are requested ahead take at most 1/64 of the heap.
    private static final long HEAP_BYTES_PER_READ_AHEAD = 64 << 20;

    private final NodeContext context;
    private final Scheduler scheduler;
    private final PeerHealth health;
    private final SourceRanking sourceRanking = new SourceRanking();
    private int freeReadAheadCount;

    public PeerClient(NodeContext context) {
        this.context = context;
        this.health = context.peerHealth();
        this.scheduler = context.environment().scheduler();
        // Many concurrent copies fill the network without reading ahead.
        freeReadAheadCount =
                Math.clamp(context.environment().memory().getPolicy().heapBytes() / HEAP_BYTES_PER_READ_AHEAD, 2, 16);
    }

    boolean tryAcquireReadAhead() {
        if (freeReadAheadCount == 0) {
            return false;
        }
        freeReadAheadCount--;
        return true;
    }

    void releaseReadAhead() {
        freeReadAheadCount++;
    }

    /// Returns the order in which [#callAnyPeer] asks equally healthy peers.
    SourceRanking getSourceRanking() {
        return sourceRanking;
    }

    /// Returns the tablet from which a split fills `tabletId`, if there is one.
    CompletableFuture<Optional<TabletDescriptor>> readSplitSource(TabletId tabletId) {
        return context.coordinator()
                .call(new ReadSplitSource(tabletId), COORDINATOR_TIMEOUT)
                .thenApply(response -> Optional.ofNullable(response.source()));
    }

    void sendMessage(NodeId nodeId, Message message) {
        context.metadata()
                .findCachedNode(nodeId)
                .ifPresent(node -> context.rpc().send(node.address(), message));
    }

    public <R> CompletableFuture<R> callPeer(NodeId nodeId, Request<R> request, Duration timeout) {
        long requestNanos = scheduler.getNanoTime();
        return context.metadata()
                .findCachedNode(nodeId)
                .map(node -> context.rpc().call(node.address(), request, timeout))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new CinderException(ErrorCode.UNREACHABLE, "No address is known for nodeId=" + nodeId)))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        health.recordResponse(nodeId, requestNanos);
                    } else if (isOutage(CinderException.from(failure))) {
                        health.suspectNode(nodeId);
                    }
                });
    }

    /// Returns whether the peer gave no answer, so that it may still have what was requested.
    public static boolean isOutage(CinderException failure) {
        return failure.getCode() == ErrorCode.TIMEOUT || failure.getCode() == ErrorCode.UNREACHABLE;
    }

    /// Returns the first response that satisfies `isUseful`, or nothing if no peer gives one. It does not fail.
    <R> CompletableFuture<Optional<R>> callAnyPeer(
            List<NodeId> nodeIds, Request<R> request, Duration hedgeDelay, Predicate<R> isUseful) {
        List<NodeId> peers = new ArrayList<>(nodeIds);
        peers.remove(context.incarnation().nodeId());
        return callAnyNode(peers, request, hedgeDelay, isUseful);
    }

    /// Like [#callAnyPeer], and may call this node too.
    <R> CompletableFuture<Optional<R>> callAnyNode(
            List<NodeId> nodeIds, Request<R> request, Duration hedgeDelay, Predicate<R> isUseful) {
        List<NodeId> peers = new ArrayList<>(nodeIds);
        Collections.shuffle(peers, context.environment().random());
        peers.sort(Comparator.comparing(health::getStatus).thenComparing(sourceRanking.getOrder()));
        var call = new HedgedCall<>(peers, request, hedgeDelay, isUseful);
        call.callNextPeer();
        return call.result;
    }

    private final class HedgedCall<R> {
        private final Deque<NodeId> remainingPeers;
        private final Request<R> request;
        private final Duration hedgeDelay;
        private final Predicate<R> isUseful;
        private final HedgedAttempts<NodeId> attempts = new HedgedAttempts<>(scheduler);
        private final List<NodeId> answeredPeers = new ArrayList<>();
        private final CompletableFuture<Optional<R>> result = new CompletableFuture<>();
        private final long deadlineNanos = scheduler.getNanoTime() + HEDGED_CALL_TIMEOUT.toNanos();

        HedgedCall(List<NodeId> peers, Request<R> request, Duration hedgeDelay, Predicate<R> isUseful) {
            this.remainingPeers = new ArrayDeque<>(peers);
            this.request = request;
            this.hedgeDelay = hedgeDelay;
            this.isUseful = isUseful;
        }

        void callNextPeer() {
            NodeId peer = remainingPeers.poll();
            if (peer != null) {
                sendRequest(peer);
            } else if (attempts.getPendingKeys().isEmpty() || scheduler.getNanoTime() - deadlineNanos >= 0) {
                completeCall(Optional.empty());
            } else {
                attempts.scheduleHedge(REPEAT_DELAY, () -> {
                    remainingPeers.addAll(answeredPeers);
                    answeredPeers.clear();
                    callNextPeer();
                });
            }
        }

        private void sendRequest(NodeId peer) {
            List<NodeId> earlierPeers = List.copyOf(attempts.getPendingKeys());
            attempts.scheduleHedge(hedgeDelay, this::callNextPeer);
            attempts.startAttempt(
                    peer,
                    () -> callPeer(peer, request, HEDGED_CALL_TIMEOUT),
                    response -> {
                        if (isUseful.test(response)) {
                            earlierPeers.stream()
                                    .filter(attempts.getPendingKeys()::contains)
                                    .forEach(health::suspectNode);
                            completeCall(Optional.of(response));
                        } else {
                            skipPeer(peer);
                        }
                    },
                    _ -> skipPeer(peer));
        }

        private void skipPeer(NodeId peer) {
            answeredPeers.add(peer);
            callNextPeer();
        }

        private void completeCall(Optional<R> response) {
            attempts.discardAll();
            result.complete(response);
        }
    }
}
