package io.cinder.query.routing;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.StepStatistics;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Collects a fragment's result from the replicas of some tablets. Its [ReplicaSelector] decides which of them to ask.
/// Event loop.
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
    /// Waking the reader for less than this costs more than its work on these rows.
    private static final int MIN_COMBINED_READ_BYTES = 64 << 10;

    /// Consecutive batches of one attempt.
    ///
    /// @param repeatableTabletId if not null, a part with another `scanId` can start the rows of this tablet again
    /// @param encoded in the form of [io.cinder.core.batch.BatchCodec]
    /// @param isLast whether the attempt ends with this part
    public record Part(@Nullable TabletId repeatableTabletId, long scanId, List<ByteBuffer> encoded, boolean isLast) {}

    /// @param statistics those of the scans that end with these batches
    public record Batches(List<Part> parts, List<StepStatistics> statistics, boolean isLast) {
        public long getSizeBytes() {
            long sizeBytes = 0;
            for (Part part : parts) {
                for (ByteBuffer batch : part.encoded()) {
                    sizeBytes += batch.remaining();
                }
            }
            return sizeBytes;
        }
    }

    private final ScanRouter router;
    private final Environment environment;
    private final Scheduler scheduler;
    private final RoutingConfig config;
    private final MemoryAccount memory;
    private final ScanOwner owner;
    private final ReplicaSelector selector;
    private final Set<ScanAttempt> acceptedAttempts = new LinkedHashSet<>();
    private final Queue<ScanAttempt> readableAttempts = new ArrayDeque<>();

    /// The size of the batches that the reader holds until its next read.
    private long readerBytes;

    /// Totals of the pending and the accepted attempts.
    private long chargedBytes;

    private long bufferedBytes;
    private boolean hasSpoolFailed;
    private boolean allowsRepetition;
    private boolean combinesReads;
    private long maxBufferedBytes;
    private long maxSpooledBytes = Long.MAX_VALUE;
    private Cancellable deadlineTimer = () -> {};
    private @Nullable CompletableFuture<Batches> reader;
    private @Nullable CinderException failure;

    DistributedScan(
            ScanRouter router,
            Environment environment,
            RoutingConfig config,
            MemoryAccount memory,
            ScanOwner owner,
            PlanNode fragment,
            Duration timeout) {
        this.router = router;
        this.environment = environment;
        this.scheduler = environment.scheduler();
        this.config = config;
        this.memory = memory;
        this.owner = owner;
        maxBufferedBytes = config.maxBufferedResultBytes();
        this.selector = new ReplicaSelector(router, environment, config, owner, fragment, timeout, new PageCollector());
    }

    /// Returns all accepted batches that were not yet read, as soon as there are any. One read at a time.
    public CompletableFuture<Batches> readBatches() {
        var result = new CompletableFuture<Batches>();
        reader = result;
        readerBytes = 0;
        chargeMemory();
        completeRead();
        return result;
    }

    /// Lets another attempt return all rows of a tablet whose result was interrupted. Call it before the first read.
    public void allowRepetition() {
        allowsRepetition = true;
    }

    /// Lets small results wait for the others, for a reader that needs all rows. Call it before the first read.
    public void combineReads() {
        combinesReads = true;
    }

    /// Divides the limit of the buffer among `count` results. Call it before the first page can arrive.
    public void shareBuffer(int count) {
        maxBufferedBytes = config.maxBufferedResultBytes() / count;
    }

    /// Streams the rest of a tablet once its spool exceeds `sizeBytes`. Call it before the first read.
    public void setMaxSpooledBytes(long sizeBytes) {
        maxSpooledBytes = sizeBytes;
    }

    public void close() {
        unregisterScan();
        if (selector.hasUnreadTablets()) {
            failScan(new CinderException(ErrorCode.QUERY_CANCELLED, "The scan is closed"));
        }
        memory.close();
    }

    private void unregisterScan() {
        router.removeScan(this);
        deadlineTimer.cancel();
    }

    /// Returns whether rows that were already requested are in a [ResultSpool], or can still go to one.
    boolean mayHaveSpooledRows() {
        return !selector.getPendingAttempts().isEmpty()
                || acceptedAttempts.stream().anyMatch(attempt -> attempt.spool.getSizeBytes() > 0);
    }

    void start(List<ScanTarget> targets) {
        owner.addUnfinishedScans(targets.isEmpty() ? 0 : 1);
        selector.start(targets, /* startsSplit= */ false);
    }

    /// Like [#start], with one request for each tablet, whose results share one buffer.
    void startSplit(List<ScanTarget> targets) {
        owner.addUnfinishedScans(1);
        shareBuffer(ReplicaSelector.MAX_READ_AHEAD_TABLET_COUNT);
        selector.start(targets, /* startsSplit= */ true);
    }

    /// Composed futures would form a chain with the length of the result.
    private void bufferNextPage(ScanAttempt attempt, CompletableFuture<Void> result) {
        long requestNanos = scheduler.getNanoTime();
        Futures.addCallback(
                fetchPage(attempt),
                scheduler,
                _ -> {
                    if (attempt.scan.isComplete() || attempt.scan.isDeclined() || !isPending(attempt)) {
                        result.complete(null);
                    } else if (!attempt.spool.hasBatches() && fitsBuffer(attempt)) {
                        bufferNextPage(attempt, result);
                    } else if (attempt.spool.hasBatches() || (selector.tryContinueAsStream() && canSpool(attempt))) {
                        selector.postponeHedges(attempt, scheduler.getNanoTime() - requestNanos);
                        spoolBatches(attempt, () -> {
                            if (attempt.spool.getSizeBytes() > maxSpooledBytes) {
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
        return selector.getPendingAttempts().contains(attempt);
    }

    private boolean canSpool(ScanAttempt attempt) {
        return !hasSpoolFailed && attempt.tablets.getFirst().hasSeveralReplicas();
    }

    private void spoolBatches(ScanAttempt attempt, Runnable onWritten) {
        // A purge waits for the file, and a reader that is blocked by its client does not notice the deadline.
        deadlineTimer.cancel();
        deadlineTimer = scheduler.schedule(
                selector.getRemainingTime(),
                () -> failScan(new CinderException(ErrorCode.TIMEOUT, "The query exceeded its timeout")));
        Futures.addCallback(
                attempt.spool.appendBatches(attempt.scan.takeBatches()),
                scheduler,
                _ -> {
                    if (isPending(attempt)) {
                        onWritten.run();
                    }
                },
                _ -> {
                    hasSpoolFailed = true;
                    if (isPending(attempt)) {
                        selector.replaceAttempt(attempt);
                    }
                });
    }

    private CompletableFuture<Void> fetchPage(ScanAttempt attempt) {
        updateTotals(attempt);
        chargeMemory();
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        return attempt.scan.requestPage().thenAccept(page -> {
            attempt.scan.addPage(page);
            if (page.backlog() != null) {
                selector.recordBacklog(attempt, page.backlog());
            }
            if (page.last()) {
                owner.recordLastPage(page.cpuNanos());
            }
            updateTotals(attempt);
        });
    }

    private boolean fitsBuffer(ScanAttempt attempt) {
        long sizeBytes = selector.isCombined() ? bufferedBytes : attempt.scan.getBufferedBytes();
        return sizeBytes <= (selector.isCombined() ? config.maxCombinedResultBytes() : maxBufferedBytes)
                && (bufferedBytes <= config.windowBytes() || memory.hasSpareBytes());
    }

    private void completeRead() {
        var result = reader;
        if (result == null || (failure == null && !hasRowsForReader())) {
            return;
        }
        reader = null;
        List<Part> parts = new ArrayList<>();
        List<StepStatistics> statistics = new ArrayList<>();
        while (failure == null && !readableAttempts.isEmpty()) {
            statistics.addAll(readableAttempts.element().scan.takeStatistics());
            parts.add(consumeBatches(readableAttempts.remove()));
        }
        chargeMemory();
        if (failure != null) {
            result.completeExceptionally(failure);
        } else {
            boolean isLast = !selector.hasUnreadTablets();
            if (isLast) {
                unregisterScan();
            }
            result.complete(new Batches(parts, statistics, isLast));
        }
    }

    private boolean hasRowsForReader() {
        if (readableAttempts.isEmpty()) {
            return !selector.hasUnreadTablets();
        }
        return !combinesReads
                || !selector.isCombined()
                || !selector.hasUnacceptedTablets()
                || bufferedBytes >= MIN_COMBINED_READ_BYTES;
    }

    private Part consumeBatches(ScanAttempt attempt) {
        readerBytes += attempt.scan.getBufferedBytes();
        ScanTablet tablet = attempt.tablets.getFirst();
        var part = new Part(
                allowsRepetition && tablet.isReadInParts() && tablet.hasSeveralReplicas()
                        ? tablet.getVersion().tabletId()
                        : null,
                attempt.scan.getScanId(),
                attempt.scan.takeBatches(),
                !attempt.hasMorePages());
        if (part.isLast()) {
            attempt.spool.close();
            acceptedAttempts.remove(attempt);
            updateTotals(attempt);
            selector.markRead(attempt);
            if (!selector.hasUnreadTablets()) {
                owner.addUnfinishedScans(-1);
            }
        } else {
            boolean isSpooled = attempt.spool.hasBatches();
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

    /// @param attempt has one tablet, like every attempt that is read in parts
    /// @param isSpooled whether the page that failed came from the spool
    private void replaceAcceptedAttempt(ScanAttempt attempt, CinderException error, boolean isSpooled) {
        ScanTablet tablet = Iterables.getOnlyElement(attempt.tablets);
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
        selector.revokeAcceptance(tablet);
        if (isSpooled) {
            hasSpoolFailed = true;
            selector.replaceAttempt(attempt);
        } else {
            selector.retryAttempt(attempt, error);
        }
    }

    private CompletableFuture<Void> readSpooledPage(ScanAttempt attempt) {
        CompletableFuture<List<ByteBuffer>> page = attempt.spool.readPage();
        updateTotals(attempt);
        chargeMemory();
        return page.thenAccept(attempt.scan::addBatches);
    }

    /// Brings the totals up to date with `attempt`, which counts only while it is pending or accepted.
    private void updateTotals(ScanAttempt attempt) {
        boolean isOpen = isPending(attempt) || acceptedAttempts.contains(attempt);
        long newChargedBytes = isOpen ? attempt.scan.getReservedBytes() + attempt.spool.getReservedBytes() : 0;
        long newBufferBytes = isOpen ? attempt.scan.getBufferedBytes() : 0;
        chargedBytes += newChargedBytes - attempt.chargedBytes;
        bufferedBytes += newBufferBytes - attempt.countedBufferBytes;
        attempt.chargedBytes = newChargedBytes;
        attempt.countedBufferBytes = newBufferBytes;
    }

    private void chargeMemory() {
        try {
            memory.setSizeBytes(readerBytes + chargedBytes);
        } catch (CinderException exceeded) {
            failScan(exceeded);
        }
    }

    private void releaseAttempt(ScanAttempt attempt) {
        attempt.scan.close();
        attempt.spool.close();
        updateTotals(attempt);
    }

    private void failScan(CinderException error) {
        if (failure == null) {
            failure = error;
            selector.stop();
            acceptedAttempts.forEach(this::releaseAttempt);
            acceptedAttempts.clear();
            memory.close();
            completeRead();
        }
    }

    private final class PageCollector implements ReplicaSelector.Collector {
        @Override
        public ScanAttempt createAttempt(RemoteScan scan, List<ScanTablet> tablets) {
            return new ScanAttempt(scan, tablets, new ResultSpool(environment, scan.getScanId(), config.windowBytes()));
        }

        @Override
        public CompletableFuture<Void> bufferPages(ScanAttempt attempt) {
            var result = new CompletableFuture<Void>();
            bufferNextPage(attempt, result);
            return result;
        }

        @Override
        public void finishAttempt(ScanAttempt attempt) {
            if (attempt.scan.isDeclined()) {
                selector.redirectAttempt(attempt);
            } else if (!attempt.scan.isComplete() && !selector.isSplit()) {
                selector.discardAttempt(attempt);
                selector.splitScan();
                // The scan may now wait for its turn, and the others need its memory.
                chargeMemory();
            } else {
                acceptedAttempts.add(attempt);
                readableAttempts.add(attempt);
                selector.acceptAttempt(attempt);
            }
            completeRead();
        }

        @Override
        public void releaseAttempt(ScanAttempt attempt) {
            DistributedScan.this.releaseAttempt(attempt);
        }

        @Override
        public void failScan(CinderException error) {
            DistributedScan.this.failScan(error);
        }
    }
}
