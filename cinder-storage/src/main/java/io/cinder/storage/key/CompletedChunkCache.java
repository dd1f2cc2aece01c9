package io.cinder.storage.key;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.schema.Column;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.RowGroupSlices;
import io.cinder.storage.segment.VersionSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
/// The completed chunks of one incomplete segment, until a merge has stored them. Thread-safe.

final class CompletedChunkCache implements AutoCloseable {
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    private final MemoryPool pool;
    private final MemoryReservation memory;
    private final Map<Key, ColumnChunk> chunks = new ConcurrentHashMap<>();

    /// @param versions the effective ones of the segment
    /// @param revertedVersions those of the tablet, up to the last of `versions`
    record Key(VersionSet versions, VersionSet revertedVersions, RowGroupSlices.Slice slice, Column column) {}

    CompletedChunkCache(MemoryPool pool) {
        this.pool = pool;
        memory = pool.openReservation("completed columns");
    }

    MemoryPool getPool() {
        return pool;
    }

    /// Half of the pool stays free for the chunks that are being completed.
    long getFreeBytes() {
        return pool.getLimitBytes() / 2 - pool.getUsedBytes();
    }

    @Nullable
    ColumnChunk findChunk(Key key) {
        return chunks.get(key);
    }

    void addChunk(Key key, ColumnChunk chunk, long sizeBytes) {
        if (ENTRY_OVERHEAD_BYTES + sizeBytes <= getFreeBytes() && chunks.putIfAbsent(key, chunk) == null) {
            memory.forceAddBytes(ENTRY_OVERHEAD_BYTES + sizeBytes);
        }
    }

    @Override
    public void close() {
        memory.close();
    }
}
