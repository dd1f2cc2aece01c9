package io.cinder.load.transform;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.value.InvalidValueException;
import io.cinder.sql.statement.PartitionNames;
import java.util.Set;

/// Restricts a load to the partitions that its `partitions` option names.
record PartitionFilter(TableSchema schema, Set<Long> partitionKeys) {
    /// Throws unless `row` of `tableRows` belongs to one of the partitions.
    void checkRow(ColumnBatch tableRows, int row) throws InvalidValueException {
        Partitioning partitioning = schema.partitioning();
        long partitionKey = partitioning == null
                ? Partitioning.DEFAULT_PARTITION_KEY
                : partitioning.computeKey(tableRows
                        .getVector(schema.getColumnIndex(partitioning.columnId()))
                        .getObject(row));
        if (!partitionKeys.contains(partitionKey)) {
            throw new InvalidValueException("the row belongs to partition %s, which the partitions option does not name"
                    .formatted(PartitionNames.formatName(partitioning, partitionKey)));
        }
    }
}
