package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.testkit.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScrubTest {
    @Test
    void resumesScrubAfterEachRestart() {
        // A pass over this many rowsets takes 10 s.
        StorageCluster cluster = loadTablets(2_000);
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        String oldestPath = disk.listFiles().stream()
                .filter(path -> path.endsWith(".segments"))
                .findFirst()
                .orElseThrow();
        cluster.simulation.runUntil(() -> disk.listFiles().contains("scrub"));
        disk.flipBit(oldestPath, 40);

        int restartCount = 0;
        for (; restartCount < 10 && cluster.getStatistics(0).totals().corruptRowsetCount() == 0; restartCount++) {
            cluster.restartNode(0);
            cluster.simulation.runFor(Duration.ofSeconds(3));
        }

        assertThat(restartCount).isBetween(2, 9);
    }

    @Test
    void startsScrubOnNodeThatRestartsWithinEachInterval() {
        StorageCluster cluster = loadTablets(1);
        // Until a checkpoint, a restart would take the segment from the log.
        cluster.simulation.runFor(Duration.ofSeconds(1));
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        disk.listFiles().stream().filter(path -> path.endsWith(".segments")).forEach(path -> disk.flipBit(path, 40));

        for (int index = 0; index < 10 && cluster.getStatistics(0).totals().corruptRowsetCount() == 0; index++) {
            cluster.restartNode(0);
            cluster.simulation.runFor(Duration.ofSeconds(3));
        }

        assertThat(cluster.getStatistics(0).totals().corruptRowsetCount()).isPositive();
    }

    private static StorageCluster loadTablets(int tabletCount) {
        var cluster = new StorageCluster(23, StorageCluster.SMALL_CONFIG, tabletCount);
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 30);
        cluster.prepareLoad(load, ALL_NODES);
        cluster.commitLoad(load);
        cluster.waitUntilSettled();
        return cluster;
    }
}
