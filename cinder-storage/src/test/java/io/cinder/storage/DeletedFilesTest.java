package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.storage.health.StorageStatistics;
import io.cinder.testkit.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
    @ValueSource(booleans = {false, true})
    void commitsPreparedPartWhoseMissingFilesAreRestored(boolean isMissingAtStart) throws IOException {
        var cluster = new StorageCluster(25, StorageCluster.SMALL_CONFIG, 1);
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 2, 100);
        cluster.prepareLoad(load, 0);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        List<String> paths = moveDataFiles(disk);
        if (isMissingAtStart) {
            cluster.restartNode(0);
        }
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.callNode(0, load.createLastPrepare(List.of())).confirmedTablets())
                .isEmpty();

        restoreDataFiles(disk, paths);
        cluster.restartNode(0);
        cluster.commitLoad(load);
        cluster.assertReadsAreExact(0);
    }

    /// With many loads, the log continues in files whose numbers the checkpoint does not know.
    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void replaysLogAfterCheckpointWhenItsMissingFilesAreRestored(int loadCount) throws IOException {
        var cluster = new StorageCluster(26, StorageCluster.SMALL_CONFIG, 1);
        cluster.runLoads(1, 100, 0);
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.runLoads(loadCount, 2000, 0);
        cluster.getNode(0).kill();
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        List<String> paths = moveDataFiles(disk);
        for (int startCount = 0; startCount < 70; startCount++) {
            cluster.restartNode(0);
            cluster.runLoads(1, 100, 0);
            cluster.simulation.runFor(Duration.ofSeconds(1));
        }

        for (String path : paths) {
            restoreDataFiles(disk, List.of(path));
            cluster.restartNode(0);
            cluster.simulation.runFor(Duration.ofSeconds(5));
        }
        cluster.assertReadsAreExact(0);
        assertThat(cluster.getStatistics(0).pendingPartCount()).isZero();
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

    private static List<String> moveDataFiles(SimulatedDisk disk) throws IOException {
        List<String> paths = disk.listFiles().stream()
                .filter(path -> path.startsWith("data/"))
                .toList();
        for (String path : paths) {
            disk.mount().renameFile(path, path + ".moved");
        }
        return paths;
    }

    private static void restoreDataFiles(SimulatedDisk disk, List<String> paths) throws IOException {
        for (String path : paths) {
            disk.mount().renameFile(path + ".moved", path);
        }
    }
}
