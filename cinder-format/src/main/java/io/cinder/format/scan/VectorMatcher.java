package io.cinder.format.scan;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/// Byte comparisons with the Vector API, in their own class so that it is not loaded when the module is absent.
final class VectorMatcher {
    private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED.length() > ByteMasks.BLOCK_BYTES
            ? ByteVector.SPECIES_512
            : ByteVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = SPECIES.length();

    private VectorMatcher() {}

    static long matchByte(byte[] buffer, int offset, byte value) {
        long mask = 0;
        for (int lane = 0; lane < ByteMasks.BLOCK_BYTES; lane += LANE_COUNT) {
            mask |= ByteVector.fromArray(SPECIES, buffer, offset + lane)
                            .eq(value)
                            .toLong()
                    << lane;
        }
        return mask;
    }
}
