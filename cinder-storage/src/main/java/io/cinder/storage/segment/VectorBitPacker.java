package io.cinder.storage.segment;

import io.cinder.core.batch.VectorClasses;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// Packs a vector of [BitPacking] values at a time.
///
/// Four doubling steps give each lane its *window*: the 32 packed bits that start with its value. An output word is
/// then the rest of the value in which it starts, followed by the window of the next value. Left shifts are
/// multiplications, so that a factor of 0 can clear a lane.
final class VectorBitPacker {
    private static final VectorSpecies<Integer> INTEGERS = IntVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = INTEGERS.length();
    private static final int[] LANE_INDEXES = IntStream.range(0, LANE_COUNT).toArray();

    // Each table has one vector for each bit width.
    private static final int[] FIRST_LANES = createTable((bitWidth, word) -> word * Integer.SIZE / bitWidth);
    private static final int[] SKIPPED_BITS = createTable((bitWidth, word) -> word * Integer.SIZE % bitWidth);
    private static final int[] WINDOW_FACTORS = createTable((bitWidth, word) ->
            computeFactor(word * Integer.SIZE / bitWidth + 1, bitWidth - word * Integer.SIZE % bitWidth));
    private static final int[] FACTORS_1 = createDoublingFactors(1);
    private static final int[] FACTORS_2 = createDoublingFactors(2);
    private static final int[] FACTORS_4 = createDoublingFactors(4);
    private static final int[] FACTORS_8 = createDoublingFactors(8);

    private VectorBitPacker() {}

    /// A vector of fewer than 8 values would not end at a byte boundary.
    static boolean supportsWidth(int bitWidth) {
        return bitWidth <= Integer.SIZE && (LANE_COUNT == 8 || LANE_COUNT == 16);
    }

    /// Reads and writes whole vectors, beyond `count` too.
    static void packValues(int[] values, int start, int count, int base, int bitWidth, byte[] bytes, int position) {
        int tableIndex = (bitWidth - 1) * LANE_COUNT;
        IntVector lanes = IntVector.fromArray(INTEGERS, LANE_INDEXES, 0);
        IntVector firstLanes = IntVector.fromArray(INTEGERS, FIRST_LANES, tableIndex);
        IntVector skippedBits = IntVector.fromArray(INTEGERS, SKIPPED_BITS, tableIndex);
        IntVector windowFactors = IntVector.fromArray(INTEGERS, WINDOW_FACTORS, tableIndex);
        IntVector factors1 = IntVector.fromArray(INTEGERS, FACTORS_1, tableIndex);
        IntVector factors2 = IntVector.fromArray(INTEGERS, FACTORS_2, tableIndex);
        IntVector factors4 = IntVector.fromArray(INTEGERS, FACTORS_4, tableIndex);
        IntVector factors8 = IntVector.fromArray(INTEGERS, FACTORS_8, tableIndex);
        for (int index = 0; index < count; index += LANE_COUNT) {
            IntVector offsets =
                    IntVector.fromArray(INTEGERS, values, start + index).sub(base);
            IntVector windows = offsets.or(lanes.add(1).selectFrom(offsets).mul(factors1));
            windows = windows.or(lanes.add(2).selectFrom(windows).mul(factors2));
            windows = windows.or(lanes.add(4).selectFrom(windows).mul(factors4));
            if (LANE_COUNT > 8) {
                windows = windows.or(lanes.add(8).selectFrom(windows).mul(factors8));
            }
            IntVector words = firstLanes
                    .selectFrom(offsets)
                    .lanewise(VectorOperators.LSHR, skippedBits)
                    .or(firstLanes.add(1).selectFrom(windows).mul(windowFactors));
            VectorClasses.BYTES
                    .cast(VectorClasses.INTEGERS.cast(words).reinterpretShape(ByteVector.SPECIES_PREFERRED, 0))
                    .intoArray(bytes, position + (index >> 3) * bitWidth);
        }
    }

    private static int[] createDoublingFactors(int distance) {
        return createTable((bitWidth, lane) -> computeFactor(lane + distance, distance * bitWidth));
    }

    private static int computeFactor(int sourceLane, int shift) {
        return sourceLane < LANE_COUNT && shift < Integer.SIZE ? 1 << shift : 0;
    }

    /// @param computeElement takes the bit width and the lane
    private static int[] createTable(IntBinaryOperator computeElement) {
        return IntStream.range(0, Integer.SIZE * LANE_COUNT)
                .map(index -> computeElement.applyAsInt(index / LANE_COUNT + 1, index % LANE_COUNT))
                .toArray();
    }
}
