package io.cinder.query.routing;

import com.google.common.collect.Maps;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.query.CpuMeter;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.scan.ScanRequest;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/// Starts distributed scans, and tells them which nodes to avoid. Event loop.
public final class ScanRouter {
    private final Environment environment;
    private final int clusterEpoch;
    private final Rpc rpc;
    private final Function<NodeId, Optional<NodeDescriptor>> findNode;
    private final RoutingConfig config;

    private final Counter requestCount;
    private final HedgeBudget hedgeBudget;
    private final SlowStart slowStart = new SlowStart();
    private final PeerHealth peerHealth;
    private final Map<DistributedScan, TableId> tableIdsByScan = new LinkedHashMap<>();

    public ScanRouter(NodeContext node, RoutingConfig config, PrometheusRegistry registry) {
        this.environment = node.environment();
        this.clusterEpoch = node.clusterEpoch();
        this.rpc = node.rpc();
        this.findNode = node.metadata()::findCachedNode;
        this.peerHealth = node.peerHealth();
        this.config = config;

        hedgeBudget = new HedgeBudget(environment.scheduler().getNanoTime());
        requestCount = Counter.builder()
                .name("cinder_query_scan_requests_total")
                .help("Scans sent to nodes, by reason: first, split, hedge, retry or shadow")
                .labelNames("reason")
                .withoutExemplars()
                .register(registry);
    }

    /// Runs `fragment` over `targets`. The caller closes the result.
    ///
    /// @param memory the account of the query, to which requested and received pages are charged
    public DistributedScan startScan(
            PlanNode fragment, List<ScanTarget> targets, Duration timeout, MemoryAccount memory, CpuMeter cpuMeter) {
        var scan = new DistributedScan(this, environment, config, memory.openChild(), cpuMeter, fragment, timeout);
        hedgeBudget.recordScan(environment.scheduler().getNanoTime());
        slowStart.recordScan(environment.scheduler().getNanoTime());
        if (!targets.isEmpty()) {
            tableIdsByScan.put(scan, targets.getFirst().tableId());
        }
        scan.start(targets);
        return scan;
    }

    /// Returns a function that counts how many of the currently open scans of some tables may have temporary files.
    public LongSupplier trackSpoolingScans(Predicate<TableId> isTracked) {
        List<DistributedScan> scans =
                List.copyOf(Maps.filterValues(tableIdsByScan, isTracked::test).keySet());
        return () -> scans.stream().filter(DistributedScan::mayHaveSpooledRows).count();
    }

    public long getMaxBufferedResultBytes() {
        return config.maxBufferedResultBytes();
    }

    void removeScan(DistributedScan scan) {
        tableIdsByScan.remove(scan);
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

    PeerHealth getPeerHealth() {
        return peerHealth;
    }

    Readiness getReadiness(NodeId nodeId) {
        return findNode.apply(nodeId)
                .map(node -> slowStart.updateReadiness(node.incarnation(), peerHealth.isHealthy(nodeId)))
                .orElse(Readiness.UNHEALTHY);
    }

    void suspectNode(NodeId nodeId) {
        peerHealth.suspectNode(nodeId);
        // The suspicion may expire before the next scan.
        findNode.apply(nodeId).ifPresent(node -> slowStart.updateReadiness(node.incarnation(), /* isHealthy= */ false));
    }

    void recordTimelyScan(NodeId nodeId) {
        slowStart.recordTimelyScan(nodeId);
    }

    /// Runs `scan` until its first page if [SlowStart] requests a shadow scan for its node, and then returns it.
    Optional<RemoteScan> tryStartShadowScan(RemoteScan scan, Predicate<RemoteScan> isTimely) {
        NodeId nodeId = scan.getNodeId();
        if (getReadiness(nodeId) != Readiness.WARMING_UP || !slowStart.tryStartShadowScan(nodeId)) {
            return Optional.empty();
        }
        countRequest("shadow");
        Futures.addCallback(
                scan.requestPage().whenComplete((_, _) -> {
                    scan.close();
                    slowStart.endShadowScan(nodeId);
                }),
                environment.scheduler(),
                _ -> {
                    if (isTimely.test(scan)) {
                        recordTimelyScan(nodeId);
                    }
                },
                _ -> {});
        return Optional.of(scan);
    }
}
