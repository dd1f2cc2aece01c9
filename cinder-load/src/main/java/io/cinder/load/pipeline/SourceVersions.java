package io.cinder.load.pipeline;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.KeyBucket;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.ReplaceColumns;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.ChangeOptions;
import io.cinder.format.InputOptions;
import io.cinder.protocol.metadata.PartitionSnapshot;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.transaction.KeyChange;
import io.cinder.storage.segment.BucketFunction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/// The snapshot of a key table from which an `UPDATE` or `DELETE` has derived its rows.
public record SourceVersions(KeyChange change, TableSnapshot table) {
    /// Returns the options of batches with `columnNames`, followed by their positions.
    public InputOptions createOptions(List<String> columnNames) {
        return InputOptions.ofBatches(
                Stream.concat(columnNames.stream(), Stream.of(ReplaceColumns.POSITION_NAME))
                        .toList(),
                change == KeyChange.UPDATE
                        ? Map.of(ChangeOptions.PARTIAL_OPTION, "true")
                        : Map.of("merge_type", "DELETE"));
    }

    public Map<TabletId, Long> listVersions() {
        Map<TabletId, Long> versions = new HashMap<>();
        for (PartitionSnapshot partition : table.partitions().values()) {
            for (int index = 0; index < partition.tabletVersions().length; index++) {
                versions.put(
                        partition.descriptor().tablets().get(index).id(),
                        partition.tabletVersions()[index]);
            }
        }
        return versions;
    }

    /// Appends the positions with which the rows rank at the snapshot.
    ///
    /// @param keys starts with the key columns
    public ColumnBatch appendPositions(ColumnBatch keys) {
        TableSchema schema = table.descriptor().getSchema();
        IntFunction<ColumnVector> keyVector =
                columnId -> keys.getVector(schema.sortColumnIds().indexOf(columnId));
        var positions = new LongVector(DataType.BIGINT, keys.getRowCount());
        long[] hashes = BucketFunction.computeHashes(
                Lists.transform(schema.hashColumnIds(), keyVector::apply), keys.getRowCount());
        Partitioning partitioning = schema.partitioning();
        for (int row = 0; row < keys.getRowCount(); row++) {
            long partitionKey = partitioning == null
                    ? Partitioning.DEFAULT_PARTITION_KEY
                    : partitioning.computeKey(
                            keyVector.apply(partitioning.columnId()).getObject(row));
            PartitionSnapshot partition = requireNonNull(table.partitions().get(partitionKey));
            long version = partition
                    .tabletVersions()[
                    KeyBucket.computeIndex(hashes[row], partition.descriptor().bucketCount())];
            checkState(
                    version > 0,
                    "A key of tableId=%s is in a tablet without rows",
                    table.descriptor().id());
            positions.getValues()[row] = -version;
        }
        return new ColumnBatch(
                Stream.concat(keys.getVectors().stream(), Stream.of(positions)).toList(), keys.getRowCount());
    }
}
