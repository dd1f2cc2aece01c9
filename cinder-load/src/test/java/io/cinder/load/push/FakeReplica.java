package io.cinder.load.push;

import com.google.common.collect.Lists;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.storage.segment.EncodedSegment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/// Records the prepares that one node receives. It confirms a part only if it received all of its segments itself.
final class FakeReplica {
    final List<Prepare> requests = new ArrayList<>();
    final Set<TabletId> refusedTabletIds = new LinkedHashSet<>();
    NodeIncarnation incarnation;

    /// How many of the next responses defer their confirmations.
    int deferralCount;

    /// Responses wait for this, as for an fsync.
    CompletableFuture<Empty> sync = CompletableFuture.completedFuture(Empty.INSTANCE);
    /// Runs before a request reads [#sync].
    Runnable onRequest = () -> {};

    private final Map<PartId, Map<Integer, EncodedSegment>> segments = new HashMap<>();

    FakeReplica(Rpc rpc, NodeIncarnation incarnation) {
        this.incarnation = incarnation;
        rpc.registerHandler(Prepare.class, this::handlePrepare);
    }

    Collection<EncodedSegment> getSegments(TransactionId transactionId, TabletId tabletId) {
        return segments.getOrDefault(new PartId(transactionId, tabletId), Map.of())
                .values();
    }

    private CompletableFuture<Prepare.Response> handlePrepare(Prepare request) {
        requests.add(request);
        onRequest.run();
        for (Prepare.PendingSegment segment : request.segments()) {
            if (refusedTabletIds.contains(segment.tabletId())) {
                continue;
            }
            segments.computeIfAbsent(new PartId(request.transactionId(), segment.tabletId()), _ -> new TreeMap<>())
                    .put(segment.segmentIndex(), new EncodedSegment(0, 0, segment.rowCount(), segment.bytes()));
        }
        var response = new Prepare.Response(
                incarnation,
                request.confirmations().stream()
                        .map(Prepare.Confirmation::manifest)
                        .filter(manifest -> getSegments(request.transactionId(), manifest.tabletId())
                                        .size()
                                == manifest.segmentCount())
                        .map(manifest -> new Prepare.ConfirmedTablet(manifest.tabletId(), 1))
                        .toList(),
                refusedTabletIds,
                Set.of());
        if (deferralCount-- > 0) {
            return CompletableFuture.completedFuture(new Prepare.Response(
                    incarnation,
                    List.of(),
                    Set.of(),
                    new LinkedHashSet<>(
                            Lists.transform(response.confirmedTablets(), Prepare.ConfirmedTablet::tabletId))));
        }
        return sync.thenApply(_ -> response);
    }
}
