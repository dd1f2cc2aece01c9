package io.cinder.protocol.transaction;

import java.util.Optional;

/// The row counts of a load, which add up to the rows in its input.
///
/// @param rejectedRowCount invalid rows that `max_filter_ratio` tolerated
/// @param unselectedRowCount valid rows that a `where` condition excluded
/// @param childRowCount the part of `loadedRowCount` that stems from the arrays of records. A record with an invalid
///     element counts as one rejected row.
public record LoadCounters(
        long loadedRowCount, long rejectedRowCount, long unselectedRowCount, long inputBytes, long childRowCount) {
    public static final LoadCounters ZERO = new LoadCounters(0, 0, 0, 0);

    public LoadCounters(long loadedRowCount, long rejectedRowCount, long unselectedRowCount, long inputBytes) {
        this(loadedRowCount, rejectedRowCount, unselectedRowCount, inputBytes, 0);
    }

    public LoadCounters plus(LoadCounters other) {
        return new LoadCounters(
                loadedRowCount + other.loadedRowCount,
                rejectedRowCount + other.rejectedRowCount,
                unselectedRowCount + other.unselectedRowCount,
                inputBytes + other.inputBytes,
                childRowCount + other.childRowCount);
    }

    public LoadCounters minus(LoadCounters other) {
        return plus(new LoadCounters(
                -other.loadedRowCount,
                -other.rejectedRowCount,
                -other.unselectedRowCount,
                -other.inputBytes,
                -other.childRowCount));
    }

    public long getTotalRowCount() {
        return loadedRowCount + rejectedRowCount + unselectedRowCount;
    }

    /// Returns the explanation if more rows are invalid than `maxFilterRatio` allows.
    public Optional<String> findFilterRatioError(double maxFilterRatio) {
        long selectedRowCount = loadedRowCount - childRowCount + rejectedRowCount;
        if (rejectedRowCount == 0 || (double) rejectedRowCount / (double) selectedRowCount <= maxFilterRatio) {
            return Optional.empty();
        }
        // The StarRocks connectors stop retrying when they find the words "too many filtered rows".
        return Optional.of("too many filtered rows: %d of %d rows read, with max_filter_ratio=%s"
                .formatted(rejectedRowCount, selectedRowCount, maxFilterRatio));
    }
}
