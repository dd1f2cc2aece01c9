package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static io.cinder.storage.StorageCluster.TABLET;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.replica.Prepare;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PackFileTest {
    /// Two such segments exceed `minPackedBytes`.
    private static final int SEGMENT_ROW_COUNT = 200;

    private final StorageCluster cluster = new StorageCluster(1, StorageCluster.PACK_CONFIG, 1);
    private final Simulation simulation = cluster.simulation;

    @Test
    void keepsLargeSegmentsInTheirPackFile() {
        StorageCluster.Load load = beginLargeLoad(cluster);
        cluster.prepareLoad(load, ALL_NODES);
        List<String> packFiles = listDataFiles(cluster, ".pack");

        cluster.commitLoad(load);
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(packFiles).hasSize(1).isEqualTo(listDataFiles(cluster, ".pack"));
        assertThat(listDataFiles(cluster, ".segments")).isEmpty();
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void writesOneFileWhenPrepareIsResentDuringItsWrite() {
        StorageCluster.Load load = beginLargeLoad(cluster);
        cluster.getNode(0).setMaxWorkerDelay(Duration.ofMillis(200));

        var first = cluster.sendPrepare(0, new Prepare(load.transactionId(), load.segments(), List.of()));
        cluster.prepareLoad(load, 0);

        simulation.await(first);
        assertThat(listDataFiles(cluster, ".pack")).hasSize(1);
    }

    @Test
    void deletesFileOfAbortedLoad() {
        StorageCluster.Load load = beginLargeLoad(cluster);
        cluster.prepareLoad(load, ALL_NODES);

        cluster.coordinator.abortTransaction(load.transactionId());

        simulation.runUntil(() -> listDataFiles(cluster, ".pack").isEmpty(), Duration.ofSeconds(10));
    }

    @Test
    void usesLogBeforeUpgradeIsFinalized() {
        cluster.coordinator.setFeatureLevel(FeatureLevel.LEVEL_3);
        cluster.restartNode(0);
        simulation.runFor(Duration.ofSeconds(1));

        cluster.prepareLoad(beginLargeLoad(cluster), 0);

        assertThat(listDataFiles(cluster, ".pack")).isEmpty();
    }

    /// The one node that has the rows loses power right after its confirmation.
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsConfirmedPartThroughPowerLoss(int seed) {
        var seeded = new StorageCluster(seed, StorageCluster.PACK_CONFIG, 1);
        StorageCluster.Load load = beginLargeLoad(seeded);
        seeded.prepareLoad(load, 0);
        seeded.commitLoad(load);

        seeded.getNode(0).failPower();
        seeded.restartNode(0);

        seeded.assertReadsAreExact(0);
    }

    /// A restart that finds part of a file, or an unsynced one, must either confirm durable rows or nothing.
    @ParameterizedTest
    @MethodSource("listSeeds")
    void confirmsOnlyDurableRowsAfterInterruptedWrite(int seed) {
        var seeded = new StorageCluster(seed, StorageCluster.PACK_CONFIG, 1);
        StorageCluster.Load load = beginLargeLoad(seeded);
        SimulatedProcess node = seeded.getNode(0);
        if (seed % 2 == 0) {
            node.failPowerAfterDiskOperations(seed / 2 % 10);
        } else {
            node.killAfterDiskOperations(seed / 2 % 10);
        }
        var _ = seeded.sendPrepare(0, load.createLastPrepare(load.segments()));
        seeded.simulation.runFor(Duration.ofMillis(50));
        node.kill();
        seeded.restartNode(0);

        seeded.prepareLoad(load, 0);
        seeded.commitLoad(load);
        node.failPower();
        seeded.restartNode(0);

        seeded.assertReadsAreExact(0);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    private static StorageCluster.Load beginLargeLoad(StorageCluster cluster) {
        return cluster.beginLoad(List.of(TABLET), 2, SEGMENT_ROW_COUNT);
    }

    private static List<String> listDataFiles(StorageCluster cluster, String extension) {
        return cluster.getNode(0).getDisk().listFiles().stream()
                .filter(path -> path.endsWith(extension))
                .toList();
    }
}
