package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedSyncTest {
    /// One load is copied out of the log. Twelve are merged by one node, and the others fetch the result.
    @ParameterizedTest
    @ValueSource(ints = {1, 12})
    void keepsDurableSegmentsWhenTheirReplacementIsLost(int loadCount) {
        var cluster = new StorageCluster(32, StorageCluster.SMALL_CONFIG, 1);
        for (int nodeIndex : ALL_NODES) {
            cluster.getNode(nodeIndex).getDisk().failNextSync(path -> path.endsWith(".segments"));
        }

        cluster.runLoads(loadCount, 10, ALL_NODES);
        cluster.waitUntilSettled();
        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getStatistics(0).totals().diskFailureCount()).isPositive();
        IntStream.of(ALL_NODES).forEach(cluster::restartNode);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void repairsAgainWhenFetchedSegmentIsLost() {
        var cluster = new StorageCluster(33, StorageConfig.DEFAULT, 1);
        cluster.getNode(0).getDisk().failNextSync(path -> path.endsWith(".segments"));

        cluster.runLoads(1, 10, 1, 2);
        cluster.simulation.runFor(Duration.ofSeconds(15));

        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        cluster.restartNode(0);
        cluster.assertReadsAreExact(0);
    }
}
