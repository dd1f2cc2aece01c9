package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// Turns rows into one load segment per tablet. Holds scratch memory; one thread at a time may use it.
///
/// The rows are either one large batch, or small ones that it collects as [PackedRows]. Both give the same bytes.
public final class BatchEncoder {
    /// The order, the sort keys, the group and the hash of a row.
    private static final int SCRATCH_BYTES_PER_ROW = 56;

    private final RowSorter sorter = new RowSorter();
    private final TabletGrouper tablets = new TabletGrouper();
    private final PackedRows packedRows = new PackedRows();
    private final ByteWriter output = new ByteWriter();
    private final RowGroupEncoder encoder = new RowGroupEncoder();
    private final SegmentWriter writer = new SegmentWriter(output, encoder);
    private int[] rowOrder = new int[0];
    private @Nullable SortedPackedRows encodedRows;
    private ColumnBatch unpackedRows = ColumnBatch.create(List.of(), 0);
    private Set<Integer> unpackedIndexes = Set.of();

    /// Partitions, buckets, sorts and encodes `batch`, which has the columns of `schema`.
    public List<EncodedSegment> encodeBatch(TableSchema schema, ColumnBatch batch) {
        return encodeBatch(schema, batch, _ -> {});
    }

    /// @param onStringBytes receives an upper bound on the strings of the segments before they are written, and may
    ///     throw
    public List<EncodedSegment> encodeBatch(TableSchema schema, ColumnBatch batch, LongConsumer onStringBytes) {
        startRows();
        tablets.addBatch(schema, batch);
        int rowCount = batch.getRowCount();
        SortedBatch sorted =
                sorter.sortRows(schema, batch, tablets.listKeyFields(), listRows(rowCount), rowCount, _ -> false);
        return encodeRows(
                schema,
                sorted,
                onStringBytes,
                rowGroups -> encoder.encodeRowGroups(schema, sorted, rowGroups, _ -> null));
    }

    /// Discards the appended rows.
    public void startRows() {
        tablets.clear();
        packedRows.clear();
        encodedRows = null;
    }

    /// Copies at least one row. Since [#startRows], all batches have the same dictionaries, which only grow.
    public void appendBatch(TableSchema schema, ColumnBatch batch) {
        tablets.addBatch(schema, batch);
        encoder.appendHashes(schema, batch, packedRows.getRowCount());
        packedRows.appendBatch(batch);
    }

    public int getAppendedRowCount() {
        return packedRows.getRowCount();
    }

    /// Returns the scratch memory that the appended rows take until they are encoded.
    public long getAppendedBytes() {
        return packedRows.getSizeBytes() + (long) SCRATCH_BYTES_PER_ROW * packedRows.getRowCount();
    }

    /// Like [#encodeBatch] for the appended rows. It may be called once for them.
    public List<EncodedSegment> encodeAppendedRows(TableSchema schema, LongConsumer onStringBytes) {
        SortedPackedRows sorted =
                sorter.sortRows(schema, packedRows, tablets.listKeyFields(), listRows(packedRows.getRowCount()));
        encodedRows = sorted;
        return encodeRows(schema, sorted, onStringBytes, rowGroups -> encoder.encodeRowGroups(sorted, rowGroups));
    }

    /// Returns the rows of the last [#encodeAppendedRows] in sorted order, until the next [#startRows]. Only the
    /// vectors
    /// at `columnIndexes` have values.
    public ColumnBatch unpackRows(TableSchema schema, Set<Integer> columnIndexes) {
        SortedPackedRows rows = requireNonNull(encodedRows);
        if (!columnIndexes.equals(unpackedIndexes)
                || !schema.getColumnTypes().equals(Lists.transform(unpackedRows.getVectors(), ColumnVector::getType))) {
            unpackedIndexes = columnIndexes;
            unpackedRows = ColumnBatch.create(schema.getColumnTypes(), 0);
        }
        unpackedRows.clear();
        columnIndexes.forEach(index -> rows.unpackColumn(index, unpackedRows.getVector(index)));
        unpackedRows.setRowCount(rows.getRowCount());
        return unpackedRows;
    }

    private int[] listRows(int rowCount) {
        rowOrder = ScratchArrays.ensureLength(rowOrder, rowCount);
        for (int row = 0; row < rowCount; row++) {
            rowOrder[row] = row;
        }
        return rowOrder;
    }

    private List<EncodedSegment> encodeRows(
            TableSchema schema,
            SortedRows sorted,
            LongConsumer onStringBytes,
            Consumer<List<RowGroup>> encodeRowGroups) {
        boolean hasPartialRows = schema.isKeyTable()
                && requireNonNull(sorted.getDictionary(schema.getColumnIndex(
                                        schema.getReplaceColumns().maskColumnId())))
                                .getEntryCount()
                        > 0;
        List<List<RowGroup>> groups =
                RowGroup.splitGroups(sorted, sorted.getRowCount(), tablets::getGroup, hasPartialRows);
        List<RowGroup> allRowGroups = new ArrayList<>(groups.size());
        groups.forEach(allRowGroups::addAll);
        onStringBytes.accept(StringCopies.sumBytes(sorted, allRowGroups));
        encodeRowGroups.accept(allRowGroups);
        List<EncodedSegment> segments = new ArrayList<>(groups.size());
        for (List<RowGroup> rowGroups : groups) {
            segments.add(assembleSegment(schema, sorted, rowGroups));
        }
        return segments;
    }

    private EncodedSegment assembleSegment(TableSchema schema, SortedRows sorted, List<RowGroup> rowGroups) {
        writer.startSegment();
        rowGroups.forEach(rowGroup -> writer.writeRowGroup(schema, sorted, rowGroup));
        writer.finishSegment(schema, schema.columns(), List.of(), /* minSnapshot= */ 0);
        int from = rowGroups.getFirst().from();
        return tablets.describeSegment(
                schema,
                tablets.getGroup(rowOrder[from]),
                rowGroups.getLast().to() - from,
                ByteBuffer.wrap(output.copyContents()));
    }
}
