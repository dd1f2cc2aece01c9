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

/// Closes the generations of views that have reached their age, and lets a node flush each closed one.
public final class ViewFlushPlanner implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(ViewFlushPlanner.class);

    /// Bounds the base rows that are read again if all replicas of a tablet lose their memory. A shorter generation
    /// combines fewer rows.
    private static final Duration MAX_GENERATION_AGE = Duration.ofMinutes(1);

    /// The timeout doubles with each expiry, up to [#MAX_TIMEOUT_DOUBLINGS] times.
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(40);

    private static final int MAX_TIMEOUT_DOUBLINGS = 3;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /// A flush has a request to each replica of its partition.
    private static final int MAX_RUNNING_COUNT = 16;

    /// @param participants the runner and the live replicas, when the attempt started
    private record Attempt(List<NodeRecord> participants) {}

    private final Environment environment;
    private final Rpc rpc;
    private final NodeRegistry nodes;
    private final ViewGenerations generations;
    private final Map<PartitionId, Attempt> attempts = new TreeMap<>();
    private final Multiset<PartitionId> timeoutCounts = HashMultiset.create();
    private final List<Command<?>> commands = new ArrayList<>();

    public ViewFlushPlanner(LeaderContext term, NodeRegistry nodes, ViewGenerations generations) {
        this.environment = term.environment();
        this.rpc = term.rpc();
        this.nodes = nodes;
        this.generations = generations;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        // A node that has died or restarted will not respond, and the memory of all others fills until the timeout.
        attempts.values()
                .removeIf(attempt -> attempt.participants().stream()
                        .anyMatch(node -> node.changeIndex()
                                != nodes.getNode(node.getId()).changeIndex()));
        for (ViewGenerations.Buffered buffered : generations.getBufferedPartitions()) {
            ViewGenerations.Stored stored = buffered.stored;
            if (stored.closed() != null) {
                if (commands.isEmpty()
                        && attempts.size() < MAX_RUNNING_COUNT
                        && !attempts.containsKey(buffered.partition.getId())) {
                    startFlush(buffered);
                }
            } else if (commands.size() < MAX_RUNNING_COUNT
                    && logTimeMillis - requireNonNull(stored.open()).startLogTimeMillis()
                            >= MAX_GENERATION_AGE.toMillis()) {
                commands.add(new CloseViewGeneration(stored.firstTabletId(), buffered.getOpenStart() + 1));
            }
        }
        if (generations.getBufferedPartitions().isEmpty()) {
            timeoutCounts.clear();
        }
        List<Command<?>> planned = List.copyOf(commands);
        commands.clear();
        return planned;
    }

    private void startFlush(ViewGenerations.Buffered buffered) {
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
                MIN_TIMEOUT.multipliedBy(1L << Math.min(timeoutCounts.count(id), MAX_TIMEOUT_DOUBLINGS)));
        Stream<NodeRecord> replicas = request.partition().tablets().stream()
                .flatMap(tablet -> tablet.listDeltaReceiverIds().stream())
                .distinct()
                .map(nodes::getNode)
                .filter(NodeRecord::isAlive);
        var attempt = new Attempt(Stream.concat(Stream.of(node), replicas).toList());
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
