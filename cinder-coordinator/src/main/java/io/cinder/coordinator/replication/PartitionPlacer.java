package io.cinder.coordinator.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeSpace;
import io.cinder.coordinator.placement.ReplicaPlacer;
import io.cinder.core.id.NodeId;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/// Chooses the nodes of a new stripe's tablets. It is deterministic, because commands use it.
///
/// From feature level 2, a partition repeats the replica sets of its neighbor, so that a push with late rows reaches
/// the same nodes in both. Only the first partition of a *generation* to get a stripe draws new sets for it.
public final class PartitionPlacer {
    /// A month of late rows then spans at most two generations, and two months of data have twice the sources of one.
    private static final int PERIODS_PER_GENERATION = 32;

    /// At their default bandwidth, this many peers supply 10 TB in 7 minutes.
    private static final int SUFFICIENT_PEER_COUNT = 48;

    private final Map<NodeId, NodeRecord> nodes;
    private final ToIntFunction<NodeId> totalReplicaCounts;

    public PartitionPlacer(Collection<NodeRecord> nodes, ToIntFunction<NodeId> totalReplicaCounts, int featureLevel) {
        this.nodes = Maps.uniqueIndex(
                Feature.RELATIVE_FULLNESS.isEnabled(featureLevel) ? ignoreCommonFullness(nodes) : nodes,
                NodeRecord::getId);
        this.totalReplicaCounts = totalReplicaCounts;
    }

    /// Lets only a node with at most half of the median free space count as full. While a cluster fills evenly, its
    /// last nodes below the limit would otherwise get a whole partition, and with it all loads.
    private static List<NodeRecord> ignoreCommonFullness(Collection<NodeRecord> nodes) {
        long[] freeBytes = nodes.stream()
                .filter(node ->
                        node.isAlive() && node.isActive() && node.space().isKnown())
                .mapToLong(node -> node.space().usableBytes())
                .sorted()
                .toArray();
        long medianBytes = freeBytes.length == 0 ? 0 : freeBytes[freeBytes.length / 2];
        return nodes.stream()
                .map(node -> node.space().isAlmostFull() && node.space().usableBytes() > medianBytes / 2
                        ? new NodeRecord(
                                node.descriptor(),
                                node.startNonce(),
                                node.changeIndex(),
                                node.changeLogTimeMillis(),
                                NodeSpace.UNKNOWN)
                        : node)
                .toList();
    }

    /// Returns the nodes of each bucket.
    public List<List<NodeId>> placeFirstStripe(TableState table, long key, int bucketCount, int featureLevel) {
        TableDefinition definition = table.getDescriptor().definition().withBucketCount(bucketCount);
        return featureLevel < FeatureLevel.LEVEL_2
                ? drawReplicaSets(definition, new ReplicaPlacer(nodes.values(), _ -> 0, totalReplicaCounts, null))
                : placeStripe(table, definition, key, List.of());
    }

    /// Returns the nodes of each bucket.
    public List<List<NodeId>> placeNextStripe(PartitionState partition) {
        TableDefinition current = partition.getTable().getDescriptor().definition();
        return placeStripe(
                partition.getTable(),
                current.withBucketCount(partition.getBucketCount()),
                partition.getKey(),
                partition.getTablets());
    }

    /// Returns the nodes of each bucket of a further bucket set of `owner`.
    ///
    /// @param repeatsLastSet puts each bucket on its nodes in the last set, so that a lookup asks only one of them
    public List<List<NodeId>> placeBucketSet(PartitionState owner, int bucketCount, boolean repeatsLastSet) {
        TableDefinition definition =
                owner.getTable().getDescriptor().definition().withBucketCount(bucketCount);
        long seed =
                (owner.getId().value() << Short.SIZE) + owner.getBucketSets().size();
        return repeatsLastSet && hasReplicaCount(owner.getBucketSets().getLast().getTablets(), definition)
                ? copyReplicaSets(owner.getBucketSets().getLast().getTablets(), seed)
                : drawReplicaSets(
                        definition,
                        createPlacer(
                                List.of(),
                                new ReplicaPlacer.Scatter(seed, countReplicasPerNode(definition, bucketCount))));
    }

    private static boolean hasReplicaCount(List<TabletState> tablets, TableDefinition table) {
        return tablets.stream()
                .allMatch(tablet -> tablet.getPlacement().getNextNodeIds().size() == table.replicaCount());
    }

    /// Gives each bucket the nodes of that bucket of `model`, if it has enough buckets with the table's replica count.
    public Optional<List<List<NodeId>>> copyPlacement(TableState table, PartitionState model) {
        TableDefinition definition = table.getDescriptor().definition();
        List<TabletState> tablets = model.getTablets().stream()
                .limit(definition.schema().bucketCount())
                .filter(tablet -> tablet.getPlacement().getNextNodeIds().size() == definition.replicaCount())
                .toList();
        return tablets.size() == definition.schema().bucketCount()
                ? Optional.of(copyReplicaSets(tablets, table.getId().value()))
                : Optional.empty();
    }

    private List<List<NodeId>> placeStripe(
            TableState table, TableDefinition definition, long key, List<TabletState> earlierTablets) {
        int startIndex = earlierTablets.size();
        int endIndex = startIndex + definition.schema().bucketCount();
        long generation = computeGeneration(definition, key);
        long seed = (table.getId().value() << Integer.SIZE) + generation + ((long) startIndex << Short.SIZE);
        return streamNeighbors(table, key, PERIODS_PER_GENERATION)
                .filter(neighbor -> neighbor.getTablets().size() >= endIndex
                        && computeGeneration(definition, neighbor.getKey()) == generation)
                .map(neighbor -> neighbor.getTablets().subList(startIndex, endIndex))
                .filter(stripe -> hasReplicaCount(stripe, definition))
                .findFirst()
                .map(stripe -> copyReplicaSets(stripe, seed))
                .orElseGet(() -> {
                    // The counts of older windows would give a new node most of the stripe, and so most of the loads.
                    ReplicaPlacer placer = createPlacer(
                            earlierTablets.subList(startIndex - startIndex % nodes.size(), startIndex),
                            new ReplicaPlacer.Scatter(seed, countReplicasPerNode(definition, endIndex)));
                    streamNeighbors(table, key, 1)
                            .flatMap(neighbor -> neighbor.getTablets().stream())
                            .forEach(tablet ->
                                    placer.recordPeers(tablet.getPlacement().getNextNodeIds()));
                    return drawReplicaSets(definition, placer);
                });
    }

    /// Returns the partition of `key`, then up to `maxDistance` earlier ones, then as many later ones.
    private static Stream<PartitionState> streamNeighbors(TableState table, long key, int maxDistance) {
        return Streams.concat(
                table.findPartition(key).stream(),
                streamPartitions(key, table::findPartitionBefore).limit(maxDistance),
                streamPartitions(key, table::findPartitionAfter).limit(maxDistance));
    }

    private static Stream<PartitionState> streamPartitions(long key, LongFunction<Optional<PartitionState>> findNext) {
        return Stream.iterate(
                        findNext.apply(key),
                        Optional::isPresent,
                        last -> findNext.apply(last.orElseThrow().getKey()))
                .map(Optional::orElseThrow);
    }

    /// Each further replica set adds a way to lose data, so a table with enough buckets has a single generation.
    private long computeGeneration(TableDefinition table, long key) {
        Partitioning partitioning = table.schema().partitioning();
        int peerCount = countReplicasPerNode(table, table.schema().bucketCount()) * (table.replicaCount() - 1);
        if (partitioning == null
                || key == Partitioning.DEFAULT_PARTITION_KEY
                || peerCount >= Math.min(SUFFICIENT_PEER_COUNT, nodes.size() - 1)) {
            return Partitioning.DEFAULT_PARTITION_KEY;
        }
        return Math.floorDiv(partitioning.unit().getPeriodNumber(Values.decodeDateTime(key)), PERIODS_PER_GENERATION);
    }

    private int countReplicasPerNode(TableDefinition table, int tabletCount) {
        return tabletCount * table.replicaCount() / nodes.size();
    }

    private ReplicaPlacer createPlacer(List<TabletState> countedTablets, ReplicaPlacer.Scatter scatter) {
        Multiset<NodeId> counts = HashMultiset.create();
        countedTablets.forEach(tablet -> counts.addAll(tablet.getPlacement().getNextNodeIds()));
        return new ReplicaPlacer(nodes.values(), counts::count, totalReplicaCounts, scatter);
    }

    private static List<List<NodeId>> drawReplicaSets(TableDefinition table, ReplicaPlacer placer) {
        var nodeIdsByBucket = new ArrayList<List<NodeId>>();
        for (int bucketIndex = 0; bucketIndex < table.schema().bucketCount(); bucketIndex++) {
            var nodeIds = new ArrayList<>(placer.placeTablet(table.replicaCount()));
            // Spreads each replica number over the nodes too, for reads that are fixed to one number.
            Collections.rotate(nodeIds, bucketIndex);
            nodeIdsByBucket.add(nodeIds);
        }
        return nodeIdsByBucket;
    }

    private List<List<NodeId>> copyReplicaSets(List<TabletState> stripe, long seed) {
        ReplicaPlacer placer = createPlacer(stripe, new ReplicaPlacer.Scatter(seed, 0));
        return stripe.stream()
                .map(tablet -> replaceUnusableNodes(tablet.getPlacement().getNextNodeIds(), placer))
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
