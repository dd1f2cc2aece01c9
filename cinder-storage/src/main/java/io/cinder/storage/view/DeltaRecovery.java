package io.cinder.storage.view;

import com.google.common.math.LongMath;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.ViewCommit;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.view.ComputeViewDelta;
import io.cinder.protocol.view.FetchViewDeltas;
import io.cinder.protocol.view.SendViewDeltas;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gets the committed deltas that a replica has not received: from its peers, or else from the base rows. It belongs to
/// the event loop.
final class DeltaRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(DeltaRecovery.class);

    /// A delta that is missing for so long is neither in transit nor on a peer, as when its loader has failed.
    private static final Duration COMPUTATION_DELAY = Duration.ofMillis(500);

    /// For a delta that is flushed, or that cannot be computed.
    private static final Duration FETCHING_TIMEOUT = Duration.ofSeconds(4);

    /// When loaders fail, both replicas of many tablets lack the same deltas. Each tablet that gives up reads
    /// all base rows of its generation, which is thousands of times the work. This ends before the later deltas
    /// expire.
    private static final Duration COMPUTING_TIMEOUT = DeltaStore.PENDING_RETENTION.minusSeconds(5);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_RUNNING_COMPUTATION_COUNT = 16;

    /// A replica that lacks more deltas has been away for longer than its peers keep them.
    private static final int MAX_MISSING_COUNT = 2_000;

    private static final int MAX_FETCH_BYTES = 4 << 20;

    private record Fetch(NodeId peerId, TabletId tabletId) {}

    private record Computation(TabletId tabletId, long position) {}

    private final NodeContext context;
    private final Scheduler scheduler;
    private final DeltaStore deltas;
    private final Consumer<SendViewDeltas> receiver;
    private final Counter recoveredCount;
    private final Set<Fetch> runningFetches = new HashSet<>();
    private final Set<Computation> runningComputations = new HashSet<>();
    private final Consumer<TabletBuffer> onComputed;

    /// @param onComputed gets a buffer whose recovery can continue at once
    DeltaRecovery(
            NodeContext context,
            DeltaStore deltas,
            Consumer<SendViewDeltas> receiver,
            Consumer<TabletBuffer> onComputed,
            PrometheusRegistry registry) {
        this.onComputed = onComputed;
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

    /// Returns whether a replica must give up the first of its missing deltas.
    ///
    /// @param needsComputation false if that delta is flushed, or cannot be computed
    static boolean mustGiveUp(int missingCount, Duration missingTime, boolean needsComputation) {
        Duration timeout = needsComputation ? COMPUTING_TIMEOUT : FETCHING_TIMEOUT;
        return missingCount > MAX_MISSING_COUNT || missingTime.compareTo(timeout) >= 0;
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
        if (needsComputation) {
            List<TabletBuffer.MissingDelta> due = missing.stream()
                    .filter(delta -> getMissingTime(delta).compareTo(COMPUTATION_DELAY) >= 0)
                    .collect(Collectors.toCollection(ArrayList::new));
            // All replicas would otherwise wait for the same scans, instead of starting different ones.
            Collections.shuffle(due, context.environment().random());
            due.forEach(delta -> computeDelta(buffer, delta));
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
                    context.rpc().call(peer.address(), request, REQUEST_TIMEOUT),
                    scheduler,
                    response -> {
                        runningFetches.remove(fetch);
                        recoveredCount.labelValues("peer").inc(response.deltas().size());
                        receiver.accept(response);
                    },
                    _ -> runningFetches.remove(fetch));
        }
    }

    /// All replicas choose the same node for a commit, so they share its scan. They choose another one each time
    /// that the delta's missing time doubles.
    private Optional<NodeDescriptor> chooseComputingNode(TabletBuffer.MissingDelta delta) {
        List<NodeDescriptor> nodes = context.metadata().getCachedNodes();
        int round = LongMath.log2(Math.max(1, getMissingTime(delta).dividedBy(REQUEST_TIMEOUT)), RoundingMode.FLOOR);
        long firstIndex = new SplittableRandom(delta.commit().transactionId().value()).nextInt() + (long) round;
        return IntStream.range(0, nodes.size())
                .mapToObj(offset -> nodes.get(Math.floorMod(firstIndex + offset, nodes.size())))
                .min(Comparator.comparing(node -> !context.peerHealth().isHealthy(node.getId())));
    }

    private void computeDelta(TabletBuffer buffer, TabletBuffer.MissingDelta delta) {
        TabletId tabletId = buffer.tabletId;
        ViewCommit commit = delta.commit();
        var computation = new Computation(tabletId, commit.position());
        if (runningComputations.size() >= MAX_RUNNING_COMPUTATION_COUNT || runningComputations.contains(computation)) {
            return;
        }
        NodeDescriptor node = chooseComputingNode(delta).orElse(null);
        if (node == null) {
            return;
        }
        runningComputations.add(computation);
        Futures.addCallback(
                context.rpc()
                        .call(
                                node.address(),
                                new ComputeViewDelta(context.clusterEpoch(), tabletId, commit),
                                REQUEST_TIMEOUT),
                scheduler,
                response -> {
                    runningComputations.remove(computation);
                    recoveredCount.labelValues("table").inc();
                    receiver.accept(response);
                    // Without progress, the same request would repeat without a pause. The next tick sends it instead.
                    if (buffer.listMissingDeltas().stream()
                            .noneMatch(missing -> missing.commit().position() == commit.position())) {
                        onComputed.accept(buffer);
                    }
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
