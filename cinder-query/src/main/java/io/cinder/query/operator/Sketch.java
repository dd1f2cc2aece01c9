package io.cinder.query.operator;

import io.cinder.core.batch.ColumnVector;
import org.jspecify.annotations.Nullable;

/// A summary of one group's values that has a bounded size and can be merged.
interface Sketch {
    /// The value is not NULL.
    void addValue(ColumnVector values, int row);

    /// Adds the result of another sketch's [#encodeState].
    void mergeState(byte[] state);

    byte[] encodeState();

    @Nullable
    Object getEstimate();

    long getSizeBytes();
}
