package io.cinder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SizeReportTest {
    /// A full report takes two heartbeats.
    private final StorageCluster cluster = new StorageCluster(1, StorageCluster.SMALL_CONFIG, 150);

    @Test
    void repeatsSizesOfLostHeartbeats() {
        cluster.simulation
                .getNetwork()
                .blockLink(cluster.getNode(0).getAddress(), cluster.coordinatorProcess.getAddress());
        loadAllTablets();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        cluster.simulation.getNetwork().healPartitions();

        assertReportedSizesAreExact();
    }

    @Test
    void reportsAllSizesToNewLeader() {
        loadAllTablets();
        assertReportedSizesAreExact();

        cluster.coordinator.discardReportedSizes();

        assertReportedSizesAreExact();
    }

    private void loadAllTablets() {
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 5);
        cluster.prepareLoad(load, StorageCluster.ALL_NODES);
        cluster.commitLoad(load);
    }

    private void assertReportedSizesAreExact() {
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.coordinator.sumReportedSizes(0))
                .isPositive()
                .isEqualTo(cluster.getStatistics(0).storedBytes());
    }
}
