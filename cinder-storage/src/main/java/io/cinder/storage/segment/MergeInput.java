package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Feeds one segment to a merge, a block at a time. It holds one encoded row group. Not thread-safe.
final class MergeInput {
    private final TableSchema schema;
    private final List<Column> columns;
    private final SegmentSelection selection;
    private final @Nullable CodeMapping[] codeMappings;
    private List<ColumnChunk> chunks = List.of();
    private int rowGroupIndex;
    private int blockIndex;
    private int mappedGeneration;
    private @Nullable SortKey lastKey;

    /// `columns` are those of `schema`, then the version column.
    MergeInput(TableSchema schema, List<Column> columns, SegmentSelection selection) {
        this.schema = schema;
        this.columns = columns;
        this.selection = selection;
        this.codeMappings = new CodeMapping[columns.size()];
    }

    boolean hasMoreBlocks() {
        return rowGroupIndex < selection.segment().getRowGroupCount();
    }

    /// Returns a lower bound for the rows that remain after a call to [#appendNextBlock].
    SortKey getLastKey() {
        return requireNonNull(lastKey);
    }

    /// Appends the selected rows of the next block to `buffer`.
    void appendNextBlock(MergeBuffer buffer) {
        if (blockIndex == 0) {
            chunks = selection.segment().readRowGroup(rowGroupIndex, columns);
        }
        if (blockIndex == 0 || mappedGeneration != buffer.getGeneration()) {
            Arrays.fill(codeMappings, null);
            mappedGeneration = buffer.getGeneration();
        }
        ColumnBatch decoded = selection.coversAllRows() ? appendAllRows(buffer) : appendSelectedRows(buffer);
        if (++blockIndex == chunks.getFirst().getBlockCount()) {
            rowGroupIndex++;
            blockIndex = 0;
        }
        if (hasMoreBlocks()) {
            lastKey = new SortKey(schema, decoded, decoded.getRowCount() - 1);
        }
    }

    /// Returns a batch that ends with the block's last row.
    private ColumnBatch appendAllRows(MergeBuffer buffer) {
        ColumnBatch rows = buffer.getRows();
        int from = rows.getRowCount();
        int to = from + chunks.getFirst().getRowCount(blockIndex);
        rows.ensureCapacity(to);
        for (int columnIndex = 0; columnIndex < chunks.size(); columnIndex++) {
            if (rows.getVector(columnIndex) instanceof StringVector strings) {
                appendStrings(columnIndex, strings, from, to, buffer.getScratch());
            } else {
                chunks.get(columnIndex)
                        .decodeBlock(blockIndex, rows.getVector(columnIndex), from, 0, buffer.getScratch());
            }
        }
        rows.setRowCount(to);
        return rows;
    }

    private void appendStrings(int columnIndex, StringVector target, int from, int to, long[] scratch) {
        ColumnChunk chunk = chunks.get(columnIndex);
        if (chunk.getBlockCount() == 1) {
            // The block uses every entry, so the dictionary is appended whole, without a lookup per row.
            int codeOffset = target.getDictionary().getEntryCount();
            chunk.appendDictionary(target.getDictionary(), scratch);
            chunk.decodeBlock(0, target, from, codeOffset, scratch);
            return;
        }
        CodeMapping mapping = codeMappings[columnIndex];
        if (mapping == null) {
            mapping = new CodeMapping(chunk.getDictionary());
            codeMappings[columnIndex] = mapping;
        }
        chunk.decodeBlock(blockIndex, target, from, 0, scratch);
        mapping.translateCodes(target, from, to);
    }

    /// Returns a batch that ends with the block's last row, selected or not.
    private ColumnBatch appendSelectedRows(MergeBuffer buffer) {
        ColumnBatch block = buffer.getSpareBatch();
        block.setRowCount(chunks.getFirst().getRowCount(blockIndex));
        for (int columnIndex = 0; columnIndex < chunks.size(); columnIndex++) {
            chunks.get(columnIndex)
                    .decodeRows(
                            blockIndex * Segment.BLOCK_ROW_COUNT,
                            blockIndex * Segment.BLOCK_ROW_COUNT + block.getRowCount(),
                            block.getVector(columnIndex));
        }
        long[] versions = ((LongVector) block.getVectors().getLast()).getValues();
        int[] selected = IntStream.range(0, block.getRowCount())
                .filter(row -> selection.versions().contains(versions[row]))
                .toArray();
        MergeBuffer.copyRows(block, selected, 0, selected.length, buffer.getRows());
        return block;
    }
}
