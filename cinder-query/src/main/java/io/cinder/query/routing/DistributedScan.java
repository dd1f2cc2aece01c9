package io.cinder.query.routing;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.scan.ScanRequest;
import io.cinder.query.scan.ScanRequest.Page;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Collects a fragment's result from the replicas of some tablets. Event loop.
///
/// An *attempt* asks one node for several tablets, and its result cannot be split by tablet. The first attempt to
/// answer is accepted, and every other attempt that shares a tablet with it is discarded, so each tablet contributes
/// exactly once. An accepted attempt cannot be replaced: if a later page fails, the scan fails with a retryable error.
public final class DistributedScan {
    /// While no node has answered, the scan is more likely large than stalled, so hedging waits this much longer.
    private static final int SILENT_HEDGE_FACTOR = 25;

    private static final class Tablet {
        final ScanTarget target;
        final List<NodeId> failedNodeIds = new ArrayList<>();
        final List<Attempt> pendingAttempts = new ArrayList<>();
        boolean isAccepted;

        Tablet(ScanTarget target) {
            this.target = target;
        }
    }

    private record Attempt(long scanId, NodeId nodeId, long startNanos, List<Tablet> tablets) {}

    private record ReceivedPage(Attempt attempt, Page page) {}

    private final ScanRouter router;
    private final Environment environment;
    private final Scheduler scheduler;
    private final RoutingConfig config;
    private final PlanNode fragment;
    private final long deadlineNanos;
    private final List<Attempt> pendingAttempts = new ArrayList<>();
    private final List<Attempt> acceptedAttempts = new ArrayList<>();
    private final Queue<ReceivedPage> pages = new ArrayDeque<>();
    private List<Tablet> tablets = List.of();
    private int unreadTabletCount;
    private Cancellable hedgeTimer = () -> {};
    private @Nullable CompletableFuture<Optional<List<ByteBuffer>>> reader;
    private @Nullable CinderException failure;

    DistributedScan(
            ScanRouter router, Environment environment, RoutingConfig config, PlanNode fragment, Duration timeout) {
        this.router = router;
        this.environment = environment;
        this.scheduler = environment.scheduler();
        this.config = config;
        this.fragment = fragment;
        this.deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
    }

    /// Returns the next batches in the form of [BatchCodec], or nothing at the end. One read at a time.
    public CompletableFuture<Optional<List<ByteBuffer>>> readPage() {
        var result = new CompletableFuture<Optional<List<ByteBuffer>>>();
        reader = result;
        completeRead();
        return result;
    }

    public void close() {
        if (unreadTabletCount > 0) {
            failScan(new CinderException(ErrorCode.QUERY_CANCELLED, "The scan is closed"));
        }
    }

    void start(List<ScanTarget> targets) {
        tablets = targets.stream().map(Tablet::new).toList();
        unreadTabletCount = tablets.size();
        int nodeCount = sendAttempts(_ -> true, "first");
        scheduleHedge(config.hedgeDelay().multipliedBy(nodeCount == 1 ? 1 : SILENT_HEDGE_FACTOR));
    }

    private int sendAttempts(Predicate<Tablet> needsAttempt, String reason) {
        Map<NodeId, List<Tablet>> assignments = new TreeMap<>();
        for (Tablet tablet : tablets) {
            if (failure == null && !tablet.isAccepted && needsAttempt.test(tablet)) {
                chooseNode(tablet, assignments)
                        .ifPresent(nodeId -> assignments
                                .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                                .add(tablet));
            }
        }
        assignments.forEach((nodeId, assigned) -> {
            router.countRequest(reason);
            sendAttempt(new Attempt(environment.random().nextLong(), nodeId, scheduler.getNanoTime(), assigned));
        });
        return assignments.size();
    }

    /// Ties go to the lowest replica number, so that a repeated query finds its chunks cached.
    private Optional<NodeId> chooseNode(Tablet tablet, Map<NodeId, List<Tablet>> assignments) {
        return tablet.target.nodeIds().stream()
                .filter(nodeId -> tablet.pendingAttempts.stream()
                        .noneMatch(attempt -> attempt.nodeId().equals(nodeId)))
                .min(Comparator.<NodeId>comparingInt(nodeId -> Collections.frequency(tablet.failedNodeIds, nodeId))
                        .thenComparing(router::isAvoided)
                        .thenComparingInt(nodeId ->
                                assignments.getOrDefault(nodeId, List.of()).size()));
    }

    private void sendAttempt(Attempt attempt) {
        pendingAttempts.add(attempt);
        attempt.tablets().forEach(tablet -> tablet.pendingAttempts.add(attempt));
        List<ScanRequest.TabletVersion> versions = attempt.tablets().stream()
                .map(tablet -> new ScanRequest.TabletVersion(tablet.target.tabletId(), tablet.target.version()))
                .toList();
        var request = new ScanRequest.Start(attempt.scanId(), fragment, versions, getRemainingTime());
        Futures.addCallback(
                router.requestPage(attempt.nodeId(), request, request.timeout()),
                scheduler,
                page -> acceptAttempt(attempt, page),
                error -> retryAttempt(attempt, error));
    }

    private void acceptAttempt(Attempt attempt, Page page) {
        if (!removePending(attempt)) {
            return;
        }
        acceptedAttempts.add(attempt);
        for (Tablet tablet : attempt.tablets()) {
            checkState(!tablet.isAccepted, "tabletId=%s was accepted twice", tablet.target.tabletId());
            tablet.isAccepted = true;
            for (Attempt competitor : List.copyOf(tablet.pendingAttempts)) {
                discardAttempt(competitor);
                if (competitor.startNanos() - attempt.startNanos() < 0) {
                    router.avoidNode(competitor.nodeId());
                }
            }
        }
        sendMissingAttempts();
        // The other nodes have about as much work, so they get twice this node's time.
        scheduleHedge(config.hedgeDelay().plusNanos(scheduler.getNanoTime() - attempt.startNanos()));
        addPage(attempt, page);
    }

    private void retryAttempt(Attempt attempt, CinderException error) {
        if (!pendingAttempts.contains(attempt)) {
            return;
        }
        discardAttempt(attempt);
        attempt.tablets().forEach(tablet -> tablet.failedNodeIds.add(attempt.nodeId()));
        if (!error.getCode().isRetryable()
                || getRemainingTime().isZero()
                || attempt.tablets().stream()
                        .anyMatch(tablet -> tablet.pendingAttempts.isEmpty()
                                && tablet.failedNodeIds.size() >= config.maxFailureCount())) {
            failScan(error);
            return;
        }
        router.avoidNode(attempt.nodeId());
        boolean hasUntriedReplicas = attempt.tablets().stream()
                .noneMatch(tablet -> tablet.failedNodeIds.containsAll(tablet.target.nodeIds()));
        scheduler.schedule(hasUntriedReplicas ? Duration.ZERO : config.retryDelay(), this::sendMissingAttempts);
    }

    private void sendMissingAttempts() {
        sendAttempts(tablet -> tablet.pendingAttempts.isEmpty(), "retry");
    }

    private void scheduleHedge(Duration delay) {
        hedgeTimer.cancel();
        if (failure == null && tablets.stream().anyMatch(tablet -> !tablet.isAccepted)) {
            hedgeTimer = scheduler.schedule(delay, () -> {
                sendAttempts(_ -> true, "hedge");
                scheduleHedge(delay.multipliedBy(2));
            });
        }
    }

    private boolean removePending(Attempt attempt) {
        attempt.tablets().forEach(tablet -> tablet.pendingAttempts.remove(attempt));
        return pendingAttempts.remove(attempt);
    }

    private void discardAttempt(Attempt attempt) {
        removePending(attempt);
        router.closeScan(attempt.nodeId(), attempt.scanId());
    }

    private void addPage(Attempt attempt, Page page) {
        pages.add(new ReceivedPage(attempt, page));
        completeRead();
    }

    private void completeRead() {
        var result = reader;
        if (result == null || (failure == null && pages.isEmpty() && unreadTabletCount > 0)) {
            return;
        }
        reader = null;
        if (failure != null) {
            result.completeExceptionally(failure);
        } else {
            result.complete(Optional.ofNullable(pages.poll()).map(this::consumePage));
        }
    }

    /// The next page is requested only now, so at most one per attempt is buffered.
    private List<ByteBuffer> consumePage(ReceivedPage received) {
        Attempt attempt = received.attempt();
        Page page = received.page();
        if (page.last()) {
            acceptedAttempts.remove(attempt);
            unreadTabletCount -= attempt.tablets().size();
        } else {
            var request = new ScanRequest.Continue(attempt.scanId(), page.executionId(), page.pageIndex() + 1);
            Futures.addCallback(
                    router.requestPage(attempt.nodeId(), request, getRemainingTime()),
                    scheduler,
                    next -> addPage(attempt, next),
                    this::failScan);
        }
        return page.batches();
    }

    private void failScan(CinderException error) {
        if (failure == null) {
            failure = error;
            hedgeTimer.cancel();
            Stream.concat(pendingAttempts.stream(), acceptedAttempts.stream())
                    .toList()
                    .forEach(this::discardAttempt);
            completeRead();
        }
    }

    private Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - scheduler.getNanoTime()));
    }
}
