package io.cinder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TabletId;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.health.StorageStatistics;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.KeyRange;
import io.cinder.testkit.SimulatedDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A day of large loads, each with few bytes. A node's state must follow its packs, and not its loads.
///
/// `-Dcinder.storage.tabletCount=176` gives the 2.2 million segments of a node on the busiest day, and prints costs.
class LiveDayTest {
    private static final int TABLET_COUNT = Integer.getInteger("cinder.storage.tabletCount", 2);
    private static final int LOAD_COUNT = 4096;
    private static final int SEGMENTS_PER_LOAD = 3;
    private static final long TOTAL_SEGMENT_COUNT = (long) TABLET_COUNT * LOAD_COUNT * SEGMENTS_PER_LOAD;

    /// About 250 segments of one row, as a real pack has of 0.5 MB.
    private static final int PACK_BYTES = 12 << 10;

    private final StorageCluster cluster = new StorageCluster(1, createConfig(), TABLET_COUNT);

    @Test
    void restartsRebuildsAndReadsWithOneEntryPerPack() throws IOException {
        SimulatedDisk.Snapshot emptyDisk = cluster.getNode(1).getDisk().takeSnapshot();
        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        for (int index = 0; index < LOAD_COUNT; index++) {
            StorageCluster.Load load = cluster.beginLoad(cluster.getTabletIds(), SEGMENTS_PER_LOAD, 1);
            cluster.prepareLoad(load, 0);
            cluster.commitLoad(load);
            cluster.simulation.runFor(Duration.ofMillis(20));
        }
        cluster.simulation.runFor(Duration.ofSeconds(40));
        assertHasOnlyPacks(0);
        long checkpointBytes = cluster.getNode(0).getEnvironment().disk().getFileSizeBytes("checkpoint");
        assertThat(checkpointBytes).isLessThan(TOTAL_SEGMENT_COUNT);

        cluster.getNode(0).failPower();
        measureStep("restart", () -> cluster.restartNode(0));
        measureStep(
                "first lookup", () -> assertThat(countSegmentsInNarrowRange()).isZero());
        measureStep(
                "second lookup", () -> assertThat(countSegmentsInNarrowRange()).isZero());
        measureStep("rebuild", () -> {
            cluster.getNode(1).getDisk().restoreSnapshot(emptyDisk);
            cluster.restartNode(1);
            cluster.simulation.runFor(Duration.ofSeconds(1));
            cluster.simulation.runUntil(() -> cluster.getStatistics(1).gapReplicaCount() == 0, Duration.ofHours(1));
        });
        assertHasOnlyPacks(1);

        for (TabletId tabletId : cluster.getTabletIds()) {
            int version = cluster.simulation.getRandom().nextInt(1, LOAD_COUNT);
            cluster.assertSnapshotIsExact(
                    cluster.simulation.await(cluster.openSnapshot(1, tabletId, version)), tabletId, version);
        }
        printFigure("checkpointBytes=" + checkpointBytes + ", " + cluster.getStatistics(0));
    }

    private void assertHasOnlyPacks(int nodeIndex) {
        StorageStatistics statistics = cluster.getStatistics(nodeIndex);
        assertThat(statistics.deferredSegmentCount()).isEqualTo(TOTAL_SEGMENT_COUNT);
        assertThat(statistics.segmentCount()).isLessThan(TOTAL_SEGMENT_COUNT / 150);
        assertThat(statistics.fileCount()).isLessThan((int) TOTAL_SEGMENT_COUNT / 150);
    }

    /// The values are random below 2^40, so the range is within the bounds of most packs and of no member.
    private int countSegmentsInNarrowRange() {
        int segmentCount = 0;
        for (TabletId tabletId : cluster.getTabletIds()) {
            try (TabletSnapshot snapshot = cluster.simulation.await(cluster.openSnapshot(0, tabletId, LOAD_COUNT))) {
                segmentCount += snapshot.openSegments(List.of(KeyRange.ofLongs(0, 1L << 39, 1L << 39)), _ -> {})
                        .size();
            }
        }
        return segmentCount;
    }

    private static void measureStep(String name, Runnable step) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        step.run();
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        printFigure("%s: cpuMillis=%.1f".formatted(name, cpuNanos / 1e6));
    }

    private static void printFigure(String text) {
        if (TABLET_COUNT > 2) {
            System.out.println(text);
        }
    }

    private static StorageConfig createConfig() {
        StorageConfig base = StorageConfig.DEFAULT;
        return new StorageConfig(
                new FileConfig(16 << 10, 32 << 10, 32 << 20, 4 << 10, 1, PACK_BYTES, 256, Duration.ofSeconds(1)),
                base.compaction(),
                base.repair(),
                Duration.ofMillis(40),
                Duration.ofSeconds(20),
                base.pendingCheckInterval(),
                base.scrubInterval());
    }
}
