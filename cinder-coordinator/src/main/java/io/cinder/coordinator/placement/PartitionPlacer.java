package io.cinder.coordinator.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.id.NodeId;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Chooses the nodes of a new partition's tablets. It is deterministic, because commands use it.
///
/// From feature level 2, a partition repeats the replica sets of its neighbor, so that a push with late rows reaches
/// the same nodes in both. Only the first partition of a *generation* draws new sets.
public final class PartitionPlacer {
    /// A month of late rows then spans at most two generations, and two months of data have twice the sources of one.
    private static final int PERIODS_PER_GENERATION = 32;

    /// At their default bandwidth, this many peers supply 10 TB in 7 minutes.
    private static final int SUFFICIENT_PEER_COUNT = 48;

    private final Map<NodeId, NodeRecord> nodes;
    private final ToIntFunction<NodeId> totalReplicaCounts;

    public PartitionPlacer(Collection<NodeRecord> nodes, ToIntFunction<NodeId> totalReplicaCounts) {
        this.nodes = Maps.uniqueIndex(nodes, NodeRecord::getId);
        this.totalReplicaCounts = totalReplicaCounts;
    }

    /// Returns the nodes of each bucket.
    public List<List<NodeId>> placeTablets(TableState table, long key, int featureLevel) {
        TableDefinition definition = table.getDescriptor().definition();
        if (featureLevel < FeatureLevel.LEVEL_2) {
            return drawReplicaSets(definition, List.of(), null);
        }
        long generation = computeGeneration(definition, key);
        long seed = (table.getId().value() << Integer.SIZE) + generation;
        List<PartitionState> neighbors = Stream.of(
                        table.findPartition(key), table.findPartitionBefore(key), table.findPartitionAfter(key))
                .flatMap(Optional::stream)
                .toList();
        return neighbors.stream()
                .filter(neighbor -> computeGeneration(definition, neighbor.getKey()) == generation)
                .findFirst()
                .map(neighbor -> copyReplicaSets(neighbor, new ReplicaPlacer.Scatter(seed, 0)))
                .orElseGet(() -> drawReplicaSets(
                        definition, neighbors, new ReplicaPlacer.Scatter(seed, countReplicasPerNode(definition))));
    }

    /// Each further replica set adds a way to lose data, so a table with enough buckets has a single generation.
    private long computeGeneration(TableDefinition table, long key) {
        Partitioning partitioning = table.schema().partitioning();
        int peerCount = countReplicasPerNode(table) * (table.replicaCount() - 1);
        if (partitioning == null
                || key == Partitioning.DEFAULT_PARTITION_KEY
                || peerCount >= Math.min(SUFFICIENT_PEER_COUNT, nodes.size() - 1)) {
            return Partitioning.DEFAULT_PARTITION_KEY;
        }
        return Math.floorDiv(partitioning.unit().getPeriodNumber(Values.decodeDateTime(key)), PERIODS_PER_GENERATION);
    }

    private int countReplicasPerNode(TableDefinition table) {
        return table.schema().bucketCount() * table.replicaCount() / nodes.size();
    }

    private List<List<NodeId>> drawReplicaSets(
            TableDefinition table, List<PartitionState> neighbors, ReplicaPlacer.@Nullable Scatter scatter) {
        var placer = new ReplicaPlacer(nodes.values(), _ -> 0, totalReplicaCounts, scatter);
        neighbors.stream()
                .flatMap(neighbor -> neighbor.getTablets().stream())
                .forEach(tablet -> placer.recordPeers(tablet.getPlacement().getNextNodeIds()));
        var nodeIdsByBucket = new ArrayList<List<NodeId>>();
        for (int bucketIndex = 0; bucketIndex < table.schema().bucketCount(); bucketIndex++) {
            var nodeIds = new ArrayList<>(placer.placeTablet(table.replicaCount()));
            // Spreads each replica number over the nodes too, for reads that are fixed to one number.
            Collections.rotate(nodeIds, bucketIndex);
            nodeIdsByBucket.add(nodeIds);
        }
        return nodeIdsByBucket;
    }

    private List<List<NodeId>> copyReplicaSets(PartitionState neighbor, ReplicaPlacer.Scatter scatter) {
        List<List<NodeId>> replicaSets = neighbor.getTablets().stream()
                .map(tablet -> tablet.getPlacement().getNextNodeIds())
                .toList();
        Multiset<NodeId> counts = HashMultiset.create(Iterables.concat(replicaSets));
        var placer = new ReplicaPlacer(nodes.values(), counts::count, totalReplicaCounts, scatter);
        return replicaSets.stream()
                .map(nodeIds -> replaceUnusableNodes(nodeIds, placer))
                .toList();
    }

    /// A dead minority stays: it is probably restarting, and otherwise the rebuild moves the tablet with its neighbors.
    private List<NodeId> replaceUnusableNodes(List<NodeId> nodeIds, ReplicaPlacer placer) {
        boolean hasMajority =
                nodeIds.stream().map(this::getNode).filter(NodeRecord::isUsable).count() > nodeIds.size() / 2;
        List<NodeId> keptIds = nodeIds.stream()
                .map(this::getNode)
                .filter(node -> node.isUsable() || (hasMajority && node.isActive() && !node.isAlive()))
                .map(NodeRecord::getId)
                .toList();
        return placer.completeTablet(keptIds, nodeIds.size());
    }

    private NodeRecord getNode(NodeId nodeId) {
        return requireNonNull(nodes.get(nodeId));
    }
}
