package io.cinder.storage.segment;

import java.util.List;

/// One encoded block of an input of a merge.
///
/// @param chunks the row group, by column of the output
/// @param firstRow the rows of the block before this one have been written
record MergeBlock(MergeInput input, int rowGroupIndex, List<ColumnChunk> chunks, int blockIndex, int firstRow) {
    int getRowCount() {
        return chunks.getFirst().getRowCount(blockIndex);
    }

    MergeBlock withFirstRow(int row) {
        return new MergeBlock(input, rowGroupIndex, chunks, blockIndex, row);
    }
}
