package io.cinder.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.PartitionId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.RunViewFlush;
import io.cinder.protocol.view.ViewFlush;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Closes the generations of views that have reached their age or lost a replica, and lets a node flush each closed
/// one.
public final class ViewFlushPlanner implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(ViewFlushPlanner.class);

    /// Bounds the base rows that are read again if all replicas of a tablet lose their memory. A shorter generation
    /// combines fewer rows.
    private static final Duration MAX_GENERATION_AGE = Duration.ofMinutes(1);

    /// A lost message delays a flush by its timeout, which is this and [#TIMEOUT_PER_ROW] for each base row.
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration TIMEOUT_PER_ROW = Duration.ofNanos(2_000);

    /// Memory bounds what a replica writes, however many base rows that stands for.
    private static final long MAX_COUNTED_ROW_COUNT = 16_000_000;

    /// The time for the rows doubles with each expiry.
    private static final int MAX_TIMEOUT_DOUBLINGS = 4;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /// A flush has a request to each replica of its partition.
    private static final int MAX_RUNNING_COUNT = 16;

    /// @param participants the runner and the live replicas, when the attempt started
    private record Attempt(List<NodeRecord> participants, long startLogTimeMillis) {}

    private final Environment environment;
    private final Rpc rpc;
    private final NodeRegistry nodes;
    private final ViewGenerations generations;
    private final Map<PartitionId, Attempt> attempts = new TreeMap<>();
    private final Multiset<PartitionId> timeoutCounts = HashMultiset.create();
    private final List<Command<?>> commands = new ArrayList<>();
    private long checkedNodesVersion;

    public ViewFlushPlanner(LeaderContext term, NodeRegistry nodes, ViewGenerations generations) {
        this.environment = term.environment();
        this.rpc = term.rpc();
        this.nodes = nodes;
        this.generations = generations;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        // A node that has died or restarted will not respond, and the memory of all others fills until the timeout.
        // The restart of a rack must not start a duplicate for each of its nodes.
        attempts.values()
                .removeIf(attempt -> logTimeMillis - attempt.startLogTimeMillis() >= MIN_TIMEOUT.toMillis()
                        && attempt.participants().stream()
                                .anyMatch(node -> node.changeIndex()
                                        != nodes.getNode(node.getId()).changeIndex()));
        boolean haveNodesChanged = nodes.getVersion() != checkedNodesVersion;
        for (ViewGenerations.Buffered buffered : generations.getBufferedPartitions()) {
            ViewGenerations.Stored stored = buffered.stored;
            if (stored.closed() != null) {
                if (commands.isEmpty()
                        && attempts.size() < MAX_RUNNING_COUNT
                        && !attempts.containsKey(buffered.partition.getId())) {
                    startFlush(buffered, logTimeMillis);
                }
            } else if (commands.size() < MAX_RUNNING_COUNT
                    && (logTimeMillis - requireNonNull(stored.open()).startLogTimeMillis()
                                    >= MAX_GENERATION_AGE.toMillis()
                            || (haveNodesChanged && hasLostReplica(buffered)))) {
                commands.add(new CloseViewGeneration(stored.firstTabletId(), buffered.getOpenStart() + 1));
            }
        }
        // A generation that waits for a flush or for the next pass is checked again.
        if (commands.isEmpty() && attempts.isEmpty()) {
            checkedNodesVersion = nodes.getVersion();
        }
        if (generations.getBufferedPartitions().isEmpty()) {
            timeoutCounts.clear();
        }
        List<Command<?>> planned = List.copyOf(commands);
        commands.clear();
        return planned;
    }

    /// Returns whether a replica has died or restarted during the open generation. An idle one would not notice.
    private boolean hasLostReplica(ViewGenerations.Buffered buffered) {
        long startMillis = requireNonNull(buffered.stored.open()).startLogTimeMillis();
        return streamReplicas(buffered.partition).anyMatch(node -> node.changeLogTimeMillis() > startMillis);
    }

    private Stream<NodeRecord> streamReplicas(PartitionState partition) {
        return partition.getTablets().stream()
                .flatMap(tablet -> tablet.getPlacement().toDescriptor().listDeltaReceiverIds().stream())
                .distinct()
                .map(nodes::getNode);
    }

    private void startFlush(ViewGenerations.Buffered buffered, long logTimeMillis) {
        List<NodeRecord> liveNodes =
                nodes.getNodes().stream().filter(NodeRecord::isAlive).toList();
        if (liveNodes.isEmpty()) {
            return;
        }
        NodeRecord node = liveNodes.get(environment.random().nextInt(liveNodes.size()));
        PartitionState partition = buffered.partition;
        PartitionId id = partition.getId();
        var flush = new ViewFlush(id, ViewPartitions.getCoverage(partition).createSnapshot(buffered.getOpenStart()));
        var request = new RunViewFlush(
                flush,
                partition.getTable().getDescriptor(),
                partition.toDescriptor(),
                MIN_TIMEOUT.plus(TIMEOUT_PER_ROW.multipliedBy(
                        Math.min(generations.estimateClosedRowCount(buffered), MAX_COUNTED_ROW_COUNT)
                                << Math.min(timeoutCounts.count(id), MAX_TIMEOUT_DOUBLINGS))));
        Stream<NodeRecord> replicas = streamReplicas(partition).filter(NodeRecord::isAlive);
        var attempt = new Attempt(Stream.concat(Stream.of(node), replicas).toList(), logTimeMillis);
        attempts.put(id, attempt);
        Futures.addCallback(
                rpc.call(node.descriptor().address(), request, request.timeout()),
                environment.scheduler(),
                response -> {
                    attempts.remove(id, attempt);
                    timeoutCounts.setCount(id, 0);
                    if (response.isLost()) {
                        LOG.warn(
                                "No replica has the recent deltas of partitionId={} of materialized view '{}'; they are computed again",
                                id,
                                request.view().getName());
                        commands.add(new MaterializedViewCommands.DiscardViewGeneration(flush));
                    }
                },
                failure -> {
                    LOG.debug("Cannot flush partitionId={}: {}", id, failure.getCode());
                    timeoutCounts.add(id, failure.getCode() == ErrorCode.TIMEOUT ? 1 : 0);
                    environment.scheduler().schedule(RETRY_DELAY, () -> attempts.remove(id, attempt));
                });
    }
}
