package io.cinder.storage.segment;

import io.cinder.core.batch.VectorClasses;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// Unpacks a vector of [BitPacking] values at a time: one permutation gives each lane the two 32-bit words that hold
/// its value.
final class VectorBitUnpacker {
    /// A value starts up to 31 bits into its first word, and that up to 7 bits into its first byte.
    private static final int MAX_BIT_WIDTH = Long.SIZE - 31 - 7;

    /// The scalar loop is as fast for fewer values.
    private static final int MIN_VALUE_COUNT = 64;

    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTEGERS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    /// One vector for each bit width.
    private static final long[] BIT_OFFSETS = IntStream.range(0, (MAX_BIT_WIDTH + 1) * LONGS.length())
            .mapToLong(index -> (long) (index / LONGS.length()) * (index % LONGS.length()))
            .toArray();

    private static final int[] WORD_INDEXES = IntStream.range(0, 2 * BIT_OFFSETS.length)
            .map(index -> (int) BIT_OFFSETS[index / 2] / Integer.SIZE + index % 2)
            .toArray();

    private VectorBitUnpacker() {}

    /// Unpacks as many leading values as it can, and returns their count.
    static int unpackValues(
            byte[] bytes, int position, int count, long base, int bitWidth, long[] target, int targetOffset) {
        long loadableBits = (long) Byte.SIZE * (bytes.length - BYTES.length() - position);
        int endIndex = LONGS.loopBound(Math.clamp(loadableBits / bitWidth, 0, count));
        if (bitWidth > MAX_BIT_WIDTH || endIndex < MIN_VALUE_COUNT) {
            return 0;
        }
        unpackVectors(bytes, position, endIndex, base, bitWidth, target, targetOffset);
        return endIndex;
    }

    /// Has no rare branch, because after a deoptimization each vector operation allocates until it is compiled again.
    private static void unpackVectors(
            byte[] bytes, int position, int endIndex, long base, int bitWidth, long[] target, int targetOffset) {
        IntVector words = IntVector.fromArray(INTEGERS, WORD_INDEXES, bitWidth * INTEGERS.length());
        LongVector shifts = LongVector.fromArray(LONGS, BIT_OFFSETS, bitWidth * LONGS.length())
                .and(Integer.SIZE - 1);
        long mask = (1L << bitWidth) - 1;
        for (int index = 0; index < endIndex; index += LONGS.length()) {
            int bitOffset = index * bitWidth;
            ByteVector packed =
                    VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, bytes, position + (bitOffset >>> 3)));
            IntVector wordPairs = words.selectFrom(packed.reinterpretShape(INTEGERS, 0));
            VectorClasses.LONGS
                    .cast(VectorClasses.INTEGERS.cast(wordPairs).reinterpretShape(LONGS, 0))
                    .lanewise(VectorOperators.LSHR, shifts.add(bitOffset & 7))
                    .and(mask)
                    .add(base)
                    .intoArray(target, targetOffset + index);
        }
    }
}
