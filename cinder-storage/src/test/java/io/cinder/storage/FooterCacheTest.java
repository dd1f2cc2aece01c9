package io.cinder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.file.FooterCache;
import io.cinder.storage.file.LiveList;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.VersionSet;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FooterCacheTest {
    private final MemoryBudget memory = new MemoryBudget(new MemoryPolicy(1 << 20));
    private final MemoryPool pool = memory.getPool(MemoryShare.FOOTER_CACHE);
    private final DataDirectory directory = new DataDirectory(
            0, new Simulation(1).addProcess("node").getEnvironment(), FileConfig.DEFAULT, new FooterCache(memory));
    private final List<StoredSegment> segments = new ArrayList<>();

    @BeforeEach
    void writeSegments() throws IOException {
        directory.open(1);
        ByteBuffer bytes = StorageCluster.encodeSegment(new BatchEncoder(), new long[] {7});
        SegmentFileWriter writer = directory.createWriter();
        for (int index = 0; index < 1_000; index++) {
            segments.add(writer.finishSegment(bytes.duplicate()));
        }
    }

    @Test
    void chargesFooterOnlyToTheSnapshotThatReadsIt() {
        var loaded = new StorageCluster(41, StorageCluster.SMALL_CONFIG, 1);
        loaded.runLoads(2, 100, StorageCluster.ALL_NODES);
        var chargedBytes = new AtomicLong();

        try (TabletSnapshot snapshot = loaded.simulation.await(loaded.openSnapshot(0, StorageCluster.TABLET, 2))) {
            snapshot.openSegments(List.of(), chargedBytes::addAndGet);
            long footerBytes = snapshot.openSegments(List.of(), chargedBytes::addAndGet).stream()
                    .mapToLong(selection -> selection.segment().getFooterMemoryBytes())
                    .sum();

            assertThat(chargedBytes.get()).isPositive().isEqualTo(footerBytes);
        }
    }

    @Test
    void keepsFrequentlyUsedFooterDuringScanThatExceedsTheLimit() {
        Segment hot = openSegment(0);
        Segment cold = openSegment(1);
        for (int index = 2; index < segments.size(); index++) {
            assertThat(openSegment(index).getRowCount()).isOne();
            assertThat(openSegment(0)).isSameAs(hot);
        }
        assertThat(pool.getUsedBytes()).isBetween(pool.getGuaranteedBytes(), pool.getLimitBytes());
        assertThat(openSegment(1)).isNotSameAs(cold);
    }

    @Test
    void returnsBorrowedMemoryToOtherPools() {
        IntStream.range(0, segments.size()).forEach(this::openSegment);
        for (MemoryShare share : List.of(MemoryShare.LOAD, MemoryShare.QUERY)) {
            MemoryPool other = memory.getPool(share);
            other.openReservation("test").addBytes(other.getAvailableBytes());
        }
        assertThat(pool.getUsedBytes()).isBetween(1L, pool.getGuaranteedBytes());
    }

    @Test
    void dropsFooterOfRemovedSegment() {
        var rowsets = new LiveList<Rowset>(StorageCluster.TABLET);
        rowsets.addEntry(new Rowset(VersionSet.of(1), null, segments.subList(0, 1)));
        openSegment(0);
        assertThat(pool.getUsedBytes()).isPositive();
        rowsets.removeEntries(_ -> true);
        assertThat(pool.getUsedBytes()).isZero();
    }

    private Segment openSegment(int index) {
        return segments.get(index).openCached(Segment::open, _ -> {});
    }
}
