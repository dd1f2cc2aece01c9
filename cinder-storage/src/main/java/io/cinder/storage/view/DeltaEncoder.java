package io.cinder.storage.view;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.batch.Words;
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
    /// Rows are ordered by this many ranges of their hashes, which makes the runs long enough.
    private static final int MAX_CELL_COUNT = 4096;

    private static final int MAX_VARINT_BYTES = 10;

    /// A larger buffer is not kept between batches.
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private long[] hashes = new long[0];
    private long[] cells = new long[0];
    private int[] rowOrder = new int[0];
    private byte[] output = new byte[0];

    /// Returns deltas in the place of segments. Throws `LIMIT_EXCEEDED` for a sum that no replica could buffer.
    public List<EncodedSegment> encodeBatch(TableSchema schema, ColumnBatch batch) {
        int rowCount = batch.getRowCount();
        if (rowCount == 0) {
            return List.of();
        }
        var partitions = new PartitionIndexer();
        int cellsPerTablet = orderRows(schema, batch, partitions);
        var rows = new RowWriter(new DeltaLayout(schema), batch);
        List<EncodedSegment> deltas = new ArrayList<>();
        for (int start = 0, end; start < rowCount; start = end) {
            int tablet = (int) cells[rowOrder[start]] / cellsPerTablet;
            long endCell = (tablet + 1L) * cellsPerTablet;
            end = start + 1;
            while (end < rowCount && cells[rowOrder[end]] < endCell) {
                end++;
            }
            int sizeBytes = rows.writeRuns(start, end);
            deltas.add(new EncodedSegment(
                    partitions.getPartitionKey(tablet / schema.bucketCount()),
                    tablet % schema.bucketCount(),
                    end - start,
                    ByteBuffer.wrap(Arrays.copyOf(output, sizeBytes))));
        }
        if (output.length > MAX_RETAINED_BYTES) {
            output = new byte[0];
        }
        return deltas;
    }

    /// Sorts the rows by cell, and returns the count of the consecutive cells of each tablet.
    private int orderRows(TableSchema schema, ColumnBatch batch, PartitionIndexer partitions) {
        int rowCount = batch.getRowCount();
        if (hashes.length < rowCount) {
            hashes = new long[rowCount];
            cells = new long[rowCount];
            rowOrder = new int[rowCount];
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

    private static int writeVarint(byte[] bytes, int offset, long value) {
        long remaining = (value << 1) ^ (value >> 63);
        int next = offset;
        for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
            bytes[next++] = (byte) (remaining | 0x80);
        }
        bytes[next] = (byte) remaining;
        return next + 1;
    }

    /// The columns of one key.
    private record KeyColumns(ColumnVector[] vectors, boolean[] isNullable) {
        static KeyColumns of(TableSchema schema, ColumnBatch batch, int[] columns) {
            var key = new KeyColumns(new ColumnVector[columns.length], new boolean[columns.length]);
            for (int index = 0; index < columns.length; index++) {
                key.vectors[index] = batch.getVector(columns[index]);
                key.isNullable[index] = schema.columns().get(columns[index]).nullable();
            }
            return key;
        }

        /// Equal strings with different codes only split a run.
        boolean areEqual(int row, int otherRow) {
            for (ColumnVector vector : vectors) {
                boolean isEqual = switch (vector) {
                    case LongVector longs -> longs.getValues()[row] == longs.getValues()[otherRow];
                    case StringVector strings -> strings.getCodes()[row] == strings.getCodes()[otherRow];
                    case Int128Vector wide ->
                        wide.getLowWords()[row] == wide.getLowWords()[otherRow]
                                && wide.getHighWords()[row] == wide.getHighWords()[otherRow];
                };
                if (!isEqual || vector.isNull(row) != vector.isNull(otherRow)) {
                    return false;
                }
            }
            return true;
        }
    }

    private final class RowWriter {
        private final KeyColumns prefix;
        private final KeyColumns key;

        /// By word, then by row.
        private final long[][] words;

        /// What a row and the header of its run can take without their strings.
        private final int maxFixedBytes;

        RowWriter(DeltaLayout layout, ColumnBatch batch) {
            prefix = KeyColumns.of(layout.schema, batch, layout.prefixColumns);
            key = KeyColumns.of(layout.schema, batch, layout.keyColumns);
            words = new long[layout.wordCount][];
            for (int column : layout.sumColumns) {
                if (batch.getVector(column) instanceof Int128Vector wide) {
                    splitLimbs(wide, batch.getRowCount(), layout.getFirstWord(column));
                } else {
                    words[layout.getFirstWord(column)] = ((LongVector) batch.getVector(column)).getValues();
                }
            }
            for (int word = 0; word < words.length; word++) {
                checkMagnitudes(words[word], batch.getRowCount(), layout.wordLimits[word]);
            }
            maxFixedBytes = 2 * DeltaLayout.PADDING_BYTES
                    + 3 * MAX_VARINT_BYTES * batch.getVectors().size();
        }

        /// Writes the rows at some indexes of `rowOrder` to the start of `output`, and returns their size.
        int writeRuns(int start, int end) {
            int offset = 0;
            for (int index = start; index < end; ) {
                int firstRow = rowOrder[index];
                reserveBytes(offset, 0);
                Words.writeWord(output, offset, hashes[firstRow]);
                int lengthOffset = offset + Long.BYTES;
                offset = writeKey(prefix, firstRow, lengthOffset + Integer.BYTES);
                do {
                    offset = writeRow(rowOrder[index++], offset);
                } while (index < end
                        && hashes[rowOrder[index]] == hashes[firstRow]
                        && prefix.areEqual(firstRow, rowOrder[index]));
                long laterBytes = Words.readWord(output, lengthOffset) & (-1L << Integer.SIZE);
                Words.writeWord(output, lengthOffset, laterBytes | (offset - lengthOffset - Integer.BYTES));
            }
            return offset;
        }

        private int writeRow(int row, int startOffset) {
            reserveBytes(startOffset, 0);
            int offset = writeKey(key, row, startOffset);
            for (long[] values : words) {
                offset = DeltaLayout.writeWord(output, offset, values[row]);
            }
            return offset;
        }

        private int writeKey(KeyColumns columns, int row, int startOffset) {
            int offset = startOffset + 1;
            for (int index = 0; index < columns.vectors.length; index++) {
                ColumnVector vector = columns.vectors[index];
                if (columns.isNullable[index]) {
                    output[offset++] = (byte) (vector.isNull(row) ? 1 : 0);
                    if (vector.isNull(row)) {
                        continue;
                    }
                }
                if (vector instanceof LongVector longs) {
                    offset = writeVarint(output, offset, longs.getValues()[row]);
                } else if (vector instanceof StringVector strings) {
                    offset = writeString(strings, row, offset);
                } else {
                    offset = writeVarint(output, offset, ((Int128Vector) vector).getHighWords()[row]);
                    offset = writeVarint(output, offset, ((Int128Vector) vector).getLowWords()[row]);
                }
            }
            int length = offset - startOffset - 1;
            if (length <= Byte.MAX_VALUE >> 3) {
                output[startOffset] = (byte) (length << 3);
                return offset;
            }
            byte[] keyBytes = Arrays.copyOfRange(output, startOffset + 1, offset);
            int keyOffset = DeltaLayout.writeWord(output, startOffset, length);
            System.arraycopy(keyBytes, 0, output, keyOffset, length);
            return keyOffset + length;
        }

        private int writeString(StringVector strings, int row, int startOffset) {
            StringDictionary dictionary = strings.getDictionary();
            int code = strings.getCodes()[row];
            int length = dictionary.getLength(code);
            reserveBytes(startOffset, length);
            int offset = writeVarint(output, startOffset, length);
            Words.copyPadded(dictionary.getBytes(), dictionary.getOffsets()[code], output, offset, length);
            return offset + length;
        }

        private void reserveBytes(int offset, int stringLength) {
            if (offset + stringLength + maxFixedBytes > output.length) {
                output = Arrays.copyOf(output, Math.multiplyExact(2, offset + stringLength + maxFixedBytes));
            }
        }

        /// Each limb is signed, so a small negative value has upper limbs of 0 too.
        private void splitLimbs(Int128Vector values, int rowCount, int firstWord) {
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
}
