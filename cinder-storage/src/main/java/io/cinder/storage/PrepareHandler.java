package io.cinder.storage;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.compaction.Compactor;
import io.cinder.storage.repair.PendingSegmentFetcher;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
        CinderException refusal = findRefusal(request);
        if (refusal != null) {
            return CompletableFuture.failedFuture(refusal);
        }
        return storage.log()
                .appendSegments(request.transactionId(), request.segments())
                .thenCompose(_ -> fetchIncompleteParts(request))
                .thenApply(_ -> confirmParts(request));
    }

    private @Nullable CinderException findRefusal(Prepare request) {
        if (!request.segments().isEmpty() && !storage.diskMonitor().hasSpaceForLoads()) {
            return new CinderException(
                    ErrorCode.DISK_FULL,
                    "The disk of nodeId=%s is full: %s"
                            .formatted(
                                    incarnation.nodeId(), storage.diskMonitor().describeSpace()));
        }
        for (Prepare.PendingSegment segment : request.segments()) {
            Replica replica = storage.replicas().findReplica(segment.tabletId());
            if (replica != null && compactor.isOverLimit(replica)) {
                return new CinderException(
                        ErrorCode.OVERLOADED,
                        "Compaction of tabletId=%s on nodeId=%s is behind: segmentCount=%d"
                                .formatted(segment.tabletId(), incarnation.nodeId(), replica.getSegmentCount()));
            }
        }
        return null;
    }

    private CompletableFuture<Void> fetchIncompleteParts(Prepare request) {
        List<CompletableFuture<Void>> fetches = new ArrayList<>();
        for (Prepare.Confirmation confirmation : request.confirmations()) {
            if (!storage.pending().holdsWholePart(request.transactionId(), confirmation.manifest())
                    && storage.diskMonitor().hasSpaceForLoads()) {
                fetches.add(fetcher.fetchPart(request.transactionId(), confirmation));
            }
        }
        return CompletableFuture.allOf(fetches.toArray(CompletableFuture<?>[]::new));
    }

    private Prepare.Response confirmParts(Prepare request) {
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
        return new Prepare.Response(incarnation, confirmedTablets);
    }
}
