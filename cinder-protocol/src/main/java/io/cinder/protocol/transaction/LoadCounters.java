package io.cinder.protocol.transaction;

/// The row counts of a load, which add up to the rows in its input.
///
/// @param rejectedRowCount invalid rows that `max_filter_ratio` tolerated
/// @param unselectedRowCount valid rows that a `where` condition excluded
public record LoadCounters(long loadedRowCount, long rejectedRowCount, long unselectedRowCount, long inputBytes) {}
