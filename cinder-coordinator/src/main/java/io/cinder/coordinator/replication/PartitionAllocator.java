package io.cinder.coordinator.replication;

import io.cinder.coordinator.catalog.BucketSetState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.publish.PublishFeed;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.ReplicaAssignment;
import io.cinder.protocol.rpc.Empty;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// Places the tablets of new partitions and stripes, and assigns them to their nodes. Confined to the event loop.
public final class PartitionAllocator {
    /// Twice the design target, and what a 1 GB heap holds with room to reload the state.
    private static final int MAX_REPLICA_COUNT = 2_000_000;

    /// Adds a stripe to a partition, if `lastTabletId` is still its last tablet.
    @TypeId(240)
    public record AddStripe(TabletId lastTabletId) implements Command<Empty> {}

    private final StateStore store;
    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final PublishFeed feed;
    private final List<Consumer<PartitionState>> creationListeners = new ArrayList<>();

    public PartitionAllocator(StateStore store, NodeRegistry nodes, TabletDirectory tablets, PublishFeed feed) {
        this.store = store;
        this.nodes = nodes;
        this.tablets = tablets;
        this.feed = feed;
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addInternalCommand(
                AddStripe.class,
                command -> tablets.findTablet(command.lastTabletId()).ifPresent(this::addStripeAfter));
    }

    /// Adds a listener that runs within the command that gives a table a new empty partition, and may change state.
    public void addCreationListener(Consumer<PartitionState> listener) {
        creationListeners.add(listener);
    }

    /// Throws unless the cluster can hold `partitionCount` more partitions of the table.
    public void checkCapacity(TableDefinition table, int partitionCount) {
        int nodeCount = nodes.getNodes().size();
        if (nodeCount < table.replicaCount()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Table '%s' has replication_num=%d, but the cluster has nodeCount=%d"
                            .formatted(table.name(), table.replicaCount(), nodeCount));
        }
        checkReplicaLimit(
                table,
                (long) partitionCount * table.schema().bucketCount() * table.replicaCount(),
                tablets.getReplicaCount());
    }

    /// Throws unless `table` can have `replicaCount` replicas once `otherTables` have reached their own counts.
    public void checkReplicaIncrease(TableState table, int replicaCount, Stream<TableState> otherTables) {
        long pendingCount = otherTables
                .mapToLong(other -> countMissingReplicas(
                        other, other.getDescriptor().definition().replicaCount()))
                .sum();
        checkReplicaLimit(
                table.getDescriptor().definition(),
                countMissingReplicas(table, replicaCount),
                tablets.getReplicaCount() + pendingCount);
    }

    private static long countMissingReplicas(TableState table, int replicaCount) {
        return table.copyPartitions().stream()
                .mapToLong(partition -> partition.countMissingReplicas(replicaCount))
                .sum();
    }

    private static void checkReplicaLimit(TableDefinition table, long addedCount, long existingCount) {
        if (existingCount + addedCount > MAX_REPLICA_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "Table '%s' needs %d more replicas, but the cluster has %d of at most %d"
                            .formatted(table.name(), addedCount, existingCount, MAX_REPLICA_COUNT));
        }
    }

    /// Creates an empty partition. The command has called [#checkCapacity].
    public PartitionState createPartition(TableState table, long key) {
        return addPartition(table, key, table.getDescriptor().getSchema().bucketCount(), /* staged= */ false);
    }

    /// Like [#createPartition], but on the nodes of the first of `models` that is large enough, if there is one.
    public PartitionState createColocatedPartition(TableState table, long key, List<PartitionState> models) {
        return models.stream()
                .flatMap(model -> createPlacer().copyPlacement(table, model).stream())
                .findFirst()
                .map(nodeIdsByBucket -> addPartition(table, key, nodeIdsByBucket, /* staged= */ false))
                .orElseGet(() -> createPartition(table, key));
    }

    /// Like [#createPartition], with the tablets of `stripes`.
    public void createStripedPartition(TableState table, long key, Stripes stripes) {
        addStripes(
                addPartition(table, key, stripes.bucketCount(), /* staged= */ false),
                stripes.tabletCount() / stripes.bucketCount() - 1);
    }

    /// The command has called [#checkCapacity], with one partition for each stripe.
    public void addStripes(PartitionState partition, int stripeCount) {
        for (int count = 0; count < stripeCount; count++) {
            assignReplicas(
                    partition.getTable(),
                    tablets.addStripe(partition, createPlacer().placeNextStripe(partition)));
        }
    }

    /// Returns whether `owner` can get a bucket set. The sets of all partitions take at most a fifth of the
    /// cluster's replicas, which leaves room for the 520,000 load tablets of the design target.
    public boolean canAddBucketSet(PartitionState owner, int bucketCount) {
        int replicaCount = owner.getTable().getDescriptor().definition().replicaCount();
        int tabletCount = owner.getBucketSets().stream()
                .mapToInt(set -> set.getTablets().size())
                .sum();
        return nodes.getNodes().size() >= replicaCount
                && tabletCount + bucketCount <= Stripes.MAX_TABLET_COUNT
                && (tablets.getBucketSets().getBucketTabletCount() + bucketCount) * replicaCount
                        <= MAX_REPLICA_COUNT / 5
                && tablets.getReplicaCount() + bucketCount * replicaCount <= MAX_REPLICA_COUNT;
    }

    /// Requires [#canAddBucketSet].
    public void addBucketSet(PartitionState owner, int bucketCount, boolean repeatsLastSet) {
        BucketSetState set = tablets.getBucketSets()
                .addBucketSet(owner, createPlacer().placeBucketSet(owner, bucketCount, repeatsLastSet));
        assignReplicas(owner.getTable(), set.getTablets());
    }

    /// Returns whether the cluster can hold twice the tablets of `partition`.
    public boolean canSplit(PartitionState partition) {
        int replicaCount = partition.getTable().getDescriptor().definition().replicaCount();
        return 2 * partition.getBucketCount() <= Stripes.MAX_TABLET_COUNT
                && nodes.getNodes().size() >= replicaCount
                && tablets.getReplicaCount() + partition.getBucketCount() * replicaCount <= MAX_REPLICA_COUNT;
    }

    /// Requires [#canSplit].
    public void startSplit(PartitionState partition) {
        assignReplicas(
                partition.getTable(),
                tablets.getSplits().startSplit(partition, createPlacer().placeNextStripe(partition)));
    }

    /// Like [#createPartition], but see [PartitionState#isStaged].
    public PartitionState createStagedPartition(TableState table, long key) {
        return addPartition(table, key, table.getDescriptor().getSchema().bucketCount(), /* staged= */ true);
    }

    /// Like [#createPartition] or [#createStagedPartition], with any `bucketCount`.
    public PartitionState addPartition(TableState table, long key, int bucketCount, boolean staged) {
        return addPartition(
                table, key, createPlacer().placeFirstStripe(table, key, bucketCount, store.getFeatureLevel()), staged);
    }

    private PartitionState addPartition(
            TableState table, long key, List<List<NodeId>> nodeIdsByBucket, boolean staged) {
        PartitionState partition = tablets.addPartition(table, key, nodeIdsByBucket, staged);
        assignReplicas(table, partition.getTablets());
        if (!staged) {
            creationListeners.forEach(listener -> listener.accept(partition));
        }
        return partition;
    }

    /// Counts nodes in any state, as placement does. With fewer nodes than replicas, release 0.2.0 halts at the
    /// entry, so this condition needs no feature level.
    static boolean canAddStripe(PartitionState partition, NodeRegistry nodes) {
        return partition.canAddStripe()
                && nodes.getNodes().size()
                        >= partition.getTable().getDescriptor().definition().replicaCount();
    }

    private void addStripeAfter(TabletState lastTablet) {
        PartitionState partition = lastTablet.getPartition();
        TableState table = partition.getTable();
        if (canAddStripe(partition, nodes)
                && lastTablet.equals(partition.getTablets().getLast())
                && tablets.getReplicaCount()
                                + partition.getBucketCount()
                                        * table.getDescriptor().definition().replicaCount()
                        <= MAX_REPLICA_COUNT) {
            assignReplicas(table, tablets.addStripe(partition, createPlacer().placeNextStripe(partition)));
        }
    }

    private PartitionPlacer createPlacer() {
        return new PartitionPlacer(
                nodes.getNodes(), nodeId -> tablets.getNodeTablets(nodeId).size(), store.getFeatureLevel());
    }

    /// Tells the holders of each tablet its placement and version.
    public void assignReplicas(TableState table, List<TabletState> stripe) {
        var assignmentsByNode = new TreeMap<NodeId, List<ReplicaAssignment>>();
        for (TabletState tablet : stripe) {
            for (NodeId nodeId : tablet.getPlacement().getHolderNodeIds()) {
                assignmentsByNode
                        .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                        .add(tablet.createAssignment(nodeId));
            }
        }
        assignmentsByNode.forEach((nodeId, assignments) ->
                feed.addEvent(nodeId, new PublishEvent.ReplicasAssigned(table.getDescriptor(), assignments)));
    }
}
