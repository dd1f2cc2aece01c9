package io.cinder.storage.segment;

/// Selects rows of one segment by their indexes. Thread-safe.
public interface RowMask {
    /// The selected rows of one row group. One thread at a time.
    interface RowGroupMask {
        /// Moves the selected ones of the first `count` of `offsets` to the start, and returns their count. It may
        /// block.
        ///
        /// @param offsets ascending, and relative to `firstRow`
        int selectRows(int firstRow, int[] offsets, int count);
    }

    /// It may block.
    RowGroupMask openRowGroup(int rowGroupIndex);
}
