package io.cinder.storage.repair;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.publish.VersionBinding;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.protocol.replica.FetchVersions.InlineSegment;
import io.cinder.protocol.replica.FetchVersions.RemoteRowset;
import io.cinder.protocol.replica.FetchVersions.RemoteSegment;
import io.cinder.protocol.replica.FetchVersions.SegmentLocation;
import io.cinder.protocol.replica.ReadSegmentRange;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/// Stores, verifies and installs the rowsets of one response to [FetchVersions]. It belongs to the event loop, and
/// runs one worker task at a time.
final class RowsetImporter {
    /// After this time, repair starts again and chooses another source.
    private static final Duration RANGE_TIMEOUT = Duration.ofSeconds(3);

    private final LocalStorage storage;
    private final PeerClient peers;
    private final Replica replica;
    private final FetchVersions.Response response;
    private final WorkClass workClass;
    private final SegmentFileWriter writer;
    private Duration stallDelay = RANGE_TIMEOUT;
    private Runnable stallListener = () -> {};
    private boolean cancelled;

    RowsetImporter(
            LocalStorage storage,
            PeerClient peers,
            Replica replica,
            FetchVersions.Response response,
            WorkClass workClass) {
        this.storage = storage;
        this.peers = peers;
        this.replica = replica;
        this.response = response;
        this.workClass = workClass;
        this.writer = storage.directory().createWriter();
    }

    /// Calls `listener` the first time that the source leaves a range unanswered for `delay`.
    void setStallListener(Duration delay, Runnable listener) {
        stallDelay = delay;
        stallListener = listener;
    }

    /// Makes the import fail instead of requesting another range.
    void cancel() {
        cancelled = true;
        stallListener = () -> {};
    }

    /// Returns the number of bytes installed.
    CompletableFuture<Long> importRowsets() {
        CompletableFuture<Long> result = CompletableFuture.completedFuture(0L);
        for (RemoteRowset remote : response.rowsets()) {
            result = result.thenCompose(
                    totalBytes -> importRowset(remote).thenApply(rowset -> totalBytes + rowset.getSizeBytes()));
        }
        return result.whenComplete((_, _) -> writer.close());
    }

    private CompletableFuture<Rowset> importRowset(RemoteRowset remote) {
        List<StoredSegment> segments = new ArrayList<>();
        CompletableFuture<Void> stored = CompletableFuture.completedFuture(null);
        for (RemoteSegment segment : remote.segments()) {
            stored = stored.thenCompose(_ -> storeSegment(segment)).thenAccept(segments::add);
        }
        return stored.thenCompose(_ -> {
            var rowset = new Rowset(VersionSet.fromArray(remote.versionRanges()), remote.loadTransactionId(), segments);
            return runInWorker(() -> {
                        rowset.verifyChecksums();
                        return rowset.readVersions();
                    })
                    .thenApply(versions -> {
                        versions.forEach(this::checkAgainstCommit);
                        storage.replicas().installRowset(replica, rowset);
                        return rowset;
                    });
        });
    }

    private CompletableFuture<StoredSegment> storeSegment(RemoteSegment segment) {
        return switch (segment) {
            case InlineSegment(ByteBuffer bytes) -> storeLastRange(bytes);
            case SegmentLocation location -> copyRanges(location, 0);
        };
    }

    private CompletableFuture<StoredSegment> copyRanges(SegmentLocation location, long segmentOffset) {
        if (cancelled) {
            return CompletableFuture.failedFuture(new CancellationException("Another peer was faster"));
        }
        Cancellable stallTimer = storage.getScheduler().schedule(stallDelay, () -> {
            stallListener.run();
            stallListener = () -> {};
        });
        var request = new ReadSegmentRange(response.source(), replica.getTabletId(), location, segmentOffset);
        return peers.callPeer(response.source().nodeId(), request, RANGE_TIMEOUT)
                .whenComplete((_, _) -> stallTimer.cancel())
                .thenCompose(range -> {
                    long nextOffset = segmentOffset + range.bytes().remaining();
                    if (nextOffset == location.sizeBytes()) {
                        return storeLastRange(range.bytes());
                    }
                    return runInWorker(() -> {
                                writer.write(range.bytes().duplicate());
                                return nextOffset;
                            })
                            .thenCompose(offset -> copyRanges(location, offset));
                });
    }

    private CompletableFuture<StoredSegment> storeLastRange(ByteBuffer bytes) {
        return runInWorker(() -> {
            writer.write(bytes.duplicate());
            return writer.finishSegment();
        });
    }

    private void checkAgainstCommit(SegmentVersion received) {
        VersionBinding expected = replica.findAwaitedPart(received.transactionId());
        if (expected != null
                && (expected.version() != received.version()
                        || expected.manifest().rowCount() != received.rowCount())) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "Rows from nodeId=%s do not match their commit: expected=%s, received=%s"
                            .formatted(response.source().nodeId(), expected, received));
        }
    }

    private <T> CompletableFuture<T> runInWorker(Callable<T> task) {
        return storage.environment().workers().submit(workClass, task);
    }
}
