package io.cinder.query.routing;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.HedgedAttempts;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.protocol.node.SlowNodePolicy;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.scan.Backlog;
import io.cinder.query.scan.ScanPriority;
import io.cinder.query.scan.ScanRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/// Sends the attempts of a [DistributedScan]: first requests, hedges, retries and shadow scans. [ScanLayout] and
/// [ReplicaRanker] choose their nodes. Event loop.
///
/// Except in a split scan, an answer that no other attempt competes with costs a constant time.
final class ReplicaSelector {
    /// The tablets of a split scan that may be requested but unread. Four nodes produce rows faster than a client
    /// reads.
    static final int MAX_READ_AHEAD_TABLET_COUNT = 4;

    private static final String FIRST_REASON = "first";

    /// Holds the results of the attempts.
    interface Collector {
        ScanAttempt createAttempt(RemoteScan scan, List<ScanTablet> tablets);

        /// Completes when the whole result has arrived, or no more of it may be buffered.
        CompletableFuture<Void> bufferPages(ScanAttempt attempt);

        void finishAttempt(ScanAttempt attempt);

        void releaseAttempt(ScanAttempt attempt);

        void failScan(CinderException error);
    }

    private final ScanRouter router;
    private final Environment environment;
    private final Scheduler scheduler;
    private final RoutingConfig config;
    private final ScanOwner owner;
    private final PlanNode fragment;
    private final long deadlineNanos;
    private final Collector collector;
    private final ReplicaRanker ranker;
    private final HedgeTimer hedges;
    private final HedgedAttempts<ScanAttempt> attempts;
    private final List<RemoteScan> shadowScans = new ArrayList<>();
    private List<ScanTablet> tablets = List.of();
    private int nodeCount;
    private int unacceptedTabletCount;
    private int unreadTabletCount;

    private boolean isNarrow;
    private boolean isReducer;
    private boolean isSplit;

    /// Whether the scan is split, and waits for its turn.
    private boolean isWaiting;

    private boolean isStopped;

    ReplicaSelector(
            ScanRouter router,
            Environment environment,
            RoutingConfig config,
            ScanOwner owner,
            PlanNode fragment,
            Duration timeout,
            Collector collector) {
        this.router = router;
        this.environment = environment;
        this.scheduler = environment.scheduler();
        this.config = config;
        this.owner = owner;
        this.fragment = fragment;
        this.deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
        this.collector = collector;
        this.ranker = new ReplicaRanker(router, environment, config, owner.getPriority());
        this.attempts = new HedgedAttempts<>(scheduler);
        this.hedges = new HedgeTimer(
                scheduler,
                attempts,
                router.getRetryBudget(),
                config.hedgeDelay(),
                this::planHedges,
                assignments -> sendAttempts(assignments, "hedge"));
    }

    void start(List<ScanTarget> plannedTargets, boolean startsSplit) {
        ScanLayout layout = ScanLayout.planLayout(router, plannedTargets, fragment, owner.getPriority());
        tablets = layout.tablets();
        nodeCount = layout.nodeCount();
        isNarrow = layout.isNarrow();
        isReducer = layout.isReducer();
        unacceptedTabletCount = tablets.size();
        unreadTabletCount = tablets.size();
        if (Iterables.any(plannedTargets, this::isViewWithoutLiveReplica)) {
            collector.failScan(new CinderException(
                    ErrorCode.UNREACHABLE,
                    "All replicas that can answer for a tablet of the materialized view are down"));
        } else if (startsSplit) {
            splitScan();
        } else if (hasUnacceptedTablets() && mayStream()) {
            router.getStartGate().enterScan(this, owner.getQueryId(), this::sendFirstAttempts);
        } else {
            sendFirstAttempts();
        }
    }

    /// A paused node fails no request. Each query of its tablet would keep a permit until its timeout.
    private boolean isViewWithoutLiveReplica(ScanTarget target) {
        return target.viewSnapshot() != null
                && Iterables.all(
                        target.nodeIds(), nodeId -> router.getPeerHealth().getStatus(nodeId) == PeerHealth.Status.DOWN);
    }

    /// Returns whether the fragment has no step that reduces its rows, and is not known to be quick.
    private boolean mayStream() {
        ScanPriority priority = owner.getPriority();
        return (priority.expectedNanos() == 0 || priority.isLong())
                && fragment.listSteps().stream()
                        .noneMatch(step -> step instanceof PlanNode.Aggregate
                                || step instanceof PlanNode.Sort
                                || step instanceof PlanNode.Limit);
    }

    private void sendFirstAttempts() {
        // Only the tablets of nodes that are not ready or busy move. The former come last, to see the others' load.
        Map<NodeId, List<ScanTablet>> assignments =
                assignTablets(isNarrow ? tablets : ScanTablet.sortByReadiness(tablets, router::getReadiness));
        hedges.recordStart(assignments.size());
        sendAttempts(assignments, FIRST_REASON);
        Map<NodeId, List<ScanTablet>> movedTablets = new TreeMap<>();
        for (ScanTablet tablet : tablets) {
            if (!isStopped && !isReducer && !tablet.isRemote() && !tablet.hasAttemptOn(tablet.getPreferredNodeId())) {
                movedTablets
                        .computeIfAbsent(tablet.getPreferredNodeId(), _ -> new ArrayList<>())
                        .add(tablet);
            }
        }
        movedTablets.forEach((nodeId, moved) -> router.tryStartShadowScan(
                        createScan(nodeId, moved, /* firstPageBytes= */ 1, /* isRedirectable= */ false),
                        isNarrow,
                        this::isTimely)
                .ifPresent(shadowScans::add));
        // While none of several nodes has answered, the scan is more likely large than stalled.
        scheduleHedge(assignments.size() == 1 ? config.hedgeDelay() : SlowNodePolicy.TOLERATED_BULK_DELAY);
    }

    /// Discards all attempts that are not accepted, and sends no more.
    void stop() {
        isStopped = true;
        discardPendingAttempts();
        attempts.discardAll();
        shadowScans.forEach(RemoteScan::close);
        router.getStartGate().removeScan(this);
        router.getStreamGate().removeScan(this);
    }

    Set<ScanAttempt> getPendingAttempts() {
        return attempts.getPendingKeys();
    }

    /// Returns whether an attempt may have several tablets, or the scan several attempts that it buffers together.
    boolean isCombined() {
        return !isSplit && tablets.size() > 1;
    }

    boolean hasUnacceptedTablets() {
        return unacceptedTabletCount > 0;
    }

    boolean hasUnreadTablets() {
        return unreadTabletCount > 0;
    }

    Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - scheduler.getNanoTime()));
    }

    void recordBacklog(ScanAttempt attempt, Backlog backlog) {
        ranker.recordBacklog(attempt.scan.getNodeId(), backlog);
    }

    boolean isSplit() {
        return isSplit;
    }

    /// Returns whether an attempt may continue beyond its buffer. A scan of one tablet is split without another
    /// request, unless it must wait for its turn.
    boolean tryContinueAsStream() {
        if (!isSplit && tablets.size() == 1 && router.getStreamGate().tryEnterScan(this, owner.getQueryId())) {
            markSplit();
        }
        return isSplit;
    }

    private void markSplit() {
        isSplit = true;
        owner.recordSplit();
        router.getStartGate().removeScan(this);
    }

    /// Requests the tablets that are not accepted again, one by one.
    void splitScan() {
        markSplit();
        discardPendingAttempts();
        attempts.discardAll();
        isWaiting = true;
        router.getStreamGate().enterScan(this, owner.getQueryId(), () -> {
            isWaiting = false;
            sendMissingAttempts();
            scheduleHedge(getHedgeDelay());
        });
    }

    /// Makes `attempt` the result of its tablets, and discards its competitors.
    void acceptAttempt(ScanAttempt attempt) {
        removePending(attempt);
        long startNanos = attempt.scan.getStartNanos();
        router.getPeerHealth().recordResponse(attempt.scan.getNodeId(), startNanos);
        unacceptedTabletCount -= attempt.tablets.size();
        boolean hasCompetitors = false;
        for (ScanTablet tablet : attempt.tablets) {
            tablet.markAccepted(attempt.hasMorePages());
            for (ScanAttempt competitor : tablet.copyPendingAttempts()) {
                hasCompetitors = true;
                discardAttempt(competitor);
                ranker.suspectIfOvertaken(competitor.scan, startNanos);
            }
        }
        if (isTimely(attempt.scan)) {
            router.recordTimelyScan(attempt.scan.getNodeId());
        }
        if (!hasUnacceptedTablets()) {
            router.getStartGate().removeScan(this);
        }
        if (hasCompetitors || isSplit) {
            sendMissingAttempts();
        }
        if (isSplit || isStopped || !hasUnacceptedTablets() || !hedges.detectStragglers()) {
            // The other nodes have about as much work, so they get twice this node's time.
            scheduleHedge(getHedgeDelay().plusNanos(scheduler.getNanoTime() - startNanos));
        }
    }

    /// Records that the reader has all rows of an accepted attempt.
    void markRead(ScanAttempt attempt) {
        unreadTabletCount -= attempt.tablets.size();
        if (unreadTabletCount == 0) {
            router.getStreamGate().removeScan(this);
        } else if (isSplit) {
            sendMissingAttempts();
        }
    }

    /// Withdraws the acceptance of a tablet. The caller then retries or replaces its attempt.
    void revokeAcceptance(ScanTablet tablet) {
        tablet.revokeAcceptance();
        unacceptedTabletCount++;
        scheduleHedge(SlowNodePolicy.TOLERATED_BULK_DELAY);
    }

    /// Requests the tablets of `attempt` again, after a failure that is not that of its node.
    void replaceAttempt(ScanAttempt attempt) {
        discardAttempt(attempt);
        sendMissingAttempts();
    }

    /// Requests the tablets of a declined attempt from other replicas. No work is repeated, so this needs no
    /// budget.
    void redirectAttempt(ScanAttempt attempt) {
        discardAttempt(attempt);
        attempt.tablets.forEach(tablet -> tablet.recordFailure(attempt.scan.getNodeId()));
        sendAttempts(
                assignTablets(attempt.tablets.stream()
                        .filter(ScanTablet::needsAttempt)
                        .toList()),
                "redirect");
    }

    void retryAttempt(ScanAttempt attempt, CinderException error) {
        discardAttempt(attempt);
        attempt.tablets.forEach(tablet -> tablet.recordFailure(attempt.scan.getNodeId()));
        // All nodes share an object store, so each gets one attempt, and loads need not avoid any.
        boolean isStoreFailure = attempt.tablets.stream().anyMatch(ScanTablet::isRemote)
                && (error.getCode() == ErrorCode.SOURCE_UNAVAILABLE || error.getCode() == ErrorCode.CORRUPT_DATA);
        if (isStoreFailure && !attempt.tablets.stream().allMatch(ScanTablet::hasUntriedReplica)) {
            collector.failScan(error);
            return;
        }
        if (ViewFallback.canBaseTableHelp(error)) {
            attempt.tablets.forEach(tablet -> tablet.recordUnavailability(attempt.scan.getNodeId()));
            // No retry brings back the lost deltas of a view, and the query can read its table instead.
            if (attempt.tablets.stream().anyMatch(tablet -> tablet.isUnavailableView(this::getReadinessIfStalled))) {
                collector.failScan(error);
                return;
            }
        }
        // A stream that has sent rows cannot start again, so it waits longer for a replica's memory: until a dead
        // caller would have released it. Its holder may itself be waiting for the memory of this query, so no longer.
        boolean waitsForMemory = isSplit
                && owner.hasReturnedRows()
                && QueryMemoryPool.toFinalError(error).getCode() == ErrorCode.OVERLOADED;
        int maxFailureCount =
                waitsForMemory ? (int) ScanRequest.LEASE_TIME.dividedBy(config.retryDelay()) : config.maxFailureCount();
        if (!error.getCode().isRetryable()
                || getRemainingTime().isZero()
                || attempt.tablets.stream().anyMatch(tablet -> tablet.hasExhaustedRetries(maxFailureCount))) {
            collector.failScan(error);
            return;
        }
        // A node that is full of scans still serves loads, which share the suspicion.
        // One that has no buffer of a view is not slow either.
        if (error.getCode() != ErrorCode.OVERLOADED
                && !isStoreFailure
                && !(error.getCode() == ErrorCode.VERSION_NOT_AVAILABLE
                        && attempt.tablets.getFirst().isView())) {
            router.suspectNode(attempt.scan.getNodeId());
        }
        boolean hasUntriedReplicas = attempt.tablets.stream().allMatch(ScanTablet::hasUntriedReplica);
        scheduler.schedule(
                hasUntriedReplicas ? Duration.ZERO : config.retryDelay(), () -> sendRetries(attempt, error, 0));
    }

    /// Under load, many nodes are suspected, and their answers still cost less than a scan of the table.
    private Readiness getReadinessIfStalled(NodeId nodeId) {
        long maxStartNanos = scheduler.getNanoTime() - SlowNodePolicy.TOLERATED_BULK_DELAY.toNanos();
        return Iterables.any(
                        getPendingAttempts(),
                        attempt -> attempt.scan.getNodeId().equals(nodeId)
                                && attempt.scan.getStartNanos() - maxStartNanos <= 0)
                ? router.getReadiness(nodeId)
                : Readiness.READY;
    }

    /// A large result that keeps arriving is not requested twice.
    void postponeHedges(ScanAttempt attempt, long pageNanos) {
        attempt.tablets.getFirst().copyPendingAttempts().stream()
                .filter(competitor ->
                        !competitor.equals(attempt) && competitor.spool.getSizeBytes() <= attempt.spool.getSizeBytes())
                .forEach(this::discardAttempt);
        scheduleHedge(SlowNodePolicy.TOLERATED_BULK_DELAY.plusNanos(pageNanos));
    }

    private Map<NodeId, List<ScanTablet>> assignTablets(List<ScanTablet> requestedTablets) {
        return ranker.assignTablets(requestedTablets, getPendingAttempts());
    }

    private void sendAttempts(Map<NodeId, List<ScanTablet>> assignments, String reason) {
        int sentCount = 0;
        for (Map.Entry<NodeId, List<ScanTablet>> entry : assignments.entrySet()) {
            for (List<ScanTablet> part : divideTablets(entry.getValue())) {
                if (!isStopped) {
                    sendAttempt(entry.getKey(), part, reason.equals(FIRST_REASON));
                    sentCount++;
                }
            }
        }
        if (sentCount > 0) {
            router.countRequests(reason, sentCount);
        }
    }

    /// Remote tablets get an attempt of their own, which the hedge of a local one does not discard.
    private Collection<List<ScanTablet>> divideTablets(List<ScanTablet> assigned) {
        if (isSplit || !Iterables.any(assigned, ScanTablet::isRemote)) {
            return Lists.partition(assigned, isSplit ? 1 : assigned.size());
        }
        return Multimaps.asMap(Multimaps.index(assigned, ScanTablet::isRemote)).values();
    }

    private void sendAttempt(NodeId nodeId, List<ScanTablet> assigned, boolean isFirst) {
        // Each tablet is declined at most once, so no admitted query fails or waits because of it.
        boolean isRedirectable =
                isFirst && !owner.getPriority().isLong() && Iterables.all(assigned, ScanTablet::hasSeveralReplicas);
        int firstPageBytes = Math.ceilDiv(config.windowBytes(), isSplit ? MAX_READ_AHEAD_TABLET_COUNT : nodeCount);
        ScanAttempt attempt =
                collector.createAttempt(createScan(nodeId, assigned, firstPageBytes, isRedirectable), assigned);
        assigned.forEach(tablet -> tablet.addAttempt(attempt));
        attempts.startAttempt(
                attempt,
                () -> isNarrow
                        ? measureDelay(attempt.scan, collector.bufferPages(attempt))
                        : collector.bufferPages(attempt),
                _ -> collector.finishAttempt(attempt),
                error -> retryAttempt(attempt, error));
    }

    /// An attempt that a hedge has overtaken still reports its delay.
    private CompletableFuture<Void> measureDelay(RemoteScan scan, CompletableFuture<Void> pages) {
        return pages.whenComplete((_, _) -> {
            if (!isSplit) {
                router.recordDelay(scan, scan.getCpuNanos());
            }
        });
    }

    private RemoteScan createScan(
            NodeId nodeId, List<ScanTablet> assigned, int firstPageBytes, boolean isRedirectable) {
        var request = new ScanRequest.Start(
                environment.random().nextLong(),
                router.getClusterEpoch(),
                fragment,
                isReducer ? List.of() : List.copyOf(Lists.transform(assigned, ScanTablet::getVersion)),
                getRemainingTime(),
                firstPageBytes,
                owner.getQueryId(),
                owner.getPriority(),
                isRedirectable);
        return new RemoteScan(router, scheduler, nodeId, request, config.windowBytes());
    }

    /// Returns whether an answer that arrives now is faster than another node's, or too fast to notice.
    private boolean isTimely(RemoteScan scan) {
        return hasUnacceptedTablets()
                || scheduler.getNanoTime() - scan.getStartNanos()
                        <= config.hedgeDelay().toNanos() / 2;
    }

    /// The read-ahead already bounds the requests of a split scan.
    private void sendRetries(ScanAttempt failed, CinderException error, int refusalCount) {
        if (isSplit || isStopped) {
            sendMissingAttempts();
            return;
        }
        Map<NodeId, List<ScanTablet>> assignments = assignTablets(
                failed.tablets.stream().filter(ScanTablet::needsAttempt).toList());
        if (assignments.isEmpty() || router.getRetryBudget().tryTakeTokens(assignments.size(), refusalCount)) {
            sendAttempts(assignments, "retry");
        } else if (error.getCode() == ErrorCode.OVERLOADED && !owner.hasReturnedRows()) {
            // Waiting for a token would keep this query's memory from the others.
            collector.failScan(error);
        } else {
            scheduler.schedule(config.hedgeDelay(), () -> sendRetries(failed, error, refusalCount + 1));
        }
    }

    private void sendMissingAttempts() {
        if (isStopped || isWaiting) {
            return;
        }
        List<ScanTablet> missing =
                tablets.stream().filter(ScanTablet::needsAttempt).toList();
        int requestedCount = unreadTabletCount - missing.size();
        long readAheadCount = router.getStreamGate().getTabletCountPerScan(MAX_READ_AHEAD_TABLET_COUNT);
        int sentCount = isSplit ? Math.clamp(readAheadCount - requestedCount, 0, missing.size()) : missing.size();
        sendAttempts(assignTablets(missing.subList(0, sentCount)), isSplit ? "split" : "retry");
    }

    private Duration getHedgeDelay() {
        return isSplit ? SlowNodePolicy.TOLERATED_BULK_DELAY : config.hedgeDelay();
    }

    private void scheduleHedge(Duration delay) {
        if (isStopped || !hasUnacceptedTablets()) {
            attempts.discardAll();
        } else if (!isReducer) {
            hedges.scheduleHedge(delay);
        }
    }

    private Map<NodeId, List<ScanTablet>> planHedges() {
        return ranker.assignHedges(tablets, getPendingAttempts());
    }

    private void removePending(ScanAttempt attempt) {
        attempt.tablets.forEach(tablet -> tablet.removeAttempt(attempt));
        attempts.discardAttempt(attempt);
    }

    void discardAttempt(ScanAttempt attempt) {
        removePending(attempt);
        collector.releaseAttempt(attempt);
    }

    private void discardPendingAttempts() {
        List.copyOf(getPendingAttempts()).forEach(this::discardAttempt);
    }
}
