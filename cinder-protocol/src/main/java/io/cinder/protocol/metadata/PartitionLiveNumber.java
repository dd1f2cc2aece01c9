package io.cinder.protocol.metadata;

import com.google.common.primitives.Ints;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.Optional;

/// The table property `partition_live_number`: how many of the partitions up to the current one are kept.
public final class PartitionLiveNumber {
    public static final String PROPERTY = "partition_live_number";

    /// StarRocks' value for a table that keeps all partitions.
    public static final String UNLIMITED = "-1";

    private PartitionLiveNumber() {}

    /// Returns nothing for a table without the property, and throws if it is invalid.
    public static Optional<Integer> findIn(TableDefinition table) {
        return Optional.ofNullable(table.properties().get(PROPERTY)).map(text -> {
            Integer count = Ints.tryParse(text);
            if (count == null
                    || count < 1
                    || table.schema().partitioning() == null
                    || table.properties().containsKey(PartitionTtl.PROPERTY)) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "%s='%s' is invalid: it needs a positive count, and a partitioned table without %s"
                                .formatted(PROPERTY, text, PartitionTtl.PROPERTY));
            }
            return count;
        });
    }
}
