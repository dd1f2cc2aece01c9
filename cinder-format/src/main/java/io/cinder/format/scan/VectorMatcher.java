package io.cinder.format.scan;

import io.cinder.core.batch.VectorClasses;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// The operations of [ByteMasks] with the Vector API, in their own class so that it is not loaded when the module is
/// absent.
final class VectorMatcher {
    /// With narrower vectors, a loop over the bits is faster than [#writePositions].
    static final boolean IS_COMPRESS_FAST = IntVector.SPECIES_PREFERRED.vectorBitSize() == 512;

    private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED.length() > ByteMasks.BLOCK_BYTES
            ? ByteVector.SPECIES_512
            : ByteVector.SPECIES_PREFERRED;
    private static final Class<? extends ByteVector> BYTE_CLASS = VectorClasses.getByteClass(SPECIES);
    static final int LANE_COUNT = SPECIES.length();

    private static final VectorSpecies<Integer> POSITIONS = IntVector.SPECIES_512;
    private static final int[] LANE_INDEXES =
            IntStream.range(0, POSITIONS.length()).toArray();

    private VectorMatcher() {}

    static void writePositions(long mask, int offset, int[] positions, int startIndex) {
        IntVector offsets = IntVector.fromArray(POSITIONS, LANE_INDEXES, 0).add(offset);
        int index = startIndex;
        for (int bit = 0; bit < Long.SIZE; bit += POSITIONS.length()) {
            long lanes = (mask >>> bit) & 0xFFFF;
            offsets.add(bit).compress(VectorMask.fromLong(POSITIONS, lanes)).intoArray(positions, index);
            index += Long.bitCount(lanes);
        }
    }

    static long matchRange(byte[] buffer, int offset, byte first, byte count) {
        return BYTE_CLASS
                .cast(ByteVector.fromArray(SPECIES, buffer, offset))
                .sub(first)
                .compare(VectorOperators.ULT, count)
                .toLong();
    }

    static long matchByte(byte[] buffer, int offset, byte value) {
        long mask = 0;
        for (int lane = 0; lane < ByteMasks.BLOCK_BYTES; lane += LANE_COUNT) {
            mask |= BYTE_CLASS
                            .cast(ByteVector.fromArray(SPECIES, buffer, offset + lane))
                            .eq(value)
                            .toLong()
                    << lane;
        }
        return mask;
    }
}
