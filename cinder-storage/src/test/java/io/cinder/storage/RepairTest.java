package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static io.cinder.storage.StorageCluster.TABLET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.transport.Address;
import io.cinder.storage.repair.RepairConfig;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RepairTest {
    private final StorageCluster cluster = new StorageCluster(3, StorageCluster.SMALL_CONFIG, 1);
    private final Simulation simulation = cluster.simulation;

    @Test
    void answersFirstReadAfterMissing200LoadsWhileOnePeerIsPaused() {
        cluster.getNode(2).kill();
        cluster.runLoads(200, 100, 0, 1);
        cluster.getNode(0).pause();
        cluster.restartNode(2);
        cluster.assertReadsAreExact(2);
    }

    @Test
    void fillsGapsWhenEveryReplicaLacksOtherVersions() {
        for (int index = 0; index < 60; index++) {
            cluster.runLoads(1, 50, index % 3, (index + 1) % 3);
        }
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void failsReadAcrossGapAndReportsContiguousVersion() {
        cluster.runLoads(3, 50, ALL_NODES);
        Address isolated = cluster.getNode(2).getAddress();
        for (int peerIndex = 0; peerIndex < 2; peerIndex++) {
            Address peer = cluster.getNode(peerIndex).getAddress();
            simulation.getNetwork().blockLink(isolated, peer);
            // An announced merge would otherwise fill the gap.
            simulation.getNetwork().blockLink(peer, isolated);
        }
        cluster.runLoads(1, 50, 0, 1);
        cluster.runLoads(200, 50, ALL_NODES);
        simulation.runFor(Duration.ofSeconds(3));
        assertThatThrownBy(() -> cluster.assertReadsAreExact(2))
                .hasMessageContaining("requestedVersion=204 exceeds contiguousVersion=3");
        cluster.assertSnapshotIsExact(simulation.await(cluster.openSnapshot(2, TABLET, 3)), TABLET, 3);
        assertThat(cluster.coordinator.getReportedGaps(2)).isEqualTo(Map.of(TABLET, 3L));
        assertThat(cluster.getStatistics(2).maxSegmentCount())
                .as("a gap does not block compaction")
                .isLessThanOrEqualTo(4);

        simulation.getNetwork().healPartitions();
        cluster.waitUntilSettled();
        simulation.runUntil(() -> cluster.coordinator.getReportedGaps(2).isEmpty());
        cluster.assertReadsAreExact(2);
        assertThat(cluster.getStatistics(2).totals().repairedBytes())
                .as("only the missing version is sent")
                .isLessThan(1000);
    }

    @Test
    void fillsGapFromAnnouncedMergeWhenNoRequestReachesPeers() {
        cluster.runLoads(3, 50, ALL_NODES);
        for (int peerIndex = 0; peerIndex < 2; peerIndex++) {
            simulation
                    .getNetwork()
                    .blockLink(
                            cluster.getNode(2).getAddress(),
                            cluster.getNode(peerIndex).getAddress());
        }
        cluster.runLoads(1, 50, 0, 1);
        cluster.runLoads(200, 50, ALL_NODES);
        simulation.runFor(Duration.ofSeconds(3));

        cluster.assertReadsAreExact(2);
        cluster.assertSnapshotIsExact(simulation.await(cluster.openSnapshot(2, TABLET, 4)), TABLET, 4);
    }

    @Test
    void repairsCorruptionThatScrubFinds() {
        corruptSettledReplica();
        simulation.runUntil(() -> cluster.getStatistics(0).totals().corruptRowsetCount() > 0);
        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(0);
    }

    @Test
    void repairsCorruptionThatReaderReports() {
        corruptSettledReplica();
        try (TabletSnapshot snapshot = simulation.await(cluster.openSnapshot(0, TABLET, 1))) {
            snapshot.reportCorruption(snapshot.openSegments().getFirst());
        }
        simulation.runFor(Duration.ofMillis(50));
        cluster.assertReadsAreExact(0);
    }

    @Test
    void keepsCorruptBytesUntilPeerReplacesThem() {
        String path = corruptSettledReplica();
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.coordinator.getReportedGaps(0)).isEqualTo(Map.of(TABLET, 0L));
        cluster.restartNode(0);
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getNode(0).getDisk().listFiles()).contains(path);
        cluster.restartNode(1);
        simulation.runUntil(() -> !cluster.getNode(0).getDisk().listFiles().contains(path));
        cluster.assertReadsAreExact(0);
    }

    @Test
    void reportsFullDiskAndCatchesUpWhenSpaceReturns() {
        SimulatedDisk disk = cluster.getNode(2).getDisk();
        long capacityBytes = disk.getCapacityBytes();
        disk.setCapacityBytes(disk.getUsedBytes());
        for (int index = 0; index < 100; index++) {
            assertThat(simulation.await(cluster.submitLoad(cluster.beginLoad(List.of(TABLET), 1, 200))))
                    .isTrue();
        }
        simulation.runFor(Duration.ofSeconds(5));
        assertThatThrownBy(() -> cluster.runLoads(1, 200, 2)).hasMessageContaining("The disk of nodeId=2 is full");
        disk.setCapacityBytes(capacityBytes);
        cluster.waitUntilSettled();
        cluster.runLoads(1, 200, ALL_NODES);
        cluster.assertReadsAreExact(2);
    }

    @Test
    void reportsFailingDiskAndContinuesWhenItRecovers() {
        cluster.getNode(2).getDisk().setErrorProbability(1);
        assertThatThrownBy(() -> cluster.runLoads(1, 200, 2)).hasMessageContaining("Cannot append to the segment log");
        cluster.runLoads(20, 200, 0, 1);
        simulation.runFor(Duration.ofSeconds(5));
        cluster.getNode(2).getDisk().setErrorProbability(0);
        cluster.runLoads(1, 200, ALL_NODES);
        cluster.assertReadsAreExact(2);
    }

    @Test
    void fillsAndReportsNewReplicaWithoutRepairDelayOrCheckpointInterval() {
        StorageConfig small = StorageCluster.SMALL_CONFIG;
        Duration longDelay = Duration.ofMinutes(1);
        var slowCluster = new StorageCluster(
                3,
                new StorageConfig(
                        small.files(),
                        small.compaction(),
                        new RepairConfig(longDelay, 2 << 10, 2),
                        small.heartbeatInterval(),
                        longDelay,
                        small.pendingCheckInterval(),
                        small.scrubInterval()),
                1);
        slowCluster.runLoads(3, 100, ALL_NODES);
        slowCluster.simulation.runUntil(() -> slowCluster.coordinator.getRetainedCommitCount() == 0);

        slowCluster.getNode(2).getDisk().wipe();
        slowCluster.restartNode(2);
        slowCluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(slowCluster.getStatistics(2).totals().repairedBytes()).isPositive();
        assertThat(slowCluster.coordinator.getReportedGaps(2)).isEmpty();
    }

    @Test
    void replacesRowsetThatStaysUnreadable() {
        String path = loadSettledSegment();
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        disk.setUnreadable(path, true);
        assertThatThrownBy(() -> cluster.assertReadsAreExact(0)).hasMessageContaining("Input/output error");

        simulation.runUntil(() -> !disk.listFiles().contains(path), Duration.ofSeconds(5));
        cluster.assertReadsAreExact(0);
    }

    @Test
    void servesUnreadableRowsetAgainWhenErrorsEndAndNoPeerHasIt() {
        String path = loadSettledSegment();
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        cluster.getNode(0).getDisk().setUnreadable(path, true);
        simulation.runUntil(() -> cluster.coordinator.getReportedGaps(0).containsKey(TABLET));

        cluster.getNode(0).getDisk().setUnreadable(path, false);
        simulation.runUntil(() -> cluster.coordinator.getReportedGaps(0).isEmpty());
        cluster.assertReadsAreExact(0);
    }

    @Test
    void answersReadWhenSourcePausesInTheMiddleOfLargeSegment() {
        cluster.runLoads(1, 10_000, 0, 1);
        List<Address> rangeSources = new ArrayList<>();
        simulation.getNetwork().setFrameFilter(frame -> {
            if (frame.bytes().length > StorageCluster.SMALL_CONFIG.repair().maxMessageBytes()) {
                rangeSources.add(frame.source());
            }
            return true;
        });
        CompletableFuture<TabletSnapshot> read = cluster.openSnapshot(2, TABLET, 1);
        simulation.runUntil(() -> rangeSources.size() == 3);

        cluster.getNode(rangeSources.contains(cluster.getNode(0).getAddress()) ? 0 : 1)
                .pause();

        cluster.assertSnapshotIsExact(simulation.await(read), TABLET, 1);
    }

    @Test
    void confirmsNothingButAnswersReadsWhileLogIsStalled() {
        cluster.getNode(2).stallWorkers(Set.of(WorkClass.LOG_IO));
        for (int index = 0; index < 30; index++) {
            assertThat(simulation.await(cluster.submitLoad(cluster.beginLoad(List.of(TABLET), 1, 50))))
                    .isTrue();
        }
        StorageCluster.Load load = cluster.beginLoad(List.of(TABLET), 1, 50);
        assertThatThrownBy(() -> cluster.prepareLoad(load, 2)).hasFieldOrPropertyWithValue("code", ErrorCode.TIMEOUT);
        cluster.assertReadsAreExact(ALL_NODES);

        cluster.coordinator.abortTransaction(load.transactionId());
        cluster.getNode(2).resumeWorkers();
        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(ALL_NODES);
    }

    /// Loads one segment, and returns the path of its file on node 0.
    private String loadSettledSegment() {
        cluster.runLoads(1, 2000, ALL_NODES);
        cluster.waitUntilSettled();
        return cluster.getNode(0).getDisk().listFiles().stream()
                .filter(name -> name.endsWith(".segments"))
                .findFirst()
                .orElseThrow();
    }

    /// Flips a bit among the values of node 0's only segment, and returns the path of its file.
    private String corruptSettledReplica() {
        String path = loadSettledSegment();
        cluster.getNode(0).getDisk().flipBit(path, 8000);
        assertThatThrownBy(() -> cluster.assertReadsAreExact(0))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_DATA);
        return path;
    }
}
