package io.cinder.format.convert;

import java.util.BitSet;

/// One plan of a [RowConverter]. It only accepts text: a column that fails is left to its [ColumnWriter]. Not
/// thread-safe.
interface TileConverter {
    /// The kernels for single columns are as fast for fewer lanes.
    int MIN_LANE_COUNT = 3;

    /// Offers a column, in the order of the fields.
    ///
    /// @param bound the index within a row of the bound before the field
    void addColumn(int columnIndex, int bound, RowColumn column);

    /// Follows the last [#addColumn], and sets the indexes of the columns that it will convert.
    void finishPlan(BitSet columnIndexes);

    /// Converts up to [RowTile#MAX_ROW_COUNT] rows of the columns in `columnIndexes`, and clears those that fail.
    void convertTile(FieldBlock rows, BitSet columnIndexes);
}
