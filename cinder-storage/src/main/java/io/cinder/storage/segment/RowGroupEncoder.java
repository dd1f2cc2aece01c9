package io.cinder.storage.segment;

import io.cinder.core.schema.TableSchema;
import java.util.List;
import java.util.function.IntConsumer;

/// Encodes the chunks of row groups, which a [SegmentWriter] then appends. Holds scratch memory; not thread-safe.
final class RowGroupEncoder {
    private final ByteWriter chunks = new ByteWriter();
    private final ChunkWriter chunkWriter = new ChunkWriter(chunks);
    private final HashIndexWriter hashIndex = new HashIndexWriter();
    private final SparseColumn sparseColumn = new SparseColumn();
    private final Prefetcher prefetcher = new Prefetcher();

    /// Encodes the row groups of one or more segments, and keeps them for [SegmentWriter#writeRowGroup] until the next
    /// call.
    ///
    /// Each row group gathers from all over a column, so one column is finished while it is in the CPU cache.
    ///
    /// @param columnLoader receives the index of each column before its vector is read; the sort and hash columns
    ///     are loaded already
    void encodeRowGroups(TableSchema schema, SortedBatch sorted, List<RowGroup> rowGroups, IntConsumer columnLoader) {
        chunks.setPosition(0);
        sparseColumn.discardPositions();
        for (int columnIndex = 0; columnIndex < sorted.batch().getVectors().size(); columnIndex++) {
            columnLoader.accept(columnIndex);
            boolean isSparse = sparseColumn.markValues(sorted, columnIndex, rowGroups);
            if (!isSparse) {
                prefetcher.prefetchColumn(sorted, columnIndex);
            }
            for (RowGroup rowGroup : rowGroups) {
                int offset = chunks.getPosition();
                rowGroup.stringSizes()[columnIndex] = chunkWriter.writeChunk(
                        sorted, columnIndex, rowGroup.from(), rowGroup.to(), isSparse ? sparseColumn : null);
                rowGroup.chunkOffsets()[columnIndex] = offset;
                rowGroup.chunkLengths()[columnIndex] = chunks.getPosition() - offset;
            }
        }
        // Last, so that the hashes are still in the CPU cache when the row groups gather them.
        if (SegmentWriter.needsHashIndex(schema)) {
            hashIndex.hashRows(schema, sorted);
        }
    }

    /// Returns the array to which the `chunkOffsets` of the last row groups refer.
    byte[] getChunkBytes() {
        return chunks.getBytes();
    }

    long[] createHashFilter(TableSchema schema, SortedBatch sorted, RowGroup rowGroup) {
        return hashIndex.createFilter(schema.bucketCount(), sorted, rowGroup);
    }
}
