package io.cinder.storage.segment;

import com.google.common.primitives.Bytes;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.batch.Words;
import io.cinder.core.schema.DataType;
import java.util.List;

/// Gathers the values of the vectors of a [SortedBatch]. Holds scratch memory.
final class BatchColumnCursor implements ColumnCursor {
    /// Multiplication by this value moves the low bit of each byte into the top byte.
    private static final long GATHER_LOW_BITS = 0x0102_0408_1020_4080L;

    private final SparseColumn sparseColumn = new SparseColumn();
    private final Prefetcher prefetcher = new Prefetcher();
    private final long[] block = PackedIntegers.allocateBlock();
    private int[] presentRows = new int[0];
    private byte[] nullFlags = new byte[0];

    private ColumnVector vector = new LongVector(DataType.BIGINT, 0);
    private StringRanks ranks = new StringRanks();
    private int[] rowOrder = new int[0];
    private int rowCount;
    private boolean isSparse;
    /// The rows of the selected values, from `firstValue` on.
    private int[] valueRows = new int[0];

    private int firstValue;

    /// Precedes the columns of another sort order, or of other row groups.
    void startRows() {
        sparseColumn.discardPositions();
    }

    /// Starts on a column.
    ColumnCursor selectColumn(SortedBatch sorted, int columnIndex, List<RowGroup> rowGroups) {

        vector = sorted.batch().getVector(columnIndex);
        ranks = sorted.stringRanks().get(columnIndex);
        rowOrder = sorted.rowOrder();
        rowCount = sorted.getRowCount();
        isSparse = sparseColumn.markValues(sorted, columnIndex, rowGroups);
        if (!isSparse) {
            prefetcher.prefetchColumn(sorted, columnIndex);
        }
        return this;
    }

    @Override
    public boolean mayHaveNulls() {
        return vector.mayHaveNulls();
    }

    @Override
    public int selectRange(int from, int to, long[] nullBits) {
        if (!vector.mayHaveNulls()) {
            valueRows = rowOrder;
            firstValue = from;
            return to - from;
        }
        presentRows = ScratchArrays.ensureLength(presentRows, to - from);
        valueRows = presentRows;
        firstValue = 0;
        if (!isSparse) {
            gatherFlags(vector.getNulls(), rowOrder, from, to - from);
        }
        int count = 0;
        for (int first = from; first < to; first += Long.SIZE) {
            long range = -1L >>> Math.max(0, first + Long.SIZE - to);
            long word = (isSparse ? sparseColumn.readNullBits(first) : packFlags(nullFlags, first - from)) & range;
            nullBits[(first - from) / Long.SIZE] = word;
            for (long present = ~word & range; present != 0; present &= present - 1) {
                presentRows[count++] = rowOrder[first + Long.numberOfTrailingZeros(present)];
            }
        }
        return count;
    }

    @Override
    public void writeValues(int start, int count, ByteWriter output) {
        if (vector instanceof Int128Vector decimals) {
            writeWords(decimals.getHighWords(), start, count, output);
            writeWords(decimals.getLowWords(), start, count, output);
        } else {
            writeWords(((LongVector) vector).getValues(), start, count, output);
        }
    }

    @Override
    public void readRanks(int count, int[] target) {
        var strings = (StringVector) vector;
        if (isSparse) {
            gatherCodes(strings.getCodes(), valueRows, firstValue, count, target);
            gatherCodes(ranks.getRanksByCode(), target, 0, count, target);
        } else {
            gatherCodes(ranks.rankRows(strings, rowCount), valueRows, firstValue, count, target);
        }
    }

    private void writeWords(long[] words, int start, int count, ByteWriter output) {
        PackingKernels.gatherWords(words, valueRows, firstValue + start, count, block);
        PackedIntegers.write(block, count, output);
    }

    private void gatherFlags(boolean[] nulls, int[] rows, int start, int count) {
        nullFlags = Bytes.ensureCapacity(nullFlags, count + Long.SIZE, count / 4);
        for (int index = 0; index < count; index++) {
            nullFlags[index] = (byte) (nulls[rows[start + index]] ? 1 : 0);
        }
    }

    private static long packFlags(byte[] flags, int offset) {
        long word = 0;
        for (int bit = 0; bit < Long.SIZE; bit += Long.BYTES) {
            word |= ((Words.readWord(flags, offset + bit) * GATHER_LOW_BITS) >>> 56) << bit;
        }
        return word;
    }

    private static void gatherCodes(int[] codes, int[] indexes, int start, int count, int[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = codes[indexes[start + index]];
        }
    }
}
