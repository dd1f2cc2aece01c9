package io.cinder.query.scan;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.TabletSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// The snapshots of one scan, which the main event loop opens for the loop of the scans. Thread-safe.
final class TabletSnapshots {
    private final Scheduler storageScheduler;
    private final ReplicaReader replicas;
    private final List<OpenTablet> tablets = new ArrayList<>();
    private final List<CompletableFuture<TabletSnapshot>> waitingReads = new ArrayList<>();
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
        return List.copyOf(tablets);
    }

    private synchronized CompletableFuture<Void> openSnapshot(ScanRequest.TabletVersion tablet, Duration timeout) {
        if (isClosed) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<TabletSnapshot> read =
                replicas.openSnapshot(tablet.tabletId(), tablet.getFirstVersion(), tablet.version(), timeout);
        if (!read.isDone()) {
            waitingReads.add(read);
        }
        return read.thenAccept(snapshot -> addTablet(new OpenTablet(tablet, snapshot)))
                .exceptionally(failure -> {
                    throw read.isCancelled()
                            ? new CinderException(ErrorCode.TIMEOUT, "The scan was closed while its replica caught up")
                            : CinderException.from(failure);
                });
    }

    private synchronized void addTablet(OpenTablet tablet) {
        if (isClosed) {
            tablet.snapshot().close();
        } else {
            tablets.add(tablet);
        }
    }
}
