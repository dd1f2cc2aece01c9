package io.cinder.format.convert;

import io.cinder.core.batch.VectorSupport;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/// Eight *lanes* of one word for each of a few rows, in the L1 cache. Not thread-safe.
///
/// A [TileConverter] leaves lane `k` of the rows from `row` on, which is a multiple of [#LANE_COUNT], at
/// `row * ROW_STRIDE + k * LANE_STRIDE`. It repeats the last row to fill a vector, so that no kernel needs a mask.
final class RowTile {
    static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
    static final VectorSpecies<Integer> INTEGERS = IntVector.SPECIES_PREFERRED;
    static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    static final int LANE_COUNT = LONGS.length();
    static final int MAX_ROW_COUNT = 128;

    static final int ROW_STRIDE = VectorSupport.HAS_BYTE_PERMUTATION ? LANE_COUNT : 1;
    static final int LANE_STRIDE = VectorSupport.HAS_BYTE_PERMUTATION ? LANE_COUNT : MAX_ROW_COUNT;

    /// The bits below a number in its word. Byte permutations leave a second number there.
    static final int SLOT_SHIFT = VectorSupport.HAS_BYTE_PERMUTATION ? Integer.SIZE : 0;

    private static final LongVector EVEN_LANES = LongVector.zero(LONGS).addIndex(2);
    private static final LongVector ODD_LANES = EVEN_LANES.add(1);

    final long[] words = new long[MAX_ROW_COUNT * Long.BYTES];

    /// Transposes one vector per row, in three rounds that separate even from odd lanes.
    void transposeWords(int rowCount) {
        for (int row = rowCount; row % LANE_COUNT != 0; row++) {
            System.arraycopy(words, (rowCount - 1) * LANE_COUNT, words, row * LANE_COUNT, LANE_COUNT);
        }
        transposeBlocks(words, rowCount * LANE_COUNT);
    }

    private static void transposeBlocks(long[] words, int wordCount) {
        for (int index = 0; index < wordCount; index += LANE_COUNT * LANE_COUNT) {
            LongVector row0 = LongVector.fromArray(LONGS, words, index);
            LongVector row1 = LongVector.fromArray(LONGS, words, index + LANE_COUNT);
            LongVector row2 = LongVector.fromArray(LONGS, words, index + 2 * LANE_COUNT);
            LongVector row3 = LongVector.fromArray(LONGS, words, index + 3 * LANE_COUNT);
            LongVector row4 = LongVector.fromArray(LONGS, words, index + 4 * LANE_COUNT);
            LongVector row5 = LongVector.fromArray(LONGS, words, index + 5 * LANE_COUNT);
            LongVector row6 = LongVector.fromArray(LONGS, words, index + 6 * LANE_COUNT);
            LongVector row7 = LongVector.fromArray(LONGS, words, index + 7 * LANE_COUNT);
            LongVector even0 = EVEN_LANES.selectFrom(row0, row1);
            LongVector odd0 = ODD_LANES.selectFrom(row0, row1);
            LongVector even1 = EVEN_LANES.selectFrom(row2, row3);
            LongVector odd1 = ODD_LANES.selectFrom(row2, row3);
            LongVector even2 = EVEN_LANES.selectFrom(row4, row5);
            LongVector odd2 = ODD_LANES.selectFrom(row4, row5);
            LongVector even3 = EVEN_LANES.selectFrom(row6, row7);
            LongVector odd3 = ODD_LANES.selectFrom(row6, row7);
            LongVector lanes04Low = EVEN_LANES.selectFrom(even0, even1);
            LongVector lanes26Low = ODD_LANES.selectFrom(even0, even1);
            LongVector lanes15Low = EVEN_LANES.selectFrom(odd0, odd1);
            LongVector lanes37Low = ODD_LANES.selectFrom(odd0, odd1);
            LongVector lanes04High = EVEN_LANES.selectFrom(even2, even3);
            LongVector lanes26High = ODD_LANES.selectFrom(even2, even3);
            LongVector lanes15High = EVEN_LANES.selectFrom(odd2, odd3);
            LongVector lanes37High = ODD_LANES.selectFrom(odd2, odd3);
            EVEN_LANES.selectFrom(lanes04Low, lanes04High).intoArray(words, index);
            ODD_LANES.selectFrom(lanes04Low, lanes04High).intoArray(words, index + 4 * LANE_COUNT);
            EVEN_LANES.selectFrom(lanes15Low, lanes15High).intoArray(words, index + LANE_COUNT);
            ODD_LANES.selectFrom(lanes15Low, lanes15High).intoArray(words, index + 5 * LANE_COUNT);
            EVEN_LANES.selectFrom(lanes26Low, lanes26High).intoArray(words, index + 2 * LANE_COUNT);
            ODD_LANES.selectFrom(lanes26Low, lanes26High).intoArray(words, index + 6 * LANE_COUNT);
            EVEN_LANES.selectFrom(lanes37Low, lanes37High).intoArray(words, index + 3 * LANE_COUNT);
            ODD_LANES.selectFrom(lanes37Low, lanes37High).intoArray(words, index + 7 * LANE_COUNT);
        }
    }
}
