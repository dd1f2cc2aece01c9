package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Numbers the partitions of some batches of one table, in order of first appearance.
public final class PartitionIndexer {
    public static final int SEVERAL_PARTITIONS = -1;

    private static final long MICROS_PER_HOUR = 3_600 * Values.MICROS_PER_SECOND;

    /// Calendar arithmetic is slow, so results are cached by day or hour; this covers two months of late rows.
    private static final int CACHE_SIZE = 64;

    private final long[] cachedIntervals = new long[CACHE_SIZE];
    private final int[] cachedIndexes = new int[CACHE_SIZE];
    private final List<Long> partitionKeys = new ArrayList<>();
    private final Map<Long, Integer> indexesByKey = new HashMap<>();

    public PartitionIndexer() {
        Arrays.fill(cachedIntervals, Long.MAX_VALUE);
    }

    /// Returns the index of the partition of all rows, or [#SEVERAL_PARTITIONS] unless their range shows that they have
    /// only one.
    public int findOnlyPartition(TableSchema schema, ColumnBatch batch) {
        Partitioning partitioning = schema.partitioning();
        if (partitioning == null) {
            return assignIndex(Partitioning.DEFAULT_PARTITION_KEY);
        }
        LongVector vector = (LongVector) batch.getVector(schema.getColumnIndex(partitioning.columnId()));
        if (vector.mayHaveNulls() || batch.getRowCount() == 0) {
            return SEVERAL_PARTITIONS;
        }
        ValueRange range = ValueRange.of(vector.getValues(), batch.getRowCount());
        long firstKey = computeKey(partitioning.unit(), range.min() * getMicrosPerValue(vector));
        return firstKey == computeKey(partitioning.unit(), range.max() * getMicrosPerValue(vector))
                ? assignIndex(firstKey)
                : SEVERAL_PARTITIONS;
    }

    /// Adds `partitionIndex * bucketCount` to the element of `groups` for each row of a partitioned table.
    public void addPartitionOffsets(TableSchema schema, ColumnBatch batch, long[] groups) {
        Partitioning partitioning = requireNonNull(schema.partitioning());
        LongVector vector = (LongVector) batch.getVector(schema.getColumnIndex(partitioning.columnId()));
        long[] values = vector.getValues();
        long microsPerValue = getMicrosPerValue(vector);
        boolean hourly = partitioning.unit() == PartitionUnit.HOUR;
        for (int row = 0; row < batch.getRowCount(); row++) {
            boolean isNull = vector.isNull(row);
            long micros = values[row] * microsPerValue;
            long interval = isNull ? Long.MIN_VALUE : getInterval(micros, hourly);
            int slot = (int) interval & (CACHE_SIZE - 1);
            if (cachedIntervals[slot] != interval) {
                cachedIntervals[slot] = interval;
                cachedIndexes[slot] = assignIndex(
                        isNull ? Partitioning.DEFAULT_PARTITION_KEY : computeKey(partitioning.unit(), micros));
            }
            groups[row] += (long) cachedIndexes[slot] * schema.bucketCount();
        }
    }

    public int getPartitionCount() {
        return partitionKeys.size();
    }

    public long getPartitionKey(int partitionIndex) {
        return partitionKeys.get(partitionIndex);
    }

    private static long getMicrosPerValue(LongVector vector) {
        return vector.getType().kind() == TypeKind.DATE ? Values.MICROS_PER_DAY : 1;
    }

    private static long getInterval(long micros, boolean hourly) {
        return hourly ? Math.floorDiv(micros, MICROS_PER_HOUR) : Math.floorDiv(micros, Values.MICROS_PER_DAY);
    }

    private static long computeKey(PartitionUnit unit, long micros) {
        return Values.encodeDateTime(unit.getPeriodStart(Values.decodeDateTime(micros)));
    }

    private int assignIndex(long partitionKey) {
        return indexesByKey.computeIfAbsent(partitionKey, key -> {
            partitionKeys.add(key);
            return partitionKeys.size() - 1;
        });
    }
}
