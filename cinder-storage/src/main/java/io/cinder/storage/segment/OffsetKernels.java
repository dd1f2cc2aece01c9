package io.cinder.storage.segment;

import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.VectorSupport;
import io.cinder.core.batch.Words;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// The loops of merges over *offsets*: values as their distance from a base in an `int`, with [#NULL] for a NULL row.
///
/// They read and write whole vectors, so every array of offsets needs [#PADDING_COUNT] more elements.
final class OffsetKernels {
    static final int NULL = -1;
    static final int PADDING_COUNT = PackingKernels.PADDING_COUNT;

    private OffsetKernels() {}

    /// Stores `count` values of [BitPacking] from the one at `startIndex` on, each raised by `addend`.
    ///
    /// @param bitWidth from 1 to 31
    static void unpackOffsets(
            byte[] bytes,
            int position,
            int startIndex,
            int count,
            int bitWidth,
            int addend,
            int[] target,
            int targetOffset) {
        int firstByte = position + ((startIndex * bitWidth) >>> 3);
        int firstBit = (startIndex * bitWidth) & 7;
        int index = VectorSupport.isPreferred() && Vectorized.IS_SUPPORTED
                ? Vectorized.unpackOffsets(bytes, firstByte, firstBit, count, bitWidth, addend, target, targetOffset)
                : 0;
        int mask = (1 << bitWidth) - 1;
        for (int bit = firstBit + index * bitWidth; index < count; index++, bit += bitWidth) {
            target[targetOffset + index] =
                    addend + ((int) (Words.readWord(bytes, firstByte + (bit >>> 3)) >>> (bit & 7)) & mask);
        }
    }

    /// Spreads `values` over the rows from `startRow` to `endRow` whose bit in a bitmap of NULLs is clear.
    static void expandValues(
            int[] values, byte[] bytes, int bitmapPosition, int startRow, int endRow, int[] target, int targetOffset) {
        if (VectorSupport.isPermutationPreferred()) {
            Vectorized.expandValues(values, bytes, bitmapPosition, startRow, endRow, target, targetOffset);
            return;
        }
        for (int row = startRow, next = 0; row < endRow; row++) {
            int bit = (bytes[bitmapPosition + (row >>> 3)] >>> (row & 7)) & 1;
            target[targetOffset + row - startRow] = values[next] | -bit;
            next += 1 - bit;
        }
    }

    static void gatherOffsets(int[] offsets, int[] rows, int start, int count, int[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = offsets[rows[start + index]];
        }
    }

    /// Moves the offsets that are not [#NULL] to the start, and returns their number.
    ///
    /// @param nullBits receives a bit for each of the `count` offsets
    static int removeNulls(int[] offsets, int count, long[] nullBits) {
        // The padding then counts as values, which are subtracted.
        int paddingCount = -count & (Long.SIZE - 1);
        Arrays.fill(offsets, count, count + paddingCount, 0);
        if (VectorSupport.isPermutationPreferred()) {
            return Vectorized.removeNulls(offsets, count, nullBits) - paddingCount;
        }
        int valueCount = 0;
        for (int first = 0; first < count; first += Long.SIZE) {
            long bits = 0;
            for (int index = first; index < first + Long.SIZE; index++) {
                int offset = offsets[index];
                bits |= (long) (offset >>> 31) << index;
                offsets[valueCount] = offset;
                valueCount += ~offset >>> 31;
            }
            nullBits[first / Long.SIZE] = bits;
        }
        return valueCount - paddingCount;
    }

    /// Replaces each code from `start` to `end` with its element of `codeMap`.
    static void translateCodes(int[] codes, int start, int end, int[] codeMap) {
        for (int index = start; index < end; index++) {
            codes[index] = codeMap[codes[index]];
        }
    }

    /// A class of its own, which is not loaded without the Vector API.
    private static final class Vectorized {
        private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
        private static final VectorSpecies<Integer> INTEGERS = IntVector.SPECIES_PREFERRED;
        private static final int LANE_COUNT = INTEGERS.length();
        private static final int[] LANE_INDEXES = IntStream.range(0, LANE_COUNT).toArray();

        /// Fewer than 8 values would not end at a byte boundary.
        static final boolean IS_SUPPORTED = LANE_COUNT == 8 || LANE_COUNT == 16;

        /// Unpacks the vectors that lie within `bytes`, and returns the number of their values.
        static int unpackOffsets(
                byte[] bytes,
                int firstByte,
                int firstBit,
                int count,
                int bitWidth,
                int addend,
                int[] target,
                int targetOffset) {
            int stepBytes = LANE_COUNT / Byte.SIZE * bitWidth;
            int loadableCount = Math.floorDiv(bytes.length - BYTES.length() - firstByte, stepBytes) + 1;
            int vectorCount = Math.clamp(loadableCount, 0, Math.ceilDiv(count, LANE_COUNT));
            IntVector bitOffsets =
                    IntVector.fromArray(INTEGERS, LANE_INDEXES, 0).mul(bitWidth).add(firstBit);
            IntVector lowLanes = bitOffsets.lanewise(VectorOperators.LSHR, 5);
            IntVector highLanes = lowLanes.add(1);
            IntVector lowShifts = bitOffsets.and(Integer.SIZE - 1);
            IntVector highShifts = lowShifts.lanewise(VectorOperators.XOR, Integer.SIZE - 1);
            int mask = (1 << bitWidth) - 1;
            for (int index = 0; index < vectorCount; index++) {
                ByteVector packed =
                        VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, bytes, firstByte + index * stepBytes));
                IntVector words = VectorClasses.INTEGERS.cast(packed.reinterpretShape(INTEGERS, 0));
                // Shift counts wrap at 32, so the high word moves in two steps.
                IntVector high = highLanes.selectFrom(words);
                lowLanes.selectFrom(words)
                        .lanewise(VectorOperators.LSHR, lowShifts)
                        .or(high.add(high).lanewise(VectorOperators.LSHL, highShifts))
                        .and(mask)
                        .add(addend)
                        .intoArray(target, targetOffset + index * LANE_COUNT);
            }
            return vectorCount * LANE_COUNT;
        }

        static void expandValues(
                int[] values,
                byte[] bytes,
                int bitmapPosition,
                int startRow,
                int endRow,
                int[] target,
                int targetOffset) {
            for (int row = startRow, next = 0; row < endRow; row += LANE_COUNT) {
                long presentBits = ~(Words.readWord(bytes, bitmapPosition + (row >>> 3)) >>> (row & 7)) & 0xFFFF;
                // Expansion clears the other lanes.
                IntVector.fromArray(INTEGERS, values, next)
                        .sub(NULL)
                        .expand(VectorMask.fromLong(INTEGERS, presentBits))
                        .add(NULL)
                        .intoArray(target, targetOffset + row - startRow);
                next += Long.bitCount(presentBits);
            }
        }

        static int removeNulls(int[] offsets, int count, long[] nullBits) {
            int valueCount = 0;
            for (int first = 0; first < count; first += Long.SIZE) {
                long presentBits = 0;
                for (int lane = 0; lane < Long.SIZE; lane += LANE_COUNT) {
                    IntVector lanes = IntVector.fromArray(INTEGERS, offsets, first + lane);
                    VectorMask<Integer> isPresent = lanes.compare(VectorOperators.GE, 0);
                    lanes.compress(isPresent).intoArray(offsets, valueCount + Long.bitCount(presentBits));
                    presentBits |= isPresent.toLong() << lane;
                }
                nullBits[first / Long.SIZE] = ~presentBits;
                valueCount += Long.bitCount(presentBits);
            }
            return valueCount;
        }
    }
}
