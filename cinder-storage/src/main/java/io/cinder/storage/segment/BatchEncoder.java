package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/// Turns a batch of rows into one load segment per tablet. Holds scratch memory; one thread at a time may use it.
public final class BatchEncoder {
    private final RowSorter sorter = new RowSorter();
    private final ByteWriter output = new ByteWriter();
    private final SegmentWriter writer = new SegmentWriter(output);

    /// By row, `partitionIndex * bucketCount + bucketIndex`.
    private long[] groups = new long[0];

    /// Partitions, buckets, sorts and encodes `batch`, which has the columns of `schema`.
    public List<EncodedSegment> encodeBatch(TableSchema schema, ColumnBatch batch) {
        int rowCount = batch.getRowCount();
        int bucketCount = schema.bucketCount();
        groups = ScratchArrays.ensureLength(groups, rowCount);
        List<ColumnVector> hashVectors = schema.hashColumnIds().stream()
                .map(columnId -> batch.getVector(schema.getColumnIndex(columnId)))
                .toList();
        BucketFunction.computeBuckets(hashVectors, rowCount, bucketCount, groups);
        PartitionIndexer partitions = new PartitionIndexer();
        partitions.addPartitionOffsets(schema, batch, groups);

        // The tablet leads the key, so one sort both groups and orders the rows.
        SortedBatch sorted = sorter.sortRows(schema, batch, List.of(KeyField.Offset.ofSigned(groups, rowCount)));
        int[] rowOrder = sorted.rowOrder();
        List<EncodedSegment> segments = new ArrayList<>();
        int start = 0;
        while (start < rowCount) {
            long group = groups[rowOrder[start]];
            int end = start + 1;
            while (end < rowCount && groups[rowOrder[end]] == group) {
                end++;
            }
            writer.startSegment();
            writer.writeRows(sorted, start, end);
            writer.finishSegment(schema.columns(), schema.getNextColumnId(), List.of());
            long partitionKey = partitions.getPartitionKey((int) (group / bucketCount));
            segments.add(new EncodedSegment(
                    partitionKey, (int) (group % bucketCount), end - start, ByteBuffer.wrap(output.copyContents())));
            start = end;
        }
        return segments;
    }
}
