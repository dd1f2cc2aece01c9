package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.schema.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The distinct strings of one column in all inputs of a merge, ascending. With it, the merge handles only integers:
/// otherwise each round copies and sorts the strings of its rows again.
///
/// @param codeMaps by input and row group, from a code of that chunk to a code of `entries`
record MergedDictionary(StringDictionary entries, int[][][] codeMaps) {
    /// The hash table then has at most 8 MiB, and more strings rarely repeat within a round.
    private static final int MAX_ENTRY_COUNT = 1 << 18;

    /// The maps of all inputs exceed the L2 cache from about this length.
    private static final int MIN_LARGE_MAP_LENGTH = 2048;

    /// The mapped codes of a chunk then take about as much memory as the decoded strings that they stand for.
    private static final int MAX_ROWS_PER_LARGE_MAP_ENTRY = 4;

    /// Gives each distinct string a code, from 0 on.
    interface Union {
        int getEntryCount();

        /// Returns the total length of the entries.
        long getSizeBytes();

        /// Returns the code of each entry of the chunk's dictionary, or null if it cannot hold them.
        int @Nullable [] addEntries(ColumnChunk chunk);

        /// Returns the entries in ascending order, and stores the index of each there. No entry may be added after it.
        StringDictionary sortEntries(int[] ranksByCode);
    }

    /// @param isRefused the union cannot hold the strings, whereas another may
    private record Attempt(@Nullable MergedDictionary dictionary, boolean isRefused) {}

    /// Returns null if the column has too many distinct strings, or if they need more than `maxSizeBytes`. It blocks.
    static @Nullable MergedDictionary tryBuild(
            List<SegmentSelection> inputs, Column column, long maxSizeBytes, DictionarySorter sorter) {
        Attempt attempt = buildDictionary(inputs, column, maxSizeBytes, new ShortEntryUnion());
        return (attempt.isRefused()
                        ? buildDictionary(inputs, column, maxSizeBytes, new DictionaryUnion(sorter))
                        : attempt)
                .dictionary();
    }

    private static Attempt buildDictionary(
            List<SegmentSelection> inputs, Column column, long maxSizeBytes, Union union) {
        int[][][] codeMaps = new int[inputs.size()][][];
        long mapBytes = 0;
        for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
            Segment segment = inputs.get(inputIndex).segment();
            codeMaps[inputIndex] = new int[segment.getRowGroupCount()][];
            for (int rowGroupIndex = 0; rowGroupIndex < segment.getRowGroupCount(); rowGroupIndex++) {
                ColumnChunk chunk = segment.readChunk(rowGroupIndex, column);
                mapBytes += (long) Integer.BYTES * chunk.getDictionaryEntryCount();
                if (union.getEntryCount() + chunk.getDictionaryEntryCount() > MAX_ENTRY_COUNT
                        || union.getSizeBytes() > 2 * RowGroup.MAX_STRING_BYTES
                        || mapBytes + union.getSizeBytes() + chunk.getDictionarySizeBytes() > maxSizeBytes) {
                    return new Attempt(null, /* isRefused= */ false);
                }
                int[] codeMap = union.addEntries(chunk);
                if (codeMap == null) {
                    return new Attempt(null, /* isRefused= */ true);
                }
                codeMaps[inputIndex][rowGroupIndex] = codeMap;
            }
        }
        int[] ranksByCode = new int[union.getEntryCount()];
        StringDictionary sorted = union.sortEntries(ranksByCode);
        for (int[][] inputMaps : codeMaps) {
            for (int[] codeMap : inputMaps) {
                OffsetKernels.translateCodes(codeMap, 0, codeMap.length, ranksByCode);
            }
        }
        return new Attempt(new MergedDictionary(sorted, codeMaps), /* isRefused= */ false);
    }

    /// Stores the codes of the rows of `block` from `startRow` to `endRow`, as [Block#decodeOffsets] does.
    void decodeCodes(
            MergeBlock block,
            int columnIndex,
            int startRow,
            int endRow,
            int[] target,
            int targetOffset,
            int[] scratch) {
        int[] codeMap = codeMaps[block.input().inputIndex][block.rowGroupIndex()];
        ColumnChunk chunk = block.chunks().get(columnIndex);
        if (codeMap.length >= Math.max(MIN_LARGE_MAP_LENGTH, chunk.getRowCount() / MAX_ROWS_PER_LARGE_MAP_ENTRY)) {
            int[] mapped = block.mappedCodes().computeIfAbsent(columnIndex, _ -> mapChunk(chunk, codeMap, scratch));
            System.arraycopy(
                    mapped,
                    block.blockIndex() * Segment.BLOCK_ROW_COUNT + startRow,
                    target,
                    targetOffset,
                    endRow - startRow);
            return;
        }
        // A chunk with every entry of the merged dictionary has the same codes.
        int[] neededMap = codeMap.length < entries.getEntryCount() ? codeMap : null;
        chunk.getBlock(block.blockIndex())
                .decodeOffsets(chunk.getBytes(), startRow, endRow, 0, 1, neededMap, target, targetOffset, scratch);
    }

    /// A round takes a few rows of each input, so mapping only those would miss the CPU cache for nearly each.
    private static int[] mapChunk(ColumnChunk chunk, int[] codeMap, int[] scratch) {
        int[] mapped = new int[chunk.getRowCount() + OffsetKernels.PADDING_COUNT];
        for (int index = 0; index < chunk.getBlockCount(); index++) {
            chunk.getBlock(index)
                    .decodeOffsets(
                            chunk.getBytes(),
                            0,
                            chunk.getRowCount(index),
                            0,
                            1,
                            codeMap,
                            mapped,
                            index * Segment.BLOCK_ROW_COUNT,
                            scratch);
        }
        return mapped;
    }

    long getSizeBytes() {
        long sizeBytes = entries.getSizeBytes();
        for (int[][] inputMaps : codeMaps) {
            for (int[] codeMap : inputMaps) {
                sizeBytes += (long) Integer.BYTES * codeMap.length;
            }
        }
        return sizeBytes;
    }
}
