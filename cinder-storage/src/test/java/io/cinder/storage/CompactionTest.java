package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static io.cinder.storage.StorageCluster.TABLET;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.storage.health.StorageStatistics;
import io.cinder.storage.replica.TabletSnapshot;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest {
    @Test
    void boundsSegmentCountUnder5000TinyLoadsFrom50Clients() {
        var cluster = new StorageCluster(4, StorageConfig.DEFAULT, 1);
        for (int round = 0; round < 100; round++) {
            List<CompletableFuture<Boolean>> results = IntStream.range(0, 50)
                    .mapToObj(_ -> cluster.submitLoad(cluster.beginLoad(List.of(TABLET), 1, 1)))
                    .toList();
            assertThat(results).allMatch(cluster.simulation::await);
            try (TabletSnapshot snapshot =
                    cluster.simulation.await(cluster.openSnapshot(0, TABLET, cluster.getVersion(TABLET)))) {
                assertThat(snapshot.openSegments()).hasSizeLessThanOrEqualTo(200);
            }
        }
        cluster.simulation.runFor(Duration.ofSeconds(4));
        assertThat(IntStream.of(ALL_NODES).mapToObj(cluster::getStatistics))
                .allMatch(statistics -> statistics.maxSegmentCount() <= 20);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void rewritesEachRowOf1000LoadsLessThanTwiceOverAllReplicas() {
        var cluster = new StorageCluster(5, StorageConfig.DEFAULT, 1);
        cluster.runLoads(1000, 300, ALL_NODES);
        cluster.waitUntilSettled();
        assertThat(IntStream.of(ALL_NODES)
                        .mapToLong(nodeIndex ->
                                cluster.getStatistics(nodeIndex).totals().compactedRowCount())
                        .sum())
                .isLessThan(2 * 300_000);
        assertThat(cluster.getStatistics(0).maxSegmentCount()).isLessThanOrEqualTo(20);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void mergesOnOneReplicaWhenAnnouncementsOvertakePublishes() {
        var cluster = new StorageCluster(15, StorageConfig.DEFAULT, 1);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        IntStream.of(1, 2)
                .forEach(nodeIndex -> cluster.simulation
                        .getNetwork()
                        .blockLink(
                                cluster.coordinatorProcess.getAddress(),
                                cluster.getNode(nodeIndex).getAddress()));
        cluster.runLoads(90, 300, ALL_NODES);
        cluster.simulation.runFor(Duration.ofMillis(300));
        cluster.simulation.getNetwork().healPartitions();
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(IntStream.of(1, 2).mapToObj(cluster::getStatistics))
                .allMatch(statistics ->
                        statistics.totals().compactedRowCount() == 0 && statistics.maxSegmentCount() < 30);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void waitsForWideMergeAndCopiesNothingWhileLoadsArriveEveryFiveSeconds() {
        var cluster = new StorageCluster(16, StorageConfig.DEFAULT, 1);
        for (int index = 0; index < 55; index++) {
            cluster.runLoads(1, 300, ALL_NODES);
            cluster.simulation.runFor(Duration.ofSeconds(5));
        }

        StorageStatistics statistics = cluster.getStatistics(0);
        assertThat(statistics.maxSegmentCount()).isEqualTo(55);
        assertThat(statistics.logLiveBytes()).isGreaterThan(statistics.storedBytes() * 9 / 10);
        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThat(cluster.getStatistics(0).maxSegmentCount()).isOne();
    }

    @Test
    void mergesOnceWhileTheFirstReplicaIsStillMerging() {
        var cluster = new StorageCluster(13, StorageConfig.DEFAULT, 1);
        IntStream.of(ALL_NODES)
                .forEach(nodeIndex -> cluster.getNode(nodeIndex).stallWorkers(EnumSet.of(WorkClass.BACKGROUND)));
        cluster.runLoads(72, 2_000, ALL_NODES);
        cluster.simulation.runFor(Duration.ofMillis(120));
        cluster.runLoads(20, 2_000, ALL_NODES);
        cluster.simulation.runFor(Duration.ofMillis(120));

        IntStream.of(ALL_NODES).forEach(nodeIndex -> cluster.getNode(nodeIndex).resumeWorkers());
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(IntStream.of(ALL_NODES).mapToObj(cluster::getStatistics))
                .allMatch(statistics -> statistics.maxSegmentCount() < 30)
                .filteredOn(statistics -> statistics.totals().compactedRowCount() > 0)
                .hasSize(1);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void mergesWhatAPeerClaimsButNeverDelivers(int stalledNodeIndex) {
        var cluster = new StorageCluster(14, StorageConfig.DEFAULT, 1);
        cluster.getNode(stalledNodeIndex).stallWorkers(EnumSet.of(WorkClass.BACKGROUND));
        cluster.runLoads(72, 2_000, ALL_NODES);
        cluster.simulation.runFor(Duration.ofMillis(60));
        cluster.runLoads(20, 2_000, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getStatistics((stalledNodeIndex + 1) % 3).maxSegmentCount())
                .isLessThan(30);
        assertThat(cluster.getStatistics((stalledNodeIndex + 2) % 3).maxSegmentCount())
                .isLessThan(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void mergesWhileAnyReplicaIsPaused(int pausedNodeIndex) {
        var cluster = new StorageCluster(10, StorageCluster.SMALL_CONFIG, 1);
        int[] runningNodes = {(pausedNodeIndex + 1) % 3, (pausedNodeIndex + 2) % 3};
        cluster.getNode(pausedNodeIndex).pause();
        cluster.runLoads(200, 20, runningNodes);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(IntStream.of(runningNodes).mapToObj(cluster::getStatistics))
                .allMatch(statistics -> statistics.maxSegmentCount() <= 4);
        cluster.assertReadsAreExact(runningNodes);
    }

    @Test
    void readsOldVersionAfterCompactionHasReplacedItsSegments() {
        var cluster = new StorageCluster(6, StorageCluster.SMALL_CONFIG, 1);
        cluster.runLoads(30, 200, ALL_NODES);
        TabletSnapshot snapshot = cluster.simulation.await(cluster.openSnapshot(0, TABLET, 30));
        cluster.runLoads(200, 200, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        cluster.assertSnapshotIsExact(snapshot, TABLET, 30);
        for (int version = 0; version <= 230; version += 10) {
            cluster.assertSnapshotIsExact(
                    cluster.simulation.await(cluster.openSnapshot(0, TABLET, version)), TABLET, version);
        }
    }

    @Test
    void mergesOneLoadOf500SegmentsToIdleCount() {
        var cluster = new StorageCluster(7, StorageCluster.SMALL_CONFIG, 1);
        assertThat(cluster.simulation.await(cluster.submitLoad(cluster.beginLoad(List.of(TABLET), 500, 10))))
                .isTrue();
        cluster.waitUntilSettled();
        assertThat(cluster.getStatistics(0).maxSegmentCount()).isLessThanOrEqualTo(4);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void shrinksFilesToLiveDataWhenLoadsStop() {
        var cluster = new StorageCluster(8, StorageCluster.SMALL_CONFIG, 1);
        long logBytes = 2L * StorageCluster.SMALL_CONFIG.files().logFileBytes();
        cluster.runLoads(500, 200, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getStatistics(0).fileBytes())
                .isLessThan(cluster.getStatistics(0).storedBytes() * 3 / 2 + logBytes);
        cluster.coordinator.removeTablet(TABLET);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getStatistics(0).fileBytes()).isEqualTo(logBytes);
    }

    @Test
    void stores7500SmallReplicasInFewFiles() {
        var cluster = new StorageCluster(9, StorageConfig.DEFAULT, 7500);
        for (int index = 0; index < 2; index++) {
            assertThat(cluster.simulation.await(cluster.submitLoad(cluster.beginLoad(cluster.getTabletIds(), 1, 3))))
                    .isTrue();
        }
        cluster.waitUntilSettled();
        assertThat(cluster.getStatistics(0).fileCount()).isLessThanOrEqualTo(4);
        IntStream.of(ALL_NODES).forEach(nodeIndex -> cluster.getNode(nodeIndex).failPower());
        cluster.restartNode(0);
        cluster.assertReadsAreExact(0);
    }

    @Test
    void storesOtherTabletsOnceWhenOneReplicaIsAtItsSegmentLimit() {
        var cluster = new StorageCluster(11, StorageCluster.SMALL_CONFIG, 2);
        cluster.getNode(0).stallWorkers(EnumSet.complementOf(EnumSet.of(WorkClass.LOG_IO)));
        StorageCluster.Load largeLoad = cluster.beginLoad(
                List.of(TABLET), StorageCluster.SMALL_CONFIG.compaction().maxSegmentCount(), 1);
        cluster.prepareLoad(largeLoad, 0);
        cluster.commitLoad(largeLoad);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), 1, 10);
        Prepare request = load.createLastPrepare(load.segments());
        cluster.prepareLoad(load, 1);

        Prepare.Response response = cluster.simulation.await(cluster.sendPrepare(0, request));
        assertThat(response.refusedTabletIds()).containsExactly(TABLET);
        assertThat(response.confirmedTablets())
                .extracting(Prepare.ConfirmedTablet::tabletId)
                .containsExactly(cluster.getTabletIds().getLast());

        long syncCount = cluster.getNode(0).getDisk().getSyncCount();
        assertThat(cluster.simulation.await(cluster.sendPrepare(0, request))).isEqualTo(response);
        assertThat(cluster.getNode(0).getDisk().getSyncCount()).isEqualTo(syncCount);
    }

    @Test
    void mergesSegmentsWhoseSizesStrictlyDecrease() {
        var cluster = new StorageCluster(12, StorageCluster.SMALL_CONFIG, 1);
        for (int rowCount = 19_683; rowCount > 0; rowCount /= 3) {
            cluster.runLoads(1, rowCount, ALL_NODES);
        }
        cluster.waitUntilSettled();

        assertThat(cluster.getStatistics(0).maxSegmentCount()).isLessThanOrEqualTo(4);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void acceptsLoadsBeforeRestoredRowsetIsMerged() {
        var cluster = new StorageCluster(17, StorageCluster.SMALL_CONFIG, 1);
        cluster.getNode(0).stallWorkers(EnumSet.of(WorkClass.BACKGROUND));
        StorageCluster.Load load = cluster.beginLoad(List.of(TABLET), 50, 10);
        var restore = new StorageCluster.Load(
                load.transactionId(),
                load.segments(),
                Map.of(
                        new TabletManifest(TABLET, 50, 500, /* restoredVersion= */ 1, /* baseVersion= */ 0),
                        StorageCluster.RowTotals.EMPTY));
        cluster.prepareLoad(restore, 0);
        cluster.commitLoad(restore);
        cluster.simulation.runFor(Duration.ofMillis(500));
        assertThat(cluster.getStatistics(0).maxSegmentCount()).isEqualTo(50);

        cluster.runLoads(10, 1, 0);
    }

    @Test
    void acceptsAndMergesLoadsBesideRowsetThatExceedsFreeSpace() {
        var cluster = new StorageCluster(18, StorageCluster.SMALL_CONFIG, 1);
        StorageCluster.Load load = cluster.beginLoad(List.of(TABLET), 200, 2_000);
        cluster.prepareLoad(load, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        // The next append releases the log file of the large load.
        cluster.runLoads(1, 1, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        IntStream.of(ALL_NODES)
                .mapToObj(nodeIndex -> cluster.getNode(nodeIndex).getDisk())
                .forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + 500_000));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.commitLoad(load);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getStatistics(0).maxSegmentCount()).isEqualTo(201);

        for (int index = 0; index < 60; index++) {
            cluster.runLoads(1, 1, ALL_NODES);
            cluster.simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(cluster.getStatistics(0).maxSegmentCount()).isBetween(201, 215);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delaysNoLoadWhenLargeOpenPartIsConfirmedAgain(boolean restartsNode) {
        var cluster = new StorageCluster(19, StorageCluster.SMALL_CONFIG, 1);
        StorageCluster.Load open = cluster.beginLoad(List.of(TABLET), 50, 1);
        cluster.prepareLoad(open, 0);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        if (restartsNode) {
            cluster.getNode(0).kill();
            cluster.restartNode(0);
        }

        assertThat(cluster.callNode(0, open.createLastPrepare(List.of())).confirmedTablets())
                .hasSize(1);

        cluster.runLoads(1, 1, 0);
    }
}
