package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;

/// Encodes one column of a row group, in sorted order. Holds scratch memory; not thread-safe.
final class ChunkWriter {
    private final ByteWriter output;
    private final DictionaryCodec dictionaryCodec = new DictionaryCodec();
    private final UsedCodes usedCodes = new UsedCodes();
    private final long[] block = PackedIntegers.allocateBlock();
    private long[] nullBits = new long[0];
    private int[] chunkCodes = new int[0];

    ChunkWriter(ByteWriter output) {
        this.output = output;
    }

    /// Writes the rows at positions `from` to `to` of the sort order, and returns the bytes that a merge needs for
    /// their decoded strings.
    ///
    /// @param cursor reads the column
    int writeChunk(SortedRows sorted, int columnIndex, ColumnCursor cursor, int from, int to) {
        int startPosition = output.getPosition();
        nullBits = ScratchArrays.ensureLength(nullBits, Math.ceilDiv(to - from, Long.SIZE));
        int valueCount = cursor.selectRange(from, to, nullBits);
        StringDictionary dictionary = sorted.getDictionary(columnIndex);
        StringRanks ranks = sorted.stringRanks().get(columnIndex);
        boolean usesAllEntries = ranks.areAllCodesUsed() && to - from == sorted.getRowCount();
        int entryCount = 0;
        if (dictionary != null && valueCount > 0) {
            chunkCodes = ScratchArrays.ensureLength(chunkCodes, valueCount + PackingKernels.PADDING_COUNT);
            cursor.readRanks(valueCount, chunkCodes);
            entryCount = usesAllEntries
                    ? ranks.getRankCount()
                    : usedCodes.renumberCodes(chunkCodes, 0, valueCount, ranks.getRankCount());
        }
        int writtenCount = 0;
        for (int start = from; start < to; start += Segment.BLOCK_ROW_COUNT) {
            int count = writeNulls(cursor.mayHaveNulls(), start - from, Segment.getBlockSize(start, to));
            if (dictionary != null) {
                PackedIntegers.writeOffsets(chunkCodes, writtenCount, count, 0, block, output);
            } else {
                cursor.writeValues(writtenCount, count, output);
            }
            writtenCount += count;
        }
        int stringBytes = dictionary == null
                ? 0
                : writeDictionary(
                                dictionary,
                                usesAllEntries ? ranks.getCodesByRank() : listUsedCodes(ranks, entryCount),
                                entryCount)
                        + Integer.BYTES * Segment.getBlockSize(from, to);
        output.writeChecksum(startPosition);
        return stringBytes;
    }

    /// Starts the block at `firstRow` of the chunk, and returns the number of its rows that are not NULL.
    private int writeNulls(boolean mayHaveNulls, int firstRow, int rowCount) {
        int wordCount = mayHaveNulls ? Math.ceilDiv(rowCount, Long.SIZE) : 0;
        int nullCount = 0;
        for (int index = 0; index < wordCount; index++) {
            block[index] = nullBits[firstRow / Long.SIZE + index];
            nullCount += Long.bitCount(block[index]);
        }
        output.writeVarint(nullCount);
        if (nullCount > 0 && nullCount < rowCount) {
            int endPosition = output.getPosition() + BitPacking.getSizeBytes(rowCount, 1);
            BitPacking.packValues(block, wordCount, 0, Long.SIZE, output);
            output.setPosition(endPosition);
        }
        return rowCount - nullCount;
    }

    private int[] listUsedCodes(StringRanks ranks, int entryCount) {
        int[] codes = usedCodes.getOriginalCodes();
        for (int index = 0; index < entryCount; index++) {
            codes[index] = ranks.getCodesByRank()[codes[index]];
        }
        return codes;
    }

    /// Returns the size of the decoded dictionary.
    private int writeDictionary(StringDictionary dictionary, int[] codes, int entryCount) {
        return Integer.BYTES * entryCount + dictionaryCodec.writeEntries(dictionary, codes, entryCount, output);
    }
}
