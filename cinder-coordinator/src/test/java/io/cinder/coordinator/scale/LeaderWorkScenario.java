package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.correction.PurgeHistory;
import io.cinder.protocol.correction.ReadEarlierSnapshot;
import io.cinder.protocol.correction.ReadPurgeScope;
import io.cinder.protocol.correction.SnapshotPoint;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.ddl.ListRecycleBin;
import io.cinder.protocol.ddl.SetTableProperties;
import io.cinder.protocol.ddl.TruncateTable;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.metadata.CachingMetadataClient;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.protocol.metadata.PartitionTtl;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.ReadTableSizes;
import io.cinder.protocol.metadata.ReadTabletSizes;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.routine.CreateRoutineLoad;
import io.cinder.protocol.routine.OffsetRequest;
import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.routine.RoutineLoadSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;

/// Takes a leader with 240 nodes, 400 days and 520,000 tablets through its jobs, faults and statements, and returns
/// the tasks that exceeded the limits of the [TaskMeter].
///
/// A feature whose work may grow with the cluster adds a phase here, which checks that the work was done.
public final class LeaderWorkScenario implements Callable<List<String>> {
    private static final int DAY_COUNT = 400;
    private static final int TABLETS_PER_DAY = 1_300;
    private static final int TABLET_COUNT = DAY_COUNT * TABLETS_PER_DAY;
    private static final int SMALL_TABLE_COUNT = 2_000;
    private static final int TOPIC_PARTITION_COUNT = 1_000;

    enum Size {
        TEST(25, 15),
        /// The restored copy of these days has about 100,000 tablets.
        BENCHMARK(100, 76);

        /// How far the rebuild gets before the lost rack returns.
        final int rebuiltPercent;

        final int backupDayCount;

        Size(int rebuiltPercent, int backupDayCount) {
            this.rebuiltPercent = rebuiltPercent;
            this.backupDayCount = backupDayCount;
        }
    }

    private final TaskMeter meter = new TaskMeter();
    private final Size size;
    private final LargeCluster cluster;
    private final MetadataClient metadata;
    private final LargeTable sales;
    private final List<EmptyNode> rack;

    public LeaderWorkScenario() {
        this(InMemoryStore::new, Size.TEST);
    }

    LeaderWorkScenario(Function<Disk, KeyValueStore> storeFactory, Size size) {
        this.size = size;
        cluster = new LargeCluster(meter, storeFactory);
        EmptyNode reader = cluster.nodes.getLast();
        metadata = new CachingMetadataClient(reader.process.getEnvironment().scheduler(), reader.client);
        sales = new LargeTable(cluster, metadata, "sales", TABLETS_PER_DAY);
        rack = cluster.nodes.stream().filter(node -> node.rack.equals("rack-0")).toList();
    }

    @Override
    public List<String> call() {
        var backups = new BackupPhases(cluster, sales);
        meter.measurePhase(
                "first days", () -> IntStream.range(0, size.backupDayCount).forEach(_ -> sales.addDay()));
        meter.measurePhase("backup", backups::backUpTable);
        meter.measurePhase("restore", backups::restoreTable);
        meter.measurePhase(
                "further days",
                () -> IntStream.range(size.backupDayCount, DAY_COUNT).forEach(_ -> sales.addDay()));
        var tiering = new TieringPhases(cluster, sales);
        meter.measurePhase("tiering", () -> tiering.moveTablets(10_000));
        meter.measurePhase("backup of all days", () -> backups.startBackup(TABLET_COUNT));
        meter.measurePhase("new leader", this::startTerm);
        meter.measurePhase("first snapshots", this::readFirstSnapshots);
        meter.measurePhase("wide commits", this::commitWideLoads);
        meter.measurePhase("standby", () -> new StandbyPhases(cluster, sales).readFirstCopyAndOneRound(TABLET_COUNT));
        meter.measurePhase("catalog", this::changeCatalog);
        meter.measurePhase("Kafka", this::assignTopicPartitions);
        meter.measurePhase("listings", this::readListings);
        meter.measurePhase("rack with empty disks", this::restartRack);
        meter.measurePhase("lost rack", this::rebuildRack);
        meter.measurePhase("rebalancing", this::refillRack);
        meter.measurePhase("replica count", this::changeReplicaCount);
        meter.measurePhase("expiry", this::expirePartitions);
        meter.measurePhase("truncate and purge", this::truncateTable);
        meter.measurePhase("deletion of remote files", tiering::waitUntilDeleted);
        return meter.listViolations();
    }

    /// Moves all days to an object store, and backs them up.
    ///
    /// @param measureRestart gets a name for the state, before and after the move
    List<String> moveAllDays(Consumer<String> measureRestart) {
        var backups = new BackupPhases(cluster, sales);
        sales.addDay();
        backups.backUpTable();
        meter.measurePhase("all days", () -> IntStream.range(1, DAY_COUNT).forEach(_ -> sales.addDay()));
        measureRestart.accept("local");
        meter.measurePhase(
                "tiering",
                () -> new TieringPhases(cluster, sales)
                        .moveTablets(
                                TABLET_COUNT,
                                () -> assertThat(countTabletsAtRisk()).isZero()));
        measureRestart.accept("remote");
        meter.measurePhase("backup", () -> assertThat(backups.finishBackup()).isEqualTo(TABLET_COUNT));
        return meter.listViolations();
    }

    private void startTerm() {
        cluster.startTerm();
        cluster.nodes.forEach(EmptyNode::reportSizes);
        cluster.waitUntil(1, () -> cluster.nodes.stream().allMatch(EmptyNode::hasReportedSizes));
        cluster.advanceSeconds(30);
    }

    private void readFirstSnapshots() {
        assertThat(sales.readSnapshot().partitions()).hasSize(DAY_COUNT);
        callOnNodes(
                rack.subList(0, 3),
                new ReadSnapshot(0, 0, List.of(new ReadSnapshot.KnownTable(sales.descriptor.id(), 0))));
    }

    /// Commits a file load into three whole days, and pushes with late rows for every day.
    private void commitWideLoads() {
        TableSnapshot before = sales.readSnapshot();
        sales.loadTablets(IntStream.range(0, 3 * TABLETS_PER_DAY)
                .mapToObj(index -> sales.getTabletId(index / TABLETS_PER_DAY, index % TABLETS_PER_DAY))
                .toList());
        for (int count = 0; count < 20; count++) {
            sales.loadTablets(IntStream.range(0, DAY_COUNT)
                    .mapToObj(day -> sales.getTabletId(day, 0))
                    .toList());
        }
        TableSnapshot after = sales.readSnapshot();
        assertThat(after.partitions().get(0L).tabletVersions()).startsWith(22, 2);
        cluster.call(new ReadEarlierSnapshot(
                sales.descriptor.id(), new SnapshotPoint.AtIndex(before.logIndex()), after.logIndex(), Long.MIN_VALUE));
        cluster.advanceSeconds(2);
    }

    private void changeCatalog() {
        IntStream.range(0, SMALL_TABLE_COUNT).forEach(index -> createSmallTable("table_" + index));
        ReadSnapshot.Response known = cluster.call(new ReadSnapshot(0, 0, List.of()));
        createSmallTable("last");
        callOnNodes(cluster.nodes, new ReadSnapshot(known.catalog().version(), known.nodesVersion(), List.of()));
        sales.readSnapshot();
        assertThat(metadata.getCachedCatalog().tables()).hasSize(SMALL_TABLE_COUNT + 2);
    }

    private void createSmallTable(String name) {
        cluster.call(new CreateTable(
                cluster.createRequestId(), LargeCluster.DATABASE, LargeTable.defineTable(name, 1), false));
    }

    private void assignTopicPartitions() {
        var spec = new RoutineLoadSpec(
                "events",
                "",
                List.of(),
                LargeCluster.NODE_COUNT,
                new RoutineLoadSpec.ErrorTolerance(0, 0, 1),
                Map.of(),
                Map.of());
        Map<Integer, Long> offsets =
                Maps.toMap(IntStream.range(0, TOPIC_PARTITION_COUNT).boxed().toList(), _ -> 0L);
        var start = new OffsetRequest("topic", TOPIC_PARTITION_COUNT, offsets, Map.of(), false);
        cluster.call(
                new CreateRoutineLoad(cluster.createRequestId(), sales.descriptor.id(), "job", "root", spec, start));
        cluster.waitUntil(
                1,
                () -> cluster.nodes.stream()
                                .flatMap(node ->
                                        cluster
                                                .call(new PollRoutineTasks(node.incarnation, List.of()))
                                                .assignments()
                                                .stream())
                                .flatMap(assignment -> assignment.partitions().stream())
                                .distinct()
                                .count()
                        == TOPIC_PARTITION_COUNT);
    }

    private void readListings() {
        assertThat(countReplicas()).isEqualTo(3 * TABLET_COUNT);
        assertThat(ReadTabletSizes.createPages(sales.readSnapshot()).stream()
                        .mapToInt(page -> cluster.call(page).sizesBytes().size())
                        .sum())
                .isEqualTo(TABLET_COUNT);
        assertThat(countTabletsAtRisk()).isZero();
        assertThat(cluster.call(new GetClusterStatus()).availability().degradedTables())
                .isEmpty();
    }

    private void restartRack() {
        rack.forEach(EmptyNode::register);
        rack.forEach(node -> node.reportGaps(/* hasEmptyDisk= */ true));
        cluster.advanceSeconds(2);
        GetClusterStatus.Response status = cluster.call(new GetClusterStatus());
        assertThat(status.nodes().stream()
                        .mapToInt(GetClusterStatus.NodeStatus::laggingReplicaCount)
                        .sum())
                // Outgoing replicas do not lag.
                .isCloseTo(countRackReplicas(), Percentage.withPercentage(1));
        assertThat(status.availability().degradedTables()).hasSize(1);
        rack.forEach(node -> node.reportGaps(/* hasEmptyDisk= */ false));
    }

    /// The leader changes in the middle of the rebuild, and a node keeps reading snapshots.
    private void rebuildRack() {
        int lostCount = countRackReplicas();
        rack.forEach(node -> node.isSilent = true);
        cluster.advanceSeconds(15);
        assertThat(cluster.call(new GetClusterStatus()).availability().degradedTables())
                .hasSize(1);
        assertThat(countTabletsAtRisk()).isZero();
        cluster.advanceSeconds(10);
        sales.readSnapshot();
        cluster.startTerm();
        int movedCount = lostCount * size.rebuiltPercent / 100;
        cluster.waitUntil(10, () -> countRackReplicas() <= lostCount - movedCount);
        Set<NodeId> lostIds =
                rack.stream().map(node -> node.incarnation.nodeId()).collect(Collectors.toSet());
        assertThat(sales.readSnapshot().partitions().values().stream()
                        .flatMap(partition -> partition.descriptor().tablets().stream())
                        .filter(tablet -> !Collections.disjoint(tablet.replicaNodeIds(), lostIds))
                        .count())
                .isLessThanOrEqualTo(lostCount - movedCount);
    }

    private void refillRack() {
        rack.forEach(EmptyNode::register);
        rack.forEach(node -> node.isSilent = false);
        cluster.nodes.forEach(EmptyNode::reportSizes);
        cluster.advanceSeconds(40);
        int initialCount = countRackReplicas();
        cluster.waitUntil(10, () -> countRackReplicas() > initialCount + 5_000);
    }

    private void changeReplicaCount() {
        setProperties(Map.of(), 2);
        cluster.waitUntil(5, () -> countReplicas() < 3 * TABLET_COUNT);
    }

    private void expirePartitions() {
        setProperties(Map.of(PartitionTtl.PROPERTY, "300 DAY"), 0);
        cluster.waitUntil(10, () -> sales.readSnapshot().partitions().size() == 300);
    }

    private void truncateTable() {
        var before = new SnapshotPoint.AtIndex(cluster.getLastIndex());
        cluster.call(
                new TruncateTable(cluster.createRequestId(), LargeCluster.DATABASE, "sales", List.of(), false, null));
        cluster.advanceSeconds(5);
        assertThat(cluster.call(new ListRecycleBin(0)).items()).hasSizeGreaterThanOrEqualTo(300);
        assertThat(cluster.call(new ReadEarlierSnapshot(
                                sales.descriptor.id(), before, cluster.getLastIndex(), Long.MIN_VALUE))
                        .recycledPartitions())
                .isNotEmpty();
        cluster.call(new PurgeHistory(cluster.createRequestId(), sales.descriptor.id()));
        cluster.waitUntil(
                10,
                () -> !cluster.call(new ReadPurgeScope(sales.descriptor.id())).hasDroppedPartitions());
    }

    private void setProperties(Map<String, String> properties, int replicaCount) {
        cluster.call(
                new SetTableProperties(cluster.createRequestId(), sales.descriptor.id(), properties, replicaCount));
    }

    /// Sends `request` from all `nodes` at once.
    private void callOnNodes(List<EmptyNode> nodes, LeaderRequest<?> request) {
        cluster.simulation.await(Futures.allOf(nodes.stream()
                .map(node -> node.client.call(request, LargeCluster.TIMEOUT).thenAccept(_ -> {}))
                .toList()));
    }

    private long countReplicas() {
        return cluster.call(new ReadTableSizes())
                .sizes()
                .get(sales.descriptor.id())
                .replicaCount();
    }

    private long countTabletsAtRisk() {
        return cluster.call(new CountTabletsAtRisk(
                        rack.stream().map(node -> node.process.getName()).toList()))
                .tabletCount();
    }

    private int countRackReplicas() {
        return cluster.call(new GetClusterStatus()).nodes().stream()
                .filter(node -> node.descriptor().rack().equals(rack.getFirst().rack))
                .mapToInt(GetClusterStatus.NodeStatus::replicaCount)
                .sum();
    }
}
