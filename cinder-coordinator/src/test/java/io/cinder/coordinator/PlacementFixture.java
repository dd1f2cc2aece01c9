package io.cinder.coordinator;

import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A [CoordinatorFixture] whose nodes report the tablet sizes that a test sets.
final class PlacementFixture {
    static final long GB = 1_000_000_000;

    final CoordinatorFixture cluster;
    private final List<TableDescriptor> tables = new ArrayList<>();
    private final Map<TabletId, Long> sizes = new TreeMap<>();

    PlacementFixture(int nodeCount) {
        this(nodeCount, FeatureLevel.SUPPORTED);
    }

    PlacementFixture(int nodeCount, int featureLevel) {
        this(new CoordinatorFixture(nodeCount, CoordinatorFixture.CONFIG, featureLevel));
    }

    private PlacementFixture(CoordinatorFixture cluster) {
        this.cluster = cluster;
    }

    static PlacementFixture createWithStripes(int nodeCount, int featureLevel) {
        CoordinatorConfig config = CoordinatorFixture.createConfig(
                CoordinatorFixture.CONFIG.assignmentPageSize(), CoordinatorConfig.DEFAULT.targetTabletBytes());
        return new PlacementFixture(new CoordinatorFixture(nodeCount, config, featureLevel));
    }

    ScriptedNode addNode() {
        cluster.nodes.add(new ScriptedNode(cluster, "node-" + (cluster.nodes.size() + 1)));
        return cluster.nodes.getLast();
    }

    TableDescriptor createTable(int bucketCount, int dayCount) {
        tables.add(cluster.createTable("table_" + tables.size(), bucketCount));
        IntStream.range(0, dayCount).forEach(day -> addPartition(tables.getLast(), day));
        return tables.getLast();
    }

    void addPartition(TableDescriptor table, int day) {
        cluster.commitLoad(table, null, TimeUnit.DAYS.toMicros(day));
    }

    /// Adds to each tablet of `table`. The leader takes all but the first addition for writes.
    void addBytes(TableDescriptor table, long byteCount) {
        streamTablets(table).forEach(tablet -> sizes.merge(tablet.id(), byteCount, Long::sum));
        cluster.nodes.getFirst().sizeReport = new Heartbeat.SizeReport(
                Long.MAX_VALUE,
                sizes.entrySet().stream()
                        .map(entry -> new Heartbeat.ReplicaSize(entry.getKey(), entry.getValue()))
                        .toList());
    }

    /// Reports the sizes of `tablets` once before and once after their growth, and lets the leader react.
    void writeBytes(List<TabletDescriptor> tablets, long byteCount) {
        ScriptedNode reporter = cluster.nodes.getFirst();
        for (long addedBytes : List.of(0L, byteCount)) {
            reporter.sizeReport = new Heartbeat.SizeReport(
                    Long.MAX_VALUE,
                    tablets.stream()
                            .map(tablet -> new Heartbeat.ReplicaSize(
                                    tablet.id(), sizes.merge(tablet.id(), addedBytes, Long::sum)))
                            .toList());
            cluster.call(reporter.createHeartbeat(0));
        }
        reporter.sizeReport = Heartbeat.SizeReport.EMPTY;
        cluster.advanceSeconds(1);
    }

    long getSizeBytes(TabletDescriptor tablet) {
        return sizes.getOrDefault(tablet.id(), 0L);
    }

    List<Set<NodeId>> listReplicaSets(TableDescriptor table, int day) {
        return cluster.readTable(table).partitions().get(TimeUnit.DAYS.toMicros(day)).descriptor().tablets().stream()
                .map(tablet -> Set.copyOf(tablet.replicaNodeIds()))
                .toList();
    }

    List<TabletDescriptor> listTablets() {
        return tables.stream().flatMap(this::streamTablets).toList();
    }

    List<Long> sumGigabytesByNode() {
        return sumGigabytesByNode(tables);
    }

    List<Long> sumGigabytesByNode(List<TableDescriptor> selectedTables) {
        List<TabletDescriptor> tablets =
                selectedTables.stream().flatMap(this::streamTablets).toList();
        return cluster.nodes.stream()
                .map(node -> tablets.stream()
                                .filter(tablet -> tablet.replicaNodeIds().contains(node.getId()))
                                .mapToLong(this::getSizeBytes)
                                .sum()
                        / GB)
                .toList();
    }

    List<Long> listLayoutVersions() {
        return tables.stream()
                .map(table -> cluster.readTable(table).layoutVersion())
                .toList();
    }

    private Stream<TabletDescriptor> streamTablets(TableDescriptor table) {
        return cluster.readTable(table).partitions().values().stream()
                .flatMap(partition -> partition.descriptor().tablets().stream());
    }
}
