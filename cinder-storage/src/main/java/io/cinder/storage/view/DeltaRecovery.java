package io.cinder.storage.view;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.ViewCommit;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.view.FetchViewDeltas;
import io.cinder.protocol.view.SendViewDeltas;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gets the committed deltas that a replica has not received: from its peers, or else from the base rows. It belongs to
/// the event loop.
public final class DeltaRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(DeltaRecovery.class);

    /// A delta that is missing for so long is neither in transit nor on a peer, as when its loader has failed.
    private static final Duration COMPUTATION_DELAY = Duration.ofMillis(500);

    /// A replica that lacks many deltas for so long has been away or is overloaded, and its peer has them.
    private static final Duration FETCHING_TIMEOUT = Duration.ofSeconds(4);

    /// When loaders fail, both replicas of many tablets lack the same few deltas. Each tablet that gives up reads
    /// all base rows of its generation, which is thousands of times the work. This ends before the later deltas
    /// expire.
    private static final Duration COMPUTING_TIMEOUT = DeltaStore.PENDING_RETENTION.minusSeconds(5);

    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);

    /// Exceeds the commits that the loaders of a rack make in a second.
    private static final int MAX_COMPUTED_COUNT = 128;

    private static final int MAX_RUNNING_COMPUTATION_COUNT = 4;

    /// A replica that lacks more deltas has been away for longer than its peers keep them.
    private static final int MAX_FETCHED_COUNT = 2_000;

    private static final int MAX_FETCH_BYTES = 4 << 20;

    /// Storage cannot evaluate the expressions of a view by itself.
    @FunctionalInterface
    public interface BaseRows {
        /// Returns the delta of one tablet for the commit at `position`.
        CompletableFuture<ByteBuffer> computeDelta(TabletId tabletId, long position, Duration timeout);
    }

    private record Fetch(NodeId peerId, TabletId tabletId) {}

    private record Computation(TabletId tabletId, long position) {}

    private final NodeContext context;
    private final Scheduler scheduler;
    private final DeltaStore deltas;
    private final Consumer<SendViewDeltas> receiver;
    private final Counter recoveredCount;
    private final Set<Fetch> runningFetches = new HashSet<>();
    private final Set<Computation> runningComputations = new HashSet<>();
    private @Nullable BaseRows baseRows;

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

    /// Returns whether a replica must give up the first of its missing deltas.
    ///
    /// @param needsComputation false if that delta is flushed, or cannot be computed
    static boolean mustGiveUp(int missingCount, Duration missingTime, boolean needsComputation) {
        Duration timeout =
                needsComputation && missingCount <= MAX_COMPUTED_COUNT ? COMPUTING_TIMEOUT : FETCHING_TIMEOUT;
        return missingCount > MAX_FETCHED_COUNT || missingTime.compareTo(timeout) >= 0;
    }

    /// Starts the next attempts, or returns false if the replica must give up the first of `missing`.
    boolean continueRecovery(TabletBuffer buffer, List<NodeId> peerIds, List<TabletBuffer.MissingDelta> missing) {
        ViewCommit first = missing.getFirst().commit();
        boolean needsComputation =
                first.position() > buffer.getFlushedPosition() && first.position() > buffer.uncomputablePosition;
        if (mustGiveUp(missing.size(), getMissingTime(missing.getFirst()), needsComputation)) {
            return false;
        }
        var request = new FetchViewDeltas(
                buffer.tabletId,
                missing.stream().map(delta -> delta.commit().transactionId()).toList());
        peerIds.forEach(
                peerId -> context.metadata().findCachedNode(peerId).ifPresent(peer -> fetchDeltas(peer, request)));
        if (needsComputation && missing.size() <= MAX_COMPUTED_COUNT) {
            List<TabletBuffer.MissingDelta> due = missing.stream()
                    .filter(delta -> getMissingTime(delta).compareTo(COMPUTATION_DELAY) >= 0)
                    .collect(Collectors.toCollection(ArrayList::new));
            // All replicas would otherwise ask the same base tablet at once, and each pair compute the same delta.
            Collections.shuffle(due, context.environment().random());
            due.forEach(delta -> computeDelta(buffer, delta.commit()));
        }
        return true;
    }

    private Duration getMissingTime(TabletBuffer.MissingDelta delta) {
        return Duration.ofNanos(scheduler.getNanoTime() - delta.foundNanos());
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

    private void computeDelta(TabletBuffer buffer, ViewCommit commit) {
        TabletId tabletId = buffer.tabletId;
        var computation = new Computation(tabletId, commit.position());
        if (baseRows == null
                || runningComputations.size() >= MAX_RUNNING_COMPUTATION_COUNT
                || !runningComputations.add(computation)) {
            return;
        }
        Futures.addCallback(
                baseRows.computeDelta(tabletId, commit.position(), SCAN_TIMEOUT),
                scheduler,
                rows -> {
                    runningComputations.remove(computation);
                    recoveredCount.labelValues("table").inc();
                    receiver.accept(new SendViewDeltas(
                            context.clusterEpoch(),
                            List.of(new SendViewDeltas.Delta(
                                    tabletId, commit.transactionId(), 0, /* isLast= */ true, rows))));
                },
                failure -> {
                    runningComputations.remove(computation);
                    if (!failure.getCode().isRetryable()) {
                        buffer.uncomputablePosition = Math.max(buffer.uncomputablePosition, commit.position());
                    }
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
