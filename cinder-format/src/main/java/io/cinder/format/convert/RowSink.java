package io.cinder.format.convert;

import io.cinder.core.batch.ColumnBatch;

/// Consumes the rows of an input a few at a time, while they are still in the CPU cache.
@FunctionalInterface
public interface RowSink {
    /// Returns whether the sink still refers to the dictionaries of `rows`. The next rows then only add to them.
    boolean addRows(ColumnBatch rows);

    /// Returns whether a string column may have the codes of a [DigitPattern].
    default boolean acceptsPattern(int columnIndex) {
        return false;
    }
}
