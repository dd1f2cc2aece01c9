package io.cinder.coordinator.replication;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.ReplicaPlacer;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Starts moves away from the nodes that have been dead for the grace period, fewest live copies first.
public final class DeadReplicaReplacer implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(DeadReplicaReplacer.class);

    /// Choosing a target costs up to 0.3 ms with 1,000 nodes, and blocks commits meanwhile.
    private static final int MAX_CANDIDATES_PER_PASS = 64;

    private record Candidate(TabletState tablet, NodeId deadNodeId, long liveCopyCount) {}

    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final Duration gracePeriod;
    private final int maxIncomingPerNode;

    /// The rest of the current round. It is rebuilt when it is empty or any node's state has changed.
    private final Deque<Candidate> candidates = new ArrayDeque<>();

    private long candidatesNodesVersion;

    public DeadReplicaReplacer(
            NodeRegistry nodes, TabletDirectory tablets, Duration gracePeriod, int maxIncomingPerNode) {
        this.nodes = nodes;
        this.tablets = tablets;
        this.gracePeriod = gracePeriod;
        this.maxIncomingPerNode = maxIncomingPerNode;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (candidates.isEmpty() || candidatesNodesVersion != nodes.getVersion()) {
            collectCandidates(logTimeMillis);
        }
        var commands = new ArrayList<Command<?>>();
        var placers = new HashMap<PartitionId, ReplicaPlacer>();
        Multiset<NodeId> incomingCounts = tablets.countIncomingReplicas();
        var throttled = new ArrayList<Candidate>();
        for (int count = 0; count < MAX_CANDIDATES_PER_PASS && !candidates.isEmpty(); count++) {
            Candidate candidate = candidates.remove();
            PartitionState partition = candidate.tablet().getPartition();
            findTarget(
                            candidate,
                            placers.computeIfAbsent(partition.getId(), _ -> createPlacer(partition, incomingCounts)))
                    .ifPresent(targetNodeId -> {
                        if (incomingCounts.count(targetNodeId) < maxIncomingPerNode) {
                            incomingCounts.add(targetNodeId);
                            commands.add(new ReplicaMoves.StartMove(
                                    candidate.tablet().getId(), candidate.deadNodeId(), targetNodeId));
                        } else {
                            throttled.add(candidate);
                        }
                    });
        }
        throttled.reversed().forEach(candidates::addFirst);
        if (!commands.isEmpty()) {
            LOG.info(
                    "Replacing replicas of dead nodes: startedCount={}, waitingCount={}",
                    commands.size(),
                    candidates.size());
        }
        return commands;
    }

    private void collectCandidates(long logTimeMillis) {
        var candidatesByTablet = new LinkedHashMap<TabletId, Candidate>();
        for (NodeRecord node : nodes.getNodes()) {
            if (!node.isAlive() && logTimeMillis - node.changeLogTimeMillis() >= gracePeriod.toMillis()) {
                tablets.getNodeTablets(node.getId()).stream()
                        .filter(tablet -> needsMove(tablet, node.getId()))
                        .forEach(tablet -> candidatesByTablet.putIfAbsent(
                                tablet.getId(), new Candidate(tablet, node.getId(), countLiveCopies(tablet))));
            }
        }
        candidates.clear();
        // Without a live copy, a move could not finish and would occupy its target's quota.
        candidatesByTablet.values().stream()
                .filter(candidate -> candidate.liveCopyCount() > 0)
                .sorted(Comparator.comparingLong(Candidate::liveCopyCount))
                .forEach(candidates::add);
        candidatesNodesVersion = nodes.getVersion();
    }

    private static boolean needsMove(TabletState tablet, NodeId deadNodeId) {
        TabletPlacement placement = tablet.getPlacement();
        return !tablet.getPartition().isDropped()
                && placement.incoming() == null
                && placement.getCurrentNodeIds().contains(deadNodeId);
    }

    private static Optional<NodeId> findTarget(Candidate candidate, ReplicaPlacer placer) {
        if (!needsMove(candidate.tablet(), candidate.deadNodeId())) {
            return Optional.empty();
        }
        var remainingNodeIds = new ArrayList<>(candidate.tablet().getPlacement().getCurrentNodeIds());
        remainingNodeIds.remove(candidate.deadNodeId());
        return placer.placeReplacement(remainingNodeIds);
    }

    private long countLiveCopies(TabletState tablet) {
        return tablet.getPlacement().getHolders().stream()
                .filter(holder -> nodes.getNode(holder.nodeId()).isAlive())
                .count();
    }

    /// A node's incoming replicas count like replicas of the partition, which spreads the copying over all nodes.
    private ReplicaPlacer createPlacer(PartitionState partition, Multiset<NodeId> incomingCounts) {
        Multiset<NodeId> counts = HashMultiset.create(incomingCounts);
        partition
                .getTablets()
                .forEach(tablet -> counts.addAll(tablet.getPlacement().getCurrentNodeIds()));
        return new ReplicaPlacer(
                nodes.getNodes(),
                counts::count,
                nodeId -> tablets.getNodeTablets(nodeId).size());
    }
}
