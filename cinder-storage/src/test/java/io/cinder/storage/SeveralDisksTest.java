package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.DiskFile;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.replica.Prepare;
import io.cinder.storage.health.StorageStatistics;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeveralDisksTest {
    private static final int TABLET_COUNT = 12;
    private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(20);

    private final StorageCluster cluster = new StorageCluster(21, StorageCluster.SMALL_CONFIG, TABLET_COUNT, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedProcess node = cluster.getNode(0);
    private final SimulatedDisk firstDisk = node.getExtraDisks().getFirst();

    @BeforeEach
    void loadSettledRows() {
        loadAllTablets(ALL_NODES);
        cluster.waitUntilSettled();
        assertThat(cluster.getStatistics(0).disks()).allMatch(disk -> disk.storedBytes() > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildsOnlyTheReplicasOfFailedDisk(boolean hangs) {
        long lostBytes = getFirstDiskStatistics().storedBytes();
        if (hangs) {
            node.setDiskStalled(firstDisk, true);
        } else {
            firstDisk.setErrorProbability(1);
        }

        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 10);
        Prepare.Response response = simulation.await(cluster.sendPrepare(0, load.createLastPrepare(load.segments())));
        assertThat(response.refusedTabletIds()).hasSize(TABLET_COUNT / 3);
        assertThat(response.confirmedTablets())
                .isNotEmpty()
                .hasSize(TABLET_COUNT - response.refusedTabletIds().size());
        cluster.coordinator.abortTransaction(load.transactionId());

        waitUntilFirstDiskFails();
        cluster.waitUntilSettled();
        assertThat(cluster.getStatistics(0).totals().repairedBytes()).isEqualTo(lostBytes);
        loadAllTablets(0, 1);
        cluster.getNode(2).kill();
        simulation.runUntil(() -> cluster.coordinator.getRetainedCommitCount() == 0);
        firstDisk.setErrorProbability(1);
        assertServesAloneAfterPowerLoss();
        assertThat(getFirstDiskStatistics().isOnline()).isFalse();
    }

    @Test
    void servesRowsOfFailedDiskAgainWhenItRecoversAndNoPeerHasThem() {
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 10);
        cluster.prepareLoad(load, 0);
        killPeers();
        firstDisk.setErrorProbability(1);
        waitUntilFirstDiskFails();
        cluster.commitLoad(load);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(cluster.coordinator.getReportedGaps(0)).hasSizeBetween(1, TABLET_COUNT - 1);

        firstDisk.setErrorProbability(0);
        simulation.runUntil(() -> cluster.coordinator.getReportedGaps(0).isEmpty(), DETECTION_TIMEOUT);
        assertServesAloneAfterPowerLoss();
    }

    @Test
    void failsDiskOnWhichEachWriteTakesSeconds() {
        for (int index = 0; index < 5; index++) {
            node.setDiskStalled(firstDisk, true);
            simulation.runFor(Duration.ofMillis(8_950));
            node.setDiskStalled(firstDisk, false);
            simulation.runFor(Duration.ofMillis(50));
        }

        assertThat(getFirstDiskStatistics().isOnline()).isFalse();
    }

    @Test
    void failsNoDiskWhenAllHangOrTheProcessIsPaused() {
        node.getExtraDisks().forEach(disk -> node.setDiskStalled(disk, true));
        simulation.runFor(Duration.ofMinutes(1));
        node.getExtraDisks().forEach(disk -> node.setDiskStalled(disk, false));
        node.pause();
        simulation.runFor(Duration.ofMinutes(1));
        node.resume();
        assertThat(simulation.tryRunUntil(
                        () -> !cluster.getStatistics(0).disks().stream()
                                .allMatch(StorageStatistics.DiskStatistics::isOnline),
                        DETECTION_TIMEOUT))
                .isFalse();
    }

    @Test
    void storesNewSegmentsOnOtherDisksWhileOneIsFull() throws IOException {
        fillFirstDisk();
        for (int index = 0; index < 20; index++) {
            loadAllTablets(ALL_NODES);
        }
        cluster.waitUntilSettled();
        assertThat(cluster.getStatistics(0).totals().repairedBytes()).isZero();
        assertServesAloneAfterPowerLoss();
    }

    @Test
    void keepsInputsOfMergeUntilItsResultOnAnotherDiskIsDurable() throws IOException {
        killPeers();
        fillFirstDisk();
        List<SimulatedDisk> otherDisks = node.getExtraDisks().subList(1, 3);
        // A directory under that name makes each checkpoint fail, and the mirror keeps the previous one.
        for (SimulatedDisk disk : otherDisks) {
            disk.mount().delete("checkpoint");
            disk.mount().syncDirectory("");
            disk.mount().createDirectories("checkpoint");
        }
        for (int index = 0; index < 12; index++) {
            loadAllTablets(0);
        }
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getStatistics(0).totals().compactedRowCount()).isPositive();

        node.kill();
        for (SimulatedDisk disk : otherDisks) {
            disk.mount().delete("checkpoint");
            disk.mount().syncDirectory("");
        }
        assertServesAloneAfterPowerLoss();
    }

    @Test
    void refillsReplacedDiskAndUsesAddedOne() {
        long lostBytes = getFirstDiskStatistics().storedBytes();
        firstDisk.wipe();
        node.addDisk().setCapacityBytes(4 * firstDisk.getCapacityBytes());
        cluster.restartNode(0);
        cluster.waitUntilSettled();
        assertThat(cluster.getStatistics(0).totals().repairedBytes()).isEqualTo(lostBytes);
        assertThat(cluster.getStatistics(0).disks().getLast().storedBytes()).isPositive();
        assertServesAloneAfterPowerLoss();
    }

    @Test
    void refusesDiskOfAnotherNodeAndDeletesNothing() {
        node.kill();
        firstDisk.restoreSnapshot(cluster.getNode(1).getExtraDisks().getFirst().takeSnapshot());
        List<String> paths = firstDisk.listFiles();
        assertThatThrownBy(() -> cluster.restartNode(0)).hasMessageContaining("disk-0 belongs to node 'node-1'");
        assertThat(firstDisk.listFiles()).isEqualTo(paths);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void discardsOnlyTheVersionsOfDiskThatMissedNewEpoch(int diskIndex) {
        cluster.runLoads(29, 100, ALL_NODES);
        cluster.waitUntilSettled();
        IntStream.of(ALL_NODES).forEach(nodeIndex -> cluster.getNode(nodeIndex).kill());
        cluster.startEpoch(13);
        node.getExtraDisks().get(diskIndex).setErrorProbability(1);
        IntStream.of(ALL_NODES).forEach(cluster::restartNode);
        cluster.runLoads(10, 100, ALL_NODES);
        cluster.waitUntilSettled();
        node.getExtraDisks().get(diskIndex).setErrorProbability(0);
        assertServesAloneAfterPowerLoss();
    }

    @Test
    void keepsPurgedRowsUnservedIfTheirDiskHasFailedBeforeTheAssignmentsArrive() {
        killPeers();
        node.kill();
        cluster.coordinator.releaseRemovals();
        // The stalled disk delays the request for the assignments until the coordinator is paused.
        SimulatedDisk lastDisk = node.getExtraDisks().getLast();
        CompletableFuture<StorageService> starting = cluster.startService(node, node.getName());
        node.setDiskStalled(lastDisk, true);
        simulation.runFor(Duration.ofSeconds(1));
        cluster.coordinatorProcess.pause();
        node.setDiskStalled(lastDisk, false);
        simulation.runFor(Duration.ofSeconds(1));
        firstDisk.setErrorProbability(1);
        simulation.runFor(DETECTION_TIMEOUT);
        assertThat(starting).isNotDone();
        cluster.coordinatorProcess.resume();
        StorageService service = simulation.await(starting);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(service.getStatistics().disks().getFirst().isOnline()).isFalse();

        firstDisk.setErrorProbability(0);
        simulation.runUntil(() -> service.getStatistics().disks().getFirst().isOnline(), DETECTION_TIMEOUT);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.coordinator.getReportedGaps(0)).hasSize(TABLET_COUNT);
    }

    @Test
    void keepsRebuiltCopiesWhenFailedDiskReturnsWithDamagedFiles() throws IOException {
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 10);
        cluster.prepareLoad(load, 0);
        simulation.runFor(Duration.ofSeconds(20));
        firstDisk.setErrorProbability(1);
        waitUntilFirstDiskFails();
        cluster.prepareLoad(load, 0);
        simulation.runFor(Duration.ofSeconds(20));
        node.kill();
        firstDisk.setErrorProbability(0);
        for (String name : firstDisk.mount().listDirectory("data")) {
            DiskFile file = firstDisk.mount().openFile("data/" + name);
            file.writeFully(0, ByteBuffer.allocate((int) file.getSizeBytes()));
            file.sync();
        }
        cluster.commitLoad(load);

        assertServesAloneAfterPowerLoss();
    }

    @Test
    void mergesOnOtherDisksWhileMergesOfOneDiskHang() {
        killPeers();
        node.setDiskStalled(firstDisk, true);
        StorageCluster.Load probe = cluster.beginLoad(cluster.getTabletIds(), 1, 1);
        List<TabletId> slowTabletIds = List.copyOf(simulation
                .await(cluster.sendPrepare(0, probe.createLastPrepare(probe.segments())))
                .refusedTabletIds());
        node.setDiskStalled(firstDisk, false);
        node.stallDiskWorkers(firstDisk, Set.of(WorkClass.BACKGROUND));
        runLoadsOnFirstNode(slowTabletIds, 20);
        assertThat(cluster.getStatistics(0).runningCompactionCount()).isEqualTo(2);

        runLoadsOnFirstNode(
                cluster.getTabletIds().stream()
                        .filter(id -> !slowTabletIds.contains(id))
                        .toList(),
                60);

        assertThat(cluster.getStatistics(0).maxSegmentCount()).isLessThan(30);
        cluster.assertReadsAreExact(0);
    }

    /// An expected failure, for the open bug PROMISE-10. Once that is fixed, the third disk stays below 30 segments.
    @Test
    void knownBugStopsMergesOfThirdDiskWhileMergesOfTwoDisksHang() {
        killPeers();
        List<SimulatedDisk> slowDisks = node.getExtraDisks().subList(0, 2);
        slowDisks.forEach(disk -> node.setDiskStalled(disk, true));
        StorageCluster.Load probe = cluster.beginLoad(cluster.getTabletIds(), 1, 1);
        List<TabletId> slowTabletIds = List.copyOf(
                cluster.callNode(0, probe.createLastPrepare(probe.segments())).refusedTabletIds());
        for (SimulatedDisk disk : slowDisks) {
            node.setDiskStalled(disk, false);
            node.stallDiskWorkers(disk, Set.of(WorkClass.BACKGROUND));
        }
        runLoadsOnFirstNode(slowTabletIds, 20);
        List<TabletId> otherTabletIds = cluster.getTabletIds().stream()
                .filter(id -> !slowTabletIds.contains(id))
                .toList();

        runLoadsOnFirstNode(otherTabletIds, 34);

        assertThat(cluster.getStatistics(0).runningCompactionCount()).isEqualTo(4);
        assertThat(cluster.getStatistics(0).maxSegmentCount()).isGreaterThanOrEqualTo(30);
    }

    @Test
    void avoidsDiskWhileItHasNoFreeInodes() {
        killPeers();
        firstDisk.setHasFreeInodes(false);
        for (int index = 0; index < 50; index++) {
            StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 200);
            cluster.callNode(0, load.createLastPrepare(load.segments()));
            cluster.coordinator.abortTransaction(load.transactionId());
        }

        runLoadsOnFirstNode(cluster.getTabletIds(), 60);
        cluster.assertReadsAreExact(0);

        firstDisk.setHasFreeInodes(true);
        cluster.waitUntilSettled();
    }

    @Test
    void repairsOnOtherDisksWhileRepairsOfOneDiskHang() {
        long initialBytes = cluster.getStatistics(0).disks().stream()
                .skip(1)
                .mapToLong(StorageStatistics.DiskStatistics::storedBytes)
                .sum();
        node.stallDiskWorkers(firstDisk, Set.of(WorkClass.COPY));

        loadAllTablets(1, 2);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(getFirstDiskStatistics().isOnline()).isTrue();
        assertThat(cluster.getStatistics(0).totals().repairedBytes()).isGreaterThan(initialBytes * 9 / 10);
        assertThat(cluster.coordinator.getReportedGaps(0)).hasSize(TABLET_COUNT / 3);
    }

    private void runLoadsOnFirstNode(List<TabletId> tabletIds, int loadCount) {
        for (int index = 0; index < loadCount; index++) {
            StorageCluster.Load load = cluster.beginLoad(tabletIds, 1, 1);
            cluster.prepareLoad(load, 0);
            cluster.commitLoad(load);
            simulation.runFor(Duration.ofMillis(50));
        }
    }

    private void loadAllTablets(int... nodeIndexes) {
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 50);
        cluster.prepareLoad(load, nodeIndexes);
        cluster.commitLoad(load);
    }

    /// Leaves less than the reserve, which is enough for checkpoints.
    private void fillFirstDisk() throws IOException {
        firstDisk.mount().createFile("other-data").writeFully(0, ByteBuffer.allocate(4 << 20));
        firstDisk.setCapacityBytes(firstDisk.getUsedBytes() * 101 / 100);
        simulation.runFor(Duration.ofSeconds(1));
    }

    private StorageStatistics.DiskStatistics getFirstDiskStatistics() {
        return cluster.getStatistics(0).disks().getFirst();
    }

    private void waitUntilFirstDiskFails() {
        simulation.runUntil(() -> !getFirstDiskStatistics().isOnline(), DETECTION_TIMEOUT);
    }

    private void killPeers() {
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
    }

    private void assertServesAloneAfterPowerLoss() {
        // Repaired rows are durable only after the next checkpoint.
        simulation.runFor(Duration.ofSeconds(1));
        killPeers();
        node.failPower();
        cluster.restartNode(0);
        cluster.assertReadsAreExact(0);
    }
}
