package io.cinder.core.schema;

import java.time.LocalDate;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/// `PARTITION BY date_trunc(unit, column)`.
///
/// A partition key is the start of the partition's period in microseconds since 1970-01-01, for DATE columns too.
public record Partitioning(int columnId, PartitionUnit unit) {
    /// The key of the partition for NULL values, and of the only partition of an unpartitioned table.
    public static final long DEFAULT_PARTITION_KEY = Long.MIN_VALUE;

    /// @param value a `LocalDate` or `LocalDateTime` of the partition column
    public long computeKey(@Nullable Object value) {
        if (value == null) {
            return DEFAULT_PARTITION_KEY;
        }
        return Values.encodeDateTime(
                unit.getPeriodStart(value instanceof LocalDate date ? date.atStartOfDay() : (LocalDateTime) value));
    }
}
