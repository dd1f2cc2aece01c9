package io.cinder.storage.segment;

import io.cinder.core.schema.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Reads one input of a merge, a block at a time. It holds one encoded row group. Not thread-safe.
final class MergeInput {
    private final List<Column> columns;
    final SegmentSelection selection;
    final int inputIndex;
    private List<ColumnChunk> chunks = List.of();
    private Map<Integer, int[]> mappedCodes = Map.of();
    private int rowGroupIndex;
    private int blockIndex;

    /// @param columns those of the output
    MergeInput(List<Column> columns, SegmentSelection selection, int inputIndex) {
        this.inputIndex = inputIndex;
        this.columns = columns;
        this.selection = selection;
    }

    boolean hasMoreBlocks() {
        return rowGroupIndex < selection.segment().getRowGroupCount();
    }

    MergeBlock readBlock() {
        if (blockIndex == 0) {
            chunks = selection.segment().readRowGroup(rowGroupIndex, columns);
            mappedCodes = new HashMap<>();
        }
        var block = new MergeBlock(this, rowGroupIndex, chunks, mappedCodes, blockIndex, 0);
        if (++blockIndex == chunks.getFirst().getBlockCount()) {
            rowGroupIndex++;
            blockIndex = 0;
        }
        return block;
    }
}
