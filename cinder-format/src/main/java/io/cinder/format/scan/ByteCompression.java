package io.cinder.format.scan;

import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.VectorSupport;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/// Collects the bytes, or the positions, that the [ByteMasks] of consecutive blocks mark. Each method writes up to 64
/// bytes beyond its result.
public final class ByteCompression {
    private ByteCompression() {}

    /// Copies the marked bytes of the blocks from `start` on, and returns their count. Requires
    /// [VectorSupport#HAS_BYTE_PERMUTATION].
    public static int copyBytes(byte[] buffer, int start, long[] masks, int maskCount, byte[] target) {
        return VectorKernel.copyBytes(buffer, start, masks, maskCount, target);
    }

    /// Lists the marked offsets of the blocks from `start` on, and returns their end in `positions`.
    public static int listPositions(int start, long[] masks, int maskCount, int[] positions, int firstIndex) {
        if (VectorSupport.isPermutationPreferred()) {
            return VectorKernel.listPositions(start, masks, maskCount, positions, firstIndex);
        }
        int end = firstIndex;
        for (int index = 0; index < maskCount; index++) {
            end = ByteMasks.appendPositions(masks[index], start + index * ByteMasks.BLOCK_BYTES, positions, end);
        }
        return end;
    }

    /// Lists the offsets of `first` and `second` from `start` to `end` in one pass, from index 1 of `positions` on.
    /// Requires [VectorSupport#HAS_BYTE_PERMUTATION].
    ///
    /// @param positions has room for an offset of each byte, and for 64 more
    /// @return the counts of all matches and of `second`, or null if the range may have one of the `stops`
    public static @Nullable MatchCounts listMatches(
            byte[] buffer, int start, int end, byte first, byte second, Stops stops, int[] positions) {
        return VectorKernel.listMatches(buffer, start, end, first, second, stops, positions);
    }

    public record Stops(byte first, byte second) {}

    public record MatchCounts(int totalCount, int secondCount) {}

    /// A separate class, so that it is not loaded without the Vector API.
    private static final class VectorKernel {
        private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
        private static final VectorSpecies<Integer> POSITIONS = IntVector.SPECIES_512;
        private static final int POSITION_COUNT = POSITIONS.length();
        private static final ByteVector LANE_INDEXES = ByteVector.zero(BYTES).addIndex(1);

        static int copyBytes(byte[] buffer, int start, long[] masks, int maskCount, byte[] target) {
            int end = 0;
            for (int index = 0; index < maskCount; index++) {
                VectorClasses.BYTES
                        .cast(ByteVector.fromArray(BYTES, buffer, start + index * ByteMasks.BLOCK_BYTES))
                        .compress(VectorMask.fromLong(BYTES, masks[index]))
                        .intoArray(target, end);
                end += Long.bitCount(masks[index]);
            }
            return end;
        }

        static @Nullable MatchCounts listMatches(
                byte[] buffer, int start, int end, byte first, byte second, Stops stops, int[] positions) {
            int count = 1;
            int secondCount = 0;
            long stopBits = 0;
            byte firstStop = stops.first();
            byte secondStop = stops.second();
            for (int offset = start; offset < end; offset += ByteMasks.BLOCK_BYTES) {
                ByteVector bytes = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, buffer, offset));
                long range = ByteMasks.maskRange(offset, end);
                long seconds = bytes.eq(second).toLong() & range;
                long mask = (bytes.eq(first).toLong() & range) | seconds;
                stopBits |= bytes.eq(firstStop).or(bytes.eq(secondStop)).toLong() & range;
                secondCount += Long.bitCount(seconds);
                int next = count;
                count += Long.bitCount(mask);
                do {
                    ByteVector lanes = LANE_INDEXES.compress(VectorMask.fromLong(BYTES, mask));
                    VectorClasses.INTEGERS
                            .cast(VectorClasses.BYTES.cast(lanes).convertShape(VectorOperators.B2I, POSITIONS, 0))
                            .add(offset)
                            .intoArray(positions, next);
                    next += POSITION_COUNT;
                    mask = Long.expand(-1L << POSITION_COUNT, mask);
                } while (mask != 0);
            }
            return stopBits == 0 ? new MatchCounts(count - 1, secondCount) : null;
        }

        static int listPositions(int start, long[] masks, int maskCount, int[] positions, int firstIndex) {
            int end = firstIndex;
            for (int index = 0; index < maskCount; index++) {
                long mask = masks[index];
                int next = end;
                end += Long.bitCount(mask);
                do {
                    ByteVector lanes = LANE_INDEXES.compress(VectorMask.fromLong(BYTES, mask));
                    VectorClasses.INTEGERS
                            .cast(VectorClasses.BYTES.cast(lanes).convertShape(VectorOperators.B2I, POSITIONS, 0))
                            .add(start + index * ByteMasks.BLOCK_BYTES)
                            .intoArray(positions, next);
                    next += POSITION_COUNT;
                    // Clears the bits that were listed.
                    mask = Long.expand(-1L << POSITION_COUNT, mask);
                } while (mask != 0);
            }
            return end;
        }
    }
}
