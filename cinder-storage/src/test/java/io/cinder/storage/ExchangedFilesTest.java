package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/// Starts a node with a checkpoint and data files from different histories of its directory.
class ExchangedFilesTest {
    @Test
    void servesAndSpreadsNoSegmentOfExchangedDirectory() throws IOException {
        var cluster = new StorageCluster(31, StorageCluster.SMALL_CONFIG, 1);
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        cluster.prepareLoad(cluster.beginLoad(cluster.getTabletIds(), 1, 100), 0);
        String logPath = "data/000000000001.log";
        ByteBuffer oldContents = disk.mount().openFile(logPath).readAllBytes();

        // The new directory gets a segment of the same size, at the same offset of the same file number.
        disk.wipe();
        cluster.restartNode(0);
        cluster.runLoads(1, 100, ALL_NODES);
        cluster.assertReadsAreExact(0);
        cluster.simulation.await(cluster.getService(0).stop());
        disk.mount().openFile(logPath).writeFully(0, oldContents);
        cluster.restartNode(0);

        assertThatThrownBy(() -> cluster.assertReadsAreExact(0)).hasMessageContaining("expectedFingerprint");
        cluster.runLoads(30, 100, ALL_NODES);
        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(ALL_NODES);
    }
}
