package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
}
