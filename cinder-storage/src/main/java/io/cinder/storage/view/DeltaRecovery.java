package io.cinder.storage.view;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.view.FetchViewDeltas;
import io.cinder.protocol.view.ReadViewCommits;
import io.cinder.protocol.view.SendViewDeltas;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gets the committed deltas that a replica has not received: from its peers, or else from the base rows. It belongs to
/// the event loop.
public final class DeltaRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(DeltaRecovery.class);

    /// A delta that is missing for so long is neither in transit nor on a peer, as when its loader has failed.
    private static final Duration COMPUTATION_DELAY = Duration.ofMillis(500);

    /// A delta that is still missing by then becomes a hole.
    private static final Duration MISSING_TIMEOUT = Duration.ofSeconds(4);

    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);

    /// A replica that lacks more deltas has been away, and a flush is then cheaper than the base rows.
    private static final int MAX_COMPUTED_COUNT = 16;

    /// Likewise, for longer than its peers keep them.
    private static final int MAX_FETCHED_COUNT = 2_000;

    private static final int MAX_FETCH_BYTES = 4 << 20;

    /// Storage cannot evaluate the expressions of a view by itself.
    @FunctionalInterface
    public interface BaseRows {
        /// Returns the delta of one tablet for the commit at `position`.
        CompletableFuture<ByteBuffer> computeDelta(TabletId tabletId, long position, Duration timeout);
    }

    private record Fetch(NodeId peerId, TabletId tabletId) {}

    private final NodeContext context;
    private final Scheduler scheduler;
    private final DeltaStore deltas;
    private final Consumer<SendViewDeltas> receiver;
    private final Counter recoveredCount;
    private final Set<Fetch> runningFetches = new HashSet<>();
    private @Nullable BaseRows baseRows;
    private boolean isComputing;

    DeltaRecovery(
            NodeContext context, DeltaStore deltas, Consumer<SendViewDeltas> receiver, PrometheusRegistry registry) {
        this.context = context;
        this.deltas = deltas;
        this.receiver = receiver;
        scheduler = context.environment().scheduler();
        recoveredCount = Counter.builder()
                .name("cinder_view_recovered_deltas_total")
                .help("Deltas of materialized views that this node has missed and then got, by source: peer or table")
                .labelNames("source")
                .withoutExemplars()
                .register(registry);
        context.rpc()
                .registerHandler(
                        FetchViewDeltas.class, request -> CompletableFuture.completedFuture(findDeltas(request)));
    }

    public void setBaseRows(BaseRows source) {
        baseRows = source;
    }

    /// Starts the next attempts, or returns false if the replica must give up the first of `missing`.
    boolean continueRecovery(TabletId tabletId, List<NodeId> peerIds, List<TabletBuffer.MissingDelta> missing) {
        long missingNanos = scheduler.getNanoTime() - missing.getFirst().foundNanos();
        if (missing.size() > MAX_FETCHED_COUNT || missingNanos >= MISSING_TIMEOUT.toNanos()) {
            return false;
        }
        var request = new FetchViewDeltas(
                tabletId,
                missing.stream().map(delta -> delta.commit().transactionId()).toList());
        peerIds.forEach(
                peerId -> context.metadata().findCachedNode(peerId).ifPresent(peer -> fetchDeltas(peer, request)));
        if (missingNanos >= COMPUTATION_DELAY.toNanos() && missing.size() <= MAX_COMPUTED_COUNT) {
            computeDelta(tabletId, missing.getFirst().commit());
        }
        return true;
    }

    private void fetchDeltas(NodeDescriptor peer, FetchViewDeltas request) {
        var fetch = new Fetch(peer.getId(), request.tabletId());
        if (runningFetches.add(fetch)) {
            Futures.addCallback(
                    context.rpc().call(peer.address(), request, FETCH_TIMEOUT),
                    scheduler,
                    response -> {
                        runningFetches.remove(fetch);
                        recoveredCount.labelValues("peer").inc(response.deltas().size());
                        receiver.accept(response);
                    },
                    _ -> runningFetches.remove(fetch));
        }
    }

    private void computeDelta(TabletId tabletId, ReadViewCommits.Commit commit) {
        if (isComputing || baseRows == null) {
            return;
        }
        isComputing = true;
        Futures.addCallback(
                baseRows.computeDelta(tabletId, commit.position(), MISSING_TIMEOUT),
                scheduler,
                rows -> {
                    isComputing = false;
                    recoveredCount.labelValues("table").inc();
                    receiver.accept(new SendViewDeltas(
                            context.clusterEpoch(),
                            List.of(new SendViewDeltas.Delta(
                                    tabletId, commit.transactionId(), 0, /* isLast= */ true, rows))));
                },
                failure -> {
                    isComputing = false;
                    LOG.debug("Cannot compute a delta of tabletId={}: {}", tabletId, failure.getCode());
                });
    }

    private SendViewDeltas findDeltas(FetchViewDeltas request) {
        List<SendViewDeltas.Delta> found = new ArrayList<>();
        long sizeBytes = 0;
        for (int index = 0; index < request.transactionIds().size() && sizeBytes < MAX_FETCH_BYTES; index++) {
            Optional<SendViewDeltas.Delta> delta = deltas.findDelta(
                    request.tabletId(), request.transactionIds().get(index));
            if (delta.isPresent()) {
                found.add(delta.get());
                sizeBytes += delta.get().rows().remaining();
            }
        }
        return new SendViewDeltas(context.clusterEpoch(), found);
    }
}
