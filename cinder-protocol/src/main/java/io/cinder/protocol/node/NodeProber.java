package io.cinder.protocol.node;

import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Rpc;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Renews the suspicion of a node for as long as it answers probes late. It belongs to the event loop.
///
/// Otherwise clients' requests would test a stalled node whenever its suspicion expires, which delays 2% of them.
/// Among hundreds of nodes, most suspicions affect no request, so probes are frequent only while one does.
public final class NodeProber {
    private static final Duration IDLE_INTERVAL = SlowNodePolicy.SUSPICION_DURATION.dividedBy(4);

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final PeerHealth health;
    private final Function<NodeId, Optional<NodeDescriptor>> findNode;
    private final Set<NodeId> probedNodeIds = new HashSet<>();

    NodeProber(Scheduler scheduler, Rpc rpc, PeerHealth health, Function<NodeId, Optional<NodeDescriptor>> findNode) {
        this.scheduler = scheduler;
        this.rpc = rpc;
        this.health = health;
        this.findNode = findNode;
        rpc.registerHandler(ProbeNode.class, _ -> CompletableFuture.completedFuture(Empty.INSTANCE));
    }

    /// Answers the probes of other nodes, and probes each node that `node` suspects from now on.
    public static void start(NodeContext node) {
        var prober = new NodeProber(
                node.environment().scheduler(), node.rpc(), node.peerHealth(), node.metadata()::findCachedNode);
        node.peerHealth().setSuspicionListener(prober::startProbing);
    }

    void startProbing(NodeId nodeId) {
        if (probedNodeIds.add(nodeId)) {
            scheduleProbe(nodeId, SlowNodePolicy.PROBE_INTERVAL);
        }
    }

    private void scheduleProbe(NodeId nodeId, Duration delay) {
        scheduler.schedule(delay, () -> sendProbe(nodeId));
    }

    private void sendProbe(NodeId nodeId) {
        boolean isNeeded = health.takeAvoidance(nodeId);
        PeerHealth.Status status = health.getStatus(nodeId);
        // This class has no request for the node.
        health.takeAvoidance(nodeId);
        NodeDescriptor node = findNode.apply(nodeId).orElse(null);
        if (node == null || status.compareTo(PeerHealth.Status.SUSPECTED) < 0) {
            probedNodeIds.remove(nodeId);
        } else if (status == PeerHealth.Status.DOWN) {
            // When the node returns, it first has to catch up.
            renewSuspicion(nodeId, IDLE_INTERVAL);
        } else {
            long requestNanos = scheduler.getNanoTime();
            Duration interval = isNeeded ? SlowNodePolicy.PROBE_INTERVAL : IDLE_INTERVAL;
            Futures.addCallback(
                    rpc.call(node.address(), new ProbeNode(), health.adjustTolerance(SlowNodePolicy.PROBE_TIMEOUT)),
                    scheduler,
                    _ -> {
                        health.recordResponse(nodeId, requestNanos);
                        scheduleProbe(nodeId, interval);
                    },
                    _ -> renewSuspicion(nodeId, interval));
        }
    }

    private void renewSuspicion(NodeId nodeId, Duration nextProbeDelay) {
        health.suspectNode(nodeId);
        scheduleProbe(nodeId, nextProbeDelay);
    }
}
