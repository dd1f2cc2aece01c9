package io.cinder.query.scan;

import static java.util.Objects.requireNonNull;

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
    private final Segment segment;

    /// By row group. Entries are immutable, so a reader without the lock at worst misses one.
    private final @Nullable Entry[] entries;

    private long sizeBytes;
    private boolean isReleased;
    private volatile @Nullable VersionFilter lastFilter;

    /// An element of a linked list.
    ///
    /// @param value a [ColumnChunk], or if `isIndex`, a [RunIndex] or null for a chunk that has none
    private record Entry(
            int columnId,
            boolean isIndex,
            @Nullable Object value,
            long sizeBytes,
            @Nullable Entry next) {}

    CachedSegment(ChunkCache cache, Segment segment) {
        this.cache = cache;
        this.segment = segment;
        entries = new Entry[segment.getRowGroupCount()];
    }

    Segment getSegment() {
        return segment;
    }

    int getRowGroupCount() {
        return entries.length;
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
    ColumnChunk readChunk(int rowGroupIndex, Column column, LongConsumer addBytes) {
        Entry entry = findEntry(rowGroupIndex, column, false);
        if (entry != null) {
            addBytes.accept(entry.sizeBytes());
            return (ColumnChunk) requireNonNull(entry.value());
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
        addEntry(rowGroupIndex, column, false, chunk, chunkBytes);
        return chunk;
    }

    /// Returns null if the chunk does not qualify for an index.
    @Nullable
    RunIndex findRunIndex(int rowGroupIndex, Column column, MemoryAccount chunkMemory) {
        Entry entry = findEntry(rowGroupIndex, column, true);
        if (entry != null) {
            return (RunIndex) entry.value();
        }
        RunIndex index =
                RunIndex.tryBuild(readChunk(rowGroupIndex, column, chunkMemory::ensureSizeBytes), column.type());
        addEntry(rowGroupIndex, column, true, index, ENTRY_OVERHEAD_BYTES + (index == null ? 0 : index.getSizeBytes()));
        return index;
    }

    /// Drops all entries, and returns their size. The caller holds the cache's lock.
    long releaseEntries() {
        isReleased = true;
        Arrays.fill(entries, null);
        return sizeBytes;
    }

    private long getEncodedBytes(int rowGroupIndex, Column column) {
        long blockCount = Math.ceilDiv(segment.getRowCount(rowGroupIndex), Segment.BLOCK_ROW_COUNT);
        return ENTRY_OVERHEAD_BYTES
                + BLOCK_OVERHEAD_BYTES * blockCount
                + segment.getChunkSizeBytes(rowGroupIndex, column);
    }

    private @Nullable Entry findEntry(int rowGroupIndex, Column column, boolean isIndex) {
        Entry entry = entries[rowGroupIndex];
        while (entry != null && (entry.columnId() != column.id() || entry.isIndex() != isIndex)) {
            entry = entry.next();
        }
        return entry;
    }

    private void addEntry(int rowGroupIndex, Column column, boolean isIndex, @Nullable Object value, long entryBytes) {
        synchronized (cache) {
            if (!isReleased
                    && findEntry(rowGroupIndex, column, isIndex) == null
                    && cache.tryAddBytes(this, entryBytes)) {
                entries[rowGroupIndex] = new Entry(column.id(), isIndex, value, entryBytes, entries[rowGroupIndex]);
                sizeBytes += entryBytes;
            }
        }
    }
}
