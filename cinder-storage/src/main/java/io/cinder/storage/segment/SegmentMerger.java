package io.cinder.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Merges sorted segments into one. Holds scratch memory; one thread at a time may use it.
///
/// It compares no rows, but radix sorts each of the [MergeRounds]. So memory follows the number of inputs, which the
/// caller bounds with [MergePlanner], and not their size.
public final class SegmentMerger {
    static final TransactionId NO_TRANSACTION_ID = new TransactionId(0);

    private final RowSorter sorter = new RowSorter();
    private ByteWriter encoded = new ByteWriter();
    private SegmentWriter writer = new SegmentWriter(encoded);
    private @Nullable MergeBuffer lastBuffer;
    private boolean hasHeldLongStrings;

    /// Returns about the most memory that a merge of only `input` holds, however few of its rows are selected.
    public static long estimateMemoryBytes(TableSchema schema, Segment input) {
        int rowGroupCopyCount =
                MergePlanner.INPUT_COPY_COUNT + Math.min(input.getRowGroupCount(), MergeRounds.MAX_ROW_GROUP_COUNT);
        return MergeRounds.estimateScratchBytes(schema, input.getRowCount())
                + rowGroupCopyCount * input.getMaxRowGroupBytes();
    }

    /// Writes the selected rows of `inputs` with their versions and the columns of `tableSchema`, and returns the
    /// versions.
    ///
    /// @throws MergeGrowthException after part of the segment has been written
    public List<SegmentVersion> mergeSegments(
            TableSchema tableSchema, List<SegmentSelection> inputs, SegmentOutput output) throws IOException {
        checkArgument(
                inputs.stream().noneMatch(input -> input.segment().isCombined()),
                "The rows of a combined segment have lost their versions");
        TableSchema schema = selectOutputSchema(tableSchema, inputs);
        List<Column> columns = listMergedColumns(schema);
        List<SegmentVersion> versions = SegmentSelection.readVersions(inputs);
        writeRows(
                schema,
                columns,
                inputs,
                SegmentVersion.sumRowCounts(versions),
                computeMaxStringBytes(inputs),
                null,
                output);
        finishSegment(schema, columns, versions, findMinSnapshot(inputs), output);
        return versions;
    }

    /// Like [#mergeSegments], for a key table. It returns the number of rows, and writes nothing without any.
    public long mergeKeySegments(
            TableSchema tableSchema,
            List<SegmentSelection> inputs,
            @Nullable ResolutionStamp stamp,
            SegmentOutput output)
            throws IOException {
        TableSchema schema = selectOutputSchema(tableSchema, inputs);
        List<Column> columns = listMergedColumns(schema);
        List<SegmentVersion> versions = SegmentSelection.readVersions(inputs);
        long rowCount = SegmentVersion.sumRowCounts(versions);
        if (rowCount > 0) {
            writeRows(schema, columns, inputs, rowCount, computeMaxStringBytes(inputs), null, output);
            if (stamp != null) {
                stamp.addSection(writer);
            }
            finishSegment(schema, columns, versions, findMinSnapshot(inputs), output);
        }
        return rowCount;
    }

    /// Like [#mergeSegments], and combines the rows with equal keys by the table's [MergeRule]. It returns the
    /// number of rows that it has read.
    ///
    /// @param range the versions of the result, which contain the selected ones
    public long combineSegments(
            TableSchema tableSchema, List<SegmentSelection> inputs, VersionSet range, SegmentOutput output)
            throws IOException {
        TableSchema schema = selectOutputSchema(tableSchema, inputs);
        List<Column> columns = listMergedColumns(schema);
        long inputRowCount = SegmentVersion.sumRowCounts(inputs.stream()
                .flatMap(input -> SegmentSelection.readVersions(List.of(input)).stream())
                .toList());
        var combiner = new RowCombiner(schema, columns, range.getMaxVersion());
        long rowCount =
                writeRows(schema, columns, inputs, inputRowCount, computeMaxStringBytes(inputs), combiner, output);
        List<SegmentVersion> versions = new ArrayList<>();
        if (range.getMinVersion() < range.getMaxVersion()) {
            versions.add(new SegmentVersion(range.getMinVersion(), NO_TRANSACTION_ID, 0));
        }
        versions.add(new SegmentVersion(range.getMaxVersion(), NO_TRANSACTION_ID, rowCount));
        writer.addSection(SegmentSection.COMBINED_VERSIONS, new byte[0], List.of());
        finishSegment(schema, columns, versions, findMinSnapshot(inputs), output);
        return inputRowCount;
    }

    static List<Column> listMergedColumns(TableSchema schema) {
        List<Column> columns = new ArrayList<>(schema.columns());
        columns.add(Segment.VERSION_COLUMN);
        return columns;
    }

    private static long computeMaxStringBytes(List<SegmentSelection> inputs) {
        return MergePlanner.computeMaxStringBytes(Lists.transform(inputs, SegmentSelection::segment));
    }

    static long findMinSnapshot(List<SegmentSelection> inputs) {
        return inputs.stream()
                .mapToLong(input -> input.segment().getMinSnapshot())
                .max()
                .orElse(0);
    }

    /// Writes the rows of load segments as one load segment, and returns their count.
    public long mergeLoadSegments(TableSchema tableSchema, List<Segment> segments, SegmentOutput output)
            throws IOException {
        return mergeLoadSegments(tableSchema, segments, Long.MAX_VALUE, output);
    }

    private long mergeLoadSegments(
            TableSchema tableSchema, List<Segment> segments, long maxStringBytes, SegmentOutput output)
            throws IOException {
        // The binding only makes the rows selectable.
        List<SegmentSelection> inputs = segments.stream()
                .map(segment -> new SegmentSelection(segment.bindVersion(1, NO_TRANSACTION_ID), VersionSet.ALL))
                .toList();
        TableSchema schema = selectOutputSchema(tableSchema, inputs);
        long rowCount = segments.stream().mapToLong(Segment::getRowCount).sum();
        writeRows(schema, schema.columns(), inputs, rowCount, maxStringBytes, null, output);
        finishSegment(schema, schema.columns(), List.of(), /* minSnapshot= */ 0, output);
        return rowCount;
    }

    /// Merges any number of load segments into one, or into several to avoid a [MergeGrowthException]. That takes
    /// several passes if their decoded strings are large.
    public List<ByteBuffer> mergeInMemory(TableSchema schema, List<ByteBuffer> segments) {
        if (segments.size() == 1) {
            return segments;
        }
        long maxStringBytes = MergePlanner.computeMaxStringBytes(
                Lists.transform(segments, bytes -> Segment.open(SegmentSource.of(bytes))));
        try {
            return mergeInPasses(schema, segments, maxStringBytes);
        } catch (MergeGrowthException _) {
            return MergePlanner.halveInputs(segments).stream()
                    .flatMap(half -> mergeInMemory(schema, half).stream())
                    .toList();
        }
    }

    private List<ByteBuffer> mergeInPasses(TableSchema schema, List<ByteBuffer> segments, long maxStringBytes) {
        List<ByteBuffer> remaining = segments;
        while (remaining.size() > 1) {
            List<List<Segment>> merges =
                    MergePlanner.partitionLoadSegments(Lists.transform(remaining, SegmentSource::of));
            remaining = merges.stream()
                    .map(inputs -> mergeToArray(
                            schema, inputs, Math.min(maxStringBytes, MergePlanner.computeMaxStringBytes(inputs))))
                    .toList();
        }
        return remaining;
    }

    private ByteBuffer mergeToArray(TableSchema schema, List<Segment> inputs, long maxStringBytes) {
        var merged = new ByteWriter();
        long inputBytes = inputs.stream().mapToLong(Segment::getSizeBytes).sum();
        // Merged blocks have wider ranges of values, so the output is often a little larger.
        merged.reserveBytes(Math.toIntExact(inputBytes + inputBytes / 8));
        try {
            mergeLoadSegments(
                    schema,
                    inputs,
                    maxStringBytes,
                    bytes -> merged.writeBytes(bytes.array(), bytes.arrayOffset(), bytes.remaining()));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return merged.getContents();
    }

    /// The format follows the inputs and not this node's copy of the schema, which may be older or newer than they are.
    static TableSchema selectOutputSchema(TableSchema schema, List<SegmentSelection> inputs) {
        int nextColumnId = inputs.stream()
                .mapToInt(input -> input.segment().getNextColumnId())
                .max()
                .orElse(schema.getNextColumnId());
        return omitLaterColumns(schema, nextColumnId)
                .withSharedTablets(
                        !inputs.stream().allMatch(input -> input.segment().hasOnlyTabletBucket()));
    }

    /// Returns a schema with at most `nextColumnId`, so that the omitted columns still read as their defaults.
    private static TableSchema omitLaterColumns(TableSchema schema, int nextColumnId) {
        if (nextColumnId >= schema.getNextColumnId()) {
            return schema;
        }
        List<Column> columns = schema.columns().stream()
                .flatMap(column -> Stream.ofNullable(column.findEarlierForm(nextColumnId)))
                .toList();
        return new TableSchema(
                nextColumnId - columns.size(),
                columns,
                schema.sortColumnIds(),
                schema.hashColumnIds(),
                schema.bucketCount(),
                schema.partitioning(),
                schema.hasSharedTablets(),
                schema.mergeRule());
    }

    /// Returns the number of written rows.
    ///
    /// @param combiner null if every row survives
    private long writeRows(
            TableSchema schema,
            List<Column> columns,
            List<SegmentSelection> inputs,
            long inputRowCount,
            long maxStringBytes,
            @Nullable RowCombiner combiner,
            SegmentOutput output)
            throws IOException {
        MergeBuffer buffer = prepareBuffer(schema, columns);
        var rounds = new MergeRounds(schema, columns, inputs, inputRowCount, buffer, /* scale= */ 1);
        writer.startSegment();
        boolean hasIncompleteRows =
                inputs.stream().anyMatch(input -> input.segment().hasIncompleteRows());
        long rowCount = 0;
        while (rounds.selectNextRows()) {
            rowCount += writeSelectedRows(schema, buffer, hasIncompleteRows, maxStringBytes, combiner, output);
        }
        // The output replaces its inputs, so a miscount here would lose or double rows for good.
        long discardedRowCount = combiner == null ? 0 : combiner.getDiscardedRowCount();
        checkState(
                inputRowCount == rowCount + discardedRowCount,
                "Merge of inputRowCount=%s has rowCount=%s and discardedRowCount=%s",
                inputRowCount,
                rowCount,
                discardedRowCount);
        return rowCount;
    }

    /// Repair can deliver a version before the publish stream delivers the schema change that preceded it. A merge
    /// would then discard the added column as if it had been dropped.
    static void checkSchemaIsCurrent(TableSchema schema, Segment segment) {
        if (segment.getNextColumnId() > schema.getNextColumnId()) {
            throw new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "A segment with nextColumnId=%d has a column that was added after schemaVersion=%d"
                            .formatted(segment.getNextColumnId(), schema.version()));
        }
    }

    private MergeBuffer prepareBuffer(TableSchema schema, List<Column> columns) {
        if (lastBuffer == null || !lastBuffer.hasLayout(schema, columns)) {
            lastBuffer = new MergeBuffer(schema, columns);
        }

        return lastBuffer;
    }

    /// Returns the number of written rows.
    private int writeSelectedRows(
            TableSchema schema,
            MergeBuffer buffer,
            boolean hasIncompleteRows,
            long maxStringBytes,
            @Nullable RowCombiner combiner,
            SegmentOutput output)
            throws IOException {
        SortedBatch sorted = sorter.sortRows(
                schema,
                buffer.getRows(),
                List.of(),
                buffer.getSelectedRows(),
                buffer.getSelectedCount(),
                buffer::hasMergedDictionary);
        hasHeldLongStrings |= buffer.getStringBytes() > RowGroup.MAX_STRING_BYTES;
        int rowCount = buffer.getSelectedCount();
        IntFunction<@Nullable ColumnCursor> columnLoader = buffer::openColumn;
        if (combiner != null) {
            sorted = combiner.combineRows(sorted, rowCount, buffer::loadColumn);
            rowCount = sorted.batch().getRowCount();
            columnLoader = _ -> null;
        }
        List<RowGroup> rowGroups = RowGroup.splitRows(sorted, 0, rowCount, hasIncompleteRows);
        for (List<RowGroup> batch : MergeRounds.partitionRowGroups(sorted, rowGroups)) {
            writer.encodeRowGroups(schema, sorted, batch, columnLoader);
            for (RowGroup rowGroup : batch) {
                writer.writeRowGroup(schema, sorted, rowGroup);
                if (writer.getStringBytes() > maxStringBytes) {
                    releaseScratchMemory();
                    throw new MergeGrowthException(maxStringBytes);
                }
                flushOutput(output);
            }
        }
        return rowCount;
    }

    private void finishSegment(
            TableSchema schema,
            List<Column> columns,
            List<SegmentVersion> versions,
            long minSnapshot,
            SegmentOutput output)
            throws IOException {
        writer.finishSegment(schema, columns, versions, minSnapshot);
        flushOutput(output);
        if (hasHeldLongStrings) {
            releaseScratchMemory();
        }
    }

    /// Idle mergers are pooled, and no budget covers their scratch memory.
    private void releaseScratchMemory() {
        hasHeldLongStrings = false;
        lastBuffer = null;
        encoded = new ByteWriter();
        writer = new SegmentWriter(encoded);
    }

    private void flushOutput(SegmentOutput output) throws IOException {
        output.write(encoded.getContents());
        encoded.setPosition(0);
    }
}
