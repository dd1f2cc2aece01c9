package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private final StorageCluster cluster = new StorageCluster(1, StorageCluster.SMALL_CONFIG, 1);
    private final Simulation simulation = cluster.simulation;

    @Test
    void keepsEveryCommittedRowWhenAllNodesLosePower() {
        for (int round = 0; round < 20; round++) {
            cluster.runLoads(7, 100, round % 3, (round + 1) % 3);
            simulation.runFor(Duration.ofMillis(100L * round));
            IntStream.of(ALL_NODES)
                    .forEach(nodeIndex -> cluster.getNode(nodeIndex).failPower());
            IntStream.of(ALL_NODES).forEach(cluster::restartNode);
            cluster.assertReadsAreExact(ALL_NODES);
        }
    }

    @Test
    void servesFromItsOwnDiskAfterBindingRecordsAreReleased() {
        cluster.runLoads(30, 100, ALL_NODES);
        cluster.waitUntilSettled();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.coordinator.getRetainedCommitCount()).isZero();
        IntStream.of(ALL_NODES).forEach(nodeIndex -> cluster.getNode(nodeIndex).failPower());
        cluster.restartNode(0);
        cluster.assertReadsAreExact(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint", "checkpoint.mirror", "identity", "identity.mirror"})
    void losesNothingWhenOneMetadataFileIsCorrupt(String path) {
        cluster.runLoads(30, 100, ALL_NODES);
        cluster.waitUntilSettled();
        IntStream.of(ALL_NODES)
                .forEach(nodeIndex ->
                        simulation.await(cluster.getService(nodeIndex).stop()));
        cluster.getNode(0).getDisk().flipBit(path, 200);
        cluster.restartNode(0);
        cluster.assertReadsAreExact(0);
    }

    @Test
    void repairsCorruptIdentityCopyAtEachStart() {
        cluster.runLoads(3, 100, ALL_NODES);
        for (String path : List.of("identity", "identity.mirror", "identity")) {
            assertThat(cluster.getNode(0).getDisk().flipRandomBit(path::equals)).contains(path);
            cluster.restartNode(0);
            cluster.assertReadsAreExact(0);
        }
    }

    @Test
    void catchesUpFromOldAndEmptyDisks() {
        cluster.runLoads(20, 100, ALL_NODES);
        cluster.waitUntilSettled();
        SimulatedDisk.Snapshot oldDisk = cluster.getNode(0).getDisk().takeSnapshot();
        cluster.runLoads(200, 100, ALL_NODES);
        cluster.getNode(0).getDisk().restoreSnapshot(oldDisk);
        cluster.restartNode(0);
        cluster.getNode(1).getDisk().wipe();
        cluster.restartNode(1);
        cluster.waitUntilSettled();
        cluster.getNode(2).kill();
        cluster.assertReadsAreExact(0, 1);
    }

    @Test
    void refusesDiskOfAnotherNodeOrClusterAndDeletesNothing() {
        cluster.runLoads(3, 100, ALL_NODES);
        SimulatedProcess node = cluster.getNode(0);
        List<String> files = node.getDisk().listFiles();
        assertThatThrownBy(() -> simulation.await(cluster.startService(node, "node-1")))
                .hasMessageContaining("belongs to node 'node-0'");
        cluster.coordinator.replaceClusterId();
        assertThatThrownBy(() -> cluster.restartNode(0)).hasMessageContaining("another cluster");
        assertThat(node.getDisk().listFiles()).isEqualTo(files);
    }

    @Test
    void stopsServingWhenLaterIncarnationRegisters() {
        simulation.await(cluster.startService(simulation.addProcess("replacement"), "node-0"));
        CinderException cause = simulation.await(cluster.getService(0).getTermination());
        assertThat(cause.getCode()).isEqualTo(ErrorCode.STALE_INCARNATION);
        assertThatThrownBy(() -> cluster.assertReadsAreExact(0)).hasMessageContaining("starting or stopping");
    }

    @Test
    void discardsMergedVersionsThatNewEpochAssignsAgain() {
        cluster.runLoads(30, 100, ALL_NODES);
        cluster.waitUntilSettled();
        IntStream.of(ALL_NODES).forEach(nodeIndex -> cluster.getNode(nodeIndex).kill());
        cluster.startEpoch(13);
        cluster.restartNode(0);
        cluster.restartNode(1);
        cluster.runLoads(10, 100, 0, 1);
        cluster.restartNode(2);
        cluster.assertReadsAreExact(ALL_NODES);
        cluster.waitUntilSettled();
        IntStream.of(ALL_NODES).forEach(cluster::restartNode);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void refusesToStartUntilRecoveryWhenCoordinatorsForgotVersions() {
        cluster.runLoads(5, 100, ALL_NODES);
        cluster.waitUntilSettled();
        cluster.coordinator.forgetVersionsAfter(StorageCluster.TABLET, 3);

        assertThatThrownBy(() -> cluster.restartNode(0)).hasMessageContaining("coordinators have only version=3");

        cluster.startEpoch(3);
        cluster.restartNode(0);
        cluster.assertReadsAreExact(0);
    }

    @Test
    void keepsDataFilesOfLostCheckpointUntilPeersHaveReplacedThem() {
        cluster.runLoads(30, 100, ALL_NODES);
        cluster.waitUntilSettled();
        IntStream.of(ALL_NODES).forEach(nodeIndex -> cluster.getNode(nodeIndex).kill());
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        List<String> dataPaths = disk.listFiles().stream()
                .filter(path -> path.startsWith("data/"))
                .toList();
        disk.flipBit("checkpoint", 200);
        disk.flipBit("checkpoint.mirror", 200);

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            cluster.restartNode(0);
            simulation.runFor(Duration.ofSeconds(30));
            assertThat(disk.listFiles()).containsAll(dataPaths).contains("checkpoint.damaged");
        }

        cluster.restartNode(1);
        simulation.runUntil(() -> Collections.disjoint(disk.listFiles(), dataPaths));
        cluster.getNode(1).kill();
        cluster.getNode(0).failPower();
        cluster.restartNode(0);
        cluster.assertReadsAreExact(0);
    }

    @Test
    void finishesStartingWhenFailingDiskRecovers() {
        cluster.runLoads(3, 100, ALL_NODES);
        SimulatedProcess node = cluster.getNode(0);
        node.getDisk().setErrorProbability(1);
        CompletableFuture<StorageService> service = cluster.startService(node, node.getName());
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(service).isNotDone();

        node.getDisk().setErrorProbability(0.1);
        assertThat(simulation.await(service).isReady()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint", "identity"})
    void startsWithOneUnreadableMetadataCopyButNotWithTwo(String path) {
        cluster.runLoads(3, 100, ALL_NODES);
        cluster.waitUntilSettled();
        IntStream.of(ALL_NODES).forEach(nodeIndex -> cluster.getNode(nodeIndex).kill());
        SimulatedProcess node = cluster.getNode(0);
        node.getDisk().setUnreadable(path, true);
        node.getDisk().setUnreadable(path + ".mirror", true);

        CompletableFuture<StorageService> service = cluster.startService(node, node.getName());
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(service).isNotDone();
        node.getDisk().setUnreadable(path, false);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(service).isCompleted();
        cluster.restartNode(0);
        cluster.assertReadsAreExact(0);
    }
}
