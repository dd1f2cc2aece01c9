package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;

/// Encodes one column of a row group, in sorted order. Holds scratch memory; not thread-safe.
final class ChunkWriter {
    private final ByteWriter output;
    private final DictionaryCodec dictionaryCodec = new DictionaryCodec();
    private final UsedRanks usedRanks = new UsedRanks();
    private final long[] block = PackedIntegers.allocateBlock();
    private int[] presentRows = new int[0];

    ChunkWriter(ByteWriter output) {
        this.output = output;
    }

    /// Writes the rows at positions `from` to `to` of the sort order.
    void writeChunk(SortedBatch sorted, int columnIndex, int from, int to) {
        int startPosition = output.getPosition();
        ColumnVector vector = sorted.batch().getVector(columnIndex);
        StringRanks ranks = sorted.stringRanks().get(columnIndex);
        int[] rows = sorted.rowOrder();
        int nextValue = from;
        int valueEnd = to;
        if (vector.mayHaveNulls()) {
            nextValue = 0;
            valueEnd = selectPresentRows(vector.getNulls(), rows, from, to);
            rows = presentRows;
        }
        if (vector instanceof StringVector) {
            usedRanks.collectRanks(ranks, rows, nextValue, valueEnd);
        }
        for (int start = from; start < to; start += Segment.BLOCK_ROW_COUNT) {
            int valueCount = writeNulls(vector, sorted.rowOrder(), start, Segment.getBlockSize(start, to));
            writeValues(vector, ranks, rows, nextValue, valueCount);
            nextValue += valueCount;
        }
        if (vector instanceof StringVector strings) {
            dictionaryCodec.writeEntries(
                    strings.getDictionary(), usedRanks.getBatchCodes(), usedRanks.getCount(), output);
        }
        output.writeChecksum(startPosition);
    }

    private int selectPresentRows(boolean[] nulls, int[] rows, int from, int to) {
        presentRows = ScratchArrays.ensureLength(presentRows, to - from);
        int count = 0;
        for (int index = from; index < to; index++) {
            presentRows[count] = rows[index];
            count += nulls[rows[index]] ? 0 : 1;
        }
        return count;
    }

    /// Returns the number of rows that are not NULL.
    private int writeNulls(ColumnVector vector, int[] rows, int start, int rowCount) {
        int nullCount = 0;
        int wordCount = Math.ceilDiv(rowCount, Long.SIZE);
        if (vector.mayHaveNulls()) {
            boolean[] nulls = vector.getNulls();
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                int first = start + wordIndex * Long.SIZE;
                long word = 0;
                for (int index = Math.min(start + rowCount, first + Long.SIZE) - 1; index >= first; index--) {
                    word = 2 * word + (nulls[rows[index]] ? 1 : 0);
                }
                block[wordIndex] = word;
                nullCount += Long.bitCount(word);
            }
        }
        output.writeVarint(nullCount);
        if (nullCount > 0 && nullCount < rowCount) {
            int endPosition = output.getPosition() + BitPacking.getSizeBytes(rowCount, 1);
            BitPacking.packValues(block, wordCount, 0, Long.SIZE, output);
            output.setPosition(endPosition);
        }
        return rowCount - nullCount;
    }

    private void writeValues(ColumnVector vector, StringRanks ranks, int[] rows, int start, int count) {
        switch (vector) {
            case LongVector longs -> gatherValues(longs.getValues(), rows, start, count);
            case Int128Vector decimals -> {
                gatherValues(decimals.getHighWords(), rows, start, count);
                PackedIntegers.write(block, count, output);
                gatherValues(decimals.getLowWords(), rows, start, count);
            }
            case StringVector _ -> {
                long[] ranksByRow = ranks.getRanksByRow();
                int[] chunkCodes = usedRanks.getChunkCodesByRank();
                for (int index = 0; index < count; index++) {
                    block[index] = chunkCodes[(int) ranksByRow[rows[start + index]]];
                }
            }
        }
        PackedIntegers.write(block, count, output);
    }

    private void gatherValues(long[] values, int[] rows, int start, int count) {
        for (int index = 0; index < count; index++) {
            block[index] = values[rows[start + index]];
        }
    }
}
