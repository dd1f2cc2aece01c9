package io.cinder.sql.statement;

import com.google.common.primitives.Ints;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.PartitionUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
/// Replaces the `dynamic_partition.*` properties of Doris and StarRocks with Cinder's. A property without an equivalent
/// stays in the map, and is later refused by name.

final class DynamicPartitions {
    private static final String PREFIX = "dynamic_partition.";

    private final Map<String, String> properties;
    private final @Nullable PartitionUnit unit;

    DynamicPartitions(Map<String, String> properties) {
        this.properties = properties;
        String unitName = properties.remove(PREFIX + "time_unit");
        this.unit = unitName == null ? null : PartitionClause.parseUnit(unitName, PREFIX + "time_unit");
    }

    @Nullable
    PartitionUnit getUnit() {
        return unit;
    }

    int takeBucketCount(int defaultCount) {
        return takeInteger("buckets", defaultCount);
    }

    /// @param partitionUnit the period of the table's partitions
    void translateProperties(PartitionUnit partitionUnit) {
        if (unit == null) {
            return;
        }
        for (String key : List.of("replication_num", "replication_allocation", "time_zone")) {
            String value = properties.get(PREFIX + key);
            if (value != null && value.equals(properties.computeIfAbsent(key, _ -> value))) {
                properties.remove(PREFIX + key);
            }
        }
        String enable = Objects.requireNonNullElse(properties.remove(PREFIX + "enable"), "true");
        int startOffset = takeInteger("start", Integer.MIN_VALUE);
        if (startOffset >= 0 || !enable.matches("(?i)true|false")) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "dynamic_partition needs a negative start and an enable of true or false, but start=%d and enable='%s'"
                            .formatted(startOffset, enable));
        }
        if (Boolean.parseBoolean(enable) && startOffset != Integer.MIN_VALUE) {
            // A shorter partition must not expire before the period that contains it.
            long periodCount = (partitionUnit == unit ? 0L : 1L) - startOffset;
            properties.putIfAbsent("partition_ttl", periodCount + " " + unit);
        }
    }

    private int takeInteger(String key, int defaultValue) {
        String text = properties.remove(PREFIX + key);
        Integer value = text == null ? Integer.valueOf(defaultValue) : Ints.tryParse(text);
        if (value == null) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Property %s%s must be an integer, but is '%s'".formatted(PREFIX, key, text));
        }
        return value;
    }
}
