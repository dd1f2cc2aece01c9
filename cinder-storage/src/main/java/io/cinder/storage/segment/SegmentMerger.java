package io.cinder.storage.segment;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Merges segments into one that stores each row's version. Holds scratch memory; one thread at a time may use it.
///
/// It compares no rows. It buffers blocks, always from the input whose last buffered key is lowest, and radix sorts
/// the buffer. The rows up to that lowest key are then final, and at most one block per input stays for the next
/// round. Memory follows the number of inputs and not their size.
public final class SegmentMerger {
    /// Fits one block of each of 128 inputs with 190 string bytes per row. A merge holds several copies of its buffer.
    public static final long MAX_BUFFER_BYTES = 24 << 20;

    /// Covers what a load collects in memory. Strings that compress well decode to many times this size.
    private static final long MAX_IN_MEMORY_BYTES = 48 << 20;

    private final RowSorter sorter = new RowSorter();
    private final ByteWriter encoded = new ByteWriter();
    private final SegmentWriter writer = new SegmentWriter(encoded);
    private MergeBuffer buffer = new MergeBuffer(List.of());

    /// Writes the selected rows of `inputs` with the columns of `schema`, and returns their versions.
    public List<SegmentVersion> mergeSegments(TableSchema schema, List<SegmentSelection> inputs, SegmentOutput output)
            throws IOException {
        return mergeSegments(schema, inputs, output, Long.MAX_VALUE);
    }

    /// Fails with `LIMIT_EXCEEDED` if the strings in the current blocks of three or more inputs exceed
    /// `maxBufferBytes`.
    public List<SegmentVersion> mergeSegments(
            TableSchema schema, List<SegmentSelection> inputs, SegmentOutput output, long maxBufferBytes)
            throws IOException {
        return mergeRows(schema, inputs, /* storesVersions= */ true, output, maxBufferBytes);
    }

    /// Writes the rows of load segments as one load segment, and returns their count.
    public long mergeLoadSegments(TableSchema schema, List<? extends SegmentSource> sources, SegmentOutput output)
            throws IOException {
        if (sources.stream().mapToLong(SegmentSource::getSizeBytes).sum() > MAX_IN_MEMORY_BYTES) {
            return mergeUnbound(schema, sources, output, Long.MAX_VALUE);
        }
        ByteBuffer merged = mergeInMemory(schema, sources);
        output.write(merged.duplicate());
        return Segment.open(SegmentSource.of(merged)).getRowCount();
    }

    /// Merges each half first if the decoded strings of all sources do not fit the buffer.
    private ByteBuffer mergeInMemory(TableSchema schema, List<? extends SegmentSource> sources) throws IOException {
        try {
            var merged = new ByteWriter();
            mergeUnbound(
                    schema,
                    sources,
                    bytes -> merged.writeBytes(bytes.array(), bytes.arrayOffset(), bytes.remaining()),
                    MAX_BUFFER_BYTES);
            return merged.getContents();
        } catch (CinderException failure) {
            if (failure.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
            }
        }
        List<SegmentSource> halves = new ArrayList<>();
        for (List<? extends SegmentSource> half : Lists.partition(sources, Math.ceilDiv(sources.size(), 2))) {
            halves.add(SegmentSource.of(mergeInMemory(schema, half)));
        }
        return mergeInMemory(schema, halves);
    }

    private long mergeUnbound(
            TableSchema schema, List<? extends SegmentSource> sources, SegmentOutput output, long maxBufferBytes)
            throws IOException {
        // The binding only selects and counts the rows.
        List<SegmentSelection> inputs = sources.stream()
                .map(source ->
                        new SegmentSelection(Segment.open(source).bindVersion(1, new TransactionId(0)), VersionSet.ALL))
                .toList();
        return mergeRows(schema, inputs, /* storesVersions= */ false, output, maxBufferBytes)
                .getFirst()
                .rowCount();
    }

    private List<SegmentVersion> mergeRows(
            TableSchema schema,
            List<SegmentSelection> inputs,
            boolean storesVersions,
            SegmentOutput output,
            long maxBufferBytes)
            throws IOException {
        inputs.forEach(input -> checkSchemaIsCurrent(schema, input.segment()));
        List<Column> columns = new ArrayList<>(schema.columns());
        if (storesVersions) {
            columns.add(Segment.VERSION_COLUMN);
        }
        long bufferLimit = inputs.size() > 2 ? maxBufferBytes : Long.MAX_VALUE;
        resetBuffer(columns);
        writer.startSegment();

        Queue<MergeInput> unfinished = new PriorityQueue<>(Comparator.comparing(MergeInput::getLastKey, SortKey.ORDER));
        for (SegmentSelection selection : inputs) {
            bufferNextBlock(new MergeInput(schema, columns, selection), unfinished);
            checkBufferSize(bufferLimit);
        }
        long rowCount = 0;
        do {
            checkBufferSize(bufferLimit);
            fillBuffer(unfinished, RowGroup.getMaxRowCount(columns.size()));
            rowCount += writeFinalRows(schema, unfinished.peek());
            flushOutput(output);
        } while (!unfinished.isEmpty());

        List<SegmentVersion> versions = SegmentSelection.readVersions(inputs);
        long expectedRowCount =
                versions.stream().mapToLong(SegmentVersion::rowCount).sum();
        // The output replaces its inputs, so a miscount here would lose or double rows for good.
        checkState(
                rowCount == expectedRowCount,
                "Merge wrote rowCount=%s, expectedRowCount=%s",
                rowCount,
                expectedRowCount);
        writer.finishSegment(columns, schema.getNextColumnId(), storesVersions ? versions : List.of());
        flushOutput(output);
        return versions;
    }

    /// Repair can deliver a version before the publish stream delivers the schema change that preceded it. A merge
    /// would then discard the added column as if it had been dropped.
    private static void checkSchemaIsCurrent(TableSchema schema, Segment segment) {
        if (segment.getNextColumnId() > schema.getNextColumnId()) {
            throw new CinderException(
                    ErrorCode.VERSION_NOT_AVAILABLE,
                    "A segment with nextColumnId=%d has a column that was added after schemaVersion=%d"
                            .formatted(segment.getNextColumnId(), schema.version()));
        }
    }

    private void checkBufferSize(long maxBufferBytes) {
        long stringBytes = RowGroup.getStringBytes(buffer.getRows());
        if (stringBytes > maxBufferBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A merge buffers stringBytes=%d, which exceeds maxBufferBytes=%d"
                            .formatted(stringBytes, maxBufferBytes));
        }
    }

    private void resetBuffer(List<Column> columns) {
        List<DataType> types = columns.stream().map(Column::type).toList();
        if (!types.equals(buffer.getTypes())) {
            buffer = new MergeBuffer(types);
        }
        buffer.getRows().clear();
    }

    private void bufferNextBlock(MergeInput input, Queue<MergeInput> unfinished) {
        if (input.hasMoreBlocks()) {
            input.appendNextBlock(buffer);
        }
        if (input.hasMoreBlocks()) {
            unfinished.add(input);
        }
    }

    /// Adds about one row group. The margin keeps the final rows, whose number varies, within one as well.
    private void fillBuffer(Queue<MergeInput> unfinished, int maxRowGroupRows) {
        ColumnBatch rows = buffer.getRows();
        int rowLimit = rows.getRowCount() + maxRowGroupRows - maxRowGroupRows / 8;
        long stringBytesLimit = RowGroup.getStringBytes(rows) + RowGroup.MAX_BYTES;
        while (!unfinished.isEmpty()
                && rows.getRowCount() < rowLimit
                && RowGroup.getStringBytes(rows) < stringBytesLimit) {
            bufferNextBlock(unfinished.remove(), unfinished);
        }
    }

    /// Writes the buffered rows that no unread row can precede, and returns their count.
    private int writeFinalRows(TableSchema schema, @Nullable MergeInput lowestInput) {
        int rowCount = buffer.getRows().getRowCount();
        SortedBatch sorted = sorter.sortRows(schema, buffer.getRows(), List.of());
        int finalCount = lowestInput == null ? rowCount : countRowsThrough(schema, sorted, lowestInput.getLastKey());
        List<RowGroup> rowGroups = RowGroup.splitRows(sorted.batch(), 0, finalCount);
        writer.encodeRowGroups(sorted, rowGroups);
        rowGroups.forEach(writer::writeRowGroup);
        if (lowestInput != null) {
            buffer.retainRows(sorted.rowOrder(), finalCount, rowCount);
        }
        return finalCount;
    }

    private static int countRowsThrough(TableSchema schema, SortedBatch sorted, SortKey key) {
        int low = 0;
        int high = sorted.batch().getRowCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (SortKey.ORDER.compare(new SortKey(schema, sorted.batch(), sorted.rowOrder()[middle]), key) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void flushOutput(SegmentOutput output) throws IOException {
        output.write(encoded.getContents());
        encoded.setPosition(0);
    }
}
