package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static io.cinder.storage.StorageCluster.TABLET;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.Column;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.protocol.replica.ReadSegmentRange;
import io.cinder.storage.compaction.CompactionConfig;
import io.cinder.storage.health.StorageStatistics;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.ColumnBounds;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SealedPackTest {
    /// A load of this many rows has 1 KB, so that 16 of them fill a pack.
    private static final int ROW_COUNT = 200;

    private static final int LOAD_COUNT = 100;

    private StorageCluster cluster = new StorageCluster(1, StorageCluster.PACK_CONFIG, 1);

    @Test
    void keepsOneSegmentPerPackWithoutRewritingRows() {
        loadPacks(ALL_NODES);

        for (int nodeIndex : ALL_NODES) {
            StorageStatistics statistics = cluster.getStatistics(nodeIndex);
            assertThat(statistics.deferredSegmentCount()).isEqualTo(LOAD_COUNT);
            assertThat(statistics.segmentCount()).isLessThan(LOAD_COUNT / 5);
            assertThat(listFiles(nodeIndex, ".segments")).isEmpty();
        }
        assertThat(countCompactedRows()).isZero();
        for (int version = 1; version <= LOAD_COUNT; version += 11) {
            cluster.assertSnapshotIsExact(openSnapshot(0, version), TABLET, version);
        }
    }

    @Test
    void opensOnlyMembersWhoseBoundsOverlapRange() {
        loadPacks(ALL_NODES);
        Column column = FakeCoordinator.SCHEMA.columns().getFirst();

        try (TabletSnapshot snapshot = openSnapshot(0, LOAD_COUNT)) {
            for (long upper = 1L << 28; upper < 1L << 36; upper *= 2) {
                long max = upper;
                List<Segment> expected = snapshot.openSegments().stream()
                        .map(SegmentSelection::segment)
                        .filter(segment ->
                                ColumnBounds.of(segment.readChunk(0, column)).min() <= max)
                        .toList();

                List<SegmentSelection> opened =
                        snapshot.openSegments(List.of(KeyRange.of(column, null, upper)), _ -> {});

                // The loads of the last file are in no pack.
                assertThat(opened)
                        .map(SegmentSelection::segment)
                        .containsAll(expected)
                        .hasSizeLessThan(expected.size() + 16);
            }
        }
    }

    @Test
    void mergesEachRowOnceAfterDeferralAlthoughReplicasHaveDifferentPacks() {
        StorageCluster.Load aborted = cluster.beginLoad(List.of(TABLET), 4, ROW_COUNT);
        cluster.prepareLoad(aborted, 1);
        cluster.coordinator.abortTransaction(aborted.transactionId());
        loadPacks(ALL_NODES);

        cluster.simulation.runFor(StorageCluster.DEFERRAL.multipliedBy(2));
        cluster.waitUntilSettled();

        assertPacksAreMerged();
        assertThat(countCompactedRows()).isBetween((long) LOAD_COUNT * ROW_COUNT, 5L * LOAD_COUNT * ROW_COUNT / 2);
    }

    @Test
    void mergesPacksOnceScansHavePaidForIt() {
        loadPacks(ALL_NODES);

        cluster.assertReadsAreExact(2);
        cluster.waitUntilSettled();

        assertPacksAreMerged();
    }

    @Test
    void mergesPacksWhoseFootersExceedMemoryOfScan() {
        StorageConfig base = StorageCluster.PACK_CONFIG;
        // It allows the footers of 36 segments.
        var compaction = new CompactionConfig(
                8, 4, 40, Duration.ofMillis(500), 2 << 10, 8 << 10, 100, 16, 256 << 10, 64 << 10, Duration.ofDays(1));
        cluster = new StorageCluster(
                1,
                new StorageConfig(
                        base.files(),
                        compaction,
                        base.repair(),
                        base.heartbeatInterval(),
                        base.checkpointInterval(),
                        base.pendingCheckInterval(),
                        base.scrubInterval()),
                1);

        loadPacks(ALL_NODES);
        cluster.waitUntilSettled();

        assertThat(cluster.getStatistics(0).deferredSegmentCount()).isLessThan(50);
        cluster.assertReadsAreExact(ALL_NODES);
    }

    @Test
    void repeatsNoMergeWhoseCopyOutlastsItsClaim() {
        loadPacks(ALL_NODES);
        cluster.getService(0).startDeferredMerges();
        IntStream.of(1, 2).forEach(index -> cluster.getNode(index).stallWorkers(EnumSet.of(WorkClass.COPY)));
        cluster.simulation.runFor(Duration.ofSeconds(2));

        IntStream.of(1, 2).forEach(index -> cluster.getService(index).startDeferredMerges());
        cluster.simulation.runFor(Duration.ofSeconds(5));

        IntStream.of(1, 2).forEach(index -> {
            assertThat(cluster.getStatistics(index).totals().compactedRowCount())
                    .isZero();
            cluster.getNode(index).resumeWorkers();
        });
        cluster.waitUntilSettled();
        assertPacksAreMerged();
    }

    @Test
    void mergesPacksOnRequest() {
        loadPacks(ALL_NODES);

        IntStream.of(ALL_NODES).forEach(index -> cluster.getService(index).startDeferredMerges());
        cluster.waitUntilSettled();

        assertPacksAreMerged();
    }

    @Test
    void rebuildsReplicaFromWholePacks() {
        SimulatedDisk.Snapshot emptyDisk = cluster.getNode(0).getDisk().takeSnapshot();
        loadPacks(ALL_NODES);

        cluster.getNode(0).kill();
        cluster.getNode(0).getDisk().restoreSnapshot(emptyDisk);
        cluster.restartNode(0);
        cluster.waitUntilSettled();

        assertThat(cluster.getStatistics(0).deferredSegmentCount()).isGreaterThan(LOAD_COUNT - 16);
        assertThat(cluster.getStatistics(0).segmentCount()).isLessThan(LOAD_COUNT / 5);
        cluster.assertReadsAreExact(0);
    }

    @Test
    void repairsMissedLoadWithoutCopyingItsPack() {
        cluster.getNode(0).kill();
        cluster.runLoads(1, 3 * ROW_COUNT, 1, 2);
        loadPacks(1, 2);
        cluster.restartNode(0);
        var request = new FetchVersions(0, TABLET, VersionSet.ofRange(1, 2).toArray(), /* urgent= */ false);

        FetchVersions.Response response = cluster.callNode(1, request);

        FetchVersions.RemoteRowset load = response.rowsets().getFirst();
        assertThat(VersionSet.fromArray(load.versionRanges())).isEqualTo(VersionSet.of(1));
        var location = (FetchVersions.SegmentLocation) load.segments().getFirst();
        assertThat(location.sizeBytes()).isLessThan(4_000);
        assertThat(cluster.callNode(1, new ReadSegmentRange(response.source(), TABLET, null, location))
                        .bytes()
                        .remaining())
                .isPositive();
    }

    @Test
    void repairsCorruptPack() {
        loadPacks(ALL_NODES);

        cluster.getNode(0).getDisk().flipBit(listFiles(0, ".pack").getFirst(), 5_000);
        cluster.simulation.runFor(StorageCluster.PACK_CONFIG.scrubInterval().plusSeconds(5));

        assertThat(cluster.getStatistics(0).totals().corruptRowsetCount()).isOne();
        cluster.assertReadsAreExact(0);
    }

    /// The one node that has the rows fails at any step of an append, a seal or a checkpoint, and then loses power.
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsConfirmedLoadsThroughPowerLoss(int seed) {
        cluster = new StorageCluster(seed, StorageCluster.PACK_CONFIG, 1);
        Simulation simulation = cluster.simulation;
        SimulatedProcess node = cluster.getNode(0);
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();

        for (int round = 0; round < 3; round++) {
            int operationCount = simulation.getRandom().nextInt(150);
            if (simulation.getRandom().nextBoolean()) {
                node.failPowerAfterDiskOperations(operationCount);
            } else {
                node.killAfterDiskOperations(operationCount);
            }
            while (node.isRunning()) {
                StorageCluster.Load load = cluster.beginLoad(List.of(TABLET), 2, ROW_COUNT);
                var response = cluster.sendPrepare(0, load.createLastPrepare(load.segments()));
                simulation.runUntil(response::isDone);
                if (!response.isCompletedExceptionally()) {
                    cluster.commitLoad(load);
                }
                simulation.runFor(Duration.ofMillis(40));
            }
            cluster.restartNode(0);
            node.failPower();
            cluster.restartNode(0);

            cluster.assertReadsAreExact(0);
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    private void loadPacks(int... nodeIndexes) {
        for (int index = 0; index < LOAD_COUNT; index++) {
            cluster.runLoads(1, ROW_COUNT, nodeIndexes);
            cluster.simulation.runFor(Duration.ofMillis(20));
        }
        cluster.simulation.runFor(Duration.ofSeconds(2));
    }

    private TabletSnapshot openSnapshot(int nodeIndex, long version) {
        return cluster.simulation.await(cluster.openSnapshot(nodeIndex, TABLET, version));
    }

    private void assertPacksAreMerged() {
        cluster.simulation.runFor(Duration.ofSeconds(3));
        for (int nodeIndex : ALL_NODES) {
            assertThat(cluster.getStatistics(nodeIndex).deferredSegmentCount()).isZero();
            assertThat(listFiles(nodeIndex, ".pack")).isEmpty();
        }
        cluster.assertReadsAreExact(ALL_NODES);
    }

    private long countCompactedRows() {
        return IntStream.of(ALL_NODES)
                .mapToLong(index -> cluster.getStatistics(index).totals().compactedRowCount())
                .sum();
    }

    private List<String> listFiles(int nodeIndex, String extension) {
        return cluster.getNode(nodeIndex).getDisk().listFiles().stream()
                .filter(path -> path.endsWith(extension))
                .toList();
    }
}
