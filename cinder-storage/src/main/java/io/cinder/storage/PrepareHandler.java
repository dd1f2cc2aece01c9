package io.cinder.storage;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.compaction.Compactor;
import io.cinder.storage.repair.PendingSegmentFetcher;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Stores the segments of a [Prepare], and confirms the parts that are then whole. It runs on the event loop.
final class PrepareHandler {
    private final LocalStorage storage;
    private final NodeIncarnation incarnation;
    private final Compactor compactor;
    private final PendingSegmentFetcher fetcher;

    PrepareHandler(
            LocalStorage storage, NodeIncarnation incarnation, Compactor compactor, PendingSegmentFetcher fetcher) {
        this.storage = storage;
        this.incarnation = incarnation;
        this.compactor = compactor;
        this.fetcher = fetcher;
    }

    CompletableFuture<Prepare.Response> handlePrepare(Prepare request) {
        if (!request.segments().isEmpty() && !storage.diskMonitor().hasSpaceForLoads()) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.DISK_FULL,
                    "The disk of nodeId=%s is full: %s"
                            .formatted(
                                    incarnation.nodeId(), storage.diskMonitor().describeSpace())));
        }
        Set<TabletId> refusedTabletIds = findTabletsOverLimit(request);
        return storage.log()
                .appendSegments(request.transactionId(), selectNewSegments(request, refusedTabletIds))
                .thenCompose(_ -> {
                    List<Prepare.ConfirmedTablet> confirmed = confirmParts(request);
                    return confirmed.size() == request.confirmations().size()
                            ? CompletableFuture.completedFuture(confirmed)
                            : fetchIncompleteParts(request, refusedTabletIds).thenApply(_ -> confirmParts(request));
                })
                .thenApply(confirmed -> new Prepare.Response(incarnation, confirmed, refusedTabletIds));
    }

    private Set<TabletId> findTabletsOverLimit(Prepare request) {
        Set<TabletId> tabletIds = new LinkedHashSet<>();
        for (Prepare.PendingSegment segment : request.segments()) {
            Replica replica = storage.replicas().findReplica(segment.tabletId());
            if (replica != null && compactor.isOverLimit(replica)) {
                tabletIds.add(segment.tabletId());
            }
        }
        return tabletIds;
    }

    /// A loader that needs a refused tablet repeats the whole request, which must not fill the log with copies.
    private List<Prepare.PendingSegment> selectNewSegments(Prepare request, Set<TabletId> refusedTabletIds) {
        if (refusedTabletIds.isEmpty()) {
            return request.segments();
        }
        return request.segments().stream()
                .filter(segment -> !refusedTabletIds.contains(segment.tabletId())
                        && !storage.pending()
                                .holdsSegment(
                                        new PartId(request.transactionId(), segment.tabletId()),
                                        segment.segmentIndex()))
                .toList();
    }

    private CompletableFuture<Void> fetchIncompleteParts(Prepare request, Set<TabletId> refusedTabletIds) {
        List<CompletableFuture<Void>> fetches = new ArrayList<>();
        for (Prepare.Confirmation confirmation : request.confirmations()) {
            if (!storage.pending().holdsWholePart(request.transactionId(), confirmation.manifest())
                    && !refusedTabletIds.contains(confirmation.manifest().tabletId())
                    && storage.diskMonitor().hasSpaceForLoads()) {
                fetches.add(fetcher.fetchPart(request.transactionId(), confirmation));
            }
        }
        return Futures.allOf(fetches);
    }

    private List<Prepare.ConfirmedTablet> confirmParts(Prepare request) {
        List<Prepare.ConfirmedTablet> confirmedTablets =
                new ArrayList<>(request.confirmations().size());
        for (Prepare.Confirmation confirmation : request.confirmations()) {
            TabletManifest manifest = confirmation.manifest();
            if (storage.pending().holdsWholePart(request.transactionId(), manifest)) {
                Replica replica = storage.replicas().findReplica(manifest.tabletId());
                confirmedTablets.add(new Prepare.ConfirmedTablet(
                        manifest.tabletId(), replica == null ? 0 : compactor.getCompactionDebt(replica)));
            }
        }
        return confirmedTablets;
    }
}
