package io.cinder.storage.repair;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.replica.FetchPendingSegments;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.protocol.replica.LocatePendingSegments;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.replica.ReadSegmentRange;
import io.cinder.protocol.replica.ReportCorruptCopy;
import io.cinder.storage.compaction.MergerPool;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.store.SegmentStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Answers the requests of peers for segments. It keeps no state per peer, and runs on the event loop.
public final class RepairSource {
    private final Scheduler scheduler;
    private final SegmentStore segmentStore;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final RowsetVerifier verifier;
    private final NodeIncarnation incarnation;
    private final int epoch;
    private final int maxMessageBytes;
    private final MergerPool mergers;
    private final ExtractionMemory extractionMemory;
    private final BandwidthLimiter limiter;

    public RepairSource(
            NodeContext context,
            SegmentStore segmentStore,
            ReplicaStore replicas,
            PendingStore pending,
            RowsetVerifier verifier,
            RepairConfig config,
            MergerPool mergers) {
        this.scheduler = context.environment().scheduler();
        this.segmentStore = segmentStore;
        this.replicas = replicas;
        this.pending = pending;
        this.verifier = verifier;
        this.incarnation = context.incarnation();
        this.epoch = context.clusterEpoch();
        this.maxMessageBytes = config.maxMessageBytes();
        this.mergers = mergers;
        this.extractionMemory =
                new ExtractionMemory(context.environment().memory().getPool(MemoryShare.COMPACTION));
        this.limiter = new BandwidthLimiter(scheduler, config.sendBytesPerSecond());
        context.rpc()
                .registerReceiver(
                        ReportCorruptCopy.class, (_, report) -> verifySegment(report.tabletId(), report.location()));
    }

    public CompletableFuture<FetchVersions.Response> fetchVersions(FetchVersions request) {
        Replica replica = replicas.findReplica(request.tabletId());
        VersionSet versions = VersionSet.fromArray(request.versionRanges());
        if (replica == null || request.epoch() != epoch) {
            return CompletableFuture.completedFuture(new FetchVersions.Response(incarnation, List.of()));
        }
        List<Rowset> rowsets = replica.getRowsets().stream()
                .filter(rowset -> !rowset.getVersions().intersect(versions).isEmpty())
                .sorted(Comparator.comparingLong(rowset -> rowset.getVersions().getMinVersion()))
                .limit(RowsetExporter.MAX_ROWSET_COUNT)
                .toList();
        var exporter =
                new RowsetExporter(replicas.getSchema(replica), versions, maxMessageBytes, mergers, extractionMemory);
        return segmentStore
                .readEntries(
                        request.urgent() ? WorkClass.QUERY : WorkClass.COPY,
                        rowsets,
                        () -> new FetchVersions.Response(incarnation, exporter.exportRowsets(rowsets)))
                .thenApply(response ->
                        response.withDelay(limiter.chargeBytes(response.countInlineBytes(), request.getPriority())))
                .exceptionallyCompose(failure -> {
                    verifier.handleReadFailure("export", replica, rowsets, CinderException.from(failure));
                    return CompletableFuture.failedFuture(failure);
                });
    }

    public CompletableFuture<ReadSegmentRange.Response> readSegmentRange(ReadSegmentRange request) {
        Optional<StoredSegment> found = streamSegments(request.tabletId(), request.pendingTransactionId())
                .flatMap(segment -> SegmentLocations.findRange(segment, request.location()).stream())
                .findFirst();
        if (found.isEmpty() || !request.source().equals(incarnation)) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "No segment of tabletId=%s is at location=%s on nodeId=%s"
                            .formatted(request.tabletId(), request.location(), incarnation.nodeId())));
        }
        StoredSegment segment = found.get();
        int length = (int) Math.min(maxMessageBytes, segment.getSizeBytes() - request.segmentOffset());
        Duration delay = request.priority() == null ? Duration.ZERO : limiter.chargeBytes(length, request.priority());
        return segmentStore
                .readSegments(
                        WorkClass.COPY,
                        List.of(segment),
                        () -> new ReadSegmentRange.Response(
                                segment.readUncached(request.segmentOffset(), length), delay))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        verifySegment(request.tabletId(), request.location());
                    }
                });
    }

    /// Masks the rowset of a segment that could not be copied, if the segment is corrupt or unreadable.
    private void verifySegment(TabletId tabletId, FetchVersions.SegmentLocation location) {
        Replica replica = replicas.findReplica(tabletId);
        if (replica == null) {
            return;
        }
        for (Rowset rowset : replica.getRowsets()) {
            for (StoredSegment segment : rowset.getSegments()) {
                if (SegmentLocations.findRange(segment, location).isPresent()) {
                    verifier.verifySegments(replica, rowset, List.of(segment), () -> {});
                }
            }
        }
    }

    public CompletableFuture<LocatePendingSegments.Response> locatePendingSegments(LocatePendingSegments request) {
        return CompletableFuture.completedFuture(new LocatePendingSegments.Response(
                incarnation,
                pending.getSegments(request.part()).stream()
                        .map(segment -> new LocatePendingSegments.LocatedSegment(
                                segment.segmentIndex(),
                                segment.rowCount(),
                                SegmentLocations.locateSegment(segment.stored())))
                        .toList()));
    }

    public CompletableFuture<FetchPendingSegments.Response> fetchPendingSegments(FetchPendingSegments request) {
        List<LoggedSegment> segments = new ArrayList<>();
        long totalBytes = 0;
        for (LoggedSegment segment : pending.getSegments(request.part())) {
            if (totalBytes < maxMessageBytes && request.segmentIndexes().get(segment.segmentIndex())) {
                segments.add(segment);
                totalBytes += segment.stored().getSizeBytes();
            }
        }
        // Cached segments must not wait behind the tasks of a hanging disk.
        boolean isCached =
                segments.stream().allMatch(segment -> segment.stored().getFile().isCached());
        return segmentStore.readEntries(
                isCached ? WorkClass.LOAD : WorkClass.DISK_LOAD,
                segments,
                () -> new FetchPendingSegments.Response(
                        segments.stream().map(this::readPendingSegment).toList()));
    }

    private Stream<StoredSegment> streamSegments(TabletId tabletId, @Nullable TransactionId pendingTransactionId) {
        if (pendingTransactionId != null) {
            return pending.getSegments(new PartId(pendingTransactionId, tabletId)).stream()
                    .map(LoggedSegment::stored);
        }
        return Optional.ofNullable(replicas.findReplica(tabletId)).stream()
                // Most requests are for the newest merge.
                .flatMap(replica -> replica.getRowsets().reversed().stream())
                .flatMap(rowset -> rowset.getSegments().stream());
    }

    /// Verifies the bytes, because the peer will acknowledge them as a durable copy.
    private Prepare.PendingSegment readPendingSegment(LoggedSegment segment) {
        try {
            ByteBuffer bytes = segment.stored().readVerifiedBytes();
            return new Prepare.PendingSegment(
                    segment.part().tabletId(), segment.segmentIndex(), segment.rowCount(), bytes);
        } catch (CinderException failure) {
            if (failure.getCode() == ErrorCode.CORRUPT_DATA) {
                scheduler.execute(() -> pending.removeCorruptSegment(segment, failure));
            }
            throw failure;
        }
    }
}
