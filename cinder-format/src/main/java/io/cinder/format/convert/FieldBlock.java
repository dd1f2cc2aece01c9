package io.cinder.format.convert;

/// One field of each row of a block, as the input of a fast loop.
///
/// @param firstIndex the index in `bounds` (see [FieldTable]) of the first row's field
/// @param firstRow the vector row that receives the first row's value
/// @param deferredRows receives the ascending indexes, within the block, of the rows that the loop does not convert
record FieldBlock(
        byte[] buffer, int[] bounds, int firstIndex, int rowStride, int rowCount, int firstRow, int[] deferredRows) {
    /// Returns `count` rows from `row` on.
    FieldBlock selectRows(int row, int count) {
        return new FieldBlock(
                buffer, bounds, firstIndex + row * rowStride, rowStride, count, firstRow + row, deferredRows);
    }

    /// Returns the field that starts `boundCount` bounds later.
    FieldBlock skipBounds(int boundCount) {
        return new FieldBlock(buffer, bounds, firstIndex + boundCount, rowStride, rowCount, firstRow, deferredRows);
    }

    int getStart(int row) {
        return bounds[firstIndex + row * rowStride] + 1;
    }

    int getEnd(int row) {
        return bounds[firstIndex + row * rowStride + 1];
    }
}
