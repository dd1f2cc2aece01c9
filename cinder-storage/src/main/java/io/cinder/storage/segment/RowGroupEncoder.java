package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.TableSchema;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// Encodes the chunks of row groups, which a [SegmentWriter] then appends. Holds scratch memory; not thread-safe.
final class RowGroupEncoder {
    private final ByteWriter chunks = new ByteWriter();
    private final ChunkWriter chunkWriter = new ChunkWriter(chunks);
    private final HashIndexWriter hashIndex = new HashIndexWriter();
    private final BatchColumnCursor batchCursor = new BatchColumnCursor();
    private final PackedColumnCursor packedCursor = new PackedColumnCursor();

    /// Encodes the row groups of one or more segments, and keeps them for [SegmentWriter#writeRowGroup] until the next
    /// call.
    ///
    /// Each row group gathers from all over a column, so one column is finished while it is in the CPU cache.
    ///
    /// @param columnLoader receives the index of each column. It returns a cursor, or null once the column's vector
    ///     has its values. The sort and hash columns are loaded already.
    void encodeRowGroups(
            TableSchema schema,
            SortedBatch sorted,
            List<RowGroup> rowGroups,
            IntFunction<@Nullable ColumnCursor> columnLoader) {
        batchCursor.startRows();
        encodeColumns(sorted, rowGroups, columnIndex -> {
            ColumnCursor cursor = columnLoader.apply(columnIndex);
            return cursor != null ? cursor : batchCursor.selectColumn(sorted, columnIndex, rowGroups);
        });
        // Last, so that the hashes are still in the CPU cache when the row groups gather them.
        appendHashes(schema, sorted.batch(), 0);
    }

    /// Like the method for a batch. Each batch of the rows has been passed to [#appendHashes].
    void encodeRowGroups(SortedPackedRows sorted, List<RowGroup> rowGroups) {
        encodeColumns(sorted, rowGroups, columnIndex -> packedCursor.selectColumn(sorted, columnIndex));
    }

    /// Prepares [#createHashFilter] for the rows from `firstRow` on.
    void appendHashes(TableSchema schema, ColumnBatch batch, int firstRow) {
        if (SegmentWriter.needsHashIndex(schema)) {
            hashIndex.hashRows(schema, batch, firstRow);
        }
    }

    private void encodeColumns(SortedRows sorted, List<RowGroup> rowGroups, IntFunction<ColumnCursor> openColumn) {
        chunks.setPosition(0);
        for (int columnIndex = 0; columnIndex < sorted.getColumnCount(); columnIndex++) {
            ColumnCursor cursor = openColumn.apply(columnIndex);
            for (RowGroup rowGroup : rowGroups) {
                int offset = chunks.getPosition();
                rowGroup.stringSizes()[columnIndex] =
                        chunkWriter.writeChunk(sorted, columnIndex, cursor, rowGroup.from(), rowGroup.to());
                rowGroup.chunkOffsets()[columnIndex] = offset;
                rowGroup.chunkLengths()[columnIndex] = chunks.getPosition() - offset;
            }
        }
    }

    /// Returns the array to which the `chunkOffsets` of the last row groups refer.
    byte[] getChunkBytes() {
        return chunks.getBytes();
    }

    long[] createHashFilter(TableSchema schema, SortedRows sorted, RowGroup rowGroup) {
        return hashIndex.createFilter(schema.bucketCount(), sorted, rowGroup);
    }
}
