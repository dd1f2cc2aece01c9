package io.cinder.query.operator;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Values;
import java.lang.foreign.MemorySegment;
import org.apache.datasketches.tdigest.TDigestDouble;
import org.jspecify.annotations.Nullable;

/// Estimates a percentile of doubles with a t-digest.
final class PercentileSketch implements Sketch {
    /// The arrays for the centroids and for the unmerged values, at the library's default compression of 200.
    private static final int SIZE_BYTES = 20 << 10;

    private final TDigestDouble digest = new TDigestDouble();
    private final double fraction;

    PercentileSketch(double fraction) {
        this.fraction = fraction;
    }

    @Override
    public void addValue(ColumnVector values, int row) {
        double value = Values.decodeDouble(((LongVector) values).getValues()[row]);
        if (!Double.isFinite(value)) {
            throw new CinderException(
                    ErrorCode.NUMERIC_OVERFLOW, "PERCENTILE_APPROX requires finite values, but value=" + value);
        }
        digest.update(value);
    }

    @Override
    public void mergeState(byte[] state) {
        digest.merge(TDigestDouble.heapify(MemorySegment.ofArray(state)));
    }

    @Override
    public byte[] encodeState() {
        return digest.toByteArray();
    }

    @Override
    public @Nullable Double getEstimate() {
        return digest.isEmpty() ? null : digest.getQuantile(fraction);
    }

    @Override
    public long getSizeBytes() {
        return SIZE_BYTES;
    }
}
