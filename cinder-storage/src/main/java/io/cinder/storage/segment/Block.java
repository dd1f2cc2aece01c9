package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Words;
import io.cinder.core.schema.PhysicalType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The header of up to 1,024 rows of a chunk.
///
/// @param values the longs, codes or high words of the rows that are not NULL
/// @param lowWords present for wide decimals only
record Block(
        int rowCount,
        int bitmapPosition,
        PackedIntegers values,
        @Nullable PackedIntegers lowWords) {
    static Block read(ByteReader input, PhysicalType type, int rowCount) {
        int nullCount = input.readCount();
        int valueCount = rowCount - nullCount;
        int bitmapPosition =
                input.skipBytes(nullCount > 0 && valueCount > 0 ? BitPacking.getSizeBytes(rowCount, 1) : 0);
        PackedIntegers values = PackedIntegers.read(input, valueCount);
        return new Block(
                rowCount,
                bitmapPosition,
                values,
                type == PhysicalType.INT128 ? PackedIntegers.read(input, valueCount) : null);
    }

    int getNullCount() {
        return rowCount - values.count();
    }

    /// Returns the last row up to `row` at which decoding can start.
    int findSliceStart(int row) {
        boolean isRandomAccess =
                getNullCount() == 0 && values.isRandomAccess() && (lowWords == null || lowWords.isRandomAccess());
        return isRandomAccess ? row & -Byte.SIZE : 0;
    }

    /// Returns the rows from `start`, a result of [#findSliceStart], to `end` or beyond.
    Block sliceRows(int start, int end) {
        if (end - start == rowCount || getNullCount() > 0) {
            return this;
        }
        return new Block(
                end - start,
                0,
                values.sliceValues(start, end),
                lowWords == null ? null : lowWords.sliceValues(start, end));
    }

    /// Sets the flags of the NULL rows. The flags from `targetOffset` on must be clear.
    void decodeNulls(byte[] bytes, ColumnVector target, int targetOffset) {
        if (values.count() == 0) {
            Arrays.fill(target.getNullsForWrite(), targetOffset, targetOffset + rowCount, true);
        } else if (getNullCount() > 0) {
            boolean[] nulls = target.getNullsForWrite();
            for (int first = 0; first < rowCount; first += Long.SIZE) {
                for (long bits = readNullBits(bytes, first) & maskRows(first); bits != 0; bits &= bits - 1) {
                    nulls[targetOffset + first + Long.numberOfTrailingZeros(bits)] = true;
                }
            }
        }
    }

    /// Decodes `words`, one of this block's sequences, and moves each value to its row.
    void decodeWords(byte[] bytes, PackedIntegers words, long[] target, int targetOffset) {
        int nullCount = getNullCount();
        words.decodeValues(bytes, target, targetOffset + nullCount);
        if (nullCount == 0 || nullCount == rowCount) {
            return;
        }
        // The values are at the end of the range, so none is overwritten before it is moved.
        int next = targetOffset + nullCount;
        for (int first = 0; first < rowCount; first += Long.SIZE) {
            for (long bits = ~readNullBits(bytes, first) & maskRows(first); bits != 0; bits &= bits - 1) {
                target[targetOffset + first + Long.numberOfTrailingZeros(bits)] = target[next++];
            }
        }
    }

    /// Stores the rows from `startRow` to `endRow` as [PackedIntegers#decodeOffsets] does, with [OffsetKernels#NULL].
    ///
    /// @param codeMap translates the offsets unless it is null
    /// @param scratch has room for a block and its padding
    void decodeOffsets(
            byte[] bytes,
            int startRow,
            int endRow,
            long base,
            long unit,
            int @Nullable [] codeMap,
            int[] target,
            int targetOffset,
            int[] scratch) {
        if (values.count() == 0) {
            Arrays.fill(target, targetOffset, targetOffset + endRow - startRow, OffsetKernels.NULL);
            return;
        }
        boolean hasNulls = getNullCount() > 0;
        int start = hasNulls ? countValues(bytes, startRow) : startRow;
        int end = hasNulls ? countValues(bytes, endRow) : endRow;
        int[] decoded = hasNulls ? scratch : target;
        int offset = hasNulls ? 0 : targetOffset;
        values.decodeOffsets(bytes, start, end, base, unit, decoded, offset);
        if (codeMap != null) {
            OffsetKernels.translateCodes(decoded, offset, offset + end - start, codeMap);
        }
        if (hasNulls) {
            OffsetKernels.expandValues(scratch, bytes, bitmapPosition, startRow, endRow, target, targetOffset);
        }
    }

    /// Counts the rows before `endRow` that are not NULL.
    private int countValues(byte[] bytes, int endRow) {
        int count = 0;
        for (int first = 0; first < endRow; first += Long.SIZE) {
            count += Long.bitCount(~readNullBits(bytes, first) & (-1L >>> Math.max(0, first + Long.SIZE - endRow)));
        }
        return count;
    }

    private long readNullBits(byte[] bytes, int firstRow) {
        return Words.readWord(bytes, bitmapPosition + firstRow / Byte.SIZE);
    }

    /// Marks those of the 64 rows from `firstRow` on that the block has.
    private long maskRows(int firstRow) {
        return -1L >>> Math.max(0, firstRow + Long.SIZE - rowCount);
    }
}
