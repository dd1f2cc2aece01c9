package io.cinder.query.routing;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.protocol.node.SlowNodePolicy;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.query.CpuMeter;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.scan.RemoteRows;
import io.cinder.query.scan.ScanPriority;
import io.cinder.query.scan.ScanRequest;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/// Starts distributed scans, and tells them which nodes to avoid. Event loop.
public final class ScanRouter {
    /// About 5 MB on 240 nodes. The queries of further users ask for backlogs more often.
    private static final int MAX_TRACKED_USER_COUNT = 256;

    private static final int REDUCER_CANDIDATE_COUNT = 3;

    private final Environment environment;
    private final int clusterEpoch;
    private final Rpc rpc;
    private final Function<NodeId, Optional<NodeDescriptor>> findNode;
    private final RoutingConfig config;

    private final Counter requestCount;
    private final MetadataClient metadata;
    private final StreamGate startGate;
    private final StreamGate streamGate;
    private final RetryBudget retryBudget;
    private final LoadingCache<String, NodeBacklogs> backlogsByUser =
            CacheBuilder.newBuilder().maximumSize(MAX_TRACKED_USER_COUNT).build(CacheLoader.from(NodeBacklogs::new));
    private final Set<NodeId> probedNodeIds = new HashSet<>();
    private final SlowStart slowStart = new SlowStart();
    private final NodeDelays delays = new NodeDelays();
    private final PeerHealth peerHealth;
    private final Map<DistributedScan, TableId> tableIdsByScan = new LinkedHashMap<>();

    /// @param evictUnreadResult runs on the event loop while large results wait for memory
    public ScanRouter(
            NodeContext node,
            RoutingConfig config,
            QueryMemoryPool memoryPool,
            Runnable evictUnreadResult,
            PrometheusRegistry registry) {
        long streamBytes = StreamGate.estimateStreamBytes(config.windowBytes());
        streamGate = new StreamGate(node.environment().scheduler(), memoryPool, streamBytes, evictUnreadResult);
        // A combined scan has a page of each of its nodes, so half as many run.
        startGate = new StreamGate(node.environment().scheduler(), memoryPool, 2 * streamBytes, evictUnreadResult);
        this.environment = node.environment();
        this.clusterEpoch = node.clusterEpoch();
        this.rpc = node.rpc();
        this.findNode = node.metadata()::findCachedNode;
        this.peerHealth = node.peerHealth();
        this.config = config;

        metadata = node.metadata();
        retryBudget = new RetryBudget(environment.scheduler().getNanoTime());
        requestCount = Counter.builder()
                .name("cinder_query_scan_requests_total")
                .help("Scans sent to nodes, by reason: first, split, redirect, hedge, retry or shadow")
                .labelNames("reason")
                .withoutExemplars()
                .register(registry);
    }

    /// Runs `fragment` over `targets`. The caller closes the result.
    ///
    /// @param memory the account of the query, to which requested and received pages are charged
    public DistributedScan startScan(
            PlanNode fragment, List<ScanTarget> targets, Duration timeout, MemoryAccount memory, CpuMeter cpuMeter) {
        return startScan(fragment, targets, timeout, memory, new ScanOwner(ScanPriority.DEFAULT, cpuMeter));
    }

    /// Like the other overload, with the priority of a user's query.
    public DistributedScan startScan(
            PlanNode fragment, List<ScanTarget> targets, Duration timeout, MemoryAccount memory, ScanOwner owner) {
        var scan = new DistributedScan(this, environment, config, memory.openChild(), owner, fragment, timeout);
        slowStart.recordScan(environment.scheduler().getNanoTime());
        if (!targets.isEmpty()) {
            tableIdsByScan.put(scan, targets.getFirst().tableId());
        }
        scan.start(targets);
        return scan;
    }

    /// Starts the scans of a reducer. They go tablet by tablet, because all reducers read the same nodes at once.
    public RemoteRows startExchange(
            PlanNode.Exchange exchange, ScanRequest.Start request, MemoryAccount memory, CpuMeter cpuMeter) {
        ScanPriority priority = request.getPriority();
        var owner = new ScanOwner(
                new ScanPriority(
                        priority.user(),
                        Math.max(priority.expectedNanos(), ScanPriority.MAX_SHORT_NANOS + 1),
                        priority.startEpochMicros()),
                cpuMeter);
        MemoryAccount ownMemory = memory.openChild();
        var scan = new DistributedScan(
                this, environment, config, ownMemory.openChild(), owner, exchange.fragment(), request.timeout());
        tableIdsByScan.put(scan, exchange.targets().getFirst().tableId());
        scan.startSplit(exchange.targets());
        return new ExchangeRows(exchange, scan, memory, ownMemory);
    }

    /// Any thread may call this.
    public List<NodeId> listHealthyNodes() {
        return metadata.getCachedNodes().stream()
                .map(NodeDescriptor::getId)
                .filter(peerHealth::isHealthy)
                .toList();
    }

    /// Returns a node for one of the concurrent reducers of a query, and others that can replace it. Any thread may
    /// call this.
    public ScanTarget chooseReducer(TableId tableId, ScanOwner owner, int slotIndex) {
        List<NodeId> nodeIds = metadata.getCachedNodes().stream()
                .map(NodeDescriptor::getId)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(nodeIds, new SplittableRandom(owner.getQueryId()));
        Set<NodeId> healthyIds = Set.copyOf(listHealthyNodes());
        nodeIds.sort(Comparator.comparing(nodeId -> !healthyIds.contains(nodeId)));
        Collections.rotate(nodeIds.subList(0, Math.min(healthyIds.size(), nodeIds.size())), -slotIndex);
        return ScanTarget.ofReducer(
                tableId, List.copyOf(nodeIds.subList(0, Math.min(REDUCER_CANDIDATE_COUNT, nodeIds.size()))));
    }

    /// Gives a target whose rows are all remote to other nodes, if none of its replicas is healthy. The replicas
    /// otherwise read it, so that three caches at most hold its rows.
    ScanTarget replaceUnhealthyNodes(ScanTarget target) {
        if (!target.isEntirelyRemote() || target.nodeIds().stream().anyMatch(peerHealth::isHealthy)) {
            return target;
        }
        List<NodeId> nodeIds = new ArrayList<>(listHealthyNodes());
        Collections.shuffle(nodeIds, new SplittableRandom(target.tabletId().value()));
        return nodeIds.isEmpty()
                ? target
                : target.withNodeIds(
                        nodeIds.stream().limit(target.nodeIds().size()).toList());
    }

    /// Returns whether a node whose scan may be waiting for an object store is unhealthy, and otherwise probes it.
    boolean checkStalled(NodeId nodeId) {
        if (peerHealth.isHealthy(nodeId) && probedNodeIds.add(nodeId)) {
            Futures.addCallback(
                    callNode(nodeId, new ScanRequest.GetBacklog(""), SlowNodePolicy.TOLERATED_BULK_DELAY)
                            .whenComplete((_, _) -> probedNodeIds.remove(nodeId)),
                    environment.scheduler(),
                    _ -> {},
                    _ -> suspectNode(nodeId));
        }
        return !peerHealth.isHealthy(nodeId);
    }

    /// Returns a function that counts how many of the currently open scans of some tables may have temporary files.
    public LongSupplier trackSpoolingScans(Predicate<TableId> isTracked) {
        List<DistributedScan> scans =
                List.copyOf(Maps.filterValues(tableIdsByScan, isTracked::test).keySet());
        return () -> scans.stream().filter(DistributedScan::mayHaveSpooledRows).count();
    }

    /// Returns the loop of this router and its scans. Any thread may call this.
    public Scheduler getScheduler() {
        return environment.scheduler();
    }

    public long getMaxBufferedResultBytes() {
        return config.maxBufferedResultBytes();
    }

    void removeScan(DistributedScan scan) {
        tableIdsByScan.remove(scan);
    }

    <R> CompletableFuture<R> callNode(NodeId nodeId, Request<R> request, Duration timeout) {
        return findNode.apply(nodeId)
                .map(node -> rpc.call(node.address(), getTrafficClass(), request, timeout))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new CinderException(ErrorCode.UNREACHABLE, "Unknown nodeId=" + nodeId)));
    }

    void sendMessage(NodeId nodeId, ScanRequest message) {
        findNode.apply(nodeId).ifPresent(node -> rpc.send(node.address(), getTrafficClass(), message));
    }

    int getClusterEpoch() {
        return clusterEpoch;
    }

    /// Returns the gate for scans that may turn out to be large, which they leave when that is known. A burst of
    /// them would take the memory of the running streams.
    StreamGate getStartGate() {
        return startGate;
    }

    /// Returns the gate for split scans.
    StreamGate getStreamGate() {
        return streamGate;
    }

    NodeDelays getDelays() {
        return delays;
    }

    RetryBudget getRetryBudget() {
        return retryBudget;
    }

    /// Any thread may call this.
    NodeBacklogs getBacklogs(String user) {
        return backlogsByUser.getUnchecked(user);
    }

    /// Any thread may call this.
    boolean hasAdmissionFeature() {
        return Feature.QUERY_ADMISSION.isEnabled(metadata.getCachedCatalog().featureLevel());
    }

    private TrafficClass getTrafficClass() {
        return hasAdmissionFeature() ? TrafficClass.QUERY : TrafficClass.DATA;
    }

    void countRequests(String reason, int count) {
        requestCount.labelValues(reason).inc(count);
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

    void recordDelay(RemoteScan scan, long cpuNanos) {
        long nowNanos = environment.scheduler().getNanoTime();
        delays.recordDelay(scan.getNodeId(), nowNanos - scan.getStartNanos() - cpuNanos, nowNanos);
    }

    /// Runs `scan` until its first page if [SlowStart] requests a shadow scan for its node, and then returns it.
    ///
    /// @param isNarrow whether its delay counts, so that a slow node does not keep its whole load as shadow scans
    Optional<RemoteScan> tryStartShadowScan(RemoteScan scan, boolean isNarrow, Predicate<RemoteScan> isTimely) {
        NodeId nodeId = scan.getNodeId();
        if (getReadiness(nodeId) != Readiness.WARMING_UP || !slowStart.tryStartShadowScan(nodeId)) {
            return Optional.empty();
        }
        countRequests("shadow", 1);
        Futures.addCallback(
                scan.requestPage().whenComplete((page, _) -> {
                    if (isNarrow) {
                        recordDelay(scan, page == null ? 0 : page.cpuNanos());
                    }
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
