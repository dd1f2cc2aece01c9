package io.cinder.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.view.CancelViewFlush;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.RunViewFlush;
import io.cinder.protocol.view.ViewFlush;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/// Closes the generations of views that have reached their age or lost a replica, and lets nodes flush the closed ones.
///
/// For each tablet it asks one buffering replica, then the other, and then any replica to compute the rows from the
/// base table. An attempt that is late keeps running beside the next one, and the first to commit wins. So a slow node
/// or a
/// lost buffer affects only its own tablets.
public final class ViewFlushPlanner implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(ViewFlushPlanner.class);

    /// Bounds the base rows that are read again if all replicas of a tablet lose their memory. A shorter generation
    /// combines fewer rows.
    private static final Duration MAX_GENERATION_AGE = Duration.ofMinutes(1);

    /// An attempt is late after this and [#DELAY_PER_ROW] for each of its base rows.
    private static final Duration MIN_HEDGE_DELAY = Duration.ofSeconds(3);

    private static final Duration DELAY_PER_ROW = Duration.ofNanos(500);

    /// Memory bounds what a replica writes, however many base rows that stands for.
    private static final long MAX_COUNTED_ROW_COUNT = 16_000_000;

    /// A flush from the base rows scans all of them for each bucket. It gets no hedge, and a generous timeout,
    /// because each repetition on a busy cluster delays the others.
    private static final Duration TIMEOUT_PER_BASE_ROW = Duration.ofNanos(200);

    /// Each such flush reads on 16 nodes at a time. More of them would all end later, and starve the queries.
    private static final int NODES_PER_BASE_ROWS_FLUSH = 24;

    private static final int MIN_BASE_ROWS_FLUSH_LIMIT = 3;

    /// The timeout of an attempt is this many hedge delays.
    private static final int DELAYS_PER_TIMEOUT = 4;

    /// The time for the rows doubles with each timeout.
    private static final int MAX_TIMEOUT_DOUBLINGS = 6;

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /// A node runs them one after another.
    private static final int MAX_ATTEMPTS_PER_NODE = 8;

    private static final int MAX_VISITED_TABLET_COUNT = 2_000;
    private static final int MAX_CLOSED_PER_PASS = 16;

    private record Source(NodeId nodeId, boolean readsBaseRows) {}

    /// @param node its record when the attempt started
    private record Attempt(Source source, NodeRecord node, ViewFlush flush, long lateNanos) {
        BitSet getBuckets() {
            return flush.buckets();
        }
    }

    private record GenerationKey(PartitionId partitionId, long endPosition) {}

    /// The flush of one closed generation.
    private static final class Progress {
        final BufferedPartition.Closed generation;
        final List<Attempt> attempts = new ArrayList<>();
        final SetMultimap<Integer, NodeId> lostReplicasByBucket = HashMultimap.create();
        final Multiset<Source> failureCounts = HashMultiset.create();
        int timeoutCount;

        Progress(BufferedPartition.Closed generation) {
            this.generation = generation;
        }
    }

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final NodeRegistry nodes;
    private final ViewGenerations generations;
    private final BufferingPlanner buffering;
    private final Map<GenerationKey, Progress> flushes = new LinkedHashMap<>();
    private final Set<PartitionId> checkedPartitionIds = new HashSet<>();
    private final List<Command<?>> commands = new ArrayList<>();
    private long checkedNodesVersion;

    public ViewFlushPlanner(LeaderContext term, NodeRegistry nodes, ViewGenerations generations) {
        this.scheduler = term.environment().scheduler();
        this.rpc = term.rpc();
        this.nodes = nodes;
        this.generations = generations;
        buffering = new BufferingPlanner(nodes, term);
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        Collection<BufferedPartition> partitions = generations.getBufferedPartitions();
        // Handovers come first, so that they complete with the flush of a generation that this pass closes.
        commands.addAll(buffering.planHandovers(partitions, logTimeMillis));
        planClosures(partitions, logTimeMillis);
        startFlushes(partitions.stream()
                .filter(buffered -> !buffered.stored.closed().isEmpty())
                .toList());
        List<Command<?>> planned = List.copyOf(commands);
        commands.clear();
        return planned;
    }

    private void planClosures(Collection<BufferedPartition> partitions, long logTimeMillis) {
        if (nodes.getVersion() != checkedNodesVersion || partitions.isEmpty()) {
            checkedNodesVersion = nodes.getVersion();
            checkedPartitionIds.clear();
        }
        int visitedCount = 0;
        for (BufferedPartition buffered : partitions) {
            BufferedPartition.Open open = buffered.stored.open();
            if (open == null || commands.size() >= MAX_CLOSED_PER_PASS) {
                continue;
            }
            long startMillis = open.startLogTimeMillis();
            boolean isChecked =
                    visitedCount < MAX_VISITED_TABLET_COUNT && checkedPartitionIds.add(buffered.partition.getId());
            visitedCount += isChecked ? buffered.partition.getBucketCount() : 0;
            if (logTimeMillis - startMillis >= MAX_GENERATION_AGE.toMillis()
                    || (isChecked && hasLostReplica(buffered.partition, startMillis))) {
                checkedPartitionIds.remove(buffered.partition.getId());
                buffered.partition.getTablets().stream()
                        .filter(buffered::canCloseGeneration)
                        .findFirst()
                        .ifPresent(tablet ->
                                commands.add(new CloseViewGeneration(tablet.getId(), buffered.getOpenStart() + 1)));
            }
        }
    }

    /// Returns whether a replica has died or restarted since `startMillis`. An idle one would not notice.
    private boolean hasLostReplica(PartitionState partition, long startMillis) {
        return partition.getTablets().stream()
                .flatMap(tablet -> BufferingAssignments.listReceiverIds(tablet).stream())
                .anyMatch(nodeId -> nodes.getNode(nodeId).changeLogTimeMillis() > startMillis);
    }

    private void startFlushes(List<BufferedPartition> closed) {
        Set<GenerationKey> closedKeys = new HashSet<>();
        closed.forEach(buffered -> buffered.stored
                .closed()
                .forEach(generation ->
                        closedKeys.add(new GenerationKey(buffered.partition.getId(), generation.endPosition()))));
        Multiset<NodeId> attemptCounts = HashMultiset.create();
        long freeBaseRowsCount =
                Math.max(MIN_BASE_ROWS_FLUSH_LIMIT, nodes.getNodes().size() / NODES_PER_BASE_ROWS_FLUSH);
        for (GenerationKey key : List.copyOf(flushes.keySet())) {
            Progress progress = requireNonNull(flushes.get(key));
            boolean hasEnded = !closedKeys.contains(key);
            // A node that has restarted will not respond.
            cancelAttempts(
                    progress,
                    attempt -> hasEnded
                            || !buffering.isResponsive(attempt.node().getId())
                            || attempt.node().changeIndex()
                                    != nodes.getNode(attempt.node().getId()).changeIndex());
            if (hasEnded) {
                flushes.remove(key);
            }
            freeBaseRowsCount -= progress.attempts.stream()
                    .filter(attempt -> attempt.source().readsBaseRows())
                    .count();
            progress.attempts.forEach(
                    attempt -> attemptCounts.add(attempt.node().getId()));
        }
        int visitedCount = 0;
        // The newest partitions have the most deltas and queries.
        for (BufferedPartition buffered : closed.reversed()) {
            List<BufferedPartition.Closed> closedGenerations = buffered.stored.closed();
            for (int index = 0; index < closedGenerations.size() && visitedCount < MAX_VISITED_TABLET_COUNT; index++) {
                BufferedPartition.Closed generation = closedGenerations.get(index);
                Progress progress = flushes.computeIfAbsent(
                        new GenerationKey(buffered.partition.getId(), generation.endPosition()),
                        _ -> new Progress(generation));
                BitSet dueBuckets = buffered.listDueBuckets(index);
                cancelAttempts(
                        progress, attempt -> !attempt.getBuckets().stream().allMatch(dueBuckets::get));
                progress.attempts.stream()
                        .filter(attempt -> attempt.lateNanos() - scheduler.getNanoTime() > 0)
                        .forEach(attempt -> dueBuckets.andNot(attempt.getBuckets()));
                visitedCount += dueBuckets.cardinality();
                for (Map.Entry<Source, BitSet> entry : assignBuckets(
                                buffered.partition, dueBuckets, progress, attemptCounts)
                        .entrySet()) {
                    Source source = entry.getKey();
                    if (!source.readsBaseRows() || freeBaseRowsCount-- > 0) {
                        attemptCounts.add(source.nodeId());
                        startAttempt(buffered, progress, source, entry.getValue());
                    }
                }
            }
        }
    }

    private Map<Source, BitSet> assignBuckets(
            PartitionState partition, BitSet buckets, Progress progress, Multiset<NodeId> attemptCounts) {
        Map<Source, BitSet> bucketsBySource = new LinkedHashMap<>();
        buckets.stream()
                .forEach(bucket -> chooseSource(partition.getTablets().get(bucket), progress)
                        .filter(source -> attemptCounts.count(source.nodeId()) < MAX_ATTEMPTS_PER_NODE)
                        .ifPresent(source -> bucketsBySource
                                .computeIfAbsent(source, _ -> new BitSet())
                                .set(bucket)));
        return bucketsBySource;
    }

    private void cancelAttempts(Progress progress, Predicate<Attempt> isObsolete) {
        for (Attempt attempt : List.copyOf(progress.attempts)) {
            if (isObsolete.test(attempt)) {
                progress.attempts.remove(attempt);
                rpc.send(attempt.node().descriptor().address(), new CancelViewFlush(attempt.flush()));
            }
        }
    }

    /// Returns nothing while the tablet has no majority, or all sources are running.
    private Optional<Source> chooseSource(TabletState tablet, Progress progress) {
        int bucket = tablet.getIndex();
        TabletDescriptor descriptor = tablet.getPlacement().toDescriptor();
        List<NodeId> liveIds = descriptor.replicaNodeIds().stream()
                .filter(buffering::isResponsive)
                .collect(Collectors.toCollection(ArrayList::new));
        if (liveIds.size() < descriptor.getMajorityCount()) {
            return Optional.empty();
        }
        // The replicas take turns.
        Collections.rotate(liveIds, (int) (progress.generation.endPosition() % liveIds.size()));
        Stream<Source> buffers = liveIds.stream()
                .filter(BufferingAssignments.getReplicas(tablet).listReadableNodeIds(descriptor)::contains)
                .filter(nodeId -> !progress.lostReplicasByBucket.containsEntry(bucket, nodeId))
                // A replica that was away would first wait for its deltas, for seconds.
                .filter(nodeId ->
                        nodes.getNode(nodeId).changeLogTimeMillis() <= progress.generation.startLogTimeMillis())
                .map(nodeId -> new Source(nodeId, /* readsBaseRows= */ false));
        List<Source> runningSources = progress.attempts.stream()
                .filter(attempt -> attempt.getBuckets().get(bucket))
                .map(Attempt::source)
                .toList();
        // A buffer that is late means that nodes are busy, and reading the base rows would make that worse.
        boolean isWritingBuffer = !Iterables.all(runningSources, Source::readsBaseRows);
        // Most failures pass, so a buffer is tried twice before the base rows.
        return Stream.concat(
                        buffers,
                        liveIds.stream()
                                .filter(_ -> !isWritingBuffer)
                                .map(nodeId -> new Source(nodeId, /* readsBaseRows= */ true)))
                .filter(source -> !Iterables.any(
                        runningSources, running -> running.nodeId().equals(source.nodeId())))
                .min(Comparator.<Source>comparingInt(
                                source -> progress.failureCounts.count(source) + (source.readsBaseRows() ? 2 : 0))
                        .thenComparing(source -> buffering.isSlow(source.nodeId())));
    }

    private void startAttempt(BufferedPartition buffered, Progress progress, Source source, BitSet buckets) {
        PartitionState partition = buffered.partition;
        long rowCount = generations.estimateBaseRowCount(partition, progress.generation) * buckets.cardinality();
        int doublingCount = Math.min(progress.timeoutCount, MAX_TIMEOUT_DOUBLINGS);
        Duration hedgeDelay = MIN_HEDGE_DELAY.plus(DELAY_PER_ROW.multipliedBy(
                Math.min(rowCount / partition.getBucketCount(), MAX_COUNTED_ROW_COUNT) << doublingCount));
        Duration timeout = hedgeDelay
                .multipliedBy(DELAYS_PER_TIMEOUT)
                .plus(TIMEOUT_PER_BASE_ROW.multipliedBy(source.readsBaseRows() ? rowCount : 0));
        var flush = new ViewFlush(
                partition.getId(),
                ViewPartitions.getCoverage(partition)
                        .createSnapshot(progress.generation.endPosition())
                        .withFlushedPosition(progress.generation.startPosition()),
                buckets);
        var request = new RunViewFlush(
                flush,
                partition.getTable().getDescriptor(),
                partition.toDescriptor(),
                timeout,
                source.readsBaseRows()
                        ? generations.describeBaseRows(partition, progress.generation.versions(), timeout)
                        : null,
                /* isUrgent= */ source.readsBaseRows()
                        || !progress.failureCounts.isEmpty()
                        || Iterables.any(
                                progress.attempts, other -> other.getBuckets().intersects(buckets)));
        if (source.readsBaseRows()) {
            LOG.info(
                    "Computing the recent rows of buckets={} of partitionId={} of materialized view '{}' from its table",
                    buckets,
                    partition.getId(),
                    request.view().getName());
        }
        var attempt = new Attempt(
                source,
                nodes.getNode(source.nodeId()),
                flush,
                scheduler.getNanoTime() + (source.readsBaseRows() ? timeout : hedgeDelay).toNanos());
        progress.attempts.add(attempt);
        Futures.addCallback(
                rpc.call(attempt.node().descriptor().address(), request, timeout),
                scheduler,
                response -> {
                    progress.attempts.remove(attempt);
                    response.lostBuckets().stream()
                            .forEach(bucket -> progress.lostReplicasByBucket.put(bucket, source.nodeId()));
                },
                failure -> {
                    LOG.atLevel(source.readsBaseRows() ? Level.INFO : Level.DEBUG)
                            .log("Cannot flush partitionId={}: {}", flush.partitionId(), failure.getCode());
                    progress.failureCounts.add(source);
                    progress.timeoutCount += failure.getCode() == ErrorCode.TIMEOUT ? 1 : 0;
                    scheduler.schedule(RETRY_DELAY, () -> progress.attempts.remove(attempt));
                    if (source.readsBaseRows() && !failure.getCode().isRetryable()) {
                        commands.add(new MaterializedViewCommands.AbandonViewFlush(flush));
                    }
                });
    }
}
