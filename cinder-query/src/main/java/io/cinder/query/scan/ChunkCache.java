package io.cinder.query.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.Segment;

/// Recently read chunks. A hit saves the read, the checksum and the decoding of a dictionary. Thread-safe.
final class ChunkCache {
    private static final int ENTRY_OVERHEAD_BYTES = 512;
    private static final int BLOCK_OVERHEAD_BYTES = 96;

    /// Segments are compared by identity.
    private record Key(Segment segment, int rowGroupIndex, int columnId) {}

    private final Cache<Key, Entry> entries;

    private record Entry(ColumnChunk chunk, int sizeBytes) {}

    ChunkCache(long maxSizeBytes) {
        // With one lock stripe, eviction does not depend on identity hashes, so a simulation replays. Hits do not lock.
        entries = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxSizeBytes)
                .<Key, Entry>weigher((_, entry) -> entry.sizeBytes())
                .build();
    }

    ColumnChunk readChunk(Segment segment, int rowGroupIndex, Column column) {
        var key = new Key(segment, rowGroupIndex, column.id());
        Entry entry = entries.getIfPresent(key);
        if (entry != null) {
            return entry.chunk();
        }
        ColumnChunk chunk = segment.readChunk(rowGroupIndex, column);
        int sizeBytes = ENTRY_OVERHEAD_BYTES + BLOCK_OVERHEAD_BYTES * chunk.getBlockCount() + chunk.getSizeBytes();
        if (column.type().getPhysicalType() == PhysicalType.STRING) {
            StringDictionary dictionary = chunk.getDictionary();
            sizeBytes += dictionary.getBytes().length + Integer.BYTES * dictionary.getOffsets().length;
        }
        entries.put(key, new Entry(chunk, sizeBytes));
        return chunk;
    }
}
