package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static io.cinder.storage.StorageCluster.TABLET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.protocol.replica.Prepare;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingDataTest {
    private final StorageCluster cluster = new StorageCluster(2, StorageCluster.SMALL_CONFIG, 1);
    private final Simulation simulation = cluster.simulation;
    private final StorageCluster.Load load = cluster.beginLoad(List.of(TABLET), 20, 100);

    @Test
    void sharesFsyncsBetweenConcurrentPrepares() {
        long initialSyncCount = cluster.getNode(0).getDisk().getSyncCount();
        List<CompletableFuture<Boolean>> results = IntStream.range(0, 60)
                .mapToObj(_ -> cluster.submitLoad(cluster.beginLoad(List.of(TABLET), 1, 1)))
                .toList();
        assertThat(results).allMatch(simulation::await);
        assertThat(cluster.getNode(0).getDisk().getSyncCount() - initialSyncCount)
                .isLessThan(30);
    }

    @Test
    void confirmsPartAfterPullingItsSegmentsFromTwoPeers() {
        simulation.await(cluster.sendPrepare(
                0, new Prepare(load.transactionId(), load.segments().subList(0, 10), List.of())));
        assertThat(simulation
                        .await(cluster.sendPrepare(2, load.createLastPrepare(List.of())))
                        .confirmedTablets())
                .isEmpty();
        simulation.await(cluster.sendPrepare(
                1, new Prepare(load.transactionId(), load.segments().subList(10, 20), List.of())));
        assertThat(simulation
                        .await(cluster.sendPrepare(2, load.createLastPrepare(List.of())))
                        .confirmedTablets())
                .hasSize(1);
        cluster.commitLoad(load);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void pullsPartWhileFetchesOfOtherPartsWaitForPausedPeer() {
        cluster.prepareLoad(load, 0);
        cluster.getNode(1).pause();
        for (int index = 0; index < StorageCluster.SMALL_CONFIG.repair().maxConcurrentCount(); index++) {
            var unavailable = cluster.beginLoad(cluster.getTabletIds(), 1, 1);
            var _ = cluster.sendPrepare(2, unavailable.createLastPrepare(List.of()));
        }
        simulation.runFor(Duration.ofSeconds(1));

        Prepare.Response response = simulation.await(cluster.sendPrepare(2, load.createLastPrepare(List.of())));

        assertThat(response.confirmedTablets()).hasSize(1);
    }

    @Test
    void asksNoPeerForPartThatArrivesAfterItsPublish() {
        cluster.prepareLoad(load, 0, 1);
        cluster.commitLoad(load);
        simulation.runFor(Duration.ofMillis(300));
        cluster.getNode(0).pause();
        cluster.getNode(1).pause();

        CompletableFuture<Prepare.Response> response = cluster.sendPrepare(2, load.createLastPrepare(load.segments()));
        simulation.runFor(Duration.ofMillis(200));

        assertThat(response).isCompleted();
        cluster.assertReadsAreExact(2);
    }

    @Test
    void holdsRowsOnceWhenPrepareIsRepeatedBeforeAndAfterPublish() {
        cluster.prepareLoad(load, 0, 0, 1);
        cluster.commitLoad(load);
        simulation.runFor(Duration.ofMillis(100));
        for (int nodeIndex : ALL_NODES) {
            simulation.await(cluster.sendPrepare(nodeIndex, load.createLastPrepare(load.segments())));
        }
        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(ALL_NODES);
        assertThat(cluster.getStatistics(2).totals().repairedBytes()).isZero();
    }

    @Test
    void keepsPartOfOpenTransactionThroughReplicaRemovalAndPowerLoss() {
        cluster.prepareLoad(load, 0);
        cluster.coordinator.removeTablet(TABLET);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(cluster.getStatistics(0).logLiveBytes()).isZero();
        assertThatThrownBy(() -> cluster.assertReadsAreExact(0)).hasMessageContaining("no replica");
        cluster.getNode(0).failPower();
        cluster.restartNode(0);
        cluster.coordinator.createTablets(List.of(TABLET));
        cluster.commitLoad(load);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void deletesPartOfAbortedTransactionOnlyAfterCoordinatorAnswers() {
        cluster.prepareLoad(load, ALL_NODES);
        cluster.coordinator.abortTransaction(load.transactionId());
        cluster.coordinatorProcess.pause();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getStatistics(0).pendingPartCount()).isOne();
        cluster.coordinatorProcess.resume();
        cluster.waitUntilSettled();
        assertThat(cluster.getStatistics(0).storedBytes()).isZero();
    }

    @Test
    void bindsPartWhenItsPublishWasDroppedAndTruncated() {
        cluster.prepareLoad(load, 0);
        simulation.getNetwork().isolate(cluster.coordinatorProcess.getAddress());
        cluster.commitLoad(load);
        simulation.runFor(Duration.ofSeconds(5));
        cluster.coordinator.truncateEvents();
        simulation.getNetwork().healPartitions();
        cluster.waitUntilSettled();
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void keepsUnreadablePartOfOpenTransactionAndReclaimsOtherLogFiles() {
        cluster.prepareLoad(load, 0);
        cluster.restartNode(0);
        SimulatedDisk disk = cluster.getNode(0).getDisk();
        List<String> logPaths =
                disk.listFiles().stream().filter(path -> path.endsWith(".log")).toList();
        disk.setUnreadable(logPaths.getFirst(), true);
        cluster.runLoads(3, 100, ALL_NODES);
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getStatistics(0).logLiveBytes())
                .isPositive()
                .isLessThanOrEqualTo(load.segments().stream()
                        .mapToLong(segment -> segment.bytes().remaining())
                        .sum());

        disk.setUnreadable(logPaths.getFirst(), false);
        cluster.commitLoad(load);
        cluster.assertReadsAreExact(ALL_NODES);
    }
}
