package io.cinder.coordinator.balance;

import io.cinder.coordinator.balance.UsageBalance.Resource;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.publish.ReplicaCompleteness;
import io.cinder.coordinator.replication.MovePlan;
import io.cinder.coordinator.replication.ReplicaCountAdjuster;
import io.cinder.coordinator.usage.UsageTracker;
import io.cinder.core.id.NodeId;
import io.cinder.protocol.coordinator.Command;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Runs the [SpreadPlanner] and then the [UsagePlanner], in rounds of bounded passes. Each pass also runs the
/// [ReplicaCountAdjuster].
///
/// A round visits the partitions only after the nodes have changed, and the tablets of a node only if its usage is
/// too high. So in a balanced cluster it costs one step per node, however many replicas there are.
public final class Rebalancer implements LeaderTask {
    /// Usage changes slowly, and a node with an indivisible excess is examined in vain in each round.
    private static final Duration IDLE_ROUND_INTERVAL = Duration.ofMinutes(1);

    /// A step examines one tablet or one node. This keeps a pass within a few milliseconds.
    private static final int TARGET_STEPS_PER_PASS = 4_000;

    private record Source(NodeId nodeId, Resource resource) {}

    private final NodeRegistry nodes;
    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final HeartbeatTracker heartbeats;
    private final UsageTracker usage;
    private final MovePlan plan;
    private final ReplicaCountAdjuster replicaCounts;
    private final Duration settlingPeriod;
    private final Queue<PartitionState> remainingPartitions = new ArrayDeque<>();
    private final List<Source> remainingSources = new ArrayList<>();
    /// The partitions for the next round.
    private final List<PartitionState> movingPartitions = new ArrayList<>();
    private @Nullable UsageBalance roundBalance;
    private @Nullable PlanningJob runningJob;
    private boolean visitsAllPartitions;
    private long nodesVersion = -1;
    private List<NodeId> unusableNodeIds = List.of();
    private long nextRoundMillis;

    /// @param settlingPeriod how long the nodes must be unchanged, so that nodes which are added together fill evenly
    public Rebalancer(
            NodeRegistry nodes,
            CatalogState catalog,
            TabletDirectory tablets,
            HeartbeatTracker heartbeats,
            Supplier<ReplicaCompleteness> completenessFactory,
            UsageTracker usage,
            MovePlan plan,
            Duration settlingPeriod) {
        this.nodes = nodes;
        this.catalog = catalog;
        this.tablets = tablets;
        this.heartbeats = heartbeats;
        this.usage = usage;
        this.plan = plan;
        this.replicaCounts = new ReplicaCountAdjuster(nodes, catalog, tablets, completenessFactory, plan);
        this.settlingPeriod = settlingPeriod;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (nodesVersion != nodes.getVersion()) {
            nodesVersion = nodes.getVersion();
            visitsAllPartitions = true;
            remainingPartitions.clear();
            remainingSources.clear();
            runningJob = null;
            roundBalance = null;
            nextRoundMillis = logTimeMillis + settlingPeriod.toMillis();
        }
        // Tablets that were placed while a node was full may share a rack. Free space does not change `nodesVersion`.
        visitsAllPartitions |= unusableNodeIds.stream().map(nodes::getNode).anyMatch(NodeRecord::isUsable);
        unusableNodeIds = nodes.getNodes().stream()
                .filter(node -> !node.isUsable())
                .map(NodeRecord::getId)
                .toList();
        if (roundBalance != null) {
            continueRound(roundBalance);
        } else if (!plan.isEmpty()) {
            nextRoundMillis = logTimeMillis + settlingPeriod.toMillis();
        } else if (logTimeMillis >= nextRoundMillis) {
            createBalance().ifPresent(balance -> {
                nextRoundMillis = logTimeMillis + IDLE_ROUND_INTERVAL.toMillis();
                startRound(balance);
            });
        }
        return replicaCounts.planCommands(logTimeMillis);
    }

    /// Returns nothing while sizes are unknown, or a node with replicas is dead: it may return or need a rebuild.
    private Optional<UsageBalance> createBalance() {
        boolean degraded = nodes.getNodes().stream()
                .filter(node -> !node.isAlive())
                .map(NodeRecord::getId)
                .anyMatch(tablets::hasCurrentReplicas);
        List<NodeRecord> members = nodes.getNodes().stream()
                .filter(node ->
                        node.isAlive() && node.isActive() && node.space().isKnown())
                .toList();
        return degraded || members.isEmpty() || !heartbeats.hasAllSizes()
                ? Optional.empty()
                : Optional.of(new UsageBalance(members, usage, plan));
    }

    /// The newest partitions come first, because they receive the loads and take their groups along.
    private void startRound(UsageBalance balance) {
        Stream<PartitionState> partitions = visitsAllPartitions
                ? catalog.streamTables().flatMap(table -> table.copyPartitions().stream())
                : movingPartitions.stream();
        partitions
                .sorted(Comparator.comparingLong(PartitionState::getKey).reversed())
                .forEach(remainingPartitions::add);
        movingPartitions.clear();
        visitsAllPartitions = false;
        for (Resource resource : Resource.values()) {
            NodeRecord leastUsed = Collections.min(
                    balance.getNodes(), Comparator.comparingDouble(node -> balance.getLevel(resource, node)));
            balance.getNodes().stream()
                    .filter(node -> balance.exceedsTolerance(resource, node, leastUsed))
                    .forEach(node -> remainingSources.add(new Source(node.getId(), resource)));
        }
        roundBalance = remainingPartitions.isEmpty() && remainingSources.isEmpty() ? null : balance;
    }

    private void continueRound(UsageBalance balance) {
        for (int stepCount = 0; stepCount < TARGET_STEPS_PER_PASS; ) {
            if (runningJob != null && !runningJob.isFinished()) {
                stepCount += runningJob.runStep();
            } else if (!remainingPartitions.isEmpty()) {
                runningJob =
                        new SpreadPlanner(tablets, plan, balance, remainingPartitions.remove(), movingPartitions::add);
                stepCount++;
            } else if (!remainingSources.isEmpty()) {
                // The most used node goes first, or another might give away what it then has to get back.
                Source source = Collections.max(
                        remainingSources,
                        Comparator.comparingDouble(candidate ->
                                balance.getLevel(candidate.resource(), nodes.getNode(candidate.nodeId()))));
                runningJob = new UsagePlanner(
                        tablets,
                        plan,
                        balance,
                        nodes.getNode(source.nodeId()),
                        source.resource(),
                        () -> remainingSources.remove(source));
            } else {
                roundBalance = null;
                return;
            }
        }
    }
}
