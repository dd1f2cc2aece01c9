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

    /// Returns null if the column has too many distinct strings, or if they need more than `maxSizeBytes`. It blocks.
    static @Nullable MergedDictionary tryBuild(
            List<SegmentSelection> inputs, Column column, long maxSizeBytes, DictionarySorter sorter) {
        var union = new DictionaryUnion();
        var chunkEntries = new StringDictionary();
        long[] scratch = PackedIntegers.allocateBlock();
        int[][][] codeMaps = new int[inputs.size()][][];
        long mapBytes = 0;
        for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
            Segment segment = inputs.get(inputIndex).segment();
            codeMaps[inputIndex] = new int[segment.getRowGroupCount()][];
            for (int rowGroupIndex = 0; rowGroupIndex < segment.getRowGroupCount(); rowGroupIndex++) {
                ColumnChunk chunk = segment.readChunk(rowGroupIndex, column);
                mapBytes += (long) Integer.BYTES * chunk.getDictionaryEntryCount();
                if (union.getEntries().getEntryCount() + chunk.getDictionaryEntryCount() > MAX_ENTRY_COUNT
                        || union.getEntries().getSizeBytes() > 2 * RowGroup.MAX_STRING_BYTES
                        || mapBytes + union.getEntries().getSizeBytes() + chunk.getDictionarySizeBytes()
                                > maxSizeBytes) {
                    return null;
                }
                chunkEntries.clear();
                chunk.appendDictionary(chunkEntries, scratch);
                codeMaps[inputIndex][rowGroupIndex] = union.addEntries(chunkEntries);
            }
        }
        return sortEntries(union.getEntries(), codeMaps, sorter);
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

    private static MergedDictionary sortEntries(
            StringDictionary unsorted, int[][][] codeMaps, DictionarySorter sorter) {
        var ranks = new StringRanks();
        ranks.rankEntries(unsorted, sorter);
        var sorted = new StringDictionary();
        sorted.ensureCapacity(unsorted.getEntryCount(), unsorted.getSizeBytes());
        for (int rank = 0; rank < ranks.getRankCount(); rank++) {
            sorted.copyEntry(unsorted, ranks.getCodesByRank()[rank]);
        }
        int[] ranksByCode = ranks.getRanksByCode();
        for (int[][] inputMaps : codeMaps) {
            for (int[] codeMap : inputMaps) {
                for (int code = 0; code < codeMap.length; code++) {
                    codeMap[code] = ranksByCode[codeMap[code]];
                }
            }
        }
        return new MergedDictionary(sorted, codeMaps);
    }
}
