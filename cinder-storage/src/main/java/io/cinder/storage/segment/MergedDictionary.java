package io.cinder.storage.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.schema.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The distinct strings of one column in all inputs of a merge, ascending. With it, the merge handles only integers:
/// otherwise each round copies and sorts the strings of its rows again.
///
/// @param codeMaps by input and row group, from a code of that chunk to a code of `entries`
record MergedDictionary(StringDictionary entries, int[][][] codeMaps) {
    /// A larger hash table would leave the CPU cache, and such strings rarely repeat within a round.
    private static final int MAX_ENTRY_COUNT = 1 << 18;

    private static final Hasher64 HASHER = Hashing.wyhashFinal4();

    /// Returns null if the column has too many distinct strings, or if they need more than `maxSizeBytes`. It blocks.
    static @Nullable MergedDictionary tryBuild(
            List<SegmentSelection> inputs, Column column, long maxSizeBytes, DictionarySorter sorter) {
        var union = new Union();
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
                if (union.entries.getEntryCount() + chunk.getDictionaryEntryCount() > MAX_ENTRY_COUNT
                        || union.entries.getSizeBytes() > 2 * RowGroup.MAX_STRING_BYTES
                        || mapBytes + union.entries.getSizeBytes() + chunk.getDictionarySizeBytes() > maxSizeBytes) {
                    return null;
                }
                chunkEntries.clear();
                chunk.appendDictionary(chunkEntries, scratch);
                codeMaps[inputIndex][rowGroupIndex] = union.addEntries(chunkEntries);
            }
        }
        return sortEntries(union.entries, codeMaps, sorter);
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

    /// A hash set with linear probing.
    private static final class Union {
        final StringDictionary entries = new StringDictionary();

        /// A code of `entries` plus 1, or 0.
        private final int[] slots = new int[2 * MAX_ENTRY_COUNT];

        /// Returns the code of each entry of `source`.
        int[] addEntries(StringDictionary source) {
            int[] codes = new int[source.getEntryCount()];
            // A loop without branches lets the hashes of consecutive strings overlap.
            for (int code = 0; code < codes.length; code++) {
                long hash =
                        HASHER.hashBytesToLong(source.getBytes(), source.getOffsets()[code], source.getLength(code));
                codes[code] = (int) hash & (slots.length - 1);
            }
            for (int code = 0; code < codes.length; code++) {
                int slot = codes[code];
                while (slots[slot] != 0 && !entries.isEntryEqual(slots[slot] - 1, source, code)) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                if (slots[slot] == 0) {
                    entries.copyEntry(source, code);
                    slots[slot] = entries.getEntryCount();
                }
                codes[code] = slots[slot] - 1;
            }
            return codes;
        }
    }
}
