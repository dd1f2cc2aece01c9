package io.cinder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.DiskFile;
import io.cinder.protocol.replica.Prepare;
import io.cinder.storage.health.StorageStatistics;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskTest {
    private final StorageCluster cluster = new StorageCluster(37, StorageCluster.SMALL_CONFIG, 1);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedDisk disk = cluster.getNode(0).getDisk();

    @Test
    void deletesAbortedPartThatLeavesNoSpaceForRepair() {
        StorageCluster.Load aborted = cluster.beginLoad(cluster.getTabletIds(), 50, 2_000);
        cluster.prepareLoad(aborted, 0);
        simulation.runFor(Duration.ofSeconds(20));
        disk.setCapacityBytes(disk.getUsedBytes() * 101 / 100);
        cluster.runLoads(1, 10_000, 1, 2);

        cluster.coordinator.recordAbort(aborted.transactionId());

        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(0);
    }

    /// Each segment fills just over half of a log file, and together they take 65% of the disk.
    @ParameterizedTest
    @ValueSource(ints = {20, 100})
    void acceptsLoadsWhileSegmentsLeaveLogFilesHalfEmpty(int intervalMillis) {
        int segmentBytes = cluster.beginLoad(cluster.getTabletIds(), 1, 2_200)
                .segments()
                .getFirst()
                .bytes()
                .remaining();
        assertThat(segmentBytes).isBetween(8_300, 10_000);
        disk.setCapacityBytes(30L * segmentBytes * 100 / 65);
        simulation.runFor(Duration.ofSeconds(1));
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 30, 2_200);

        for (Prepare.PendingSegment segment : load.segments()) {
            cluster.callNode(0, new Prepare(load.transactionId(), List.of(segment), List.of()));
            simulation.runFor(Duration.ofMillis(intervalMillis));
        }
        cluster.commitLoad(load);

        assertThat(simulation.tryRunUntil(() -> cluster.getStatistics(0).refusesLoads(), Duration.ofSeconds(20)))
                .isFalse();
        assertThat(cluster.getStatistics(0).logLiveBytes()).isZero();
        cluster.assertReadsAreExact(0);
    }

    @Test
    void rewritesFileForFewUnusedBytesOnlyWhenLoadsNeedThem() throws IOException {
        var sharing = new StorageCluster(40, StorageCluster.SMALL_CONFIG, 30);
        StorageCluster.Load load = sharing.beginLoad(sharing.getTabletIds(), 1, 50);
        sharing.prepareLoad(load, 0, 1, 2);
        sharing.commitLoad(load);
        sharing.waitUntilSettled();
        sharing.coordinator.removeTablet(sharing.getTabletIds().getLast());
        SimulatedDisk fillingDisk = sharing.getNode(0).getDisk();
        fillingDisk.mount().createFile("other").writeFully(0, ByteBuffer.allocate(1_000_000));

        fillingDisk.setCapacityBytes(fillingDisk.getUsedBytes() * 100 / 88);
        sharing.simulation.runFor(Duration.ofSeconds(10));
        assertThat(sharing.getStatistics(0).reclaimableBytes()).isPositive();

        fillingDisk.setCapacityBytes(fillingDisk.getUsedBytes() * 100 / 92);
        sharing.simulation.runFor(Duration.ofSeconds(10));
        assertThat(sharing.getStatistics(0).reclaimableBytes()).isZero();
    }

    @Test
    void reclaimsOtherFilesOfFullDiskWhileTheSparsestHasACorruptSegment() throws IOException {
        var sharing = new StorageCluster(41, StorageCluster.SMALL_CONFIG, 30);
        List<TabletId> tabletIds = sharing.getTabletIds();
        for (TabletId tabletId : tabletIds) {
            StorageCluster.Load load = sharing.beginLoad(List.of(tabletId), 1, 400);
            sharing.prepareLoad(load, 0, 1, 2);
            sharing.commitLoad(load);
            sharing.waitUntilSettled();
        }
        SimulatedDisk fullDisk = sharing.getNode(0).getDisk();
        fullDisk.mount().createFile("other").writeFully(0, ByteBuffer.allocate(500_000));
        sharing.simulation.runFor(Duration.ofSeconds(10));
        fullDisk.setCapacityBytes(fullDisk.getUsedBytes() + 10_000);
        sharing.simulation.runFor(Duration.ofSeconds(5));
        String firstPath = fullDisk.listFiles().stream()
                .filter(path -> path.endsWith(".segments"))
                .sorted()
                .findFirst()
                .orElseThrow();
        fullDisk.flipBit(firstPath, 1_000);
        sharing.simulation.runUntil(() -> sharing.getStatistics(0).gapReplicaCount() == 1);

        // The first file keeps only the corrupt segment, and the others keep half of theirs.
        for (int index = 1; index < tabletIds.size(); index++) {
            if (index < 10 || index % 2 == 0) {
                sharing.coordinator.removeTablet(tabletIds.get(index));
            }
        }
        sharing.simulation.runFor(Duration.ofSeconds(60));

        assertThat(sharing.getStatistics(0).gapReplicaCount()).isZero();
        assertThat(sharing.getStatistics(0).refusesLoads()).isFalse();
    }

    @Test
    void startsNoCopyThatDoesNotFit() {
        disk.setCapacityBytes(200_000);

        cluster.runLoads(1, 100_000, 1, 2);

        assertThat(simulation.tryRunUntil(() -> disk.getUsedBytes() > 100_000, Duration.ofSeconds(10)))
                .isFalse();
    }

    @Test
    void deletesAbandonedCopyWithoutSpaceForCheckpoint() throws IOException {
        cluster.getNode(0).kill();
        disk.mount().createFile("data/000000000009.segments").writeFully(0, ByteBuffer.allocate(200_000));
        removeCheckpointPadding();
        disk.setCapacityBytes(disk.getUsedBytes());
        // The next checkpoint needs another byte for its log index.
        cluster.runLoads(200, 1, 1, 2);

        cluster.restartNode(0);

        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(0);
    }

    @Test
    void reportsThatIdleNodeRefusesLoadsWhileItHasNoFreeInodes() {
        disk.setHasFreeInodes(false);
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(cluster.getStatistics(0).refusesLoads()).isTrue();
        assertThat(cluster.getStatistics(1).refusesLoads()).isFalse();

        disk.setHasFreeInodes(true);
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(cluster.getStatistics(0).refusesLoads()).isFalse();
        cluster.runLoads(20, 1000, 0);
    }

    @Test
    void keepsDiskOnlineThatHasNoSpaceForItsProbeFile() {
        var upgraded = new StorageCluster(38, StorageCluster.SMALL_CONFIG, 1, /* extraDiskCount= */ 1);
        upgraded.runLoads(1, 100, 0, 1, 2);
        upgraded.waitUntilSettled();
        upgraded.simulation.runFor(Duration.ofSeconds(5));
        upgraded.getNode(0).kill();
        SimulatedDisk fullDisk = upgraded.getNode(0).getExtraDisks().getFirst();
        fullDisk.setCapacityBytes(1);

        upgraded.getNode(0).addDisk();
        upgraded.restartNode(0);
        upgraded.simulation.runFor(Duration.ofSeconds(20));

        assertThat(upgraded.getStatistics(0).disks()).hasSize(2).allMatch(StorageStatistics.DiskStatistics::isOnline);
    }

    @Test
    void reportsRemovedReplicaInSharedFilesAndFreesItWhenDiskFills() throws IOException {
        var sharing = new StorageCluster(39, StorageCluster.SMALL_CONFIG, 8);
        StorageCluster.Load load = sharing.beginLoad(sharing.getTabletIds(), 1, 200);
        sharing.prepareLoad(load, 0, 1, 2);
        sharing.commitLoad(load);
        sharing.waitUntilSettled();
        sharing.simulation.runFor(Duration.ofSeconds(5));
        SimulatedDisk fillingDisk = sharing.getNode(0).getDisk();
        StorageStatistics before = sharing.getStatistics(0);

        sharing.coordinator.removeTablet(sharing.getTabletIds().getLast());
        sharing.simulation.runFor(Duration.ofSeconds(5));
        long removedBytes = before.storedBytes() - sharing.getStatistics(0).storedBytes();
        assertThat(sharing.getStatistics(0).reclaimableBytes()).isPositive().isEqualTo(removedBytes);

        // Another file takes all but 12% of the disk.
        fillingDisk.mount().createFile("other").writeFully(0, ByteBuffer.allocate(1_000_000));
        fillingDisk.setCapacityBytes(fillingDisk.getUsedBytes() * 100 / 88);
        sharing.simulation.runFor(Duration.ofSeconds(5));

        assertThat(sharing.getStatistics(0).fileBytes()).isEqualTo(before.fileBytes() - removedBytes);
        assertThat(sharing.getStatistics(0).reclaimableBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesCopiesWhileItsOnlyDiskFailsOrIsTooSmall(boolean fails) {
        disk.setErrorProbability(fails ? 1 : 0);
        disk.setCapacityBytes(fails ? 1L << 30 : 200_000);

        cluster.runLoads(1, 100_000, 1, 2);
        simulation.runUntil(() -> cluster.getStatistics(0).refusesCopies(), Duration.ofSeconds(20));

        disk.setErrorProbability(0);
        disk.setCapacityBytes(1L << 30);
        simulation.runUntil(() -> !cluster.getStatistics(0).refusesCopies(), Duration.ofSeconds(10));
        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(0);
    }

    /// A header of 20 bytes ends with the length of the record, and a checksum follows the record.
    private void removeCheckpointPadding() throws IOException {
        for (String path : List.of("checkpoint", "checkpoint.mirror")) {
            DiskFile file = disk.mount().openFile(path);
            file.truncate(24L + file.readAllBytes().getInt(16));
        }
    }
}
