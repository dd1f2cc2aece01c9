package io.cinder.storage;

import static io.cinder.storage.StorageCluster.ALL_NODES;
import static io.cinder.storage.StorageCluster.TABLET;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.replica.ClaimMerge;
import io.cinder.storage.compaction.CompactionConfig;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Stalled `BULK` workers stand for a node without idle processors.
class PacedMergeTest {
    /// A load of this many rows has 1 KB, and goes to a pack.
    private static final int ROW_COUNT = 200;

    /// Its memory holds two merges.
    private StorageCluster cluster = new StorageCluster(1, createConfig(40 << 20), 1);

    @Test
    void mergesSmallLoadsWhilePassGetsNoCpuTime() {
        cluster.runLoads(100, ROW_COUNT, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        stallBulkWorkers();
        IntStream.of(ALL_NODES).forEach(index -> cluster.getService(index).startDeferredMerges());
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(countCompactedRows(ALL_NODES)).isZero();

        cluster.runLoads(100, 1, ALL_NODES);

        assertThat(countCompactedRows(ALL_NODES)).isPositive();
        assertThat(cluster.getStatistics(0).deferredSegmentCount()).isEqualTo(100);
        IntStream.of(ALL_NODES).forEach(index -> cluster.getNode(index).resumeWorkers());
        cluster.waitUntilSettled();
        assertThat(cluster.getStatistics(0).deferredSegmentCount()).isZero();
        cluster.assertReadsAreExact(ALL_NODES);
    }

    /// A pass starts at about 22,000 segments, and is overdue at 33,000.
    @Test
    void runsOverduePassWithoutPacing() {
        stallBulkWorkers();

        loadSegments(30_000);
        assertThat(countCompactedRows(ALL_NODES)).isZero();

        loadSegments(8_000);
        assertThat(cluster.getStatistics(0).deferredSegmentCount()).isLessThan(35_000);
    }

    @Test
    void leavesMergeToPeerOnlyWhileItRenewsItsClaim() {
        cluster.runLoads(6, 20, ALL_NODES);
        // Its timeout is 1.08 s.
        var claim = new ClaimMerge(new NodeId(0), TABLET, new long[] {1, 7}, 1_500_000);
        cluster.getNode(0).stallWorkers(EnumSet.of(WorkClass.BACKGROUND, WorkClass.BULK));

        for (int index = 0; index < 20; index++) {
            sendClaim(claim);
            cluster.simulation.runFor(Duration.ofMillis(300));
        }
        assertThat(countCompactedRows(1, 2)).isZero();

        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(countCompactedRows(1, 2)).isPositive();
    }

    /// This memory allows the footers of 36 segments, so loads wait from 72.
    @Test
    void stopsWaitingForPassOfPeerOnceLoadsWait() {
        cluster = new StorageCluster(1, createConfig(64 << 10), 1);
        var claim = new ClaimMerge(new NodeId(0), TABLET, new long[] {1, 2}, 100_000_000);
        cluster.runLoads(1, ROW_COUNT, ALL_NODES);
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.getNode(0).stallWorkers(EnumSet.of(WorkClass.BACKGROUND));
        sendClaim(claim);

        cluster.runLoads(60, ROW_COUNT, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(countCompactedRows(1, 2)).isZero();

        cluster.runLoads(20, ROW_COUNT, ALL_NODES);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(countCompactedRows(1, 2)).isPositive();
    }

    private void sendClaim(ClaimMerge claim) {
        IntStream.of(1, 2)
                .forEach(index ->
                        cluster.getNode(0).getRpc().send(cluster.getNode(index).getAddress(), claim));
    }

    /// A merge of 4 KB is large.
    private static StorageConfig createConfig(long memoryBytes) {
        StorageConfig base = StorageCluster.PACK_CONFIG;
        return new StorageConfig(
                base.files(),
                new CompactionConfig(
                        8,
                        4,
                        40,
                        Duration.ofMillis(500),
                        2 << 10,
                        4 << 10,
                        1000,
                        128,
                        256 << 10,
                        memoryBytes,
                        Duration.ofDays(1)),
                base.repair(),
                base.heartbeatInterval(),
                base.checkpointInterval(),
                base.pendingCheckInterval(),
                base.scrubInterval());
    }

    private void stallBulkWorkers() {
        IntStream.of(ALL_NODES).forEach(index -> cluster.getNode(index).stallWorkers(EnumSet.of(WorkClass.BULK)));
    }

    private void loadSegments(int segmentCount) {
        for (int index = 0; index < segmentCount / 100; index++) {
            StorageCluster.Load load = cluster.beginLoad(List.of(TABLET), 100, 1);
            cluster.prepareLoad(load, ALL_NODES);
            cluster.commitLoad(load);
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    private long countCompactedRows(int... nodeIndexes) {
        return IntStream.of(nodeIndexes)
                .mapToLong(index -> cluster.getStatistics(index).totals().compactedRowCount())
                .sum();
    }
}
