package io.cinder.query.operator;

import io.cinder.core.batch.ColumnVector;
import io.cinder.sql.expression.Vectors;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;

/// Estimates a distinct count with HyperLogLog.
final class DistinctSketch implements Sketch {
    /// As in Doris: a standard error of 0.8%, in at most 16 KiB.
    private static final int LOG_REGISTER_COUNT = 14;

    private static final int OBJECT_OVERHEAD_BYTES = 128;

    private final HllUnion union = new HllUnion(LOG_REGISTER_COUNT);

    @Override
    public void addValue(ColumnVector values, int row) {
        union.update(Vectors.getCanonicalDigest(values, row));
    }

    @Override
    public void mergeState(byte[] state) {
        union.update(HllSketch.heapify(state));
    }

    @Override
    public byte[] encodeState() {
        return union.toCompactByteArray();
    }

    /// Unlike the library's default estimator, this one does not depend on the order of the values.
    @Override
    public Long getEstimate() {
        return Math.round(union.getCompositeEstimate());
    }

    @Override
    public long getSizeBytes() {
        return OBJECT_OVERHEAD_BYTES + (long) union.getUpdatableSerializationBytes();
    }
}
