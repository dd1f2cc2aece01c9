package io.cinder.storage.segment;

import io.cinder.core.batch.VectorClasses;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// Faster versions of loops in [PackingKernels] and [BitPacking]. Requires [VectorSupport#HAS_BYTE_PERMUTATION].
///
/// They read and write whole vectors, so every array needs [PackingKernels#PADDING_COUNT] more elements.
final class PermutingKernels {
    /// Two values and the bits before them in their first byte then fit the low seven bytes of a lane, or its eight if
    /// it is not the first.
    static final int MAX_PACKED_BIT_WIDTH = 28;

    static final int MAX_TABLE_LENGTH = 32;

    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
    private static final VectorSpecies<Integer> INTEGERS = IntVector.SPECIES_512;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
    private static final int VECTOR_BYTES = BYTES.length();
    private static final int INTEGER_COUNT = INTEGERS.length();
    private static final int LONG_COUNT = LONGS.length();
    private static final LongVector LONG_INDEXES = LongVector.zero(LONGS).addIndex(1);

    /// The top byte of the first lane, which is always 0.
    private static final byte ZERO_BYTE_INDEX = Long.BYTES - 1;

    /// An output byte has bits of up to this many lanes.
    private static final int LANES_PER_BYTE = 4;

    /// By bit width, lane modulo [#LANES_PER_BYTE] and output byte: the byte of those lanes that belongs there.
    private static final byte[] SOURCE_BYTES = createSourceBytes();

    private PermutingKernels() {}

    /// Does [PackingKernels#widenFlags] for the whole vectors, and returns the number of their flags.
    static int widenFlags(boolean[] flags, int count, long[] target) {
        int end = count & -LONG_COUNT;
        for (int index = 0; index < end; index += LONG_COUNT) {
            LongVector.zero(LONGS)
                    .blend(1, VectorMask.fromArray(LONGS, flags, index))
                    .intoArray(target, index);
        }
        return end;
    }

    /// See [PackingKernels#selectUnflagged].
    static int selectUnflagged(
            long[] flagWords, int shift, long[] words, int start, int count, long[] flags, long[] target) {
        long bit = 1L << shift;
        int selectedCount = 0;
        for (int first = 0; first < count; first += Long.SIZE) {
            long selectedBits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += LONG_COUNT) {
                VectorMask<Long> isSelected = LongVector.fromArray(LONGS, flagWords, start + first + lane)
                        .and(bit)
                        .eq(0);
                LongVector.fromArray(LONGS, words, start + first + lane)
                        .compress(isSelected)
                        .intoArray(target, selectedCount + Long.bitCount(selectedBits));
                selectedBits |= isSelected.toLong() << lane;
            }
            long range = -1L >>> Math.max(0, first + Long.SIZE - count);
            flags[first / Long.SIZE] = ~selectedBits & range;
            selectedCount += Long.bitCount(selectedBits & range);
        }
        return selectedCount;
    }

    /// Replaces each code with its element of `table`, which has [#MAX_TABLE_LENGTH] elements.
    static void translateCodes(int[] codes, int count, int[] table) {
        IntVector low = IntVector.fromArray(INTEGERS, table, 0);
        IntVector high = IntVector.fromArray(INTEGERS, table, INTEGER_COUNT);
        for (int index = 0; index < count; index += INTEGER_COUNT) {
            IntVector.fromArray(INTEGERS, codes, index).selectFrom(low, high).intoArray(codes, index);
        }
    }

    /// Packs `values[i] - base`. The values up to the next multiple of 16 must fit `bitWidth` too.
    ///
    /// Each lane joins two values and shifts them to their offset within a byte. Permutations then move the bytes.
    static void packValues(int[] values, int start, int count, int base, int bitWidth, byte[] bytes, int position) {
        int tableIndex = (bitWidth - 1) * LANES_PER_BYTE * VECTOR_BYTES;
        ByteVector sources0 = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, SOURCE_BYTES, tableIndex));
        ByteVector sources1 =
                VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, SOURCE_BYTES, tableIndex + VECTOR_BYTES));
        ByteVector sources2 =
                VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, SOURCE_BYTES, tableIndex + 2 * VECTOR_BYTES));
        ByteVector sources3 =
                VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, SOURCE_BYTES, tableIndex + 3 * VECTOR_BYTES));
        LongVector bitOffsets = LONG_INDEXES.mul(2L * bitWidth).and(Byte.SIZE - 1);
        long lowBits = 0xFFFF_FFFFL;
        for (int index = 0; index < count; index += INTEGER_COUNT) {
            IntVector offsets =
                    IntVector.fromArray(INTEGERS, values, start + index).sub(base);
            LongVector pairs = VectorClasses.LONGS.cast(
                    VectorClasses.INTEGERS.cast(offsets).reinterpretShape(LONGS, 0));
            LongVector joined = pairs.and(lowBits)
                    .or(pairs.and(~lowBits).lanewise(VectorOperators.LSHR, Integer.SIZE - bitWidth))
                    .lanewise(VectorOperators.LSHL, bitOffsets);
            ByteVector lanes =
                    VectorClasses.BYTES.cast(VectorClasses.LONGS.cast(joined).reinterpretShape(BYTES, 0));
            sources0.selectFrom(lanes)
                    .or(sources1.selectFrom(lanes))
                    .or(sources2.selectFrom(lanes))
                    .or(sources3.selectFrom(lanes))
                    .intoArray(bytes, position + (index >> 3) * bitWidth);
        }
    }

    private static byte[] createSourceBytes() {
        byte[] sources = new byte[MAX_PACKED_BIT_WIDTH * LANES_PER_BYTE * VECTOR_BYTES];
        Arrays.fill(sources, ZERO_BYTE_INDEX);
        for (int bitWidth = 1; bitWidth <= MAX_PACKED_BIT_WIDTH; bitWidth++) {
            for (int lane = 0; lane < LONG_COUNT; lane++) {
                int tableIndex = ((bitWidth - 1) * LANES_PER_BYTE + lane % LANES_PER_BYTE) * VECTOR_BYTES;
                int firstByte = 2 * bitWidth * lane / Byte.SIZE;
                for (int output = firstByte; output * Byte.SIZE < 2 * bitWidth * (lane + 1); output++) {
                    sources[tableIndex + output] = (byte) (lane * Long.BYTES + output - firstByte);
                }
            }
        }
        return sources;
    }
}
