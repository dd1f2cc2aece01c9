package io.cinder.storage.segment;

/// Reads one column of [SortedRows] in sorted order, one range of positions at a time. Not thread-safe.
interface ColumnCursor {
    boolean mayHaveNulls();

    /// Selects the positions from `from` to `to`, and returns the number of their *values*, which are not NULL.
    ///
    /// @param nullBits receives a bit for each position if [#mayHaveNulls]
    int selectRange(int from, int to, long[] nullBits);

    /// Encodes `count` of the selected values from `start` on as [PackedIntegers]: the longs, or the high words and
    /// then
    /// the low words of wide decimals.
    void writeValues(int start, int count, ByteWriter output);

    /// Reads the ranks of all `count` selected strings, into an array with [PackingKernels#PADDING_COUNT] more
    /// elements.
    void readRanks(int count, int[] ranks);
}
