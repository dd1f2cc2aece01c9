package io.cinder.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/// Rewrites one segment without some of its rows, a row group at a time. It blocks, and is used once.
///
/// Each row group keeps its bounds and gains no added column, so neither memory nor output exceeds those of the input.
public final class SegmentEraser {
    private final TableSchema schema;
    private final Segment segment;
    private final List<Column> columns;
    private final RowSorter sorter = new RowSorter();
    private final ByteWriter encoded = new ByteWriter();
    private final SegmentWriter writer = new SegmentWriter(encoded);
    private final Multiset<Long> rowVersions = HashMultiset.create();
    private int nextRowGroupIndex;

    public SegmentEraser(TableSchema tableSchema, Segment segment) {
        this.schema =
                SegmentMerger.selectOutputSchema(tableSchema, List.of(new SegmentSelection(segment, VersionSet.ALL)));
        this.segment = segment;
        checkArgument(!segment.isCombined(), "The rows of a combined segment have lost their versions");
        columns = SegmentMerger.listMergedColumns(schema);
    }

    /// Writes a segment with every version, also one without remaining rows, so it replaces the input in a rowset.
    ///
    /// @param retainedVersions the rows of all others are erased too
    /// @param erasedRows returns those of the row group with the given index
    /// @param minSnapshot the first of the [SnapshotPositions] that contains none of them
    public void writeSegment(
            VersionSet retainedVersions, IntFunction<DeleteVector> erasedRows, long minSnapshot, SegmentOutput output)
            throws IOException {
        SegmentMerger.checkSchemaIsCurrent(schema, segment);
        writer.startSegment();
        while (hasMoreRowGroups()) {
            copyNextRowGroup(retainedVersions, erasedRows, LongUnaryOperator.identity(), /* isExport= */ false);
            output.write(encoded.getContents());
            encoded.setPosition(0);
        }
        List<SegmentVersion> versions = segment.readVersions().stream()
                .map(entry ->
                        new SegmentVersion(entry.version(), entry.transactionId(), rowVersions.count(entry.version())))
                .toList();
        writer.finishSegment(schema, columns, versions, Math.max(minSnapshot, segment.getMinSnapshot()));
        output.write(encoded.getContents());
    }

    public boolean hasMoreRowGroups() {
        return nextRowGroupIndex < segment.getRowGroupCount();
    }

    /// Returns a segment for a backup, with the remaining rows of `versions` from the next row groups. It ends after
    /// `targetBytes`, and is absent if no such row is left.
    public Optional<ByteBuffer> exportSegment(
            VersionSet versions,
            IntFunction<DeleteVector> erasedRows,
            UnaryOperator<TransactionId> idMapper,
            int targetBytes) {
        return exportSegment(versions, erasedRows, idMapper, LongUnaryOperator.identity(), targetBytes);
    }

    /// Like the other overload, with new versions. `versionMapper` keeps the order of `versions`.
    public Optional<ByteBuffer> exportSegment(
            VersionSet versions,
            IntFunction<DeleteVector> erasedRows,
            UnaryOperator<TransactionId> idMapper,
            LongUnaryOperator versionMapper,
            int targetBytes) {
        writer.startSegment();
        rowVersions.clear();
        while (hasMoreRowGroups() && encoded.getPosition() < targetBytes) {
            copyNextRowGroup(versions, erasedRows, versionMapper, /* isExport= */ true);
        }
        if (rowVersions.isEmpty()) {
            return Optional.empty();
        }
        List<SegmentVersion> entries = segment.readVersions().stream()
                .filter(entry -> rowVersions.contains(entry.version()))
                .map(entry -> new SegmentVersion(
                        versionMapper.applyAsLong(entry.version()),
                        idMapper.apply(entry.transactionId()),
                        rowVersions.count(entry.version())))
                .toList();
        writer.finishSegment(schema, columns, entries, /* minSnapshot= */ 0);
        return Optional.of(ByteBuffer.wrap(encoded.copyContents()));
    }

    private void copyNextRowGroup(
            VersionSet versions,
            IntFunction<DeleteVector> erasedRows,
            LongUnaryOperator versionMapper,
            boolean isExport) {
        DeleteVector erased = erasedRows.apply(nextRowGroupIndex);
        ColumnBatch batch = readRowGroup(nextRowGroupIndex++);
        if (isExport && schema.isKeyTable()) {
            // A backup lacks the rows from which partial ones have inherited, so these become whole.
            int maskIndex = schema.getColumnIndex(schema.getReplaceColumns().maskColumnId());
            Arrays.fill(batch.getVector(maskIndex).getNullsForWrite(), true);
        }
        long[] versionsByRow = ((LongVector) batch.getVectors().getLast()).getValues();
        int[] rows = IntStream.range(0, batch.getRowCount())
                .filter(row -> !erased.containsRow(row) && versions.contains(versionsByRow[row]))
                .toArray();
        for (int row : rows) {
            rowVersions.add(versionsByRow[row]);
            versionsByRow[row] = versionMapper.applyAsLong(versionsByRow[row]);
        }
        if (rows.length > 0) {
            writeRows(batch, rows);
        }
    }

    private ColumnBatch readRowGroup(int rowGroupIndex) {
        ColumnBatch batch = ColumnBatch.create(Lists.transform(columns, Column::type), 0);
        List<ColumnChunk> chunks = segment.readRowGroup(rowGroupIndex, columns);
        batch.setRowCount(segment.getRowCount(rowGroupIndex));
        for (int index = 0; index < columns.size(); index++) {
            chunks.get(index).decodeRows(0, batch.getRowCount(), batch.getVector(index));
        }
        return batch;
    }

    private void writeRows(ColumnBatch batch, int[] rows) {
        SortedBatch sorted = sorter.sortRows(schema, batch, List.of(), rows, rows.length, _ -> false);
        // A split would repeat the shared dictionary entries in each piece.
        var rowGroup =
                new RowGroup(0, rows.length, new int[columns.size()], new int[columns.size()], new int[columns.size()]);
        writer.encodeRowGroups(schema, sorted, List.of(rowGroup), _ -> null);
        writer.writeRowGroup(schema, sorted, rowGroup);
    }
}
