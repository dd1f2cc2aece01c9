package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.testkit.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedFilesTest {
    @Test
    void servesLastCopyAgainWhenItsMissingFileIsPutBack() throws IOException {
        var cluster = new StorageCluster(24, StorageCluster.SMALL_CONFIG, 1);
        cluster.runLoads(1, 100, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        IntStream.of(ALL_NODES).forEach(nodeIndex -> cluster.getNode(nodeIndex).kill());
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        String path = disk.listFiles().stream()
                .filter(name -> name.endsWith(".segments"))
                .findFirst()
                .orElseThrow();
        disk.mount().renameFile(path, "data/moved");
        cluster.restartNode(0);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getStatistics(0).gapReplicaCount()).isOne();

        disk.mount().renameFile("data/moved", path);
        cluster.restartNode(0);

        cluster.assertReadsAreExact(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/.*segments", "data/.*", ".*"})
    void reportsAndRepairsFilesThatAreDeletedUnderRunningNode(String deletedPaths) throws IOException {
        // The default scrub starts only after an hour, and nothing reads the files.
        var cluster = new StorageCluster(22, StorageConfig.DEFAULT, 1);
        cluster.runLoads(10, 100, ALL_NODES);
        cluster.simulation.runFor(Duration.ofMinutes(1));
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        for (String path : disk.listFiles()) {
            if (path.matches(deletedPaths)) {
                disk.mount().delete(path);
            }
        }

        cluster.simulation.runFor(Duration.ofSeconds(15));

        StorageStatistics statistics = cluster.getStatistics(0);
        assertThat(statistics.totals().missingFileCount()).isPositive();
        assertThat(statistics.totals().repairedBytes()).isPositive().isEqualTo(statistics.storedBytes());
        assertThat(cluster.getStatistics(1).totals().missingFileCount()).isZero();
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        cluster.runLoads(1, 100, 0);
        cluster.getNode(0).failPower();
        cluster.restartNode(0);
        cluster.assertReadsAreExact(0);
    }
}
