package io.cinder.storage.view;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.batch.Words;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.schema.TableSchema;
import io.cinder.storage.segment.BucketFunction;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.PartitionIndexer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Turns rows of a materialized view into one delta per tablet; see [DeltaLayout]. Holds scratch memory; one thread at
/// a time may use it.
public final class DeltaEncoder {
    /// Bounds the scratch memory if expressions or repeated strings make the keys far larger than their input.
    static final int MAX_BATCH_BYTES = Math.clamp(MemoryPolicy.JVM.heapBytes() / 32, 1, 128 << 20);

    /// Rows are ordered by this many ranges of their hashes, which makes the runs long enough.
    private static final int MAX_CELL_COUNT = 8192;

    /// A larger buffer is not kept between batches.
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private final KeyWriter prefixes = new KeyWriter();
    private final KeyWriter keys = new KeyWriter();
    private long[] hashes = new long[0];
    private long[] cells = new long[0];
    private int[] rowOrder = new int[0];

    /// By index of `rowOrder`.
    private boolean[] startsRun = new boolean[0];

    private int[] runStarts = new int[0];
    private int[] runRows = new int[0];
    private byte[] output = new byte[0];

    /// Returns deltas in the place of segments. Throws `LIMIT_EXCEEDED` for sums or keys that are too large.
    public List<EncodedSegment> encodeBatch(TableSchema schema, ColumnBatch batch) {
        int rowCount = batch.getRowCount();
        if (rowCount == 0) {
            return List.of();
        }
        var layout = new DeltaLayout(schema);
        long[][] words = listWords(layout, batch);
        var partitions = new PartitionIndexer();
        int cellsPerTablet = orderRows(schema, batch, partitions);
        int runCount = findRuns(layout, batch);
        prefixes.encodeKeys(schema, batch, layout.prefixColumns, runRows, runCount);
        keys.encodeKeys(schema, batch, layout.keyColumns, rowOrder, rowCount);
        List<EncodedSegment> deltas = new ArrayList<>();
        for (int run = 0; run < runCount; ) {
            int firstRun = run;
            int tablet = (int) cells[runRows[run]] / cellsPerTablet;
            int sizeBytes = 0;
            for (; run < runCount && cells[runRows[run]] < (tablet + 1L) * cellsPerTablet; run++) {
                sizeBytes = writeRun(run, words, sizeBytes);
            }
            deltas.add(new EncodedSegment(
                    partitions.getPartitionKey(tablet / schema.bucketCount()),
                    tablet % schema.bucketCount(),
                    runStarts[run] - runStarts[firstRun],
                    ByteBuffer.wrap(Arrays.copyOf(output, sizeBytes))));
        }
        output = output.length > MAX_RETAINED_BYTES ? new byte[0] : output;
        prefixes.trimBuffer();
        keys.trimBuffer();
        return deltas;
    }

    /// Returns one delta with the rows of all.
    public static ByteBuffer concatenateDeltas(List<ByteBuffer> deltas) {
        if (deltas.size() == 1) {
            return deltas.getFirst();
        }
        int sizeBytes = 0;
        for (ByteBuffer delta : deltas) {
            sizeBytes += delta.remaining();
        }
        ByteBuffer whole = ByteBuffer.allocate(sizeBytes);
        deltas.forEach(delta -> whole.put(delta.duplicate()));
        return whole.flip();
    }

    /// Sorts the rows by cell, and returns the count of the consecutive cells of each tablet.
    private int orderRows(TableSchema schema, ColumnBatch batch, PartitionIndexer partitions) {
        int rowCount = batch.getRowCount();
        if (hashes.length < rowCount) {
            hashes = new long[rowCount];
            cells = new long[rowCount];
            rowOrder = new int[rowCount];
            startsRun = new boolean[rowCount];
            runStarts = new int[rowCount + 1];
            runRows = new int[rowCount];
        }
        BucketFunction.computeHashes(schema, batch, hashes);
        Arrays.fill(cells, 0, rowCount, 0);
        if (partitions.findOnlyPartition(schema, batch) == PartitionIndexer.SEVERAL_PARTITIONS) {
            partitions.addPartitionOffsets(schema, batch, cells);
        }
        int tabletCount = Math.multiplyExact(partitions.getPartitionCount(), schema.bucketCount());
        int cellsPerTablet = Math.max(1, Math.min(MAX_CELL_COUNT, 2 * rowCount) / tabletCount);
        int cellsPerPartition = cellsPerTablet * schema.bucketCount();
        int[] starts = new int[tabletCount * cellsPerTablet + 1];
        for (int row = 0; row < rowCount; row++) {
            cells[row] = cells[row] * cellsPerTablet + BucketFunction.scaleHash(hashes[row], cellsPerPartition);
            starts[(int) cells[row] + 1]++;
        }
        for (int cell = 1; cell < starts.length; cell++) {
            starts[cell] += starts[cell - 1];
        }
        for (int row = 0; row < rowCount; row++) {
            rowOrder[starts[(int) cells[row]]++] = row;
        }
        return cellsPerTablet;
    }

    /// Returns their count. Equal strings with different codes, or NULLs with different values, only split a run.
    private int findRuns(DeltaLayout layout, ColumnBatch batch) {
        int rowCount = batch.getRowCount();
        Arrays.fill(startsRun, 0, rowCount, false);
        startsRun[0] = true;
        for (int column : layout.prefixColumns) {
            ColumnVector vector = batch.getVector(column);
            switch (vector) {
                case LongVector longs -> markChanges(longs.getValues(), rowCount);
                case Int128Vector wide -> {
                    markChanges(wide.getHighWords(), rowCount);
                    markChanges(wide.getLowWords(), rowCount);
                }
                case StringVector strings -> {
                    int[] codes = strings.getCodes();
                    for (int index = 1; index < rowCount; index++) {
                        startsRun[index] |= codes[rowOrder[index]] != codes[rowOrder[index - 1]];
                    }
                }
            }
            for (int index = 1; vector.mayHaveNulls() && index < rowCount; index++) {
                startsRun[index] |= vector.isNull(rowOrder[index]) != vector.isNull(rowOrder[index - 1]);
            }
        }
        int runCount = 0;
        for (int index = 0; index < rowCount; index++) {
            if (startsRun[index]) {
                runStarts[runCount] = index;
                runRows[runCount++] = rowOrder[index];
            }
        }
        runStarts[runCount] = rowCount;
        return runCount;
    }

    private void markChanges(long[] values, int rowCount) {
        for (int index = 1; index < rowCount; index++) {
            startsRun[index] |= values[rowOrder[index]] != values[rowOrder[index - 1]];
        }
    }

    /// Returns the next offset. It treats the first two words apart, because an inner loop costs more than its
    /// work.
    private int writeRun(int run, long[][] words, int startOffset) {
        int start = runStarts[run];
        int end = runStarts[run + 1];
        int maxEndOffset = startOffset
                + DeltaLayout.RUN_HEADER_BYTES
                + DeltaLayout.PADDING_BYTES
                + prefixes.getMaxSizeBytes(run, run + 1)
                + keys.getMaxSizeBytes(start, end)
                + Long.BYTES * (words.length + 1) * (end - start + 1);
        if (maxEndOffset > output.length) {
            output = Arrays.copyOf(output, maxEndOffset + maxEndOffset / 2);
        }
        byte[] bytes = output;
        long[] firstWords = words[0];
        long[] secondWords = words[Math.min(1, words.length - 1)];
        int offset = prefixes.writeKey(run, bytes, startOffset + DeltaLayout.RUN_HEADER_BYTES);
        for (int index = start; index < end; index++) {
            int row = rowOrder[index];
            offset = DeltaLayout.writeWord(bytes, keys.writeKey(index, bytes, offset), firstWords[row]);
            offset = words.length > 1 ? DeltaLayout.writeWord(bytes, offset, secondWords[row]) : offset;
            offset = words.length > 2 ? writeFurtherWords(words, row, offset) : offset;
        }
        long length = (long) offset - startOffset - DeltaLayout.RUN_HEADER_BYTES;
        Words.writeWord(bytes, startOffset + Integer.BYTES, length << Integer.SIZE);
        Words.writeWord(bytes, startOffset, hashes[runRows[run]]);
        return offset;
    }

    private int writeFurtherWords(long[][] words, int row, int startOffset) {
        int offset = startOffset;
        for (int word = 2; word < words.length; word++) {
            offset = DeltaLayout.writeWord(output, offset, words[word][row]);
        }
        return offset;
    }

    /// Returns them by word, then by row.
    private static long[][] listWords(DeltaLayout layout, ColumnBatch batch) {
        long[][] words = new long[layout.wordCount][];
        for (int column : layout.sumColumns) {
            if (batch.getVector(column) instanceof Int128Vector wide) {
                splitLimbs(wide, batch.getRowCount(), words, layout.getFirstWord(column));
            } else {
                words[layout.getFirstWord(column)] = ((LongVector) batch.getVector(column)).getValues();
            }
        }
        for (int word = 0; word < words.length; word++) {
            checkMagnitudes(words[word], batch.getRowCount(), layout.wordLimits[word]);
        }
        return words;
    }

    /// Each limb is signed, so a small negative value has upper limbs of 0 too.
    private static void splitLimbs(Int128Vector values, int rowCount, long[][] words, int firstWord) {
        int unusedBitCount = Long.SIZE - DeltaLayout.LIMB_BITS;
        long[] lowest = new long[rowCount];
        long[] middle = new long[rowCount];
        long[] highest = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            long low = values.getLowWords()[row];
            long high = values.getHighWords()[row];
            lowest[row] = low << unusedBitCount >> unusedBitCount;
            long unsignedMiddle =
                    (high << unusedBitCount | low >>> DeltaLayout.LIMB_BITS) << unusedBitCount >>> unusedBitCount;
            long carriedMiddle = unsignedMiddle + (lowest[row] < 0 ? 1 : 0);
            middle[row] = carriedMiddle << unusedBitCount >> unusedBitCount;
            highest[row] = (high >> (2 * DeltaLayout.LIMB_BITS - Long.SIZE))
                    + ((carriedMiddle - middle[row]) >> DeltaLayout.LIMB_BITS);
        }
        words[firstWord] = lowest;
        words[firstWord + 1] = middle;
        words[firstWord + 2] = highest;
    }

    private static void checkMagnitudes(long[] values, int rowCount, long limit) {
        long magnitudes = 0;
        for (int row = 0; row < rowCount; row++) {
            magnitudes |= values[row] ^ (values[row] >> 63);
        }
        if (magnitudes >= limit) {
            throw DeltaLayout.createOverflow();
        }
    }
}
