package io.cinder.coordinator.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ComparisonChain;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeSpace;
import io.cinder.core.id.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/// Chooses nodes for the replicas of one partition. It is deterministic, because commands use it.
///
/// In order of precedence, it prefers a node that is alive, active and not full; that is in a rack with the fewest
/// replicas of the tablet; that has the fewest replicas of this partition, because loads concentrate on the newest
/// partition; and that has the fewest replicas overall. At feature level 1, both counts are divided by a weight for
/// free space, and the nodes are used in the same order again and again, which forms few, disjoint replica sets.
public final class ReplicaPlacer {
    /// The weight of a node with the mean free space. It is small, so that similar nodes have equal weights.
    private static final int MEAN_WEIGHT = 4;

    /// A new, empty node gets at most twice its share, or it would become the bottleneck of every load.
    private static final int MAX_WEIGHT = 2 * MEAN_WEIGHT;

    /// Breaks ties in a scattered order, because the nodes of one rack tend to have consecutive IDs.
    private static final int FIBONACCI_HASH_MULTIPLIER = 0x9E3779B9;

    /// Ends the search for a new peer in a cluster whose nodes all share tablets already.
    private static final int MAX_PEER_SEARCH_COUNT = 24;

    private enum Health {
        USABLE,
        DECOMMISSIONING,
        ALMOST_FULL,
        DEAD
    }

    /// Uses the nodes in another order in each *round*, which gives every node one replica.
    ///
    /// @param fullRoundCount the rounds that reach all nodes, in which the overall counts are ignored
    public record Scatter(long seed, int fullRoundCount) {
        private long computeRank(NodeId nodeId, int round, int totalReplicaCount) {
            long hash = Hashing.murmur3_32_fixed()
                    .newHasher()
                    .putLong(seed)
                    .putInt(nodeId.value())
                    .putInt(round)
                    .hash()
                    .padToLong();
            return round < fullRoundCount ? hash : ((long) totalReplicaCount << Integer.SIZE) | hash;
        }
    }

    private record Candidate(
            NodeId nodeId,
            String rack,
            Health health,
            int weight,
            int partitionReplicaCount,
            int totalReplicaCount,
            long scatterRank)
            implements Comparable<Candidate> {
        @Override
        public int compareTo(Candidate other) {
            return ComparisonChain.start()
                    .compare(health, other.health)
                    .compare(partitionReplicaCount * other.weight, other.partitionReplicaCount * weight)
                    .compare(scatterRank, other.scatterRank)
                    .compare((totalReplicaCount + 1) * other.weight, (other.totalReplicaCount + 1) * weight)
                    .compare(
                            nodeId.value() * FIBONACCI_HASH_MULTIPLIER,
                            other.nodeId.value() * FIBONACCI_HASH_MULTIPLIER)
                    .result();
        }
    }

    /// A heap, because a partition uses few of the nodes, and the others need no order.
    private final Queue<Candidate> candidates = new PriorityQueue<>();

    private final @Nullable Scatter scatter;
    private final SetMultimap<NodeId, NodeId> peers = HashMultimap.create();
    private final Map<NodeId, String> racks = new HashMap<>();
    private final Set<String> usableRacks = new HashSet<>();

    /// @param partitionReplicaCounts the replicas of this partition that each node already has
    /// @param totalReplicaCounts all replicas that each node already has
    /// @param scatter null at feature level 1
    public ReplicaPlacer(
            Collection<NodeRecord> nodes,
            ToIntFunction<NodeId> partitionReplicaCounts,
            ToIntFunction<NodeId> totalReplicaCounts,
            @Nullable Scatter scatter) {
        this.scatter = scatter;
        double meanUsableBytes = nodes.stream()
                .map(NodeRecord::space)
                .filter(NodeSpace::isKnown)
                .mapToDouble(NodeSpace::usableBytes)
                .average()
                .orElse(0);
        for (NodeRecord node : nodes) {
            int partitionCount = partitionReplicaCounts.applyAsInt(node.getId());
            int totalCount = totalReplicaCounts.applyAsInt(node.getId());
            var candidate = new Candidate(
                    node.getId(),
                    node.descriptor().rack(),
                    getHealth(node),
                    scatter == null ? computeWeight(node.space(), meanUsableBytes) : MEAN_WEIGHT,
                    partitionCount,
                    totalCount,
                    computeScatterRank(node.getId(), partitionCount, totalCount));
            candidates.add(candidate);
            racks.put(candidate.nodeId(), candidate.rack());
            if (candidate.health() == Health.USABLE) {
                usableRacks.add(candidate.rack());
            }
        }
    }

    /// Returns distinct nodes for a new tablet. Dead or full nodes are the last resort; they catch up later.
    public List<NodeId> placeTablet(int replicaCount) {
        List<NodeId> nodeIds = completeTablet(List.of(), replicaCount);
        recordPeers(nodeIds);
        return nodeIds;
    }

    /// Makes a [Scatter] avoid pairing these nodes again: the slowest source of a rebuild is one that is a peer twice.
    public void recordPeers(List<NodeId> nodeIds) {
        if (scatter != null) {
            nodeIds.forEach(nodeId -> peers.putAll(nodeId, nodeIds));
        }
    }

    /// Like [#placeTablet], and starts with `firstNodeIds`.
    public List<NodeId> completeTablet(List<NodeId> firstNodeIds, int replicaCount) {
        var nodeIds = new ArrayList<>(firstNodeIds);
        while (nodeIds.size() < replicaCount) {
            nodeIds.add(assignReplica(findBestCandidate(nodeIds).orElseThrow()));
        }
        return nodeIds;
    }

    /// Returns a usable node for one more replica beside those on `remainingNodeIds`, without counting that replica.
    public Optional<NodeId> findReplacement(List<NodeId> remainingNodeIds) {
        return findBestCandidate(remainingNodeIds)
                .filter(candidate -> candidate.health() == Health.USABLE)
                .map(Candidate::nodeId);
    }

    public void recordMove(NodeId sourceNodeId, NodeId targetNodeId) {
        changeReplicaCount(getCandidate(sourceNodeId), -1);
        changeReplicaCount(getCandidate(targetNodeId), 1);
    }

    private Candidate getCandidate(NodeId nodeId) {
        return candidates.stream()
                .filter(candidate -> candidate.nodeId().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private Optional<Candidate> findBestCandidate(List<NodeId> chosenNodeIds) {
        List<String> chosenRacks = chosenNodeIds.stream()
                .map(nodeId -> requireNonNull(racks.get(nodeId)))
                .toList();
        int idealRackReplicaCount = usableRacks.size() > chosenRacks.size()
                ? 0
                : usableRacks.stream()
                        .mapToInt(rack -> Collections.frequency(chosenRacks, rack))
                        .min()
                        .orElse(0);
        Candidate best = null;
        int bestRackReplicaCount = Integer.MAX_VALUE;
        boolean isBestPeer = false;
        var visited = new ArrayList<Candidate>();
        while (!candidates.isEmpty()
                && (bestRackReplicaCount > idealRackReplicaCount
                        || (isBestPeer && visited.size() < MAX_PEER_SEARCH_COUNT))
                && (best == null || candidates.element().health() == best.health())) {
            Candidate candidate = candidates.remove();
            visited.add(candidate);
            int rackReplicaCount = Collections.frequency(chosenRacks, candidate.rack());
            boolean isPeer = !Collections.disjoint(peers.get(candidate.nodeId()), chosenNodeIds);
            boolean isTied = best != null
                    && rackReplicaCount == bestRackReplicaCount
                    && candidate.partitionReplicaCount() == best.partitionReplicaCount();
            if ((rackReplicaCount < bestRackReplicaCount || (isTied && isBestPeer && !isPeer))
                    && !chosenNodeIds.contains(candidate.nodeId())) {
                best = candidate;
                isBestPeer = isPeer;
                bestRackReplicaCount = rackReplicaCount;
            }
        }
        candidates.addAll(visited);
        return Optional.ofNullable(best);
    }

    private NodeId assignReplica(Candidate candidate) {
        changeReplicaCount(candidate, 1);
        return candidate.nodeId();
    }

    private void changeReplicaCount(Candidate candidate, int change) {
        candidates.remove(candidate);
        int partitionCount = candidate.partitionReplicaCount() + change;
        int totalCount = candidate.totalReplicaCount() + change;
        candidates.add(new Candidate(
                candidate.nodeId(),
                candidate.rack(),
                candidate.health(),
                candidate.weight(),
                partitionCount,
                totalCount,
                computeScatterRank(candidate.nodeId(), partitionCount, totalCount)));
    }

    private long computeScatterRank(NodeId nodeId, int partitionCount, int totalCount) {
        return scatter == null ? 0 : scatter.computeRank(nodeId, partitionCount, totalCount);
    }

    private static Health getHealth(NodeRecord node) {
        if (!node.isAlive()) {
            return Health.DEAD;
        }
        if (!node.isActive()) {
            return Health.DECOMMISSIONING;
        }
        return node.space().isAlmostFull() ? Health.ALMOST_FULL : Health.USABLE;
    }

    private static int computeWeight(NodeSpace space, double meanUsableBytes) {
        return space.isKnown()
                ? Math.clamp(Math.round(space.usableBytes() / meanUsableBytes * MEAN_WEIGHT), 1, MAX_WEIGHT)
                : MEAN_WEIGHT;
    }
}
