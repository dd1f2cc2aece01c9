package io.cinder.protocol.transaction;

/// The row counts of a load, which add up to the rows in its input.
///
/// @param rejectedRowCount invalid rows that `max_filter_ratio` tolerated
/// @param unselectedRowCount valid rows that a `where` condition excluded
public record LoadCounters(long loadedRowCount, long rejectedRowCount, long unselectedRowCount, long inputBytes) {
    public static final LoadCounters ZERO = new LoadCounters(0, 0, 0, 0);

    public LoadCounters plus(LoadCounters other) {
        return new LoadCounters(
                loadedRowCount + other.loadedRowCount,
                rejectedRowCount + other.rejectedRowCount,
                unselectedRowCount + other.unselectedRowCount,
                inputBytes + other.inputBytes);
    }
}
