package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.TableSchema;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Loads and reads under seeded faults. Every read must be exact or fail, and every replica must be complete
/// afterwards.
///
/// `-Dcinder.storage.seedCount=N` runs more seeds.
class RandomFaultTest {
    private static final int STEP_COUNT = 150;
    /// Only this node loses or corrupts durable data, because the loss of two copies may lose a load.
    private static final int UNRELIABLE_NODE = 0;

    private StorageCluster cluster;
    private Simulation simulation;
    private RandomGenerator random;
    private SimulatedDisk.Snapshot oldDisk;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("cinder.storage.seedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsAreExactAndReplicasConverge(long seed) {
        cluster = new StorageCluster(seed, StorageCluster.SMALL_CONFIG, 3);
        runLoadsUnderFaults(this::injectFault);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsAreExactAndReplicasConvergeOnSeveralDisks(long seed) {
        cluster = new StorageCluster(seed, StorageCluster.SMALL_CONFIG, 3, 3);
        runLoadsUnderFaults(node -> {
            injectFault(node);
            injectDiskFault(node);
        });
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsAreExactAndReplicasConvergeWithPackFiles(long seed) {
        runLoadsWithPackFiles(seed, FakeCoordinator.SCHEMA);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsAreExactAndReplicasConvergeWithCombinedRows(long seed) {
        runLoadsWithPackFiles(seed, FakeCoordinator.AGGREGATE_SCHEMA);
    }

    private void runLoadsWithPackFiles(long seed, TableSchema schema) {
        boolean hasSeveralDisks = seed % 2 == 0;
        cluster = new StorageCluster(seed, StorageCluster.PACK_CONFIG, 3, hasSeveralDisks ? 3 : 0, schema);
        runLoadsUnderFaults(node -> {
            injectFault(node);
            if (hasSeveralDisks) {
                injectDiskFault(node);
            }
        });
    }

    private void runLoadsUnderFaults(Consumer<SimulatedProcess> faultInjector) {
        simulation = cluster.simulation;
        random = simulation.getRandom();
        oldDisk = cluster.getNode(UNRELIABLE_NODE).getDisk().takeSnapshot();
        simulation.getNetwork().setLossProbability(random.nextDouble(0.03));
        simulation.getNetwork().setDuplicationProbability(0.05);
        for (int step = 0; step < STEP_COUNT; step++) {
            if (random.nextInt(5) == 0) {
                faultInjector.accept(cluster.getNode(random.nextInt(ALL_NODES.length)));
            }
            List<TabletId> tabletIds = cluster.getTabletIds().subList(0, random.nextInt(1, 4));
            var _ = cluster.submitLoad(cluster.beginLoad(tabletIds, random.nextInt(1, 4), random.nextInt(1, 80)));
            simulation.runFor(Duration.ofMillis(1L << random.nextInt(10)));
            restartStoppedNodes();
            checkRandomRead();
        }
        simulation.getNetwork().clearFaults();
        for (int nodeIndex : ALL_NODES) {
            cluster.getNode(nodeIndex).failPower();
            clearDiskFaults(cluster.getNode(nodeIndex));
        }
        restartStoppedNodes();
        simulation.runFor(StorageCluster.SMALL_CONFIG.scrubInterval().multipliedBy(2));
        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(ALL_NODES);
        assertThat(cluster.getVersion(StorageCluster.TABLET)).isGreaterThan(STEP_COUNT / 3);
    }

    private void injectFault(SimulatedProcess node) {
        SimulatedProcess unreliableNode = cluster.getNode(UNRELIABLE_NODE);
        switch (random.nextInt(10)) {
            case 0, 1 -> node.failPowerAfterDiskOperations(random.nextInt(40));
            case 2 -> node.killAfterDiskOperations(random.nextInt(40));
            case 3 ->
                IntStream.of(ALL_NODES)
                        .forEach(index -> cluster.getNode(index).failPowerAfterDiskOperations(random.nextInt(8)));
            case 4 -> node.getDisk().setErrorProbability(0.03);
            case 5 -> node.setMaxWorkerDelay(Duration.ofMillis(random.nextInt(1, 100)));
            case 6 -> unreliableNode.getDisk().flipRandomBit(path -> !path.startsWith("identity"));
            case 7 -> oldDisk = unreliableNode.getDisk().takeSnapshot();
            case 8 -> {
                unreliableNode.kill();
                unreliableNode.getDisk().restoreSnapshot(oldDisk);
            }
            default -> cluster.coordinator.truncateEvents();
        }
    }

    /// A node has one faulty disk at a time. The fault often lasts until the node has failed the disk, or taken
    /// it back.
    private void injectDiskFault(SimulatedProcess node) {
        clearDiskFaults(node);
        SimulatedDisk disk =
                node.getExtraDisks().get(random.nextInt(node.getExtraDisks().size()));
        switch (random.nextInt(5)) {
            case 0 -> disk.setErrorProbability(1);
            case 1 -> disk.setErrorProbability(0.03);
            case 2 -> node.setDiskStalled(disk, true);
            case 3 -> disk.setCapacityBytes(disk.getUsedBytes());
            default -> {
                if (node.equals(cluster.getNode(UNRELIABLE_NODE))) {
                    node.kill();
                    disk.wipe();
                }
            }
        }
        simulation.runFor(Duration.ofSeconds(random.nextBoolean() ? random.nextInt(10, 16) : 0));
    }

    private static void clearDiskFaults(SimulatedProcess node) {
        for (SimulatedDisk disk : node.getExtraDisks()) {
            disk.setErrorProbability(0);
            disk.setCapacityBytes(node.getDisk().getCapacityBytes());
            node.setDiskStalled(disk, false);
        }
    }

    private void restartStoppedNodes() {
        for (int nodeIndex : ALL_NODES) {
            if (!cluster.getNode(nodeIndex).isRunning()) {
                cluster.getNode(nodeIndex).getDisk().setErrorProbability(0);
                cluster.restartNode(nodeIndex);
            }
        }
    }

    private void checkRandomRead() {
        int nodeIndex = random.nextInt(ALL_NODES.length);
        TabletId tabletId = cluster.getTabletIds().get(random.nextInt(3));
        int version = Math.max(0, cluster.getVersion(tabletId) - random.nextInt(10));
        CompletableFuture<TabletSnapshot> snapshot = cluster.openSnapshot(nodeIndex, tabletId, version);
        if (simulation.tryRunUntil(snapshot::isDone, Duration.ofSeconds(1))) {
            try {
                cluster.assertSnapshotIsExact(simulation.await(snapshot), tabletId, version);
            } catch (CinderException failure) {
                assertThat(failure.getCode())
                        .isIn(ErrorCode.VERSION_NOT_AVAILABLE, ErrorCode.CORRUPT_DATA, ErrorCode.DISK_FAILURE);
            }
        }
    }
}
