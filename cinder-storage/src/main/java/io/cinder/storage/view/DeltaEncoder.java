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
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Turns rows of a materialized view into one delta per tablet; see [DeltaLayout]. Holds scratch memory; one thread at
/// a time may use it.
public final class DeltaEncoder {
    /// Bounds the scratch memory if expressions or repeated strings make the keys far larger than their input.
    static final int MAX_BATCH_BYTES = Math.clamp(MemoryPolicy.JVM.heapBytes() / 32, 1, 128 << 20);

    /// Runs are ordered by this many ranges of their hashes, which brings most of those with equal keys together.
    private static final int MAX_CELL_COUNT = 8192;

    /// A run with this share of the rows may be that of a spread value. It gets a block of its own, which a loader
    /// can send to another tablet without the others.
    private static final int MAX_SEPARATE_RUN_COUNT = 400;

    /// The header of a block is as large as about this many rows.
    private static final int MIN_SEPARATE_ROW_COUNT = 20;

    /// A larger buffer is not kept between batches.
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private final KeyWriter prefixes = new KeyWriter();
    private final KeyWriter keys = new KeyWriter();

    /// These three are by row.
    private long[] hashes = new long[0];

    private long[] cells = new long[0];
    private long[] changes = new long[0];

    private int[] rowOrder = new int[0];

    /// By run, its first index of `rowOrder`.
    private int[] runStarts = new int[0];

    /// By run, its first row.
    private int[] runRows = new int[0];

    /// The first row of each sequence of rows with equal prefixes.
    private int[] sequenceStarts = new int[0];

    private int[] sequenceOrder = new int[0];

    /// By word, then by index of `rowOrder`.
    private long[][] orderedWords = new long[0][];

    private byte[] output = new byte[0];

    /// Returns deltas in the place of segments. Throws `LIMIT_EXCEEDED` for sums or keys that are too large.
    public List<EncodedSegment> encodeBatch(TableSchema schema, ColumnBatch batch) {
        int rowCount = batch.getRowCount();
        if (rowCount == 0) {
            return List.of();
        }
        var layout = new DeltaLayout(schema);
        long[][] words = listWords(layout, batch);
        allocateArrays(rowCount, words.length);
        int sequenceCount = findSequences(layout, batch);
        var partitions = new PartitionIndexer();
        int cellsPerTablet = orderSequences(schema, batch, sequenceCount, partitions);
        int runCount = joinSequences(layout, batch, sequenceCount);
        prefixes.encodeKeys(schema, batch, layout.prefixColumns, runRows, runCount);
        keys.encodeKeys(schema, batch, layout.keyColumns, rowOrder, rowCount);
        for (int word = 0; word < words.length; word++) {
            orderWords(words[word], orderedWords[word], rowCount);
        }
        int minSeparateRowCount = Math.max(MIN_SEPARATE_ROW_COUNT, rowCount / MAX_SEPARATE_RUN_COUNT);
        List<EncodedSegment> deltas = new ArrayList<>();
        for (int firstRun = 0; firstRun < runCount; ) {
            int tablet = (int) cells[runRows[firstRun]] / cellsPerTablet;
            int endRun = firstRun;
            while (endRun < runCount && cells[runRows[endRun]] < (tablet + 1L) * cellsPerTablet) {
                endRun++;
            }
            int sizeBytes = writeBlocks(firstRun, endRun, minSeparateRowCount, words.length);
            deltas.add(new EncodedSegment(
                    partitions.getPartitionKey(tablet / schema.bucketCount()),
                    tablet % schema.bucketCount(),
                    runStarts[endRun] - runStarts[firstRun],
                    ByteBuffer.wrap(Arrays.copyOf(output, sizeBytes))));
            firstRun = endRun;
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

    private void allocateArrays(int rowCount, int wordCount) {
        if (hashes.length < rowCount) {
            hashes = new long[rowCount];
            cells = new long[rowCount];
            changes = new long[rowCount];
            rowOrder = new int[rowCount];
            runStarts = new int[rowCount + 1];
            runRows = new int[rowCount];
            sequenceStarts = new int[rowCount + 1];
            sequenceOrder = new int[rowCount];
            orderedWords = new long[0][];
        }
        if (orderedWords.length < wordCount) {
            orderedWords = new long[wordCount][hashes.length];
        }
    }

    /// Returns their count. The rows of a sorted table have long ones, so the later steps treat few of them.
    private int findSequences(DeltaLayout layout, ColumnBatch batch) {
        int rowCount = batch.getRowCount();
        int[] rows = rowOrder;
        for (int row = 0; row < rowCount; row++) {
            rows[row] = row;
        }
        markChanges(layout, batch, rows, rowCount);
        int[] starts = sequenceStarts;
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            starts[count] = row;
            count += (int) ((changes[row] | -changes[row]) >>> 63);
        }
        starts[count] = rowCount;
        return count;
    }

    /// Sorts them by cell, and returns the count of the consecutive cells of each tablet.
    private int orderSequences(TableSchema schema, ColumnBatch batch, int sequenceCount, PartitionIndexer partitions) {
        BucketFunction.computeHashes(schema, batch, hashes);
        Arrays.fill(cells, 0, batch.getRowCount(), 0);
        if (partitions.findOnlyPartition(schema, batch) == PartitionIndexer.SEVERAL_PARTITIONS) {
            partitions.addPartitionOffsets(schema, batch, cells);
        }
        int tabletCount = Math.multiplyExact(partitions.getPartitionCount(), schema.bucketCount());
        int cellsPerTablet = Math.max(1, Math.min(MAX_CELL_COUNT, 2 * sequenceCount) / tabletCount);
        int cellsPerPartition = cellsPerTablet * schema.bucketCount();
        int[] starts = new int[tabletCount * cellsPerTablet + 1];
        for (int sequence = 0; sequence < sequenceCount; sequence++) {
            int row = sequenceStarts[sequence];
            cells[row] = cells[row] * cellsPerTablet + BucketFunction.scaleHash(hashes[row], cellsPerPartition);
            starts[(int) cells[row] + 1]++;
        }
        for (int cell = 1; cell < starts.length; cell++) {
            starts[cell] += starts[cell - 1];
        }
        for (int sequence = 0; sequence < sequenceCount; sequence++) {
            sequenceOrder[starts[(int) cells[sequenceStarts[sequence]]]++] = sequence;
        }
        return cellsPerTablet;
    }

    /// Orders the rows, makes a run of adjacent sequences with equal prefixes, and returns the count of the runs.
    private int joinSequences(DeltaLayout layout, ColumnBatch batch, int sequenceCount) {
        for (int index = 0; index < sequenceCount; index++) {
            runRows[index] = sequenceStarts[sequenceOrder[index]];
        }
        markChanges(layout, batch, runRows, sequenceCount);
        int[] rows = rowOrder;
        int runCount = 0;
        int rowCount = 0;
        for (int index = 0; index < sequenceCount; index++) {
            int row = sequenceStarts[sequenceOrder[index]];
            int endRow = sequenceStarts[sequenceOrder[index] + 1];
            for (boolean startsRun = changes[index] != 0; row < endRow; startsRun = true) {
                if (startsRun) {
                    runStarts[runCount] = rowCount;
                    runRows[runCount++] = row;
                    // A run that continues a full one starts within a sequence.
                    cells[row] = cells[sequenceStarts[sequenceOrder[index]]];
                }
                int end = Math.min(endRow, row + DeltaBlock.MAX_ROW_COUNT - (rowCount - runStarts[runCount - 1]));
                while (row < end) {
                    rows[rowCount++] = row++;
                }
            }
        }
        runStarts[runCount] = rowCount;
        return runCount;
    }

    /// Makes each element of `changes` 0 unless that of `rows` has another prefix than the one before it. Equal
    /// strings with different codes, or NULLs with different values, only split a run.
    private void markChanges(DeltaLayout layout, ColumnBatch batch, int[] rows, int count) {
        Arrays.fill(changes, 0, count, 0);
        changes[0] = 1;
        for (int column : layout.prefixColumns) {
            ColumnVector vector = batch.getVector(column);
            switch (vector) {
                case LongVector longs -> markChanges(longs.getValues(), rows, count);
                case Int128Vector wide -> {
                    markChanges(wide.getHighWords(), rows, count);
                    markChanges(wide.getLowWords(), rows, count);
                }
                case StringVector strings -> {
                    int[] codes = strings.getCodes();
                    for (int index = 1; index < count; index++) {
                        changes[index] |= codes[rows[index]] ^ codes[rows[index - 1]];
                    }
                }
            }
            for (int index = 1; vector.mayHaveNulls() && index < count; index++) {
                changes[index] |= vector.isNull(rows[index]) == vector.isNull(rows[index - 1]) ? 0 : 1;
            }
        }
    }

    private void markChanges(long[] values, int[] rows, int count) {
        long[] marks = changes;
        long previous = values[rows[0]];
        for (int index = 1; index < count; index++) {
            long value = values[rows[index]];
            marks[index] |= value ^ previous;
            previous = value;
        }
    }

    private void orderWords(long[] values, long[] ordered, int rowCount) {
        int[] rows = rowOrder;
        for (int index = 0; index < rowCount; index++) {
            long value = values[rows[index]];
            ordered[index] = (value << 1) ^ (value >> 63);
        }
    }

    /// Writes the delta of one tablet to `output`, and returns its size.
    private int writeBlocks(int firstRun, int endRun, int minSeparateRowCount, int wordCount) {
        int offset = 0;
        for (int run = firstRun; run < endRun; ) {
            int blockRun = run++;
            boolean isSeparate = runStarts[run] - runStarts[blockRun] >= minSeparateRowCount;
            while (!isSeparate
                    && run < endRun
                    && runStarts[run + 1] - runStarts[run] < minSeparateRowCount
                    && runStarts[run + 1] - runStarts[blockRun] <= DeltaBlock.MAX_ROW_COUNT) {
                run++;
            }
            offset = writeBlock(blockRun, run, wordCount, offset);
        }
        return offset;
    }

    /// Returns the next offset.
    private int writeBlock(int firstRun, int endRun, int wordCount, int blockOffset) {
        int start = runStarts[firstRun];
        int end = runStarts[endRun];
        int longKeysOffset = blockOffset + DeltaBlock.HEADER_BYTES + (endRun - firstRun) * DeltaBlock.RUN_BYTES;
        int maxEndOffset = longKeysOffset
                + prefixes.getMaxSizeBytes(firstRun, endRun)
                + keys.getMaxSizeBytes(start, end)
                + wordCount * BitLane.getMaxSizeBytes(end - start)
                + DeltaLayout.PADDING_BYTES;
        if (maxEndOffset > output.length) {
            output = Arrays.copyOf(output, maxEndOffset + maxEndOffset / 2);
        }
        for (int run = firstRun; run < endRun; run++) {
            int runOffset = blockOffset + DeltaBlock.HEADER_BYTES + (run - firstRun) * DeltaBlock.RUN_BYTES;
            Words.writeWord(output, runOffset, hashes[runRows[run]]);
            Words.writeWord(output, runOffset + Long.BYTES, (long) runStarts[run + 1] - start);
        }
        int offset = prefixes.writeLongKeys(firstRun, endRun, output, blockOffset, longKeysOffset);
        int lanesOffset = keys.writeLongKeys(start, end, output, blockOffset, offset);
        offset = keys.writeLanes(start, end, output, prefixes.writeLanes(firstRun, endRun, output, lanesOffset));
        for (int word = 0; word < wordCount; word++) {
            offset = BitLane.writeLane(orderedWords[word], start, end, output, offset);
        }
        ByteBuffer.wrap(output, blockOffset, DeltaBlock.HEADER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(offset - blockOffset)
                .putInt(endRun - firstRun)
                .putInt(lanesOffset - longKeysOffset);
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
