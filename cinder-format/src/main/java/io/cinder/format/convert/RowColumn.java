package io.cinder.format.convert;

/// A column that a [RowConverter] fills from the lanes of a [RowTile]. Not thread-safe.
sealed interface RowColumn permits DigitColumn, StringConverter {
    int getLaneCount();
}
