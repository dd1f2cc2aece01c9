package io.cinder.storage.segment;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// The lowest and the highest of some values.
record ValueRange(long min, long max) {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

    /// Scans the first `count` of `values`. The JIT compiler does not vectorize this reduction well by itself.
    static ValueRange of(long[] values, int count) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        if (count >= 2 * SPECIES.length()) {
            // Starting with the last lanes covers the values after the loop bound.
            LongVector mins = LongVector.fromArray(SPECIES, values, count - SPECIES.length());
            LongVector maxes = mins;
            for (int index = 0; index < SPECIES.loopBound(count); index += SPECIES.length()) {
                LongVector lanes = LongVector.fromArray(SPECIES, values, index);
                mins = mins.min(lanes);
                maxes = maxes.max(lanes);
            }
            min = mins.reduceLanes(VectorOperators.MIN);
            max = maxes.reduceLanes(VectorOperators.MAX);
        } else {
            for (int index = 0; index < count; index++) {
                min = Math.min(min, values[index]);
                max = Math.max(max, values[index]);
            }
        }
        return new ValueRange(min, max);
    }

    /// Returns `max - min` as an unsigned number.
    long getSpan() {
        return max - min;
    }
}
