package io.cinder.load.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TabletDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TabletChooserTest {
    private static final int CLUSTER_SIZE = 24;

    private final PartitionDescriptor partition = createPartition(0);

    @Test
    void spreadsEverySecondTransactionEvenlyOverOneTabletPerNode() {
        Multiset<TabletDescriptor> choices =
                chooseTablets(LongStream.range(0, 24_000).map(id -> 2 * id), _ -> true);

        assertThat(choices.elementSet())
                .hasSize(CLUSTER_SIZE)
                .allMatch(tablet -> Math.abs(choices.count(tablet) - 1_000) < 150);
    }

    @Test
    void sharesOneTabletAmongFirstSmallLoadsOfPartition() {
        var counter = new SmallWriteCounter();
        List<TabletDescriptor> choices = new ArrayList<>();
        for (int id = 0; id < 200; id++) {
            var chooser = new TabletChooser(new TransactionId(id), CLUSTER_SIZE, _ -> true, _ -> 1);
            if (counter.recordLoad(partition.id(), 100, CLUSTER_SIZE)) {
                chooser.followPartition(partition.id());
            }
            choices.add(chooser.chooseTablet(partition));
        }

        assertThat(choices.subList(0, 256 / CLUSTER_SIZE)).containsOnly(choices.getFirst());
        assertThat(Set.copyOf(choices)).hasSize(CLUSTER_SIZE);
        assertThat(counter.recordLoad(new PartitionId(99), 10_000, CLUSTER_SIZE))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8, CLUSTER_SIZE})
    void prefersLocalTabletsWithoutFillingThoseOfBusyLoaders(int loaderCount) {
        List<LocalTablets> loaders = IntStream.range(0, loaderCount)
                .mapToObj(index -> new LocalTablets(new NodeId(index)))
                .toList();
        long[] versions = new long[partition.tablets().size()];
        long[][] snapshots = new long[loaderCount][0];
        int loadCount = 24_000;
        int localCount = 0;
        int snapshotCount = 0;
        for (int id = 0; id < loadCount; id++) {
            int loaderIndex = id % loaderCount;
            var chooser = new TabletChooser(new TransactionId(id), CLUSTER_SIZE, _ -> true, _ -> 1);
            chooser.preferLocalTablet(partition, snapshots[loaderIndex], loaders.get(loaderIndex));
            TabletDescriptor tablet = chooser.chooseTablet(partition);
            versions[(int) tablet.id().value()]++;
            localCount += tablet.replicaNodeIds().contains(new NodeId(loaderIndex)) ? 1 : 0;
            if (loaders.get(loaderIndex).takeSnapshotRequest()) {
                snapshots[loaderIndex] = versions.clone();
                snapshotCount++;
            }
        }

        assertThat(LongStream.of(versions).max().orElseThrow()).isLessThan(3 * loadCount / CLUSTER_SIZE / 2);
        assertThat(snapshotCount).isLessThan(loadCount / 60);
        assertThat(localCount).isGreaterThan(loaderCount == CLUSTER_SIZE ? 9 * loadCount / 10 : 0);
    }

    @Test
    void reachesEveryTabletOverTime() {
        assertThat(chooseTablets(LongStream.range(0, 50_000).map(id -> 100 * id), _ -> true)
                        .elementSet())
                .hasSameSizeAs(partition.tablets());
    }

    @Test
    void avoidsUnhealthyNode() {
        var unhealthy = new NodeId(5);

        assertThat(chooseTablets(LongStream.range(0, 1_000), nodeId -> !nodeId.equals(unhealthy)))
                .noneMatch(tablet -> tablet.replicaNodeIds().contains(unhealthy));
    }

    @Test
    void usesThreeNodesForThirtyPartitions() {
        var chooser = new TabletChooser(new TransactionId(7), CLUSTER_SIZE, _ -> true, _ -> 1);

        assertThat(IntStream.range(0, 30)
                        .mapToObj(index -> chooser.chooseTablet(createPartition(index)))
                        .flatMap(tablet -> tablet.replicaNodeIds().stream())
                        .distinct())
                .hasSize(3);
    }

    @Test
    void writesOnlyToLastStripeUntilPartitionCanGetNoMore() {
        PartitionDescriptor growing = createStripedPartition(0, 3);
        PartitionDescriptor largest = createStripedPartition(0, Stripes.MAX_TABLET_COUNT / 32);

        assertThat(chooseTabletsOverTime(growing))
                .hasSameElementsAs(growing.tablets().subList(64, 96));
        assertThat(chooseTabletsOverTime(largest)).hasSizeGreaterThan(4_000);
    }

    @Test
    void usesTwoReplicaSetsForThirtyPartitionsOfDifferentSizes() {
        List<PartitionDescriptor> partitions = IntStream.range(0, 30)
                .mapToObj(index -> createStripedPartition(index, 31 - index))
                .toList();
        var chooser = new TabletChooser(new TransactionId(7), 240, _ -> true, _ -> 1);

        chooser.chooseTablets(partitions.getFirst(), partitions);

        assertThat(chooser.chooseTablet(partitions.getFirst()))
                .isIn(partitions.getFirst().tablets().subList(30 * 32, 31 * 32));
        assertThat(partitions.stream()
                        .map(chooser::chooseTablet)
                        .map(TabletDescriptor::replicaNodeIds)
                        .distinct())
                .hasSize(2);
    }

    @Test
    void givesSlowNodeItsShareOfTheTransactions() {
        var slowId = new NodeId(5);
        var local = new LocalTablets(new NodeId(4));
        int slowCount = 0;
        for (int id = 0; id < 4_000; id++) {
            var chooser = new TabletChooser(
                    new TransactionId(id), CLUSTER_SIZE, _ -> true, nodeId -> nodeId.equals(slowId) ? 0.1 : 1);
            chooser.preferLocalTablet(partition, new long[0], local);
            slowCount += chooser.chooseTablet(partition).replicaNodeIds().contains(slowId) ? 1 : 0;
        }

        // An eighth of the tablets has a replica on that node.
        assertThat(slowCount).isBetween(30, 100);
    }

    @Test
    void prefersSlowNodesToAnUnhealthyOne() {
        PartitionDescriptor striped = createStripedPartition(0, 1);
        TabletDescriptor slow = striped.tablets().get(1);
        for (int id = 0; id < 20; id++) {
            var chooser = new TabletChooser(
                    new TransactionId(id),
                    2,
                    nodeId -> !nodeId.equals(new NodeId(0)),
                    nodeId -> slow.replicaNodeIds().contains(nodeId) ? 0.01 : 1);

            assertThat(chooser.chooseTablet(striped)).isEqualTo(slow);
        }
    }

    @Test
    void leavesItsWindowIfNoTabletThereHasAHealthyMajority() {
        PartitionDescriptor striped = createStripedPartition(0, 1);
        TabletDescriptor available = striped.tablets().get(20);

        assertThat(new TabletChooser(
                                new TransactionId(1),
                                5,
                                available.replicaNodeIds().subList(0, 2)::contains,
                                _ -> 1)
                        .chooseTablet(striped))
                .isEqualTo(available);
    }

    private static List<TabletDescriptor> chooseTabletsOverTime(PartitionDescriptor striped) {
        return LongStream.range(0, 30_000)
                .mapToObj(id ->
                        new TabletChooser(new TransactionId(600 * id), 240, _ -> true, _ -> 1).chooseTablet(striped))
                .distinct()
                .toList();
    }

    /// Each tablet index has its own nodes.
    private static PartitionDescriptor createStripedPartition(int key, int stripeCount) {
        return new PartitionDescriptor(
                new PartitionId(key),
                key,
                IntStream.range(0, 32 * stripeCount)
                        .mapToObj(index -> new TabletDescriptor(
                                new TabletId((long) Stripes.MAX_TABLET_COUNT * key + index),
                                IntStream.range(3 * index, 3 * index + 3)
                                        .mapToObj(NodeId::new)
                                        .toList(),
                                List.of()))
                        .toList(),
                32);
    }

    private Multiset<TabletDescriptor> chooseTablets(LongStream transactionIds, Predicate<NodeId> isHealthy) {
        return HashMultiset.create(transactionIds
                .mapToObj(id -> new TabletChooser(new TransactionId(id), CLUSTER_SIZE, isHealthy, _ -> 1)
                        .chooseTablet(partition))
                .toList());
    }

    private static PartitionDescriptor createPartition(int index) {
        return new PartitionDescriptor(
                new PartitionId(index),
                index,
                IntStream.range(0, 1024)
                        .mapToObj(bucket -> new TabletDescriptor(
                                new TabletId(1024L * index + bucket),
                                IntStream.range(0, 3)
                                        .mapToObj(replica -> new NodeId((index + bucket + replica) % CLUSTER_SIZE))
                                        .toList(),
                                List.of()))
                        .toList());
    }
}
