package io.cinder.query.routing;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.HedgedAttempts;
import io.cinder.core.runtime.Scheduler;
import io.cinder.query.CpuMeter;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.StepStatistics;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.scan.ScanRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Collects a fragment's result from the replicas of some tablets. Event loop.
///
/// The first [ScanAttempt] whose whole result has arrived is accepted, and every other attempt that shares a tablet
/// with it is discarded. The reader sees only accepted attempts, so each tablet contributes exactly once, whenever a
/// node fails.
///
/// Memory for a page is reserved before it is requested, and the request states that size.
///
/// To bound memory, a scan with a large result is *split*: each attempt then has one tablet, and few run ahead of the
/// reader. If even one tablet's result is too large to buffer, it goes to a [ResultSpool]. Without another
/// replica, or if the disk cannot take it, it is accepted early and streamed. If that node or the spool then
/// fails, the scan fails with a retryable error, unless its reader can skip repeated rows: see [#allowRepetition].
public final class DistributedScan {
    /// The tablets of a split scan that may be requested but unread. Four nodes produce rows faster than a client
    /// reads.
    private static final int MAX_READ_AHEAD_TABLET_COUNT = 4;

    /// While no node has answered, the scan is more likely large than stalled, so hedging waits this much longer.
    private static final int SILENT_HEDGE_FACTOR = 25;

    private static final int REFUSALS_PER_DELAY = 4;

    /// Consecutive batches of one attempt.
    ///
    /// @param repeatableTabletId if not null, a part with another `scanId` can start the rows of this tablet again
    /// @param encoded in the form of [io.cinder.core.batch.BatchCodec]
    /// @param isLast whether the attempt ends with this part
    public record Part(@Nullable TabletId repeatableTabletId, long scanId, List<ByteBuffer> encoded, boolean isLast) {}

    /// @param statistics those of the scans that end with these batches
    public record Batches(List<Part> parts, List<StepStatistics> statistics, boolean isLast) {}

    private final ScanRouter router;
    private final Environment environment;
    private final Scheduler scheduler;
    private final RoutingConfig config;
    private final MemoryAccount memory;
    private final CpuMeter cpuMeter;
    private final PlanNode fragment;
    private final long deadlineNanos;
    private final HedgedAttempts<ScanAttempt> attempts;
    private final List<RemoteScan> shadowScans = new ArrayList<>();
    private final List<ScanAttempt> acceptedAttempts = new ArrayList<>();
    private final Queue<ScanAttempt> readableAttempts = new ArrayDeque<>();
    private List<ScanTablet> tablets = List.of();
    private int nodeCount;
    private int unreadTabletCount;
    /// The size of the batches that the reader holds until its next read.
    private long readerBytes;

    private boolean isSplit;
    private boolean hasSpoolFailed;
    private boolean allowsRepetition;
    private long maxSpooledBytes = Long.MAX_VALUE;
    private Cancellable deadlineTimer = () -> {};

    private @Nullable CompletableFuture<Batches> reader;
    private @Nullable CinderException failure;

    DistributedScan(
            ScanRouter router,
            Environment environment,
            RoutingConfig config,
            MemoryAccount memory,
            CpuMeter cpuMeter,
            PlanNode fragment,
            Duration timeout) {
        this.router = router;
        this.environment = environment;
        this.scheduler = environment.scheduler();
        this.attempts = new HedgedAttempts<>(scheduler);
        this.config = config;
        this.memory = memory;
        this.cpuMeter = cpuMeter;
        this.fragment = fragment;
        this.deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
    }

    /// Returns all accepted batches that were not yet read, as soon as there are any. One read at a time.
    public CompletableFuture<Batches> readBatches() {
        var result = new CompletableFuture<Batches>();
        reader = result;
        readerBytes = 0;
        updateMemoryUsage();
        completeRead();
        return result;
    }

    /// Lets another attempt return all rows of a tablet whose result was interrupted. Call it before the first read.
    public void allowRepetition() {
        allowsRepetition = true;
    }

    /// Streams the rest of a tablet once its spool exceeds `sizeBytes`. Call it before the first read.
    public void setMaxSpooledBytes(long sizeBytes) {
        maxSpooledBytes = sizeBytes;
    }

    public void close() {
        router.removeScan(this);
        deadlineTimer.cancel();
        if (unreadTabletCount > 0) {
            failScan(new CinderException(ErrorCode.QUERY_CANCELLED, "The scan is closed"));
        }
        memory.close();
    }

    /// Returns whether rows that were already requested are in a [ResultSpool], or can still go to one.
    boolean mayHaveSpooledRows() {
        return streamAttempts()
                .anyMatch(attempt -> isPending(attempt) || attempt.spool().getSizeBytes() > 0);
    }

    void start(List<ScanTarget> targets) {
        nodeCount = (int) targets.stream()
                .flatMap(target -> target.nodeIds().stream())
                .distinct()
                .count();
        tablets = Streams.zip(targets.stream(), ScanAssigner.assignNodes(targets, nodeCount).stream(), ScanTablet::new)
                .toList();
        unreadTabletCount = tablets.size();
        // Only the tablets of nodes that are not ready move. They come last, to see the other nodes' load.
        sendAttempts(ScanTablet.sortByReadiness(tablets, router::getReadiness), "first");
        tablets.stream()
                .filter(tablet -> failure == null && !tablet.hasAttemptOn(tablet.getPreferredNodeId()))
                .collect(Collectors.groupingBy(ScanTablet::getPreferredNodeId, TreeMap::new, Collectors.toList()))
                .forEach((nodeId, moved) -> router.tryStartShadowScan(
                                createScan(nodeId, moved, /* firstPageBytes= */ 1), this::isTimely)
                        .ifPresent(shadowScans::add));
        scheduleHedge(
                config.hedgeDelay().multipliedBy(attempts.getPendingKeys().size() == 1 ? 1 : SILENT_HEDGE_FACTOR));
    }

    private void sendAttempts(List<ScanTablet> requestedTablets, String reason) {
        Multiset<NodeId> busyNodeIds = HashMultiset.create();
        attempts.getPendingKeys()
                .forEach(attempt -> busyNodeIds.add(
                        attempt.scan().getNodeId(), attempt.tablets().size()));
        Map<NodeId, List<ScanTablet>> assignments = new TreeMap<>();
        for (ScanTablet tablet : requestedTablets) {
            tablet.chooseNode(router::getReadiness, busyNodeIds).ifPresent(nodeId -> {
                busyNodeIds.add(nodeId);
                assignments.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(tablet);
            });
        }
        assignments.forEach((nodeId, assigned) -> Lists.partition(assigned, isSplit ? 1 : assigned.size())
                .forEach(part -> sendAttempt(nodeId, part, reason)));
    }

    private void sendAttempt(NodeId nodeId, List<ScanTablet> assigned, String reason) {
        if (failure != null) {
            return;
        }
        int firstPageBytes = Math.ceilDiv(config.windowBytes(), isSplit ? MAX_READ_AHEAD_TABLET_COUNT : nodeCount);
        RemoteScan scan = createScan(nodeId, assigned, firstPageBytes);
        var attempt =
                new ScanAttempt(scan, assigned, new ResultSpool(environment, scan.getScanId(), config.windowBytes()));
        assigned.forEach(tablet -> tablet.addAttempt(attempt));
        router.countRequest(reason);
        attempts.startAttempt(
                attempt,
                () -> bufferPages(attempt),
                _ -> finishAttempt(attempt),
                error -> retryAttempt(attempt, error));
    }

    private RemoteScan createScan(NodeId nodeId, List<ScanTablet> assigned, int firstPageBytes) {
        var request = new ScanRequest.Start(
                environment.random().nextLong(),
                router.getClusterEpoch(),
                fragment,
                assigned.stream().map(ScanTablet::getVersion).toList(),
                getRemainingTime(),
                firstPageBytes,
                cpuMeter.getQueryId());
        return new RemoteScan(router, scheduler, nodeId, request, config.windowBytes());
    }

    /// Returns whether an answer that arrives now is faster than another node's, or too fast to notice.
    private boolean isTimely(RemoteScan scan) {
        return tablets.stream().anyMatch(tablet -> !tablet.isAccepted())
                || scheduler.getNanoTime() - scan.getStartNanos()
                        <= config.hedgeDelay().toNanos() / 2;
    }

    /// Completes when the whole result has arrived, or no more of it may be buffered.
    private CompletableFuture<Void> bufferPages(ScanAttempt attempt) {
        var result = new CompletableFuture<Void>();
        bufferNextPage(attempt, result);
        return result;
    }

    /// Composed futures would form a chain with the length of the result.
    private void bufferNextPage(ScanAttempt attempt, CompletableFuture<Void> result) {
        long requestNanos = scheduler.getNanoTime();
        Futures.addCallback(
                fetchPage(attempt),
                scheduler,
                _ -> {
                    if (attempt.scan().isComplete() || !isPending(attempt)) {
                        result.complete(null);
                    } else if (!attempt.spool().hasBatches() && fitsBuffer(attempt)) {
                        bufferNextPage(attempt, result);
                    } else if (attempt.spool().hasBatches() || canSpool(attempt)) {
                        postponeHedges(attempt, scheduler.getNanoTime() - requestNanos);
                        spoolBatches(attempt, () -> {
                            if (attempt.spool().getSizeBytes() > maxSpooledBytes) {
                                result.complete(null);
                            } else {
                                bufferNextPage(attempt, result);
                            }
                        });
                    } else {
                        result.complete(null);
                    }
                },
                result::completeExceptionally);
    }

    private boolean isPending(ScanAttempt attempt) {
        return attempts.getPendingKeys().contains(attempt);
    }

    private boolean canSpool(ScanAttempt attempt) {
        return !isCombined() && !hasSpoolFailed && attempt.tablets().getFirst().hasSeveralReplicas();
    }

    private void spoolBatches(ScanAttempt attempt, Runnable onWritten) {
        // A purge waits for the file, and a reader that is blocked by its client does not notice the deadline.
        deadlineTimer.cancel();
        deadlineTimer = scheduler.schedule(
                getRemainingTime(),
                () -> failScan(new CinderException(ErrorCode.TIMEOUT, "The query exceeded its timeout")));
        Futures.addCallback(
                attempt.spool().appendBatches(attempt.scan().takeBatches()),
                scheduler,
                _ -> {
                    if (isPending(attempt)) {
                        onWritten.run();
                    }
                },
                _ -> {
                    hasSpoolFailed = true;
                    if (isPending(attempt)) {
                        discardAttempt(attempt);
                        sendMissingAttempts();
                    }
                });
    }

    /// A large result that keeps arriving is not requested twice.
    private void postponeHedges(ScanAttempt attempt, long pageNanos) {
        attempt.tablets().getFirst().copyPendingAttempts().stream()
                .filter(competitor -> !competitor.equals(attempt)
                        && competitor.spool().getSizeBytes() <= attempt.spool().getSizeBytes())
                .forEach(this::discardAttempt);
        scheduleHedge(config.hedgeDelay().multipliedBy(SILENT_HEDGE_FACTOR).plusNanos(pageNanos));
    }

    private CompletableFuture<Void> fetchPage(ScanAttempt attempt) {
        updateMemoryUsage();
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        return attempt.scan().requestPage().thenAccept(page -> {
            attempt.scan().addPage(page);
            cpuMeter.addNanos(page.cpuNanos());
            updateMemoryUsage();
        });
    }

    private boolean fitsBuffer(ScanAttempt attempt) {
        return isCombined()
                ? streamAttempts()
                                .mapToLong(other -> other.scan().getBufferedBytes())
                                .sum()
                        <= config.maxCombinedResultBytes()
                : attempt.scan().getBufferedBytes() <= config.maxBufferedResultBytes();
    }

    private boolean isCombined() {
        return !isSplit && tablets.size() > 1;
    }

    private void finishAttempt(ScanAttempt attempt) {
        if (!attempt.scan().isComplete() && isCombined()) {
            discardAttempt(attempt);
            splitScan();
        } else {
            acceptAttempt(attempt);
        }
        completeRead();
    }

    private void splitScan() {
        isSplit = true;
        List.copyOf(attempts.getPendingKeys()).forEach(this::discardAttempt);
        sendMissingAttempts();
        scheduleHedge(getHedgeDelay());
    }

    private void acceptAttempt(ScanAttempt attempt) {
        removePending(attempt);
        acceptedAttempts.add(attempt);
        readableAttempts.add(attempt);
        long startNanos = attempt.scan().getStartNanos();
        router.getPeerHealth().recordResponse(attempt.scan().getNodeId(), startNanos);
        for (ScanTablet tablet : attempt.tablets()) {
            tablet.markAccepted(hasMorePages(attempt));
            for (ScanAttempt competitor : tablet.copyPendingAttempts()) {
                discardAttempt(competitor);
                if (competitor.scan().getStartNanos() - startNanos < 0) {
                    router.suspectNode(competitor.scan().getNodeId());
                }
            }
        }
        if (isTimely(attempt.scan())) {
            router.recordTimelyScan(attempt.scan().getNodeId());
        }
        sendMissingAttempts();
        // The other nodes have about as much work, so they get twice this node's time.
        scheduleHedge(getHedgeDelay().plusNanos(scheduler.getNanoTime() - startNanos));
    }

    private void retryAttempt(ScanAttempt attempt, CinderException error) {

        discardAttempt(attempt);
        attempt.tablets().forEach(tablet -> tablet.recordFailure(attempt.scan().getNodeId()));
        if (!error.getCode().isRetryable()
                || getRemainingTime().isZero()
                || attempt.tablets().stream()
                        .anyMatch(tablet -> tablet.hasExhaustedRetries(config.maxFailureCount()))) {
            failScan(error);
            return;
        }
        router.suspectNode(attempt.scan().getNodeId());
        boolean hasUntriedReplicas = attempt.tablets().stream().allMatch(ScanTablet::hasUntriedReplica);
        scheduler.schedule(hasUntriedReplicas ? Duration.ZERO : config.retryDelay(), this::sendMissingAttempts);
    }

    private void sendMissingAttempts() {
        List<ScanTablet> missing =
                tablets.stream().filter(ScanTablet::needsAttempt).toList();
        if (isSplit) {
            int requestedCount = unreadTabletCount - missing.size();
            sendAttempts(
                    missing.subList(
                            0, Math.clamp(MAX_READ_AHEAD_TABLET_COUNT - (long) requestedCount, 0, missing.size())),
                    "split");
        } else {
            sendAttempts(missing, "retry");
        }
    }

    /// A hedge of a large result is expensive, and its reader does not notice a second.
    private Duration getHedgeDelay() {
        return config.hedgeDelay().multipliedBy(isSplit ? SILENT_HEDGE_FACTOR : 1);
    }

    private void scheduleHedge(Duration delay) {
        if (failure == null && tablets.stream().anyMatch(tablet -> !tablet.isAccepted())) {
            attempts.scheduleHedge(delay, () -> sendHedges(delay, 0));
        } else {
            attempts.discardAll();
        }
    }

    private void sendHedges(Duration delay, int refusalCount) {
        List<ScanTablet> hedgeable =
                tablets.stream().filter(ScanTablet::canHedge).toList();
        if (hedgeable.isEmpty() || router.getHedgeBudget().tryTakeToken(refusalCount)) {
            sendAttempts(hedgeable, "hedge");
            scheduleHedge(attempts.getPendingKeys().isEmpty() ? delay : delay.multipliedBy(2));
        } else {
            // Under overload every delay is long. A fixed interval would then exempt every scan from the budget.
            Duration interval = Comparators.max(config.hedgeDelay(), delay.dividedBy(REFUSALS_PER_DELAY));
            attempts.scheduleHedge(interval, () -> sendHedges(delay, refusalCount + 1));
        }
    }

    private void removePending(ScanAttempt attempt) {
        attempt.tablets().forEach(tablet -> tablet.removeAttempt(attempt));
        attempts.discardAttempt(attempt);
    }

    private void discardAttempt(ScanAttempt attempt) {
        removePending(attempt);
        attempt.scan().close();
        attempt.spool().close();
    }

    private void completeRead() {
        var result = reader;
        if (result == null || (failure == null && readableAttempts.isEmpty() && unreadTabletCount > 0)) {
            return;
        }
        reader = null;
        List<Part> parts = new ArrayList<>();
        List<StepStatistics> statistics = new ArrayList<>();
        while (failure == null && !readableAttempts.isEmpty()) {
            statistics.addAll(readableAttempts.element().scan().takeStatistics());
            parts.add(consumeBatches(readableAttempts.remove()));
        }
        if (failure != null) {
            result.completeExceptionally(failure);
        } else {
            result.complete(new Batches(parts, statistics, unreadTabletCount == 0));
        }
    }

    private Part consumeBatches(ScanAttempt attempt) {
        readerBytes += attempt.scan().getBufferedBytes();
        ScanTablet tablet = attempt.tablets().getFirst();
        var part = new Part(
                allowsRepetition && tablet.isReadInParts() && tablet.hasSeveralReplicas()
                        ? tablet.getVersion().tabletId()
                        : null,
                attempt.scan().getScanId(),
                attempt.scan().takeBatches(),
                !hasMorePages(attempt));
        if (part.isLast()) {
            attempt.spool().close();
            acceptedAttempts.remove(attempt);
            unreadTabletCount -= attempt.tablets().size();
            sendMissingAttempts();
        } else {
            boolean isSpooled = attempt.spool().hasBatches();
            Futures.addCallback(
                    isSpooled ? readSpooledPage(attempt) : fetchPage(attempt),
                    scheduler,
                    _ -> {
                        readableAttempts.add(attempt);
                        completeRead();
                    },
                    error -> replaceAcceptedAttempt(attempt, error, isSpooled));
        }
        return part;
    }

    private static boolean hasMorePages(ScanAttempt attempt) {
        return !attempt.scan().isComplete() || attempt.spool().hasBatches();
    }

    /// @param attempt has one tablet, like every attempt that is read in parts
    /// @param isSpooled whether the page that failed came from the spool
    private void replaceAcceptedAttempt(ScanAttempt attempt, CinderException error, boolean isSpooled) {
        ScanTablet tablet = Iterables.getOnlyElement(attempt.tablets());
        if (failure != null
                || !tablet.hasSeveralReplicas()
                || !(isSpooled || error.getCode().isRetryable())) {
            failScan(error);
            return;
        }
        if (!allowsRepetition) {
            failScan(new InterruptedResultException(
                    isSpooled ? ErrorCode.DISK_FAILURE : error.getCode(), error.getMessage(), error));
            return;
        }
        acceptedAttempts.remove(attempt);
        tablet.revokeAcceptance();
        if (isSpooled) {
            hasSpoolFailed = true;
            discardAttempt(attempt);
            sendMissingAttempts();
        } else {
            retryAttempt(attempt, error);
        }
        scheduleHedge(config.hedgeDelay().multipliedBy(SILENT_HEDGE_FACTOR));
    }

    private CompletableFuture<Void> readSpooledPage(ScanAttempt attempt) {
        CompletableFuture<List<ByteBuffer>> page = attempt.spool().readPage();
        updateMemoryUsage();
        return page.thenAccept(attempt.scan()::addBatches);
    }

    private void updateMemoryUsage() {
        try {
            memory.setSizeBytes(readerBytes
                    + streamAttempts()
                            .mapToLong(attempt -> attempt.scan().getReservedBytes()
                                    + attempt.spool().getReservedBytes())
                            .sum());
        } catch (CinderException exceeded) {
            failScan(exceeded);
        }
    }

    private void failScan(CinderException error) {
        if (failure == null) {
            failure = error;
            streamAttempts().toList().forEach(this::discardAttempt);
            attempts.discardAll();
            acceptedAttempts.clear();
            shadowScans.forEach(RemoteScan::close);
            memory.close();
            completeRead();
        }
    }

    private Stream<ScanAttempt> streamAttempts() {
        return Stream.concat(attempts.getPendingKeys().stream(), acceptedAttempts.stream());
    }

    private Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - scheduler.getNanoTime()));
    }
}
