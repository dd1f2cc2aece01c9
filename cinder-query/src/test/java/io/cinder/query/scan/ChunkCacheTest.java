package io.cinder.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.runtime.Workers;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.plan.PlanNode;
import io.cinder.sql.statement.DdlParser;
import io.cinder.sql.statement.DdlStatement;
import io.cinder.sql.statement.TokenCursor;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.VersionSet;
import io.cinder.testkit.Simulation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChunkCacheTest {
    private static final TableSchema SCHEMA = ((DdlStatement.CreateTable) DdlParser.parseStatement(
                            new TokenCursor(
                                    "CREATE TABLE t (id INT, name STRING) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1"))
                    .orElseThrow())
            .schema();

    private final MemoryPool root = MemoryPool.createRoot("root", 100_000);
    private final MemoryPool cachePool = root.createChild("cache", 10_000, 100_000);

    /// Holds two of this test's chunks.
    private final ChunkCache cache = new ChunkCache(cachePool, 1000);

    private final SegmentSelection first = createSegment();
    private final SegmentSelection second = createSegment();

    @Test
    void dropsSegmentThatTabletNoLongerHas() {
        ColumnChunk chunk = scanTablet(1, first, second);
        long sizeBytes = cache.getSizeBytes();
        assertThat(scanTablet(1, first)).isSameAs(chunk);
        assertThat(cache.getSizeBytes()).isEqualTo(sizeBytes / 2);
    }

    @Test
    void scanReleasesSegmentsOfExhaustedTablet() {
        List<WeakReference<Segment>> openedSegments = new ArrayList<>();
        var snapshot = new TabletSnapshot() {
            @Override
            public List<SegmentSelection> openSegments() {
                SegmentSelection selection = createSegment();
                openedSegments.add(new WeakReference<>(selection.segment()));
                return List.of(selection);
            }

            @Override
            public List<SegmentSelection> openSegments(List<KeyRange> ranges, LongConsumer addBytes) {
                addBytes.accept(1000);
                return openSegments();
            }

            @Override
            public Optional<Workers> findWorkers() {
                return Optional.empty();
            }

            @Override
            public void reportCorruption(SegmentSelection selection) {}

            @Override
            public void close() {}
        };
        MemoryAccount memory =
                new QueryMemoryPool(MemoryPool.createRoot("queries", 100_000), 100_000).openAccount("a scan");
        var queue = new RowGroupQueue(
                List.of(new OpenTablet(new ScanRequest.TabletVersion(new TabletId(1), 1, false), snapshot)),
                new Simulation(1).addProcess("node").getEnvironment().workers(),
                cache,
                new RowGroupSelector(
                        new PlanNode.TabletScan(SCHEMA.columns(), List.of(), List.of(), 1), 0, RemovalList.EMPTY),
                memory);
        RowGroupQueue.Cursor cursor = queue.openCursor();
        assertThat(cursor.takeRowGroup() != null).isTrue();
        assertThat(memory.getUsedBytes()).isEqualTo(1000);
        assertThat(cursor.takeRowGroup()).isNull();
        assertThat(memory.getUsedBytes()).isZero();
        cache.evictIdleTablets();
        cache.evictIdleTablets();

        System.gc();
        assertThat(openedSegments.getFirst().get()).isNull();
        assertThat(cursor.takeRowGroup()).isNull();
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void evictsLeastRecentlyScannedTabletWhenFull() {
        ColumnChunk retained = scanTablet(1, first);
        ColumnChunk evicted = scanTablet(2, second);
        scanTablet(1, first);
        scanTablet(3, createSegment());
        assertThat(scanTablet(1, first)).isSameAs(retained);
        assertThat(scanTablet(2, second, createSegment(), createSegment())).isNotSameAs(evicted);
        assertThat(cache.getSizeBytes()).isBetween(1L, 1000L);
    }

    @Test
    void stopsReplacingChunksForOneIntervalWhenRepeatedScansExceedCache() {
        SegmentSelection third = createSegment();
        Supplier<List<ColumnChunk>> scanAllTablets =
                () -> List.of(scanTablet(1, first), scanTablet(2, second), scanTablet(3, third));
        var _ = scanAllTablets.get();
        var _ = scanAllTablets.get();
        List<ColumnChunk> chunks = scanAllTablets.get();

        assertThat(scanAllTablets.get()).filteredOn(chunks::contains).hasSize(2);

        cache.evictIdleTablets();
        var _ = scanAllTablets.get();
        assertThat(scanAllTablets.get()).doesNotContainAnyElementsOf(chunks);
    }

    @Test
    void keepsSelectiveChunkWhenFullScansExceedCache() {
        SegmentSelection third = createSegment();
        scanTablet(1, first, second, third);
        CachedSegment segment =
                cache.openTablet(new TabletId(1), List.of(first, second, third)).getLast();
        Supplier<ColumnChunk> readKeyRange =
                () -> segment.readChunk(0, SCHEMA.columns().getFirst(), true, _ -> {});
        ColumnChunk chunk = readKeyRange.get();

        scanTablet(1, first, second, third);
        scanTablet(2, createSegment(), createSegment(), createSegment());

        assertThat(readKeyRange.get()).isSameAs(chunk);
        assertThat(cache.getSizeBytes()).isBetween(1L, 1000L);
    }

    @Test
    void keepsBlockOfChunkThatExceedsCache() {
        CachedSegment segment = new ChunkCache(cachePool, 20_000)
                .openTablet(new TabletId(1), List.of(createSegment(50_000)))
                .getFirst();
        Column column = SCHEMA.columns().getLast();
        Supplier<ColumnChunk> readChunk = () -> segment.readChunk(0, column, false, _ -> {});

        ColumnVector block = segment.readBlock(0, column, 2, readChunk, _ -> {});

        assertThat(block.getObject(0)).isNull();
        assertThat(block.getObject(1)).isEqualTo("name-2049");
        assertThat(readChunk.get()).isNotSameAs(readChunk.get());
        assertThat(segment.readBlock(0, column, 2, readChunk, _ -> {})).isSameAs(block);
    }

    @Test
    void returnsBorrowedMemoryWhenAnotherPoolNeedsIt() {
        var largeCache = new ChunkCache(cachePool, cachePool.getLimitBytes());
        for (int tabletId = 1; tabletId <= 10; tabletId++) {
            CachedSegment segment = largeCache
                    .openTablet(new TabletId(tabletId), List.of(createSegment(1_000)))
                    .getFirst();
            Column column = SCHEMA.columns().getFirst();
            segment.readBlock(0, column, 0, () -> segment.readChunk(0, column, false, _ -> {}), _ -> {});
        }
        assertThat(cachePool.getUsedBytes()).isGreaterThan(80_000);

        root.createChild("loads", 0, 100_000).openReservation("a load").addBytes(70_000);

        assertThat(cachePool.getUsedBytes()).isBetween(15_000L, 30_000L).isGreaterThan(largeCache.getSizeBytes());
    }

    @Test
    void forgetsOldestTabletsWhenTheirSegmentsExceedTheGuarantee() {
        CachedSegment oldest = cache.openTablet(new TabletId(1), List.of(first)).getFirst();
        for (int tabletId = 2; tabletId < 1_000; tabletId++) {
            cache.openTablet(new TabletId(tabletId), List.of(first));
        }

        assertThat(cachePool.getUsedBytes()).isBetween(1L, cachePool.getGuaranteedBytes());
        assertThat(cache.openTablet(new TabletId(1), List.of(first))).doesNotContain(oldest);
    }

    @Test
    void evictsTabletAfterOneIdleInterval() {
        scanTablet(1, first);
        cache.evictIdleTablets();
        assertThat(cache.getSizeBytes()).isPositive();
        cache.evictIdleTablets();
        assertThat(cache.getSizeBytes()).isZero();
    }

    @Test
    void filtersVersionsOfSegmentWithGap() throws IOException {
        List<SegmentSelection> inputs = Stream.of(1, 200)
                .map(version -> new SegmentSelection(
                        first.segment().bindVersion(version, new TransactionId(version)), VersionSet.ALL))
                .toList();
        var bytes = new ByteArrayOutputStream();
        new SegmentMerger().mergeSegments(SCHEMA, inputs, Channels.newChannel(bytes)::write);
        var merged = new SegmentSelection(
                Segment.open(SegmentSource.of(ByteBuffer.wrap(bytes.toByteArray()))), VersionSet.ALL);
        CachedSegment segment =
                cache.openTablet(new TabletId(1), List.of(merged)).getFirst();
        assertThat(segment.getVersionFilter(VersionSet.ofRange(1, 1).union(VersionSet.ofRange(200, 200)))
                        .acceptsAllRows())
                .isTrue();
        VersionFilter filter = segment.getVersionFilter(VersionSet.ofRange(1, 199));
        assertThat(filter.acceptsAllRows()).isFalse();
        int[] rows = {0, 1, 2};
        assertThat(filter.selectRows(new long[] {200, 1, 200}, rows, 3)).isEqualTo(1);
        assertThat(rows).startsWith(1);
    }

    /// Reads all segments, and returns the chunk of the first.
    private ColumnChunk scanTablet(int tabletId, SegmentSelection... segments) {
        return cache.openTablet(new TabletId(tabletId), List.of(segments)).stream()
                .map(segment -> segment.readChunk(0, SCHEMA.columns().getFirst(), false, _ -> {}))
                .toList()
                .getFirst();
    }

    private static SegmentSelection createSegment() {
        return createSegment(1);
    }

    private static SegmentSelection createSegment(int rowCount) {
        ColumnBatch batch = ColumnBatch.create(SCHEMA.getColumnTypes(), rowCount);
        LongStream.range(0, rowCount).forEach(id -> batch.addRow(Arrays.asList(id, id % 2 == 0 ? null : "name-" + id)));
        ByteBuffer bytes =
                new BatchEncoder().encodeBatch(SCHEMA, batch).getFirst().bytes();
        return new SegmentSelection(Segment.open(SegmentSource.of(bytes)), VersionSet.ALL);
    }
}
