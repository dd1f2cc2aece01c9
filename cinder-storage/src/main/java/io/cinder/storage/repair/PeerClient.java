package io.cinder.storage.repair;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/// Sends requests to other nodes, and hedges them so that a paused peer holds none up. It belongs to the event loop.
public final class PeerClient {
    /// Many times a healthy round trip with a small read.
    private static final Duration HEDGE_DELAY = Duration.ofMillis(25);
    /// Long enough to extract versions from a segment of the largest size.
    private static final Duration HEDGED_CALL_TIMEOUT = Duration.ofSeconds(20);
    /// After this time, the peers that had nothing are asked again while another is silent.
    private static final Duration REPEAT_DELAY = Duration.ofMillis(200);

    private final NodeContext context;
    private final Scheduler scheduler;
    /// The peers whose last request failed or needed a hedge. They are asked last.
    private final Set<NodeId> slowNodeIds = new HashSet<>();

    public PeerClient(NodeContext context) {
        this.context = context;
        this.scheduler = context.environment().scheduler();
    }

    public <R> CompletableFuture<R> callPeer(NodeId nodeId, Request<R> request, Duration timeout) {
        return context.metadata()
                .findCachedNode(nodeId)
                .map(node -> context.rpc().call(node.address(), request, timeout))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new CinderException(ErrorCode.UNREACHABLE, "No address is known for nodeId=" + nodeId)));
    }

    /// Returns the first response that satisfies `isUseful`, or nothing if no peer gives one. It does not fail.
    <R> CompletableFuture<Optional<R>> callAnyPeer(List<NodeId> nodeIds, Request<R> request, Predicate<R> isUseful) {
        List<NodeId> peers = new ArrayList<>(nodeIds);
        peers.remove(context.incarnation().nodeId());
        Collections.shuffle(peers, context.environment().random());
        peers.sort(Comparator.comparing(slowNodeIds::contains));
        var call = new HedgedCall<>(peers, request, isUseful);
        call.callNextPeer();
        return call.result;
    }

    private final class HedgedCall<R> {
        private final Deque<NodeId> remainingPeers;
        private final Request<R> request;
        private final Predicate<R> isUseful;
        private final Set<NodeId> awaitedPeers = new LinkedHashSet<>();
        private final List<NodeId> answeredPeers = new ArrayList<>();
        private final CompletableFuture<Optional<R>> result = new CompletableFuture<>();
        private final long deadlineNanos = scheduler.getNanoTime() + HEDGED_CALL_TIMEOUT.toNanos();
        private Cancellable timer = () -> {};

        HedgedCall(List<NodeId> peers, Request<R> request, Predicate<R> isUseful) {
            this.remainingPeers = new ArrayDeque<>(peers);
            this.request = request;
            this.isUseful = isUseful;
        }

        void callNextPeer() {
            timer.cancel();
            NodeId peer = remainingPeers.poll();
            if (peer != null) {
                sendRequest(peer);
            } else if (awaitedPeers.isEmpty() || scheduler.getNanoTime() - deadlineNanos >= 0) {
                result.complete(Optional.empty());
            } else {
                timer = scheduler.schedule(REPEAT_DELAY, () -> {
                    remainingPeers.addAll(answeredPeers);
                    answeredPeers.clear();
                    callNextPeer();
                });
            }
        }

        private void sendRequest(NodeId peer) {
            awaitedPeers.add(peer);
            timer = scheduler.schedule(HEDGE_DELAY, () -> {
                slowNodeIds.addAll(awaitedPeers);
                callNextPeer();
            });
            Futures.addCallback(
                    callPeer(peer, request, HEDGED_CALL_TIMEOUT),
                    scheduler,
                    response -> {
                        slowNodeIds.remove(peer);
                        handleAnswer(peer, Optional.of(response).filter(isUseful));
                    },
                    _ -> {
                        slowNodeIds.add(peer);
                        handleAnswer(peer, Optional.empty());
                    });
        }

        private void handleAnswer(NodeId peer, Optional<R> response) {
            awaitedPeers.remove(peer);
            answeredPeers.add(peer);
            if (response.isPresent()) {
                timer.cancel();
                result.complete(response);
            } else if (!result.isDone()) {
                callNextPeer();
            }
        }
    }
}
