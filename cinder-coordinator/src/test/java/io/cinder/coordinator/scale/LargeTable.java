package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/// A table of a [LargeCluster] with day partitions, and the loads into it.
final class LargeTable {
    final TableDescriptor descriptor;

    /// The first tablet of each day. The IDs of a day are consecutive.
    private final List<TabletId> firstTabletIds = new ArrayList<>();

    private final LargeCluster cluster;
    private final MetadataClient metadata;

    LargeTable(LargeCluster cluster, MetadataClient metadata, String name, int bucketCount) {
        this(cluster, metadata, defineTable(name, bucketCount));
    }

    LargeTable(LargeCluster cluster, MetadataClient metadata, TableDefinition definition) {
        this.cluster = cluster;
        this.metadata = metadata;
        cluster.call(new CreateTable(cluster.createRequestId(), LargeCluster.DATABASE, definition, false));
        descriptor = cluster.simulation
                .await(metadata.takeSnapshot(List.of(), LargeCluster.TIMEOUT))
                .catalog()
                .getTable(LargeCluster.DATABASE, definition.name());
    }

    static TableDefinition defineTable(String name, int bucketCount) {
        return defineTable(name, bucketCount, /* replicaCount= */ 3);
    }

    static TableDefinition defineTable(String name, int bucketCount, int replicaCount) {
        List<Column> columns = IntStream.range(0, 30)
                .mapToObj(id -> new Column(id, "column_" + id, DataType.DATE, false))
                .toList();
        var schema = new TableSchema(
                1, columns, List.of(0), List.of(0), bucketCount, new Partitioning(0, PartitionUnit.DAY));
        return new TableDefinition(name, schema, replicaCount, Map.of());
    }

    /// Creates the next day with a load into all of its tablets.
    void addDay() {
        int day = firstTabletIds.size();
        BeginTransaction begin = createBegin();
        TransactionId id = ((BeginTransaction.Started) cluster.call(begin)).transactionId();
        firstTabletIds.add(cluster.call(new CreatePartitions(id, List.of(TimeUnit.DAYS.toMicros(day))))
                .partitions()
                .getFirst()
                .tablets()
                .getFirst()
                .id());
        commitLoad(
                begin,
                id,
                IntStream.range(0, descriptor.getSchema().bucketCount())
                        .mapToObj(index -> getTabletId(day, index))
                        .toList());
    }

    TabletId getTabletId(int day, int tabletIndex) {
        return new TabletId(firstTabletIds.get(day).value() + tabletIndex);
    }

    void loadTablets(List<TabletId> tabletIds) {
        BeginTransaction begin = createBegin();
        commitLoad(begin, ((BeginTransaction.Started) cluster.call(begin)).transactionId(), tabletIds);
    }

    TableSnapshot readSnapshot() {
        return cluster.simulation
                .await(metadata.takeSnapshot(List.of(descriptor.id()), LargeCluster.TIMEOUT))
                .tables()
                .get(descriptor.id());
    }

    private BeginTransaction createBegin() {
        long number = cluster.createRequestId().getLeastSignificantBits();
        return new BeginTransaction(
                cluster.nodes.getLast().incarnation,
                number,
                descriptor.id(),
                new Label("load-" + number),
                "root",
                LargeCluster.TIMEOUT,
                LoadSource.PUSH);
    }

    private void commitLoad(BeginTransaction begin, TransactionId id, List<TabletId> tabletIds) {
        var allTablets = new BitSet();
        allTablets.set(0, tabletIds.size());
        var commit = new CommitTransaction(
                id,
                descriptor.id(),
                begin.label(),
                1,
                new Fingerprint(1, 2, 3),
                new LoadCounters(tabletIds.size(), 0, 0, 100),
                tabletIds.stream()
                        .map(tabletId -> new TabletManifest(tabletId, 1, 1))
                        .toList(),
                cluster.nodes.stream()
                        .map(node -> new CommitTransaction.Acknowledgement(node.incarnation, allTablets))
                        .toList());
        assertThat(cluster.call(commit)).isInstanceOf(CommitTransaction.Committed.class);
    }
}
