package io.cinder.storage.view;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.RecentViewCommits;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.SendViewDeltas;
import io.cinder.protocol.view.SendViewRepairRows;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The buffers of a node's replicas of materialized views, within one memory limit. It belongs to the event loop.
public final class ViewBuffers {
    private static final Logger LOG = LoggerFactory.getLogger(ViewBuffers.class);

    /// The interval of the polls while deltas arrive. A read brings the commits that it needs, or polls at once.
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /// The interval of other polls, and of requests for a flush.
    private static final int SLOW_TICK_COUNT = 10;

    /// How long earlier snapshots stay readable, if memory allows.
    private static final Duration SNAPSHOT_RETENTION = Duration.ofSeconds(5);

    private static final Duration MIN_SNAPSHOT_RETENTION = Duration.ofSeconds(1);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    /// An assigned replica of a view.
    public record Assignment(TableSchema schema, List<NodeId> peerNodeIds) {}

    private final NodeContext context;
    private final Scheduler scheduler;
    private final Function<TabletId, Optional<Assignment>> findAssignment;
    private final MemoryPool pool;
    private final MemoryReservation totalsMemory;
    private final DeltaStore deltas;
    private final SummaryCache summaries;
    private final CommitPoller poller;
    private final DeltaRecovery recovery;
    private final Counter holeCount;
    private final Histogram waitTimes;
    private final Map<TabletId, TabletBuffer> buffers = new LinkedHashMap<>();

    private boolean isApplying;
    private boolean isSummarizing;
    private boolean isTicking;
    private long tickCount;
    private long nextMemoryFlushTick;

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
        poller = new CommitPoller(context, buffer -> removeBuffer(buffer.tabletId), this::applyDeltas);
        recovery = new DeltaRecovery(context, deltas, this::receiveDeltas, this::recoverMissingDeltas, registry);
        holeCount = Counter.builder()
                .name("cinder_view_discarded_buffers_total")
                .help(
                        "Times that a replica has given up the recent rows of a materialized view, by cause: missing_delta, memory or overflow")
                .labelNames("cause")
                .withoutExemplars()
                .register(registry);
        waitTimes = Histogram.builder()
                .name("cinder_view_read_wait_seconds")
                .help(
                        "Waits of reads for the recent rows of a materialized view, by what the replica lacked first: commits or delta")
                .labelNames("cause")
                .classicOnly()
                .classicExponentialUpperBounds(0.002, 2, 11)
                .withoutExemplars()
                .register(registry);
        context.rpc().registerReceiver(SendViewDeltas.class, (_, message) -> receiveDeltas(message));
        context.rpc().registerReceiver(SendViewRepairRows.class, (_, message) -> summaries.addRepairRows(message));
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
        RecentViewCommits.TabletRange commits = snapshot.recentCommits();
        if (commits != null) {
            buffer.addRecentCommits(commits);
        }
        CompletableFuture<BufferSnapshot> result = buffer.openSnapshot(snapshot, timeout);
        if (result.isDone()) {
            return result;
        }
        boolean lacksCommits = snapshot.position() > buffer.getKnownPosition();
        if (lacksCommits) {
            poller.pollCommits(List.of(buffer));
        } else {
            recoverMissingDeltas(buffer);
        }
        long startNanos = scheduler.getNanoTime();
        var _ = result.whenComplete((_, _) -> waitTimes
                .labelValues(lacksCommits ? "commits" : "delta")
                .observe(Unit.nanosToSeconds(scheduler.getNanoTime() - startNanos)));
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
                        .map(assignment -> new TabletBuffer(
                                tabletId, assignment.schema(), scheduler, deltas, summaries, pool.getLimitBytes()))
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
            buffer.getGenerations().reversed().stream()
                    .filter(Generation::isInvalid)
                    .findFirst()
                    .ifPresent(invalid -> discardGenerations(
                            buffer, invalid, buffer.getTotalsBytes() > pool.getLimitBytes() ? "memory" : "overflow"));
            if (deltas.getTabletsWithPendingDeltas().contains(buffer.tabletId)
                    || buffer.getNeededPosition() > buffer.getKnownPosition()
                    || (isSlowTick && !buffer.isIdle())) {
                polled.add(buffer);
            }
            if (isSlowTick) {
                buffer.findHole().ifPresent(position -> requestFlush(buffer, position));
            }
            buffer.hotKeys.takeReports(buffer.tabletId, scheduler.getNanoTime()).forEach(this::sendCommand);
        }
        deltas.expireDeltas(SNAPSHOT_RETENTION);
        limitMemory();
        if (tickCount >= nextMemoryFlushTick) {
            flushLargestGeneration();
        }
        if (isSlowTick) {
            buffers.values().removeIf(buffer -> buffer.isIdle() && !polled.contains(buffer));
        }
        poller.pollCommits(polled);
        applyDeltas();
        releaseFlushedGenerations();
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
        List<NodeId> peerIds = findAssignment
                .apply(buffer.tabletId)
                .map(Assignment::peerNodeIds)
                .orElse(List.of());
        if (!recovery.continueRecovery(buffer, peerIds, missing)) {
            holeCount.labelValues("missing_delta").inc();
            buffer.discardThrough(missing.getFirst().commit().position());
        }
    }

    private void requestFlush(TabletBuffer buffer, long position) {
        sendCommand(new CloseViewGeneration(buffer.tabletId, position));
    }

    /// The next slow tick repeats a command that has had no effect.
    private void sendCommand(Command<Empty> command) {
        Futures.addCallback(context.coordinator().call(command, REQUEST_TIMEOUT), scheduler, _ -> {}, _ -> {});
    }

    /// Leaves room for the next generation, which grows during the flush.
    private void flushLargestGeneration() {
        ToLongFunction<TabletBuffer> getUnflushedBytes = buffer -> buffer.getGenerations().stream()
                .filter(generation -> !buffer.isFlushed(generation))
                .mapToLong(Generation::getSizeBytes)
                .sum();
        if (buffers.values().stream().mapToLong(getUnflushedBytes).sum() > pool.getLimitBytes() / 4) {
            nextMemoryFlushTick = tickCount + SLOW_TICK_COUNT;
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

    /// Gives up what is unlikely to be needed, then the oldest generations of the largest buffers, and then the oldest
    /// pending deltas.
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
                discardGenerations(largest.get(), largest.get().getGenerations().getFirst(), "memory");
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

    private void discardGenerations(TabletBuffer buffer, Generation last, String cause) {
        LOG.warn("Discarding the recent rows of a materialized view in tabletId={}: cause={}", buffer.tabletId, cause);
        holeCount.labelValues(cause).inc();
        buffer.discardThrough(last.start + 1);
    }

    /// Adds the committed deltas to their totals.
    private void applyDeltas() {
        if (isApplying) {
            return;
        }
        List<Runnable> steps = new ArrayList<>();
        for (TabletBuffer buffer : buffers.values()) {
            long position = buffer.getKnownPosition();
            buffer.getGenerations().stream()
                    .filter(Generation::hasUnappliedDeltas)
                    .forEach(generation -> steps.add(() -> generation.applyDeltas(position)));
        }
        if (!steps.isEmpty()) {
            isApplying = true;
            runSteps(WorkClass.VIEW, steps, () -> isApplying = false);
        }
    }

    /// Releases flushed generations after it has summarized them. That takes as long as adding seconds of deltas, so
    /// it has its own thread: queries would otherwise have to add those.
    private void releaseFlushedGenerations() {
        if (isSummarizing) {
            return;
        }
        // At the limit, one would be discarded without being summarized, and each ranking would read its stored rows.
        Duration retention =
                pool.getUsedBytes() > pool.getLimitBytes() / 3 * 2 ? MIN_SNAPSHOT_RETENTION : SNAPSHOT_RETENTION;
        List<Runnable> steps = new ArrayList<>();
        Map<TabletBuffer, Long> endPositions = new LinkedHashMap<>();
        for (TabletBuffer buffer : buffers.values()) {
            List<Generation> generations = buffer.getGenerations();
            if (generations.isEmpty() || !buffer.isFlushed(generations.getFirst(), retention)) {
                continue;
            }
            Generation flushed = generations.getFirst();
            long start = buffer.getCompleteStart();
            buffer.findEnd(flushed).ifPresent(end -> {
                if (buffer.layout.isAdditive()) {
                    steps.add(() -> summarizeGeneration(buffer.tabletId, start, flushed, end));
                }
                endPositions.put(buffer, end);
            });
        }
        if (!endPositions.isEmpty()) {
            isSummarizing = true;
            runSteps(WorkClass.COPY, steps, () -> {
                isSummarizing = false;
                endPositions.forEach(TabletBuffer::discardThrough);
            });
        }
    }

    private void runSteps(WorkClass workClass, List<Runnable> steps, Runnable onEnd) {
        Futures.addCallback(
                context.environment().workers().submit(workClass, () -> {
                    steps.forEach(Runnable::run);
                    return Empty.INSTANCE;
                }),
                scheduler,
                _ -> onEnd.run(),
                failure -> {
                    throw failure;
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
