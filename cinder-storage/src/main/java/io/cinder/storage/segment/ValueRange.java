package io.cinder.storage.segment;

import io.cinder.core.batch.VectorSupport;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// The lowest and the highest of some values.
record ValueRange(long min, long max) {
    /// Reducing the lanes costs more than a scalar loop over fewer values. No vector has more lanes.
    private static final int MIN_VECTORIZED_COUNT = 32;

    /// Scans the first `count` of `values`.
    static ValueRange of(long[] values, int count) {
        if (VectorSupport.isPreferred() && count >= MIN_VECTORIZED_COUNT) {
            return VectorKernel.computeRange(values, count);
        }
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            min = Math.min(min, values[index]);
            max = Math.max(max, values[index]);
        }
        return new ValueRange(min, max);
    }

    /// Returns `max - min` as an unsigned number.
    long getSpan() {
        return max - min;
    }

    /// Returns the number of bits of the span.
    int getBitWidth() {
        return Long.SIZE - Long.numberOfLeadingZeros(getSpan());
    }

    /// A separate class, so that it is not loaded without the Vector API.
    private static final class VectorKernel {
        private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

        static ValueRange computeRange(long[] values, int count) {
            // Starting with the last lanes covers the values after the loop bound.
            LongVector mins = LongVector.fromArray(SPECIES, values, count - SPECIES.length());
            LongVector maxes = mins;
            // Without AVX-512, a minimum of longs has the latency of two instructions, so each step takes two vectors.
            for (int index = 0; index < count - SPECIES.length(); index += 2 * SPECIES.length()) {
                LongVector first = LongVector.fromArray(SPECIES, values, index);
                LongVector second = LongVector.fromArray(
                        SPECIES, values, Math.min(index + SPECIES.length(), count - SPECIES.length()));
                mins = mins.min(first.min(second));
                maxes = maxes.max(first.max(second));
            }
            return new ValueRange(mins.reduceLanes(VectorOperators.MIN), maxes.reduceLanes(VectorOperators.MAX));
        }
    }
}
