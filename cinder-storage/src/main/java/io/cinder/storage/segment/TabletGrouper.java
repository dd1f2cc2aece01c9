package io.cinder.storage.segment;

import com.google.common.primitives.Longs;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/// Gives each row of consecutive batches its *group*, `partitionIndex * bucketCount + bucketIndex`, whose rows form one
/// segment. Holds scratch memory; not thread-safe.
final class TabletGrouper {
    private PartitionIndexer partitions = new PartitionIndexer();
    /// By row. It is unused while all rows have group 0.
    private long[] groups = new long[0];

    private long[] batchGroups = new long[0];
    private boolean hasOneGroup;
    private int rowCount;

    void clear() {
        partitions = new PartitionIndexer();
        hasOneGroup = true;
        rowCount = 0;
    }

    void addBatch(TableSchema schema, ColumnBatch batch) {
        int partitionIndex = partitions.findOnlyPartition(schema, batch);
        int firstRow = rowCount;
        int count = batch.getRowCount();
        rowCount += count;
        if (hasOneGroup && partitionIndex == 0 && schema.hasSharedTablets()) {
            return;
        }
        batchGroups = ScratchArrays.ensureLength(batchGroups, count);
        if (schema.hasSharedTablets()) {
            Arrays.fill(batchGroups, 0, count, 0);
        } else {
            BucketFunction.computeBuckets(schema, batch, batchGroups);
        }
        if (partitionIndex != 0) {
            partitions.addPartitionOffsets(schema, batch, batchGroups);
        }
        groups = Longs.ensureCapacity(groups, rowCount, rowCount / 2);
        if (hasOneGroup) {
            Arrays.fill(groups, 0, firstRow, 0);
            hasOneGroup = false;
        }
        System.arraycopy(batchGroups, 0, groups, firstRow, count);
    }

    /// The group leads the sort key, so one sort both groups and orders the rows.
    List<KeyField> listKeyFields() {
        return hasOneGroup ? List.of() : List.of(KeyField.Offset.ofSigned(groups, rowCount));
    }

    long getGroup(int row) {
        return hasOneGroup ? 0 : groups[row];
    }

    EncodedSegment describeSegment(TableSchema schema, long group, int segmentRowCount, ByteBuffer bytes) {
        return new EncodedSegment(
                partitions.getPartitionKey((int) (group / schema.bucketCount())),
                schema.hasSharedTablets() ? EncodedSegment.ALL_BUCKETS : (int) (group % schema.bucketCount()),
                segmentRowCount,
                bytes);
    }
}
