package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CorruptLastCopyTest {
    @Test
    void keepsServingAndLoadingWhenNoPeerHasTheCorruptVersion() {
        var cluster = new StorageCluster(38, StorageCluster.SMALL_CONFIG, 1);
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        cluster.runLoads(1, 10, 0);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        disk.listFiles().stream().filter(path -> path.endsWith(".segments")).forEach(path -> disk.flipBit(path, 100));

        IntStream.of(ALL_NODES).forEach(cluster::restartNode);
        cluster.simulation.runUntil(() -> cluster.getStatistics(0).totals().corruptRowsetCount() > 0);
        for (int index = 0; index < 100; index++) {
            cluster.runLoads(1, 100, ALL_NODES);
            cluster.simulation.runFor(Duration.ofMillis(100));
        }

        try (TabletSnapshot snapshot = cluster.simulation.await(cluster.openSnapshot(0, StorageCluster.TABLET, 101))) {
            assertThat(snapshot.openSegments()).hasSizeLessThan(20);
        }
    }
}
