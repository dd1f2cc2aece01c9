package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/// Turns a batch of rows into one load segment per tablet. Holds scratch memory; one thread at a time may use it.
public final class BatchEncoder {
    private final RowSorter sorter = new RowSorter();
    private final ByteWriter output = new ByteWriter();
    private final SegmentWriter writer = new SegmentWriter(output);

    /// By row, `partitionIndex * bucketCount + bucketIndex`, unless `hasOneGroup`.
    private long[] groups = new long[0];

    private boolean hasOneGroup;
    private int[] rowOrder = new int[0];

    /// Partitions, buckets, sorts and encodes `batch`, which has the columns of `schema`.
    public List<EncodedSegment> encodeBatch(TableSchema schema, ColumnBatch batch) {
        return encodeBatch(schema, batch, _ -> {});
    }

    /// @param onStringBytes receives an upper bound on the strings of the segments before they are written, and may
    ///     throw
    public List<EncodedSegment> encodeBatch(TableSchema schema, ColumnBatch batch, LongConsumer onStringBytes) {
        int rowCount = batch.getRowCount();

        PartitionIndexer partitions = new PartitionIndexer();
        assignGroups(schema, batch, partitions);

        rowOrder = ScratchArrays.ensureLength(rowOrder, rowCount);
        for (int row = 0; row < rowCount; row++) {
            rowOrder[row] = row;
        }
        // The tablet leads the key, so one sort both groups and orders the rows.
        List<KeyField> leadingFields = hasOneGroup ? List.of() : List.of(KeyField.Offset.ofSigned(groups, rowCount));
        SortedBatch sorted = sorter.sortRows(schema, batch, leadingFields, rowOrder, rowCount, _ -> false);
        List<List<RowGroup>> tablets = RowGroup.splitGroups(sorted, rowCount, row -> hasOneGroup ? 0 : groups[row]);
        List<RowGroup> allRowGroups = new ArrayList<>(tablets.size());
        tablets.forEach(allRowGroups::addAll);
        onStringBytes.accept(StringCopies.sumBytes(sorted, allRowGroups));
        writer.encodeRowGroups(schema, sorted, allRowGroups, _ -> {});
        List<EncodedSegment> segments = new ArrayList<>(tablets.size());
        for (List<RowGroup> rowGroups : tablets) {
            segments.add(assembleSegment(schema, sorted, partitions, rowGroups));
        }
        return segments;
    }

    private void assignGroups(TableSchema schema, ColumnBatch batch, PartitionIndexer partitions) {
        boolean hasOnePartition = partitions.addOnlyPartition(schema, batch);
        hasOneGroup = hasOnePartition && schema.hasSharedTablets();
        if (hasOneGroup) {
            return;
        }
        groups = ScratchArrays.ensureLength(groups, batch.getRowCount());
        if (schema.hasSharedTablets()) {
            Arrays.fill(groups, 0, batch.getRowCount(), 0);
        } else {
            BucketFunction.computeBuckets(schema, batch, groups);
        }
        if (!hasOnePartition) {
            partitions.addPartitionOffsets(schema, batch, groups);
        }
    }

    private long getGroup(int position) {
        return hasOneGroup ? 0 : groups[rowOrder[position]];
    }

    private EncodedSegment assembleSegment(
            TableSchema schema, SortedBatch sorted, PartitionIndexer partitions, List<RowGroup> rowGroups) {
        writer.startSegment();
        rowGroups.forEach(rowGroup -> writer.writeRowGroup(schema, sorted, rowGroup));
        writer.finishSegment(schema, schema.columns(), List.of(), /* minSnapshot= */ 0);
        int from = rowGroups.getFirst().from();
        long group = getGroup(from);
        return new EncodedSegment(
                partitions.getPartitionKey((int) (group / schema.bucketCount())),
                schema.hasSharedTablets() ? EncodedSegment.ALL_BUCKETS : (int) (group % schema.bucketCount()),
                rowGroups.getLast().to() - from,
                ByteBuffer.wrap(output.copyContents()));
    }
}
