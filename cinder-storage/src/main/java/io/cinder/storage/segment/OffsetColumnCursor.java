package io.cinder.storage.segment;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Decodes one column of a round of a merge into the offsets of [OffsetKernels], and reads them in sorted order. Holds
/// scratch memory.
///
/// Offsets take half the cache of a vector of longs, twice as many fit an instruction, and NULLs need no gather of
/// their own (journal/merge-kernel.md).
final class OffsetColumnCursor implements ColumnCursor {
    /// With fewer values, [SparseColumn] is faster.
    private static final int MAX_ROWS_PER_VALUE = 32;

    private final long[] block = PackedIntegers.allocateBlock();
    private final int[] scratch = new int[Segment.BLOCK_ROW_COUNT + OffsetKernels.PADDING_COUNT];
    private int[] offsets = new int[0];
    private int[] rowOrder = new int[0];

    /// The selected offsets without NULLs, if the column has any.
    private int[] selected = new int[0];

    private long base;
    private long unit;
    private boolean isConstant;
    private boolean hasNulls;
    private int firstPosition;

    /// Decodes the rows of `slices`, unless the column is too wide or too sparse.
    ///
    /// @param dictionary that of a string column
    boolean tryLoadColumn(
            List<MergeSlice> slices, int columnIndex, @Nullable MergedDictionary dictionary, int[] rowOrder) {
        if (!measureColumn(slices, columnIndex, dictionary != null)) {
            return false;
        }
        this.rowOrder = rowOrder;
        if (isConstant) {
            return true;
        }
        int rowCount = slices.isEmpty() ? 0 : slices.getLast().getEndOffset();
        offsets = ScratchArrays.ensureLength(offsets, rowCount + OffsetKernels.PADDING_COUNT);
        for (MergeSlice slice : slices) {
            MergeBlock source = slice.block();
            if (dictionary != null) {
                dictionary.decodeCodes(
                        source, columnIndex, source.firstRow(), slice.endRow(), offsets, slice.offset(), scratch);
            } else {
                ColumnChunk chunk = source.chunks().get(columnIndex);
                chunk.getBlock(source.blockIndex())
                        .decodeOffsets(
                                chunk.getBytes(),
                                source.firstRow(),
                                slice.endRow(),
                                base,
                                unit,
                                null,
                                offsets,
                                slice.offset(),
                                scratch);
            }
        }
        return true;
    }

    /// Raises all values of the loaded column.
    void addToValues(long addend) {
        base += addend;
    }

    /// Stores `value - origin` for `count` positions of the sort order from `from` on. The column has no NULLs.
    void readDistances(int from, int count, long origin, int[] target) {
        int baseDistance = Math.toIntExact(base - origin);
        if (isConstant) {
            Arrays.fill(target, 0, count, baseDistance);
            return;
        }
        OffsetKernels.gatherOffsets(offsets, rowOrder, from, count, target);
        int factor = (int) unit;
        for (int index = 0; index < count; index++) {
            target[index] = baseDistance + factor * target[index];
        }
    }

    @Override
    public boolean mayHaveNulls() {
        return hasNulls;
    }

    @Override
    public int selectRange(int from, int to, long[] nullBits) {
        firstPosition = from;
        if (!hasNulls) {
            return to - from;
        }
        selected = ScratchArrays.ensureLength(selected, to - from + OffsetKernels.PADDING_COUNT);
        OffsetKernels.gatherOffsets(offsets, rowOrder, from, to - from, selected);
        return OffsetKernels.removeNulls(selected, to - from, nullBits);
    }

    @Override
    public void writeValues(int start, int count, ByteWriter output) {
        if (isConstant) {
            PackedIntegers.writeConstant(base, count, output);
        } else if (hasNulls) {
            PackedIntegers.writeOffsets(selected, start, count, base, unit, block, output);
        } else {
            OffsetKernels.gatherOffsets(offsets, rowOrder, firstPosition + start, count, scratch);
            PackedIntegers.writeOffsets(scratch, 0, count, base, unit, block, output);
        }
    }

    @Override
    public void readRanks(int count, int[] ranks) {
        if (hasNulls) {
            System.arraycopy(selected, 0, ranks, 0, count);
        } else {
            OffsetKernels.gatherOffsets(offsets, rowOrder, firstPosition, count, ranks);
        }
    }

    /// Chooses the base and the unit from the headers of the blocks, and returns whether offsets suit the column.
    private boolean measureColumn(List<MergeSlice> slices, int columnIndex, boolean hasCodes) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        long rowCount = 0;
        long valueCount = 0;
        boolean hasMillionSteps = !hasCodes;
        for (MergeSlice slice : slices) {
            Block header = slice.block()
                    .chunks()
                    .get(columnIndex)
                    .getBlock(slice.block().blockIndex());
            PackedIntegers values = header.values();
            rowCount += header.rowCount();
            if (values.count() > 0) {
                hasMillionSteps = hasMillionSteps
                        && values.hasMillionSteps()
                        && (valueCount == 0 || (values.min() - min) % PackedIntegers.MILLION == 0);
                valueCount += values.count();
                min = Math.min(min, values.min());
                max = Math.max(max, values.max());
            }
        }
        hasNulls = valueCount < rowCount;
        isConstant = !hasCodes && !hasNulls && min == max;
        base = hasCodes ? 0 : min;
        unit = hasMillionSteps ? PackedIntegers.MILLION : 1;
        // A span beyond the range of a long is negative.
        return valueCount * MAX_ROWS_PER_VALUE > rowCount && max - min >= 0 && (max - min) / unit < Integer.MAX_VALUE;
    }
}
