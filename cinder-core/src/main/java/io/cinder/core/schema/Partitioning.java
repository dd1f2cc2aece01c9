package io.cinder.core.schema;

/// `PARTITION BY date_trunc(unit, column)`.
///
/// A partition key is the start of the partition's period in microseconds since 1970-01-01, for DATE columns too.
public record Partitioning(int columnId, PartitionUnit unit) {
    /// The key of the partition for NULL values, and of the only partition of an unpartitioned table.
    public static final long DEFAULT_PARTITION_KEY = Long.MIN_VALUE;
}
