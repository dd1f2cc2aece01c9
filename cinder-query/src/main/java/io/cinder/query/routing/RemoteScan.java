package io.cinder.query.routing;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.node.PeerHealth;
import io.cinder.protocol.rpc.Request;
import io.cinder.query.operator.StepStatistics;
import io.cinder.query.scan.ScanRequest;
import io.cinder.query.scan.ScanRequest.Page;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// A scan on one node, with the batches that were received but not yet read. Event loop.
final class RemoteScan {
    /// A page may take any time to compute. Repeating its request at this interval replaces a lost message, and notices
    /// that the coordinator has declared the node down.
    private static final Duration RESEND_INTERVAL = Duration.ofSeconds(3);

    private final ScanRouter router;
    private final Scheduler scheduler;
    private final NodeId nodeId;
    private final ScanRequest.Start start;
    private final int maxPageBytes;
    private final long startNanos;
    private List<ByteBuffer> batches = new ArrayList<>();
    private long bufferedBytes;
    private List<StepStatistics> statistics = List.of();

    /// Null after the last page.
    private @Nullable Request<Page> nextRequest;

    private int nextPageBytes;
    private long cpuNanos;
    private Cancellable renewalTimer = () -> {};
    private boolean isDeclined;
    private boolean isClosed;

    RemoteScan(ScanRouter router, Scheduler scheduler, NodeId nodeId, ScanRequest.Start start, int maxPageBytes) {
        this.maxPageBytes = maxPageBytes;
        this.router = router;
        this.scheduler = scheduler;
        this.nodeId = nodeId;
        this.start = start;
        startNanos = scheduler.getNanoTime();
        nextRequest = start;
        nextPageBytes = start.maxPageBytes();
    }

    NodeId getNodeId() {
        return nodeId;
    }

    long getScanId() {
        return start.scanId();
    }

    long getStartNanos() {
        return startNanos;
    }

    /// Returns 0 before the last page.
    long getCpuNanos() {
        return cpuNanos;
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    /// Returns the buffered bytes and the maximum size of the next page.
    long getReservedBytes() {
        return bufferedBytes + (isComplete() ? 0 : nextPageBytes);
    }

    /// Returns none before the last page.
    List<StepStatistics> takeStatistics() {
        List<StepStatistics> taken = statistics;
        statistics = List.of();
        return taken;
    }

    boolean isComplete() {
        return nextRequest == null;
    }

    /// Returns the next page, which the caller passes to [#addPage].
    CompletableFuture<Page> requestPage() {
        long sentNanos = scheduler.getNanoTime();
        return router.callNode(nodeId, requireNonNull(nextRequest), RESEND_INTERVAL)
                .exceptionallyCompose(
                        error -> shouldResend(sentNanos) ? requestPage() : CompletableFuture.failedFuture(error));
    }

    boolean isDeclined() {
        return isDeclined;
    }

    void addPage(Page page) {
        if (page.isDeclined()) {
            isDeclined = true;
            return;
        }
        addBatches(page.batches());
        statistics = page.statistics();
        cpuNanos = page.cpuNanos();
        // Pages grow with the buffer, so a large result needs few round trips, and reserves at most twice its size.
        nextPageBytes = Math.max(Math.clamp(bufferedBytes, start.maxPageBytes(), maxPageBytes), page.nextBatchBytes());
        nextRequest = page.last()
                ? null
                : new ScanRequest.Continue(start.scanId(), page.executionId(), page.pageIndex() + 1, nextPageBytes);
        scheduleRenewal();
    }

    void addBatches(List<ByteBuffer> added) {
        batches.addAll(added);
        for (ByteBuffer batch : added) {
            bufferedBytes += batch.remaining();
        }
    }

    List<ByteBuffer> takeBatches() {
        List<ByteBuffer> taken = batches;
        batches = new ArrayList<>();
        bufferedBytes = 0;
        return taken;
    }

    void close() {
        isClosed = true;
        batches.clear();
        renewalTimer.cancel();
        // The node has closed the scan with its last page.
        if (!isComplete() && !isDeclined) {
            router.sendMessage(nodeId, new ScanRequest.Close(start.scanId()));
        }
    }

    private void scheduleRenewal() {
        renewalTimer.cancel();
        if (!isClosed && !isComplete()) {
            renewalTimer = scheduler.schedule(RESEND_INTERVAL, () -> {
                router.sendMessage(nodeId, new ScanRequest.Renew(start.scanId()));
                scheduleRenewal();
            });
        }
    }

    private boolean shouldResend(long sentNanos) {
        long nowNanos = scheduler.getNanoTime();
        return !isClosed
                && nowNanos - sentNanos >= RESEND_INTERVAL.toNanos()
                && nowNanos - startNanos < start.timeout().toNanos()
                && router.getPeerHealth().getStatus(nodeId) != PeerHealth.Status.DOWN;
    }
}
