package io.cinder.storage.segment;

import java.util.List;
import java.util.Map;

/// One encoded block of an input of a merge.
///
/// @param chunks the row group, by column of the output
/// @param firstRow the rows of the block before this one have been written
///
/// @param mappedCodes by column index, codes of a [MergedDictionary] for the whole row group, whose blocks share them
record MergeBlock(
        MergeInput input,
        int rowGroupIndex,
        List<ColumnChunk> chunks,
        Map<Integer, int[]> mappedCodes,
        int blockIndex,
        int firstRow) {
    int getRowCount() {
        return chunks.getFirst().getRowCount(blockIndex);
    }

    MergeBlock withFirstRow(int row) {
        return new MergeBlock(input, rowGroupIndex, chunks, mappedCodes, blockIndex, row);
    }
}
