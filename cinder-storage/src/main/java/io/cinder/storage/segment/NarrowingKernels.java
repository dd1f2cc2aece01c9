package io.cinder.storage.segment;

import io.cinder.core.batch.VectorClasses;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// Loops over 32-bit values, for vectors of any size. They read and write whole vectors.
final class NarrowingKernels {
    private static final VectorSpecies<Integer> INTEGERS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    static final int INTEGER_COUNT = INTEGERS.length();
    private static final int LONG_COUNT = LONGS.length();
    private static final IntVector EVEN_LANES = IntVector.zero(INTEGERS).addIndex(2);

    private NarrowingKernels() {}

    /// See [PackingKernels#extractOffsets].
    static void extractOffsets(long[] words, int start, int count, PackedField field, int[] target) {
        int shift = field.getShift();
        int min = (int) field.getMin();
        int mask = (int) field.getMask();
        for (int index = 0; index < count; index += INTEGER_COUNT) {
            LongVector low = LongVector.fromArray(LONGS, words, start + index).lanewise(VectorOperators.LSHR, shift);
            LongVector high = LongVector.fromArray(LONGS, words, start + index + LONG_COUNT)
                    .lanewise(VectorOperators.LSHR, shift);
            EVEN_LANES
                    .selectFrom(
                            VectorClasses.INTEGERS.cast(
                                    VectorClasses.LONGS.cast(low).reinterpretShape(INTEGERS, 0)),
                            VectorClasses.INTEGERS.cast(
                                    VectorClasses.LONGS.cast(high).reinterpretShape(INTEGERS, 0)))
                    .sub(min)
                    .and(mask)
                    .intoArray(target, index);
        }
    }

    /// Requires at least [#INTEGER_COUNT] values.
    static ValueRange computeRange(int[] values, int start, int count) {
        // Starting with the last lanes covers the values after the loop bound.
        IntVector mins = IntVector.fromArray(INTEGERS, values, start + count - INTEGER_COUNT);
        IntVector maxes = mins;
        for (int index = 0; index < count - INTEGER_COUNT; index += INTEGER_COUNT) {
            IntVector lanes = IntVector.fromArray(INTEGERS, values, start + index);
            mins = mins.min(lanes);
            maxes = maxes.max(lanes);
        }
        return new ValueRange(
                VectorClasses.INTEGERS.cast(mins).reduceLanes(VectorOperators.MIN),
                VectorClasses.INTEGERS.cast(maxes).reduceLanes(VectorOperators.MAX));
    }
}
