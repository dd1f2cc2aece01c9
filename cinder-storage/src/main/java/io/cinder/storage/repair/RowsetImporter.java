package io.cinder.storage.repair;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Stores, verifies and installs the rowsets of one response to [FetchVersions]. It belongs to the event loop, and
/// runs one worker task at a time.
final class RowsetImporter {

    private final LocalStorage storage;

    private final Replica replica;
    private final FetchVersions.Response response;
    private final WorkClass workClass;
    private final SegmentFileWriter writer;
    private final SegmentCopier copier;

    RowsetImporter(
            LocalStorage storage,
            PeerClient peers,
            Replica replica,
            FetchVersions.Response response,
            WorkClass workClass) {
        this.storage = storage;

        this.replica = replica;
        this.response = response;
        this.workClass = workClass;
        this.writer = storage.directory().createWriter();
        this.copier = new SegmentCopier(storage.environment(), peers, writer, workClass);
    }

    SegmentCopier getCopier() {
        return copier;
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
            return storage.environment()
                    .workers()
                    .submit(workClass, () -> {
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
            case InlineSegment(ByteBuffer bytes) -> copier.storeLastRange(bytes);
            case SegmentLocation location ->
                copier.copySegment(new ReadSegmentRange(response.source(), replica.getTabletId(), null, location, 0));
        };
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
}
