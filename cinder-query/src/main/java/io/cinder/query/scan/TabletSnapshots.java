package io.cinder.query.scan;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.view.BufferSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// The snapshots of one scan, which the main event loop opens for the loop of the scans. Thread-safe.
final class TabletSnapshots {
    private final Scheduler storageScheduler;
    private final ReplicaReader replicas;
    private final List<OpenTablet> tablets = new ArrayList<>();
    private final List<CompletableFuture<?>> waitingReads = new ArrayList<>();
    /// Only the main loop uses it.
    private final Map<TabletId, BufferSnapshot> buffers = new HashMap<>();

    private boolean isClosed;

    /// @param storageScheduler the loop of `replicas`
    TabletSnapshots(Scheduler storageScheduler, ReplicaReader replicas) {
        this.storageScheduler = storageScheduler;
        this.replicas = replicas;
    }

    /// Completes on the loop `caller`.
    CompletableFuture<List<OpenTablet>> openSnapshots(Scheduler caller, ScanRequest.Start request) {
        return Futures.callAcrossLoops(
                caller,
                storageScheduler,
                () -> Futures.allOf(request.tablets().stream()
                                .map(tablet -> openSnapshot(tablet, request.timeout()))
                                .toList())
                        .thenApply(_ -> copyTablets()));
    }

    /// Releases the open snapshots without waiting for the others. No worker may still read them.
    synchronized void close() {
        isClosed = true;
        tablets.forEach(tablet -> tablet.snapshot().close());
        tablets.clear();
        waitingReads.forEach(read ->
                storageScheduler.execute(() -> read.completeExceptionally(ScanExecution.createClosedFailure())));
        waitingReads.clear();
    }

    private synchronized List<OpenTablet> copyTablets() {
        waitingReads.clear();
        return tablets.stream()
                .map(tablet -> new OpenTablet(
                        tablet.request(),
                        tablet.snapshot(),
                        buffers.get(tablet.request().tabletId())))
                .toList();
    }

    private synchronized CompletableFuture<Void> openSnapshot(ScanRequest.TabletVersion tablet, Duration timeout) {
        if (isClosed) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<TabletSnapshot> read = replicas.openSnapshot(
                tablet.tabletId(), tablet.remoteRanges(), tablet.getFirstVersion(), tablet.version(), timeout);
        if (!read.isDone()) {
            waitingReads.add(read);
        }
        return read.thenCompose(snapshot -> {
                    var opened = new OpenTablet(tablet, snapshot);
                    return addTablet(opened) ? openViewBuffer(opened, timeout) : CompletableFuture.allOf();
                })
                .exceptionally(failure -> {
                    throw read.isCancelled()
                            ? new CinderException(ErrorCode.TIMEOUT, "The scan was closed while its replica caught up")
                            : CinderException.from(failure);
                });
    }

    private synchronized CompletableFuture<Void> openViewBuffer(OpenTablet tablet, Duration timeout) {
        ViewSnapshot viewSnapshot = tablet.request().viewSnapshot();
        if (viewSnapshot == null) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<BufferSnapshot> read =
                replicas.openViewBuffer(tablet.request().tabletId(), viewSnapshot, timeout);
        if (!read.isDone()) {
            waitingReads.add(read);
        }
        return read.thenAccept(buffer -> buffers.put(tablet.request().tabletId(), buffer));
    }

    /// Returns false if the scan is closed.
    private synchronized boolean addTablet(OpenTablet tablet) {
        if (isClosed) {
            tablet.snapshot().close();
        } else {
            tablets.add(tablet);
        }
        return !isClosed;
    }
}
