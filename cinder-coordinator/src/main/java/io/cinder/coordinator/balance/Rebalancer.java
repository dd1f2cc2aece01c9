package io.cinder.coordinator.balance;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.protocol.coordinator.Command;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/// Visits the partitions in rounds, and starts the moves that [MovePlanner] finds in each.
///
/// A round starts when the nodes have changed, or when the previous round moved something. So a balanced cluster
/// costs nothing between the periodic rounds, however many replicas it has.
public final class Rebalancer implements LeaderTask {
    /// Changes of free space start no round, so they are noticed by this one.
    private static final Duration IDLE_ROUND_INTERVAL = Duration.ofMinutes(10);

    /// A visit examines each tablet of the partition and ranks all nodes. This keeps a pass within a few milliseconds.
    private static final int TARGET_STEPS_PER_PASS = 4_000;

    private final NodeRegistry nodes;
    private final CatalogState catalog;
    private final TabletDirectory tablets;
    private final Duration settlingPeriod;
    private final int maxIncomingPerNode;
    private final Deque<PartitionState> remainingPartitions = new ArrayDeque<>();
    private long roundNodesVersion = -1;
    private long nextRoundMillis;

    /// @param settlingPeriod how long the nodes must be unchanged, so that nodes which are added together fill evenly
    public Rebalancer(
            NodeRegistry nodes,
            CatalogState catalog,
            TabletDirectory tablets,
            Duration settlingPeriod,
            int maxIncomingPerNode) {
        this.nodes = nodes;
        this.catalog = catalog;
        this.tablets = tablets;
        this.settlingPeriod = settlingPeriod;
        this.maxIncomingPerNode = maxIncomingPerNode;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (roundNodesVersion != nodes.getVersion()) {
            roundNodesVersion = nodes.getVersion();
            remainingPartitions.clear();
            nextRoundMillis = logTimeMillis + settlingPeriod.toMillis();
        }
        if (remainingPartitions.isEmpty()) {
            if (logTimeMillis < nextRoundMillis) {
                return List.of();
            }
            nextRoundMillis = logTimeMillis + IDLE_ROUND_INTERVAL.toMillis();
            startRound();
        }
        var planner = new MovePlanner(nodes, tablets, maxIncomingPerNode);
        visitPartitions(planner);
        if (!planner.getMoves().isEmpty()) {
            nextRoundMillis = logTimeMillis;
        }
        return planner.getMoves();
    }

    /// Decommissioning comes first, and then the newest partitions, which receive the loads.
    private void startRound() {
        Stream<PartitionState> leaving = nodes.getNodes().stream()
                .filter(node -> !node.isActive())
                .flatMap(node -> tablets.getNodeTablets(node.getId()).stream())
                .map(TabletState::getPartition);
        Stream<PartitionState> all = catalog.streamTables()
                .flatMap(table -> table.copyPartitions().stream())
                .sorted(Comparator.comparing(PartitionState::getId).reversed());
        Stream.concat(leaving, all).distinct().forEach(remainingPartitions::add);
    }

    private void visitPartitions(MovePlanner planner) {
        List<PartitionState> unfinished = new ArrayList<>();
        int nodeCount = nodes.getNodes().size();
        int stepCount = 0;
        while (stepCount < TARGET_STEPS_PER_PASS && !remainingPartitions.isEmpty()) {
            PartitionState partition = remainingPartitions.remove();
            stepCount += partition.getTablets().size() + nodeCount;
            if (!partition.isDropped() && !planner.planPartition(partition)) {
                unfinished.add(partition);
            }
        }
        remainingPartitions.addAll(unfinished);
    }
}
