package io.cinder.bench.control;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Creates tables with daily partitions through a [NodeFleet]. Every call blocks.
final class CatalogBuilder {
    private static final int REPLICA_COUNT = 3;

    /// Keeps the command that creates them within a few milliseconds.
    private static final int PARTITIONS_PER_COMMAND = 16;

    private final String databaseName = "control_plane_" + System.currentTimeMillis();
    private final NodeFleet fleet;
    private final int bucketCount;
    private final int latePartitionCount;

    /// @param latePartitionCount the earlier partitions in each of which a load touches one tablet
    CatalogBuilder(NodeFleet fleet, int bucketCount, int latePartitionCount) {
        this.latePartitionCount = latePartitionCount;
        this.fleet = fleet;
        this.bucketCount = bucketCount;
    }

    /// Creates at least `totalReplicaCount` replicas, and returns the newest partition of each table.
    List<LoadTarget> createTables(int tableCount, int totalReplicaCount) {
        fleet.callLeader(new CreateDatabase(UUID.randomUUID(), databaseName, false));
        var schema = new TableSchema(
                LoadTarget.SCHEMA_VERSION,
                List.of(new Column(0, "sale_date", DataType.DATE, false)),
                List.of(0),
                List.of(0),
                bucketCount,
                new Partitioning(0, PartitionUnit.DAY));
        for (int index = 0; index < tableCount; index++) {
            fleet.callLeader(new CreateTable(
                    UUID.randomUUID(),
                    databaseName,
                    new TableDefinition("table_" + index, schema, REPLICA_COUNT, Map.of()),
                    false));
        }
        ReadSnapshot.Response metadata = fleet.callLeader(new ReadSnapshot(0, 0, List.of()));
        int partitionCount = Math.max(
                latePartitionCount + 1, Math.ceilDiv(totalReplicaCount, tableCount * bucketCount * REPLICA_COUNT));
        return IntStream.range(0, tableCount)
                .mapToObj(index -> requireNonNull(metadata.catalog()).getTable(databaseName, "table_" + index))
                .map(table -> createTarget(table, createPartitions(table.id(), partitionCount), metadata))
                .toList();
    }

    /// Returns the tablets that each load touches.
    private List<TabletDescriptor> createPartitions(TableId tableId, int partitionCount) {
        var started = (BeginTransaction.Started)
                fleet.callNode(0, node -> node.beginLoad(tableId, null)).join();
        List<PartitionDescriptor> partitions = new ArrayList<>();
        for (List<Long> keys : Lists.partition(
                LongStream.range(0, partitionCount)
                        .map(TimeUnit.DAYS::toMicros)
                        .boxed()
                        .toList(),
                PARTITIONS_PER_COMMAND)) {
            partitions.addAll(fleet.callLeader(new CreatePartitions(started.transactionId(), keys))
                    .partitions());
        }
        fleet.callLeader(new AbortTransaction(started.transactionId(), "It only created partitions"));
        List<TabletDescriptor> tablets = new ArrayList<>();
        partitions
                .subList(partitionCount - 1 - latePartitionCount, partitionCount - 1)
                .forEach(partition -> tablets.add(partition.tablets().getFirst()));
        tablets.addAll(partitions.getLast().tablets());
        return tablets;
    }

    private LoadTarget createTarget(
            TableDescriptor table, List<TabletDescriptor> tablets, ReadSnapshot.Response metadata) {
        List<TabletManifest> manifests = new ArrayList<>();
        Map<NodeId, BitSet> tabletIndexesByNode = new HashMap<>();
        for (TabletDescriptor tablet : tablets) {
            tablet.replicaNodeIds()
                    .forEach(nodeId -> tabletIndexesByNode
                            .computeIfAbsent(nodeId, _ -> new BitSet())
                            .set(manifests.size()));
            manifests.add(new TabletManifest(tablet.id(), 1, 1));
        }
        List<CommitTransaction.Acknowledgement> acknowledgements = metadata.changedNodes().stream()
                .filter(node -> tabletIndexesByNode.containsKey(node.getId()))
                .map(node -> new CommitTransaction.Acknowledgement(
                        node.incarnation(), requireNonNull(tabletIndexesByNode.get(node.getId()))))
                .toList();
        long catalogVersion = requireNonNull(metadata.catalog()).version();
        long logIndex = fleet.callLeader(new ReadSnapshot(catalogVersion, metadata.nodesVersion(), List.of()))
                .logIndex();
        return new LoadTarget(
                table.databaseId(),
                table.id(),
                manifests,
                acknowledgements,
                logIndex,
                catalogVersion,
                metadata.nodesVersion());
    }
}
