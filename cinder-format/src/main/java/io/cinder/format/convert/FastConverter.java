package io.cinder.format.convert;

import org.jspecify.annotations.Nullable;

/// Converts the common spellings of one column's values without allocation, and defers every other field.
///
/// Each implementation has its own copy of the row loop, so that the JIT compiles it with the conversion inlined.
interface FastConverter {
    /// Returns the number of rows written to [FieldBlock#deferredRows].
    int convertFields(FieldBlock block);

    /// Converts a block of one row, and returns whether it succeeded. It writes no other row of the vector, so a
    /// converter with a vector kernel overrides it.
    default boolean convertSingleField(FieldBlock block) {
        return convertFields(block) == 0;
    }

    /// Returns how a [RowConverter] fills the column with fields like `sample`, or null if it cannot.
    default @Nullable RowColumn planColumn(FieldSample sample, RowTile tile) {
        return null;
    }

    /// Tries a deferred field again by a more general method, if there is one, and returns whether it succeeded.
    default boolean convertDeferredField(FieldBlock block, int row) {
        return false;
    }
}
