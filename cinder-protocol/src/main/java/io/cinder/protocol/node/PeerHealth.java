package io.cinder.protocol.node;

import com.google.common.collect.Comparators;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.membership.SlowNodes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/// What a node knows about the responsiveness of the others. Loads, scans and repairs all report to it, so a stall
/// that one of them meets is avoided by the rest. Thread-safe, except that the write queues belong to the main
/// event loop.
///
/// It only orders choices: a node that is not healthy must still be tried when no other can serve.
public final class PeerHealth {
    /// In the order of preference.
    public enum Status {
        RESPONSIVE,
        /// It was suspected earlier, and has answered nothing since.
        UNCONFIRMED,
        /// It was slow or failed a moment ago.
        SUSPECTED,
        /// The coordinator does not list it as alive.
        DOWN
    }

    private record Response(long requestNanos, long responseNanos) {}

    private final Scheduler scheduler;
    private final Function<NodeId, Optional<NodeDescriptor>> findNode;
    private final Map<NodeId, Long> suspicionNanosByNode = new ConcurrentHashMap<>();
    private final Map<NodeId, Response> lastResponses = new ConcurrentHashMap<>();
    private final Set<NodeId> avoidedNodeIds = ConcurrentHashMap.newKeySet();
    private final Map<NodeId, PeerWriteQueue> writeQueues = new HashMap<>();
    private Consumer<NodeId> suspicionListener = _ -> {};
    private volatile SlowNodes slowNodes = SlowNodes.NONE;

    public PeerHealth(Scheduler scheduler, Function<NodeId, Optional<NodeDescriptor>> findNode) {
        this.scheduler = scheduler;
        this.findNode = findNode;
    }

    /// Reports a request that failed, or that is late by the measure of its sender.
    ///
    /// Responses do not shorten the suspicion, because a node with a slow disk still answers some requests at once.
    public void suspectNode(NodeId nodeId) {
        suspicionNanosByNode.put(nodeId, scheduler.getNanoTime());
        scheduler.execute(() -> suspicionListener.accept(nodeId));
    }

    void setSuspicionListener(Consumer<NodeId> listener) {
        suspicionListener = listener;
    }

    /// @param requestNanos when the answered request was sent
    public void recordResponse(NodeId nodeId, long requestNanos) {
        lastResponses.put(nodeId, new Response(requestNanos, scheduler.getNanoTime()));
    }

    public void setSlowNodes(SlowNodes current) {
        slowNodes = current;
    }

    public SlowNodes getSlowNodes() {
        return slowNodes;
    }

    /// Returns [SlowNodes#getSlowdown] as of the last heartbeat, for this node too.
    public double getSlowdown(NodeId nodeId) {
        return slowNodes.getSlowdown(nodeId);
    }

    /// Returns `tolerance`, or the longer delay that is usual while the whole cluster is busy.
    public Duration adjustTolerance(Duration tolerance) {
        return Comparators.max(tolerance, slowNodes.getUsualDelay());
    }

    public PeerWriteQueue getWriteQueue(NodeId nodeId) {
        return writeQueues.computeIfAbsent(nodeId, _ -> new PeerWriteQueue(scheduler));
    }

    public Status getStatus(NodeId nodeId) {
        if (findNode.apply(nodeId)
                .filter(node -> node.state() == NodeState.ALIVE)
                .isEmpty()) {
            return Status.DOWN;
        }
        Long suspicionNanos = suspicionNanosByNode.get(nodeId);
        if (suspicionNanos == null) {
            return Status.RESPONSIVE;
        }
        if (scheduler.getNanoTime() - suspicionNanos < SlowNodePolicy.SUSPICION_DURATION.toNanos()) {
            avoidedNodeIds.add(nodeId);
            return Status.SUSPECTED;
        }
        Response response = lastResponses.get(nodeId);
        return response != null && response.responseNanos() - suspicionNanos > 0
                ? Status.RESPONSIVE
                : Status.UNCONFIRMED;
    }

    /// Returns whether any caller has found the node suspected since the previous call.
    boolean takeAvoidance(NodeId nodeId) {
        return avoidedNodeIds.remove(nodeId);
    }

    /// Returns whether the node is alive and not suspected.
    public boolean isHealthy(NodeId nodeId) {
        return getStatus(nodeId).compareTo(Status.SUSPECTED) < 0;
    }
}
