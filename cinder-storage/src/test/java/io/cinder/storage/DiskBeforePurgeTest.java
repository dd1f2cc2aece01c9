package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.testkit.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskBeforePurgeTest {
    @Test
    void keepsRowsUnservedUntilTheyAreAcceptedOrReplaced() {
        var cluster = new StorageCluster(34, StorageCluster.SMALL_CONFIG, 1);
        cluster.runLoads(3, 100, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        long storedBytes = cluster.getStatistics(0).storedBytes();
        cluster.coordinator.releaseRemovals();

        // The second start finds a checkpoint from after the purge.
        for (int startCount = 0; startCount < 2; startCount++) {
            IntStream.of(ALL_NODES)
                    .forEach(nodeIndex -> cluster.getNode(nodeIndex).kill());
            IntStream.of(ALL_NODES).forEach(cluster::restartNode);
            cluster.simulation.runFor(Duration.ofSeconds(10));
            assertThat(cluster.getStatistics(0).storedBytes()).isEqualTo(storedBytes);
            assertThatThrownBy(() -> cluster.assertReadsAreExact(0)).hasMessageContaining("serve-purged-rows");
        }

        cluster.servesPurgedRows = true;
        cluster.restartNode(1);
        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(ALL_NODES);
        assertThat(cluster.getStatistics(0).storedBytes()).isEqualTo(storedBytes);
    }

    /// The old files are damaged, so that a read shows whether one of them is served.
    @ParameterizedTest
    @ValueSource(ints = {500, 1_100, 2_100})
    void servesNoOldRowsetAfterKillDuringRepairOntoAnotherDisk(int killDelayMillis) throws IOException {
        var cluster = new StorageCluster(35, StorageCluster.SMALL_CONFIG, 12, /* extraDiskCount= */ 3);
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 50);
        cluster.prepareLoad(load, ALL_NODES);
        cluster.commitLoad(load);
        cluster.waitUntilSettled();
        cluster.simulation.runFor(Duration.ofSeconds(10));
        cluster.getNode(0).kill();
        cluster.coordinator.releaseRemovals();
        for (SimulatedDisk disk : cluster.getNode(0).getExtraDisks()) {
            for (String name : disk.mount().listDirectory("data")) {
                long sizeBytes = disk.mount().openFile("data/" + name).getSizeBytes();
                for (int offset = 100; name.endsWith(".segments") && offset < sizeBytes; offset += 20) {
                    disk.flipBit("data/" + name, offset);
                }
            }
        }

        cluster.getNode(0).addDisk();
        cluster.restartNode(0);
        cluster.simulation.runFor(Duration.ofMillis(killDelayMillis));
        cluster.getNode(0).kill();
        cluster.restartNode(0);
        cluster.waitUntilSettled();

        cluster.assertReadsAreExact(0);
        assertThat(cluster.getStatistics(0).totals().corruptRowsetCount()).isZero();
    }
}
