package io.cinder.storage.view;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.FetchViewDeltas;
import io.cinder.protocol.view.SendViewDeltas;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The buffers of a node's replicas of materialized views, within one memory limit. It belongs to the event loop.
public final class ViewBuffers {
    private static final Logger LOG = LoggerFactory.getLogger(ViewBuffers.class);

    /// The interval of the polls while deltas arrive. A read that needs a commit does not wait for it.
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /// The interval of other polls, and of requests for a flush.
    private static final int SLOW_TICK_COUNT = 10;

    /// How long earlier snapshots stay readable, if memory allows.
    private static final Duration SNAPSHOT_RETENTION = Duration.ofSeconds(5);

    /// A committed delta that neither its loader nor a peer has delivered by then becomes a hole.
    private static final Duration MISSING_DELTA_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    /// A replica that lacks more deltas has been away for longer than its peers keep them.
    private static final int MAX_MISSING_COUNT = 2_000;

    private static final int MAX_FETCH_BYTES = 4 << 20;

    /// An assigned replica of a view.
    public record Assignment(TableSchema schema, List<NodeId> peerNodeIds) {}

    private record Fetch(NodeId peerId, TabletId tabletId) {}

    private final NodeContext context;
    private final Scheduler scheduler;
    private final Function<TabletId, Optional<Assignment>> findAssignment;
    private final MemoryPool pool;
    private final MemoryReservation totalsMemory;
    private final DeltaStore deltas;
    private final SummaryCache summaries;
    private final CommitPoller poller;
    private final Counter fetchedCount;
    private final Counter holeCount;
    private final Map<TabletId, TabletBuffer> buffers = new LinkedHashMap<>();
    private final Set<Fetch> runningFetches = new HashSet<>();
    private boolean isWorking;
    private boolean isTicking;
    private long tickCount;

    public ViewBuffers(
            NodeContext context, Function<TabletId, Optional<Assignment>> findAssignment, PrometheusRegistry registry) {
        this.context = context;
        this.findAssignment = findAssignment;
        scheduler = context.environment().scheduler();
        pool = context.environment().memory().getPool(MemoryShare.VIEW_BUFFER);
        totalsMemory = pool.openReservation("the totals of materialized views");
        deltas = new DeltaStore(context.environment(), pool, pool.getLimitBytes() / 4);
        summaries = new SummaryCache(pool, pool.getLimitBytes() / 4);
        summaries.registerMetrics(registry);
        poller = new CommitPoller(context, buffer -> removeBuffer(buffer.tabletId), this::startWorker);
        fetchedCount = Counter.builder()
                .name("cinder_view_fetched_deltas_total")
                .help("Deltas of materialized views that this node has got from another replica")
                .withoutExemplars()
                .register(registry);
        holeCount = Counter.builder()
                .name("cinder_view_discarded_buffers_total")
                .help(
                        "Times that a replica has given up the recent rows of a materialized view, by cause: missing_delta, memory or overflow")
                .labelNames("cause")
                .withoutExemplars()
                .register(registry);
        context.rpc().registerReceiver(SendViewDeltas.class, (_, message) -> receiveDeltas(message));
        context.rpc()
                .registerHandler(
                        FetchViewDeltas.class, request -> CompletableFuture.completedFuture(findDeltas(request)));
    }

    /// Waits until the replica has the deltas of `snapshot`. Otherwise the result fails with
    /// `VERSION_NOT_AVAILABLE` or `REPLICA_NOT_FOUND`. A caller that fails it ends the wait.
    public CompletableFuture<BufferSnapshot> openSnapshot(TabletId tabletId, ViewSnapshot snapshot, Duration timeout) {
        TabletBuffer buffer = findOrCreateBuffer(tabletId);
        if (buffer == null) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.REPLICA_NOT_FOUND,
                    "nodeId=%s has no replica of tabletId=%s"
                            .formatted(context.incarnation().nodeId(), tabletId)));
        }
        CompletableFuture<BufferSnapshot> result = buffer.openSnapshot(snapshot, timeout);
        if (!result.isDone() && snapshot.position() > buffer.getKnownPosition()) {
            poller.pollCommits(List.of(buffer));
        }
        return result;
    }

    /// Returns the tablets whose replicas have a hole. Their peers must not be stopped before it is flushed.
    public List<TabletId> listTabletsWithHoles() {
        return buffers.values().stream()
                .filter(buffer -> buffer.findHole().isPresent())
                .map(buffer -> buffer.tabletId)
                .toList();
    }

    /// Releases what a removed replica has in memory.
    public void removeTablet(TabletId tabletId) {
        removeBuffer(tabletId);
        summaries.removeTablet(tabletId);
    }

    private void removeBuffer(TabletId tabletId) {
        TabletBuffer buffer = buffers.remove(tabletId);
        if (buffer != null) {
            buffer.discardThrough(Long.MAX_VALUE);
        }
    }

    private @Nullable TabletBuffer findOrCreateBuffer(TabletId tabletId) {
        startTicking();
        return buffers.computeIfAbsent(
                tabletId,
                _ -> findAssignment
                        .apply(tabletId)
                        .map(assignment ->
                                new TabletBuffer(tabletId, assignment.schema(), scheduler, deltas, summaries))
                        .orElse(null));
    }

    private void receiveDeltas(SendViewDeltas message) {
        if (message.clusterEpoch() != context.clusterEpoch()) {
            return;
        }
        message.deltas().forEach(deltas::addDelta);
        for (SendViewDeltas.Delta delta : message.deltas()) {
            TabletBuffer buffer = findOrCreateBuffer(delta.tabletId());
            if (buffer != null) {
                buffer.bindDeltas();
            }
        }
        if (isOverLimit()) {
            limitMemory();
        }
    }

    private SendViewDeltas findDeltas(FetchViewDeltas request) {
        List<SendViewDeltas.Delta> found = new ArrayList<>();
        long sizeBytes = 0;
        for (TransactionId transactionId : request.transactionIds()) {
            Optional<SendViewDeltas.Delta> delta = deltas.findDelta(request.tabletId(), transactionId);
            if (delta.isPresent() && sizeBytes < MAX_FETCH_BYTES) {
                found.add(delta.get());
                sizeBytes += delta.get().rows().remaining();
            }
        }
        return new SendViewDeltas(context.clusterEpoch(), found);
    }

    private void startTicking() {
        if (!isTicking) {
            isTicking = true;
            scheduler.schedule(TICK_INTERVAL, this::runTick);
        }
    }

    private void runTick() {
        boolean isSlowTick = ++tickCount % SLOW_TICK_COUNT == 0;
        deltas.getTabletsWithPendingDeltas().forEach(this::findOrCreateBuffer);
        List<TabletBuffer> polled = new ArrayList<>();
        for (TabletBuffer buffer : buffers.values()) {
            buffer.resumeReads();
            recoverMissingDeltas(buffer);
            if (buffer.getGenerations().stream().anyMatch(Generation::isInvalid)) {
                discardGenerations(buffer, "overflow");
            }
            if (deltas.getTabletsWithPendingDeltas().contains(buffer.tabletId)
                    || buffer.getNeededPosition() > buffer.getKnownPosition()
                    || (isSlowTick && !buffer.isIdle())) {
                polled.add(buffer);
            }
            if (isSlowTick) {
                buffer.findHole().ifPresent(position -> requestFlush(buffer, position));
            }
        }
        deltas.expireDeltas(SNAPSHOT_RETENTION);
        limitMemory();
        if (isSlowTick) {
            flushLargestGeneration();
            buffers.values().removeIf(buffer -> buffer.isIdle() && !polled.contains(buffer));
        }
        poller.pollCommits(polled);
        startWorker();
        isTicking = false;
        if (!buffers.isEmpty() || !deltas.isEmpty()) {
            startTicking();
        }
    }

    private void recoverMissingDeltas(TabletBuffer buffer) {
        List<TabletBuffer.MissingDelta> missing = buffer.listMissingDeltas();
        if (missing.isEmpty()) {
            return;
        }
        if (missing.size() > MAX_MISSING_COUNT
                || scheduler.getNanoTime() - missing.getFirst().foundNanos() >= MISSING_DELTA_TIMEOUT.toNanos()) {
            holeCount.labelValues("missing_delta").inc();
            buffer.discardThrough(missing.getFirst().commit().position());
            return;
        }
        var request = new FetchViewDeltas(
                buffer.tabletId,
                missing.stream().map(delta -> delta.commit().transactionId()).toList());
        for (NodeId peerId : findAssignment
                .apply(buffer.tabletId)
                .map(Assignment::peerNodeIds)
                .orElse(List.of())) {
            context.metadata().findCachedNode(peerId).ifPresent(peer -> fetchDeltas(peer, request));
        }
    }

    private void fetchDeltas(NodeDescriptor peer, FetchViewDeltas request) {
        var fetch = new Fetch(peer.getId(), request.tabletId());
        if (runningFetches.add(fetch)) {
            Futures.addCallback(
                    context.rpc().call(peer.address(), request, REQUEST_TIMEOUT),
                    scheduler,
                    response -> {
                        runningFetches.remove(fetch);
                        fetchedCount.inc(response.deltas().size());
                        receiveDeltas(response);
                    },
                    _ -> runningFetches.remove(fetch));
        }
    }

    /// The next slow tick repeats a request that has had no effect.
    private void requestFlush(TabletBuffer buffer, long position) {
        Futures.addCallback(
                context.coordinator().call(new CloseViewGeneration(buffer.tabletId, position), REQUEST_TIMEOUT),
                scheduler,
                _ -> {},
                _ -> {});
    }

    /// Leaves room for the next generation, which grows during the flush.
    private void flushLargestGeneration() {
        ToLongFunction<TabletBuffer> getUnflushedBytes = buffer -> buffer.getGenerations().stream()
                .filter(generation -> !buffer.isFlushed(generation))
                .mapToLong(Generation::getSizeBytes)
                .sum();
        if (buffers.values().stream().mapToLong(getUnflushedBytes).sum() > pool.getLimitBytes() / 3) {
            TabletBuffer largest = Collections.max(buffers.values(), Comparator.comparingLong(getUnflushedBytes));
            largest.getGenerations().stream()
                    .filter(generation -> !largest.isFlushed(generation))
                    .findFirst()
                    .ifPresent(generation -> requestFlush(largest, generation.start + 1));
        }
    }

    private boolean isOverLimit() {
        return pool.getUsedBytes() > pool.getLimitBytes();
    }

    /// Gives up what is unlikely to be needed, then the largest buffers, and then the oldest pending deltas.
    private void limitMemory() {
        chargeTotals();
        if (isOverLimit()) {
            deltas.expireDeltas(Duration.ZERO);
            deltas.expirePendingDeltas(SNAPSHOT_RETENTION);
            buffers.values().forEach(TabletBuffer::discardFlushedGenerations);
            chargeTotals();
        }
        while (isOverLimit()) {
            Optional<TabletBuffer> largest = buffers.values().stream()
                    .filter(buffer -> !buffer.getGenerations().isEmpty())
                    .max(Comparator.comparingLong(TabletBuffer::getTotalsBytes));
            if (largest.isPresent()) {
                discardGenerations(largest.get(), "memory");
                deltas.expireDeltas(Duration.ZERO);
                chargeTotals();
            } else if (!deltas.discardOldestPending()) {
                return;
            }
        }
    }

    private void chargeTotals() {
        totalsMemory.forceAddBytes(buffers.values().stream()
                        .mapToLong(TabletBuffer::getTotalsBytes)
                        .sum()
                - totalsMemory.getSizeBytes());
    }

    private void discardGenerations(TabletBuffer buffer, String cause) {
        LOG.warn("Discarding the recent rows of a materialized view in tabletId={}: cause={}", buffer.tabletId, cause);
        holeCount.labelValues(cause).inc();
        buffer.discardThrough(buffer.getGenerations().getLast().start + 1);
    }

    /// Adds the committed deltas to their totals, and releases flushed generations after it has summarized them.
    private void startWorker() {
        if (isWorking) {
            return;
        }
        List<Runnable> steps = new ArrayList<>();
        List<Runnable> releases = new ArrayList<>();
        for (TabletBuffer buffer : buffers.values()) {
            for (Generation generation : buffer.getGenerations()) {
                if (generation.hasUnappliedDeltas()) {
                    long position = buffer.getKnownPosition();
                    steps.add(() -> generation.applyDeltas(position));
                }
            }
            addRelease(buffer, steps, releases);
        }
        if (steps.isEmpty() && releases.isEmpty()) {
            return;
        }
        isWorking = true;
        Futures.addCallback(
                context.environment().workers().submit(WorkClass.VIEW, () -> {
                    steps.forEach(Runnable::run);
                    return Empty.INSTANCE;
                }),
                scheduler,
                _ -> {
                    isWorking = false;
                    releases.forEach(Runnable::run);
                },
                failure -> {
                    throw failure;
                });
    }

    private void addRelease(TabletBuffer buffer, List<Runnable> steps, List<Runnable> releases) {
        List<Generation> generations = buffer.getGenerations();
        if (generations.isEmpty() || !buffer.isFlushed(generations.getFirst(), SNAPSHOT_RETENTION)) {
            return;
        }
        Generation flushed = generations.getFirst();
        buffer.findEnd(flushed).ifPresent(end -> {
            if (buffer.layout.isAdditive()) {
                long start = buffer.getCompleteStart();
                steps.add(() -> summarizeGeneration(buffer.tabletId, start, flushed, end));
            }
            releases.add(() -> buffer.discardThrough(end));
        });
    }

    private void summarizeGeneration(TabletId tabletId, long startPosition, Generation flushed, long endPosition) {
        try {
            summaries.addGeneration(tabletId, startPosition, flushed, endPosition);
        } catch (CinderException failure) {
            LOG.debug("Cannot summarize a generation of tabletId={}: {}", tabletId, failure.getCode());
        }
    }
}
