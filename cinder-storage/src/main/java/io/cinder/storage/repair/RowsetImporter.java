package io.cinder.storage.repair;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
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
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.PackDirectory;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.store.StorageDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Stores, verifies and installs the rowsets of one response to [FetchVersions]. It belongs to the event loop, and
/// runs one worker task at a time.
final class RowsetImporter {

    private record ImportedRowset(Rowset rowset, List<SegmentVersion> versions, boolean hasErasedRows) {}

    private final ReplicaStore replicas;

    private final Replica replica;
    private final TabletId sourceTabletId;
    private final FetchVersions.Response response;
    private final WorkClass workClass;
    private final StorageDisk disk;
    private final SegmentFileWriter writer;
    private final SegmentCopier copier;
    private final Runnable purgeCheck;

    /// @param purgeCheck from [PurgeFence#createGenerationCheck], before the request for `response`
    RowsetImporter(
            ReplicaStore replicas,
            PeerClient peers,
            Replica replica,
            TabletId sourceTabletId,
            FetchVersions.Response response,
            WorkClass workClass,
            CopyControl control,
            Runnable purgeCheck) {
        this.purgeCheck = purgeCheck;
        this.replicas = replicas;
        this.replica = replica;
        this.sourceTabletId = sourceTabletId;
        this.response = response;
        this.workClass = workClass;
        this.disk = replica.selectDisk();
        this.writer = disk.createWriter();
        this.copier = new SegmentCopier(disk, peers, writer, workClass, control);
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
        CompletableFuture<?> copied = CompletableFuture.allOf();
        disk.getMonitor()
                .checkSpaceForRepair(remote.segments().stream()
                        .mapToLong(segment -> segment instanceof SegmentLocation location ? location.sizeBytes() : 0)
                        .sum());
        for (RemoteSegment segment : remote.segments()) {
            if (segment instanceof SegmentLocation location) {
                var request = new ReadSegmentRange(response.source(), sourceTabletId, null, location);
                copied = copied.thenCompose(_ -> copier.copySegment(request, purgeCheck))
                        .thenAccept(segments::add);
            }
        }
        return copied.thenRun(purgeCheck)
                .thenCompose(_ -> disk.submitTask(workClass, () -> completeRowset(remote, segments)))
                .thenApply(imported -> {
                    purgeCheck.run();
                    imported.versions().forEach(version -> checkAgainstCommit(version, imported.hasErasedRows()));
                    installRowset(imported.rowset());
                    return imported.rowset();
                });
    }

    /// Runs in a worker. It adds the inline segments of `remote` to the copied `segments`.
    private ImportedRowset completeRowset(RemoteRowset remote, List<StoredSegment> segments) throws IOException {
        for (RemoteSegment segment : remote.segments()) {
            if (segment instanceof InlineSegment(ByteBuffer bytes)) {
                Segment.open(SegmentSource.of(bytes)).verifyChecksums();
                segments.add(writer.finishSegment(bytes.duplicate()));
            }
        }
        if (remote.loadTransactionId() == null) {
            writer.syncSegments();
        }
        var rowset = new Rowset(VersionSet.fromArray(remote.versionRanges()), remote.loadTransactionId(), segments);
        PackDirectory pack = remote.loadTransactionId() == null
                ? Segment.open(segments.getFirst()).findPackDirectory()
                : null;
        if (pack != null) {
            rowset = rowset.withDeferredSegmentCount((int) pack.decodePages().stream()
                    .filter(PackDirectory.Page::isMember)
                    .count());
        }
        List<SegmentSelection> opened = rowset.openSegments();
        return new ImportedRowset(
                rowset.withCombined(opened.getFirst().segment().isCombined()),
                SegmentSelection.readVersions(opened),
                opened.stream().anyMatch(selection -> selection.segment().getMinSnapshot() > 0));
    }

    /// An unmerged rowset is not synced, because a read may wait for it. So it must not replace a late prepare.
    private void installRowset(Rowset rowset) {
        long version = rowset.getVersions().getMaxVersion();
        if (rowset.getLoadTransactionId() == null
                || replica.getMissingVersions(version).contains(version)) {
            replicas.installRowset(replica, rowset);
        }
    }

    private void checkAgainstCommit(SegmentVersion received, boolean hasErasedRows) {
        VersionBinding expected = replica.findAwaitedPart(received.transactionId());
        if (expected != null
                && (expected.version() != received.version()
                        || (!hasErasedRows && expected.manifest().rowCount() != received.rowCount()))) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "Rows from nodeId=%s do not match their commit: expected=%s, received=%s"
                            .formatted(response.source().nodeId(), expected, received));
        }
    }
}
