package io.cinder.query.scan;

import io.cinder.core.id.TabletId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.VersionSet;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// The entry of one segment in the [ChunkCache]. Thread-safe: a hit takes no lock, and the cache's lock guards changes.
///
/// A selective query visits thousands of small segments and finds rows in few, so a visit must touch few objects.
final class CachedSegment {
    private static final int ENTRY_OVERHEAD_BYTES = 256;
    private static final int BLOCK_OVERHEAD_BYTES = 96;

    private final ChunkCache cache;
    private final TabletId tabletId;
    private final Segment segment;
    private final int rowGroupCount;

    private final EntryTable<ColumnChunk> bulkChunks;
    private final EntryTable<ColumnChunk> selectiveChunks;
    private final EntryTable<@Nullable RunIndex> indexes;

    private boolean isReleased;
    private volatile @Nullable VersionFilter lastFilter;

    private record Entry<T extends @Nullable Object>(
            int columnId, T value, long sizeBytes, @Nullable Entry<T> next) {}

    CachedSegment(ChunkCache cache, TabletId tabletId, Segment segment) {
        this.cache = cache;
        this.tabletId = tabletId;
        this.segment = segment;
        rowGroupCount = segment.getRowGroupCount();
        indexes = new EntryTable<>(/* isSelective= */ true);
        selectiveChunks = new EntryTable<>(/* isSelective= */ true);
        bulkChunks = new EntryTable<>(/* isSelective= */ false);
    }

    Segment getSegment() {
        return segment;
    }

    int getRowGroupCount() {
        return rowGroupCount;
    }

    VersionFilter getVersionFilter(VersionSet visibleVersions) {
        VersionFilter filter = lastFilter;
        if (filter == null || !filter.getVisibleVersions().equals(visibleVersions)) {
            filter = new VersionFilter(segment, visibleVersions);
            lastFilter = filter;
        }
        return filter;
    }

    /// Passes the memory of the chunk to `addBytes` before it is allocated. It does so for a hit too, because the
    /// caller can hold the chunk beyond its eviction.
    ColumnChunk readChunk(int rowGroupIndex, Column column, boolean isSelective, LongConsumer addBytes) {
        Entry<ColumnChunk> entry = selectiveChunks.findEntry(rowGroupIndex, column);
        if (entry == null) {
            entry = bulkChunks.findEntry(rowGroupIndex, column);
        }
        if (entry != null) {
            addBytes.accept(entry.sizeBytes());
            return entry.value();
        }
        long chunkBytes = getEncodedBytes(rowGroupIndex, column);
        addBytes.accept(chunkBytes);
        ColumnChunk chunk = segment.readChunk(rowGroupIndex, column);
        if (column.type().getPhysicalType() == PhysicalType.STRING) {
            // Decompression needs a second copy.
            long dictionaryBytes = chunk.getDictionarySizeBytes();
            addBytes.accept(2 * dictionaryBytes);
            chunk.getDictionary();
            addBytes.accept(-dictionaryBytes);
            chunkBytes += dictionaryBytes;
        }
        (isSelective ? selectiveChunks : bulkChunks).addEntry(rowGroupIndex, column, chunk, chunkBytes);
        return chunk;
    }

    /// Returns null if the chunk does not qualify for an index.
    @Nullable
    RunIndex findRunIndex(int rowGroupIndex, Column column, MemoryAccount chunkMemory) {
        Entry<@Nullable RunIndex> entry = indexes.findEntry(rowGroupIndex, column);
        if (entry != null) {
            return entry.value();
        }
        RunIndex index = RunIndex.tryBuild(
                readChunk(rowGroupIndex, column, /* isSelective= */ false, chunkMemory::ensureSizeBytes),
                column.type());
        indexes.addEntry(
                rowGroupIndex, column, index, ENTRY_OVERHEAD_BYTES + (index == null ? 0 : index.getSizeBytes()));
        return index;
    }

    /// Drops all entries, and returns their size. The caller holds the cache's lock.
    long releaseEntries() {
        isReleased = true;
        return evictEntries(/* isSelective= */ true) + evictEntries(/* isSelective= */ false);
    }

    /// Like [#releaseEntries], for one kind of entries, which may be added again.
    long evictEntries(boolean isSelective) {
        return isSelective ? indexes.clearEntries() + selectiveChunks.clearEntries() : bulkChunks.clearEntries();
    }

    private long getEncodedBytes(int rowGroupIndex, Column column) {
        long blockCount = Math.ceilDiv(segment.getRowCount(rowGroupIndex), Segment.BLOCK_ROW_COUNT);
        return ENTRY_OVERHEAD_BYTES
                + BLOCK_OVERHEAD_BYTES * blockCount
                + segment.getChunkSizeBytes(rowGroupIndex, column);
    }

    /// A linked list for each row group. Entries are immutable, so a reader without the lock at worst misses one.
    private final class EntryTable<T extends @Nullable Object> {
        @SuppressWarnings("unchecked") // The array is private.
        private final @Nullable Entry<T>[] heads = (Entry<T>[]) new Entry<?>[rowGroupCount];

        private final boolean isSelective;
        private long sizeBytes;

        EntryTable(boolean isSelective) {
            this.isSelective = isSelective;
        }

        @Nullable
        Entry<T> findEntry(int rowGroupIndex, Column column) {
            Entry<T> entry = heads[rowGroupIndex];
            while (entry != null && entry.columnId() != column.id()) {
                entry = entry.next();
            }
            return entry;
        }

        void addEntry(int rowGroupIndex, Column column, T value, long entryBytes) {
            synchronized (cache) {
                if (!isReleased
                        && findEntry(rowGroupIndex, column) == null
                        && cache.tryAddBytes(tabletId, entryBytes, isSelective)) {
                    heads[rowGroupIndex] = new Entry<>(column.id(), value, entryBytes, heads[rowGroupIndex]);
                    sizeBytes += entryBytes;
                }
            }
        }

        long clearEntries() {
            long freedBytes = sizeBytes;
            sizeBytes = 0;
            Arrays.fill(heads, null);
            return freedBytes;
        }
    }
}
