package io.cinder.storage;

import com.google.common.collect.Collections2;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.compaction.Compactor;
import io.cinder.storage.repair.PendingSegmentFetcher;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.StorageDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Stores the segments of a [Prepare], and confirms the parts that are then whole. It runs on the event loop.
///
/// A disk that is full, failing or slow costs only its own tablets, which the response lists as refused. If that is
/// true of every disk that the request uses, the request fails with the cause.

final class PrepareHandler {
    /// How long a response waits for its other disks after the first. A sync of a busy disk takes a tenth of this.
    private static final Duration SLOW_DISK_TIMEOUT = Duration.ofMillis(250);

    private final NodeIncarnation incarnation;
    private final Scheduler scheduler;
    private final MetadataClient metadata;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final Compactor compactor;
    private final PendingSegmentFetcher fetcher;
    private final CompactionBacklogThrottle throttle;

    /// The share of a request that belongs to one disk.
    private static final class DiskWrite {
        final List<Prepare.PendingSegment> segments = new ArrayList<>();
        final List<Prepare.Confirmation> confirmations = new ArrayList<>();
        boolean succeeded;
    }

    PrepareHandler(
            NodeContext context,
            ReplicaStore replicas,
            PendingStore pending,
            Compactor compactor,
            int maxSegmentCount,
            PendingSegmentFetcher fetcher) {
        this.incarnation = context.incarnation();
        this.scheduler = context.environment().scheduler();
        this.metadata = context.metadata();
        this.replicas = replicas;
        this.pending = pending;
        this.compactor = compactor;
        this.fetcher = fetcher;
        // The margin takes the last confirmed part, so that a majority does not reach the count at which it refuses.
        this.throttle = new CompactionBacklogThrottle(
                scheduler,
                maxSegmentCount - maxSegmentCount / 10,
                this::countUnmergedSegments,
                part -> !pending.getSegments(part).isEmpty());
        replicas.addListener(replica -> throttle.handleChange(replica.getTabletId()));
    }

    CompletableFuture<Prepare.Response> handlePrepare(Prepare request) {
        Set<TabletId> refusedTabletIds = findRefusedTablets(request);
        Map<StorageDisk, DiskWrite> writes = divideRequest(request, refusedTabletIds);
        List<CompletableFuture<Void>> results = new ArrayList<>();
        writes.forEach((disk, write) -> results.add(storeSegments(request.transactionId(), disk, write)));
        CompletableFuture<List<TabletManifest>> wholeParts = awaitDisks(results).handle((_, failure) -> {
            if (failure != null && writes.values().stream().noneMatch(write -> write.succeeded)) {
                throw CinderException.from(failure);
            }
            for (DiskWrite write : writes.values()) {
                if (!write.succeeded) {
                    write.segments.forEach(segment -> refusedTabletIds.add(segment.tabletId()));
                }
            }
            return request.confirmations().stream()
                    .map(Prepare.Confirmation::manifest)
                    .filter(manifest -> pending.holdsWholePart(request.transactionId(), manifest))
                    .toList();
        });
        return wholeParts.thenCompose(parts -> throttle.awaitCapacity(
                        request.transactionId(), listUnconfirmedSegments(request.transactionId(), parts))
                .thenApply(deferredTabletIds -> new Prepare.Response(
                        incarnation,
                        confirmParts(request.transactionId(), parts, deferredTabletIds),
                        refusedTabletIds,
                        deferredTabletIds)));
    }

    private Set<TabletId> findRefusedTablets(Prepare request) {
        Set<TabletId> tabletIds = new LinkedHashSet<>();
        for (Prepare.PendingSegment segment : request.segments()) {
            Replica replica = replicas.findReplica(segment.tabletId());
            if ((replica != null && compactor.isOverLimit(replica))
                    || replicas.isPurgedPart(new PartId(request.transactionId(), segment.tabletId()))) {
                tabletIds.add(segment.tabletId());
            }
        }
        return tabletIds;
    }

    private Map<StorageDisk, DiskWrite> divideRequest(Prepare request, Set<TabletId> refusedTabletIds) {
        Map<StorageDisk, DiskWrite> writes = new LinkedHashMap<>();
        for (Prepare.PendingSegment segment : request.segments()) {
            if (!refusedTabletIds.contains(segment.tabletId())) {
                StorageDisk disk = replicas.selectDisk(segment.tabletId());
                DiskWrite write = writes.computeIfAbsent(disk, _ -> new DiskWrite());
                // A loader that needs a refused tablet repeats the whole request, which must not fill the log with
                // copies.
                if (!pending.holdsSegment(
                        disk, new PartId(request.transactionId(), segment.tabletId()), segment.segmentIndex())) {
                    write.segments.add(segment);
                }
            }
        }
        for (Prepare.Confirmation confirmation : request.confirmations()) {
            TabletId tabletId = confirmation.manifest().tabletId();
            if (!refusedTabletIds.contains(tabletId)) {
                writes.computeIfAbsent(replicas.selectDisk(tabletId), _ -> new DiskWrite())
                        .confirmations
                        .add(confirmation);
            }
        }
        return writes;
    }

    private CompletableFuture<Void> storeSegments(TransactionId transactionId, StorageDisk disk, DiskWrite write) {
        if (!write.segments.isEmpty() && !disk.acceptsLoads()) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.DISK_FULL,
                    "The disk of nodeId=%s is full: %s"
                            .formatted(incarnation.nodeId(), disk.getMonitor().describeSpace())));
        }
        // The append binds the parts of a published commit, which are then no longer pending, and look incomplete.
        List<Prepare.Confirmation> incompleteParts = findIncompleteParts(transactionId, disk, write);
        return disk.getPendingWriter()
                .writeSegments(
                        transactionId,
                        write.segments,
                        metadata.getCachedCatalog().featureLevel())
                .thenCompose(_ -> fetchIncompleteParts(transactionId, incompleteParts))
                .thenRun(() -> write.succeeded = true);
    }

    /// Returns the confirmations whose parts have segments that are neither on `disk` nor in `write`.
    private List<Prepare.Confirmation> findIncompleteParts(
            TransactionId transactionId, StorageDisk disk, DiskWrite write) {
        Multiset<TabletId> writtenTabletIds =
                HashMultiset.create(Lists.transform(write.segments, Prepare.PendingSegment::tabletId));
        List<Prepare.Confirmation> incompleteParts = new ArrayList<>();
        for (Prepare.Confirmation confirmation : write.confirmations) {
            TabletId tabletId = confirmation.manifest().tabletId();
            int storedCount = Collections2.filter(
                            pending.getSegments(new PartId(transactionId, tabletId)),
                            segment -> segment.getDiskIndex() == disk.getIndex())
                    .size();
            if (storedCount + writtenTabletIds.count(tabletId)
                    < confirmation.manifest().segmentCount()) {
                incompleteParts.add(confirmation);
            }
        }
        return incompleteParts;
    }

    /// Completes like all of `results`, or normally at [#SLOW_DISK_TIMEOUT] after the first success.
    private CompletableFuture<Void> awaitDisks(List<CompletableFuture<Void>> results) {
        CompletableFuture<Void> all = Futures.allOf(results);
        if (results.size() > 1) {
            var firstSuccess = new CompletableFuture<Void>();
            results.forEach(result -> Futures.addCallback(result, scheduler, firstSuccess::complete, _ -> {}));
            var _ = firstSuccess.thenRun(() -> {
                Cancellable timer = scheduler.schedule(SLOW_DISK_TIMEOUT, () -> all.complete(null));
                Futures.addCallback(all, scheduler, _ -> timer.cancel(), _ -> timer.cancel());
            });
        }
        return all;
    }

    private CompletableFuture<Void> fetchIncompleteParts(
            TransactionId transactionId, List<Prepare.Confirmation> confirmations) {
        List<CompletableFuture<Void>> fetches = new ArrayList<>();
        for (Prepare.Confirmation confirmation : confirmations) {
            if (!pending.holdsWholePart(transactionId, confirmation.manifest())) {
                fetches.add(fetcher.fetchPart(transactionId, confirmation));
            }
        }
        return Futures.allOf(fetches);
    }

    /// A two-phase transaction confirms its whole part again at each load and check, but each segment is throttled
    /// once.
    private List<TabletManifest> listUnconfirmedSegments(TransactionId transactionId, List<TabletManifest> parts) {
        List<TabletManifest> unconfirmed = new ArrayList<>();
        for (TabletManifest part : parts) {
            int segmentCount =
                    part.segmentCount() - pending.getConfirmedSegmentCount(new PartId(transactionId, part.tabletId()));
            if (segmentCount > 0) {
                unconfirmed.add(new TabletManifest(part.tabletId(), segmentCount, part.rowCount()));
            }
        }
        return unconfirmed;
    }

    /// Checks each part again, because it may have been lost during the wait.
    private List<Prepare.ConfirmedTablet> confirmParts(
            TransactionId transactionId, List<TabletManifest> parts, Set<TabletId> deferredTabletIds) {
        List<Prepare.ConfirmedTablet> confirmed = new ArrayList<>();
        for (TabletManifest part : parts) {
            if (!deferredTabletIds.contains(part.tabletId()) && pending.holdsWholePart(transactionId, part)) {
                pending.recordConfirmation(new PartId(transactionId, part.tabletId()), part.segmentCount());
                confirmed.add(new Prepare.ConfirmedTablet(part.tabletId(), /* segmentCount= */ 0));
            }
        }
        return confirmed;
    }

    private int countUnmergedSegments(TabletId tabletId) {
        Replica replica = replicas.findReplica(tabletId);
        return replica == null ? 0 : compactor.getCompactionBacklog(replica);
    }
}
