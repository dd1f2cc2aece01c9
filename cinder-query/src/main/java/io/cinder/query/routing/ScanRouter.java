package io.cinder.query.routing;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.scan.ScanRequest;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Starts distributed scans, and remembers which nodes were recently slow. Event loop.
public final class ScanRouter {
    private final Environment environment;
    private final int clusterEpoch;
    private final Rpc rpc;
    private final Function<NodeId, Optional<NodeDescriptor>> findNode;
    private final RoutingConfig config;

    private final Counter requestCount;
    private final HedgeBudget hedgeBudget;
    private final SlowStart slowStart = new SlowStart();
    private final Map<NodeId, Long> avoidedUntilNanos = new HashMap<>();

    /// @param findNode such as [MetadataClient#findCachedNode]
    public ScanRouter(
            Environment environment,
            int clusterEpoch,
            Rpc rpc,
            Function<NodeId, Optional<NodeDescriptor>> findNode,
            RoutingConfig config,
            PrometheusRegistry registry) {
        this.environment = environment;
        this.clusterEpoch = clusterEpoch;
        this.rpc = rpc;
        this.findNode = findNode;
        this.config = config;

        hedgeBudget = new HedgeBudget(environment.scheduler().getNanoTime());
        requestCount = Counter.builder()
                .name("cinder_query_scan_requests_total")
                .help("Scans sent to nodes, by reason: first, split, hedge or retry")
                .labelNames("reason")
                .withoutExemplars()
                .register(registry);
    }

    /// Runs `fragment` over `targets`. The caller reads the result to its end or closes it.
    ///
    /// @param memory the account of the query, to which requested and received pages are charged
    public DistributedScan startScan(
            PlanNode fragment, List<ScanTarget> targets, Duration timeout, MemoryAccount memory) {
        var scan = new DistributedScan(this, environment, config, memory.openChild(), fragment, timeout);
        hedgeBudget.recordScan(environment.scheduler().getNanoTime());
        slowStart.recordScan(environment.scheduler().getNanoTime());
        scan.start(targets);
        return scan;
    }

    CompletableFuture<ScanRequest.Page> requestPage(
            NodeId nodeId, Request<ScanRequest.Page> request, Duration timeout) {
        return findNode.apply(nodeId)
                .map(node -> rpc.call(node.address(), request, timeout))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new CinderException(ErrorCode.UNREACHABLE, "Unknown nodeId=" + nodeId)));
    }

    void sendMessage(NodeId nodeId, ScanRequest message) {
        findNode.apply(nodeId).ifPresent(node -> rpc.send(node.address(), message));
    }

    int getClusterEpoch() {
        return clusterEpoch;
    }

    HedgeBudget getHedgeBudget() {
        return hedgeBudget;
    }

    void countRequest(String reason) {
        requestCount.labelValues(reason).inc();
    }

    void avoidNode(NodeId nodeId) {
        avoidedUntilNanos.put(
                nodeId,
                environment.scheduler().getNanoTime() + config.avoidanceTime().toNanos());
    }

    boolean isAvoided(NodeId nodeId) {
        Long untilNanos = avoidedUntilNanos.get(nodeId);
        return (untilNanos != null && untilNanos - environment.scheduler().getNanoTime() > 0)
                || !isAlive(nodeId)
                || findNode.apply(nodeId)
                        .filter(node -> slowStart.isSkipped(node.incarnation()))
                        .isPresent();
    }

    boolean isAlive(NodeId nodeId) {
        return findNode.apply(nodeId)
                .filter(node -> node.state() == NodeState.ALIVE)
                .isPresent();
    }
}
