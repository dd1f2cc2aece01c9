package io.cinder.query.scan;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// The chunks of recently scanned tablets. A hit saves the read, the checksum and the decoding of a dictionary.
/// Thread-safe.
///
/// Each scan of a tablet drops the segments that compaction has replaced. Otherwise, whole tablets are evicted.
final class ChunkCache {
    private static final int ENTRY_OVERHEAD_BYTES = 512;
    private static final int BLOCK_OVERHEAD_BYTES = 96;

    private final long maxSizeBytes;

    /// The least recently scanned tablet is first.
    private final LinkedHashMap<TabletId, IdentityHashMap<Segment, CachedSegment>> tablets = new LinkedHashMap<>();

    private final Set<TabletId> idleTabletIds = new HashSet<>();
    private long sizeBytes;

    ChunkCache(long maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
    }

    synchronized long getSizeBytes() {
        return sizeBytes;
    }

    /// Returns an entry for each of `selections`, which are all current segments of the tablet.
    synchronized List<CachedSegment> openTablet(TabletId tabletId, List<SegmentSelection> selections) {
        IdentityHashMap<Segment, CachedSegment> previous = tablets.remove(tabletId);
        var current = new IdentityHashMap<Segment, CachedSegment>(selections.size());
        List<CachedSegment> entries = new ArrayList<>(selections.size());
        for (SegmentSelection selection : selections) {
            CachedSegment retained = previous == null ? null : previous.remove(selection.segment());
            entries.add(retained == null ? new CachedSegment(selection.segment()) : retained);
            current.put(selection.segment(), entries.getLast());
        }
        releaseSegments(previous);
        tablets.put(tabletId, current);
        idleTabletIds.remove(tabletId);
        return entries;
    }

    /// Evicts the tablets that were not scanned since the previous call.
    synchronized void evictIdleTablets() {
        idleTabletIds.forEach(tabletId -> releaseSegments(tablets.remove(tabletId)));
        idleTabletIds.clear();
        idleTabletIds.addAll(tablets.keySet());
    }

    private void releaseSegments(@Nullable IdentityHashMap<Segment, CachedSegment> segments) {
        if (segments != null) {
            for (CachedSegment entry : segments.values()) {
                sizeBytes -= entry.sizeBytes;
                entry.isReleased = true;
                entry.chunks.clear();
            }
        }
    }

    /// A tablet does not evict itself, so one that exceeds the cache keeps its first chunks.
    private synchronized void addChunk(CachedSegment entry, ChunkKey key, ColumnChunk chunk, long chunkBytes) {
        if (entry.isReleased || entry.chunks.containsKey(key)) {
            return;
        }
        while (sizeBytes + chunkBytes > maxSizeBytes) {
            if (tablets.firstEntry().getValue().containsKey(entry.segment)) {
                return;
            }
            releaseSegments(tablets.pollFirstEntry().getValue());
        }
        entry.chunks.put(key, chunk);
        entry.sizeBytes += chunkBytes;
        sizeBytes += chunkBytes;
    }

    private static long estimateSizeBytes(ColumnChunk chunk, Column column) {
        long chunkBytes =
                ENTRY_OVERHEAD_BYTES + (long) BLOCK_OVERHEAD_BYTES * chunk.getBlockCount() + chunk.getSizeBytes();
        if (column.type().getPhysicalType() == PhysicalType.STRING) {
            StringDictionary dictionary = chunk.getDictionary();
            chunkBytes += dictionary.getBytes().length + (long) Integer.BYTES * dictionary.getOffsets().length;
        }
        return chunkBytes;
    }

    private record ChunkKey(int rowGroupIndex, int columnId) {}

    /// The chunks of one segment. A hit takes no lock; the cache's lock guards all changes.
    final class CachedSegment {
        private final Segment segment;
        private final Map<ChunkKey, ColumnChunk> chunks = new ConcurrentHashMap<>(2);
        private long sizeBytes;
        private boolean isReleased;
        private volatile @Nullable VersionFilter lastFilter;

        private CachedSegment(Segment segment) {
            this.segment = segment;
        }

        VersionFilter getVersionFilter(VersionSet visibleVersions) {
            VersionFilter filter = lastFilter;
            if (filter == null || !filter.getVisibleVersions().equals(visibleVersions)) {
                filter = new VersionFilter(segment, visibleVersions);
                lastFilter = filter;
            }
            return filter;
        }

        ColumnChunk readChunk(int rowGroupIndex, Column column) {
            var key = new ChunkKey(rowGroupIndex, column.id());
            ColumnChunk chunk = chunks.get(key);
            if (chunk == null) {
                chunk = segment.readChunk(rowGroupIndex, column);
                addChunk(this, key, chunk, estimateSizeBytes(chunk, column));
            }
            return chunk;
        }
    }
}
