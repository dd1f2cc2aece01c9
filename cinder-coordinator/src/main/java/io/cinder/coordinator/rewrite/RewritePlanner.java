package io.cinder.coordinator.rewrite;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderContext;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/// Runs a [RewriteJob] for each finished partition, oldest verdict first. A node merges for one task at a time.
/// Confined to the event loop.
public final class RewritePlanner implements LeaderTask {
    /// What the jobs of one leader share.
    ///
    /// @param busyNodeIds those that merge for a task
    record Context(
            LeaderContext term,
            RewriteCommands commands,
            NodeRegistry nodes,
            UsageTracker usage,
            Set<NodeId> busyNodeIds) {}

    /// A job visits all tablets of its partition in a pass. A pass ends with the job that reaches this count.
    private static final int TARGET_TABLETS_PER_PASS = 2_000;

    private final Context context;
    private final HeartbeatTracker heartbeats;
    private final FinishedPartitions finder;
    private final SequencedSet<PartitionState> waitingPartitions = new LinkedHashSet<>();
    private final SequencedMap<PartitionState, RewriteJob> jobs = new LinkedHashMap<>();

    public RewritePlanner(
            LeaderContext term,
            RewriteCommands commands,
            CatalogState catalog,
            NodeRegistry nodes,
            HeartbeatTracker heartbeats,
            UsageTracker usage) {
        this.context = new Context(term, commands, nodes, usage, new HashSet<>());
        this.heartbeats = heartbeats;
        this.finder = new FinishedPartitions(catalog, term.config().rewriteDelay());
    }

    /// Registers this task and the [DiscardPlanner].
    public static void registerTasks(
            HandlerRegistry handlers, RewriteCommands commands, CatalogState catalog, NodeRegistry nodes) {
        handlers.addLeaderTask(term -> new RewritePlanner(
                term,
                commands,
                catalog,
                nodes,
                term.getService(HeartbeatTracker.class),
                term.getService(UsageTracker.class)));
        handlers.addLeaderTask(term -> new DiscardPlanner(term, commands));
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (context.term().config().rewriteDelay().isZero()) {
            return List.of();
        }
        finder.scanPartitions(logTimeMillis).stream()
                .filter(partition -> !jobs.containsKey(partition))
                .forEach(waitingPartitions::add);
        jobs.values().removeIf(job -> !job.pollTasks());
        List<Command<?>> commands = new ArrayList<>();
        if (!(jobs.isEmpty() && waitingPartitions.isEmpty()) && heartbeats.hasAllSizes()) {
            startTasks(logTimeMillis, commands);
        }
        return commands;
    }

    /// The jobs take turns. A further one starts only while the others leave nodes idle.
    private void startTasks(long logTimeMillis, List<Command<?>> commands) {
        int tabletCount = 0;
        for (RewriteJob job : List.copyOf(jobs.values())) {
            if (tabletCount < TARGET_TABLETS_PER_PASS) {
                tabletCount += job.countTablets();
                job.startTasks().ifPresent(commands::add);
                jobs.putLast(job.getPartition(), job);
            }
        }
        int nodeCount = context.nodes().getNodes().size();
        while (tabletCount < TARGET_TABLETS_PER_PASS
                && !waitingPartitions.isEmpty()
                && jobs.size() < nodeCount
                && context.busyNodeIds().size() < nodeCount) {
            var job = new RewriteJob(context, waitingPartitions.removeFirst(), logTimeMillis);
            tabletCount += job.countTablets();
            if (job.pollTasks()) {
                jobs.put(job.getPartition(), job);
            }
        }
    }
}
