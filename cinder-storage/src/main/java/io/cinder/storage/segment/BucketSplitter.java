package io.cinder.storage.segment;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Merges the segments of one tablet and divides their rows by [BucketFunction#computeRewriteBucket], in one pass. Each
/// row keeps its transaction, and its version rises by a constant. It blocks, is used once, and by one thread at a
/// time.
///
/// The outputs stay in memory until they are complete. So it merges as many inputs at a time as the memory allows, and
/// each such *group* yields about one segment per bucket.
public final class BucketSplitter {
    /// Large enough that compaction leaves the segment alone.
    private static final long TARGET_SEGMENT_BYTES = 12 << 20;

    /// A segment travels in one prepare.
    private static final long MAX_SEGMENT_BYTES = 2 * TARGET_SEGMENT_BYTES;

    private static final int MAX_FAN_IN = 256;

    /// An entry of [Bucket#versions].
    private static final int VERSION_ENTRY_BYTES = 112;

    private final TableSchema tableSchema;
    private final long partitionKey;
    private final long firstVersion;
    private final long versionShift;
    private final long memoryBytes;
    private final Deque<SegmentSelection> remainingInputs;
    private final RowSorter sorter = new RowSorter();
    private final RowGroupEncoder encoder = new RowGroupEncoder();
    private final ByteWriter encoded = new ByteWriter();
    private final List<Bucket> buckets;
    private List<SegmentSelection> currentInputs = List.of();
    private @Nullable Group group;
    private @Nullable MergeBuffer lastBuffer;
    private long[] bucketsByRow = new long[0];
    private boolean isFinished;

    /// @param inputs they select all rows of a range of versions
    /// @param firstVersion the start of that range
    /// @param memoryBytes about the most that it holds, with the result of one call
    public BucketSplitter(
            TableSchema tableSchema,
            long partitionKey,
            List<SegmentSelection> inputs,
            long firstVersion,
            long versionShift,
            int bucketCount,
            long memoryBytes) {
        this.tableSchema = tableSchema;
        this.partitionKey = partitionKey;
        this.firstVersion = firstVersion;
        this.versionShift = versionShift;
        this.memoryBytes = memoryBytes;
        remainingInputs = new ArrayDeque<>(inputs);
        buckets = IntStream.range(0, bucketCount).mapToObj(Bucket::new).toList();
    }

    /// Returns the memory beyond which a split of `inputBytes` gains nothing.
    public static long computeUsefulMemoryBytes(TableSchema schema, long inputBytes, int bucketCount) {
        // Strings can take several times their encoded size, and a row takes at least a byte.
        return 8 * Math.min(inputBytes, bucketCount * TARGET_SEGMENT_BYTES)
                + 4L * MergeRounds.estimateScratchBytes(schema, inputBytes);
    }

    public boolean isFinished() {
        return isFinished;
    }

    /// Returns the inputs that the last call of [#splitNextRows] may have read.
    public List<SegmentSelection> getCurrentInputs() {
        return currentInputs;
    }

    /// Does a bounded amount of work, and returns the segments that are complete. In the end, each bucket has had one.
    ///
    /// @throws MergeGrowthException if the buckets would repeat long strings many times
    public List<EncodedSegment> splitNextRows() {
        List<EncodedSegment> segments = new ArrayList<>();
        if (group != null) {
            if (!group.writeNextRound(segments)) {
                group = null;
            }
        } else if (!remainingInputs.isEmpty()) {
            currentInputs = takeInputs();
            group = new Group(currentInputs);
        } else {
            buckets.stream().filter(bucket -> !bucket.hasSegment).forEach(bucket -> segments.add(bucket.finishEmpty()));
            isFinished = true;
        }
        return segments;
    }

    private List<SegmentSelection> takeInputs() {
        ToLongFunction<SegmentSelection> inputSizer =
                MergePlanner.createInputSizer(tableSchema, List.copyOf(remainingInputs));
        // Equal groups leave no small last one.
        long remainingBytes = remainingInputs.stream()
                .mapToLong(input -> input.segment().getSizeBytes())
                .sum();
        long groupBytes =
                Math.ceilDiv(remainingBytes, Math.max(1, remainingBytes / (buckets.size() * TARGET_SEGMENT_BYTES)));
        List<SegmentSelection> inputs = new ArrayList<>();
        long sizeBytes = 0;
        long rowGroupBytes = 0;
        while (!remainingInputs.isEmpty() && inputs.size() < MAX_FAN_IN && sizeBytes < groupBytes) {
            SegmentSelection input = remainingInputs.element();
            sizeBytes += input.segment().getSizeBytes();
            rowGroupBytes += inputSizer.applyAsLong(input);
            // A row group is held as read, and with its mapped codes.
            if (!inputs.isEmpty() && 2 * rowGroupBytes + sizeBytes > memoryBytes * 2 / 3) {
                break;
            }
            inputs.add(remainingInputs.remove());
        }
        return inputs;
    }

    /// The merge of some inputs.
    private final class Group {
        final TableSchema schema;
        final List<Column> columns;
        final List<SegmentVersion> inputVersions;
        final long minSnapshot;
        final long maxStringBytes;
        final long maxBufferedBytes;
        final MergeBuffer buffer;
        final MergeRounds rounds;

        /// By index of `inputVersions`, and all 0 between row groups.
        final int[] rowCounts;

        /// The indexes of the `rowCounts` that are not 0.
        final int[] usedIndexes;

        final int[] blockOffsets = new int[Segment.BLOCK_ROW_COUNT];

        /// By offset from the first of `inputVersions`.
        final int[] versionIndexes;

        @Nullable
        OffsetColumnCursor versionCursor;

        long rowCount;
        long stringBytes;

        Group(List<SegmentSelection> inputs) {
            schema = SegmentMerger.selectOutputSchema(tableSchema, inputs).withSharedTablets(true);
            columns = SegmentMerger.listMergedColumns(schema);
            inputVersions = SegmentSelection.readVersions(inputs);
            minSnapshot = SegmentMerger.findMinSnapshot(inputs);
            List<Segment> segments = Lists.transform(inputs, SegmentSelection::segment);
            maxStringBytes = MergePlanner.computeMaxGrownBytes(segments);
            maxBufferedBytes =
                    Math.max(memoryBytes / 4, memoryBytes * 3 / 4 - 2 * MergePlanner.sumRowGroupBytes(segments));
            rowCounts = new int[inputVersions.size()];
            usedIndexes = new int[inputVersions.size()];
            versionIndexes = new int
                    [inputVersions.isEmpty()
                            ? 0
                            : getOffset(inputVersions.getLast().version()) + 1];
            for (int index = 0; index < inputVersions.size(); index++) {
                versionIndexes[getOffset(inputVersions.get(index).version())] = index;
            }
            long inputRowCount = SegmentVersion.sumRowCounts(inputVersions);
            // A round of the scale 1 fills two row groups.
            long scratchBytes = MergeRounds.estimateScratchBytes(schema, Long.MAX_VALUE);
            int scale = Math.clamp(memoryBytes / 4 / scratchBytes, 1, Math.ceilDiv(buckets.size(), 2));
            buffer = lastBuffer != null && lastBuffer.hasLayout(schema, columns)
                    ? lastBuffer
                    : new MergeBuffer(schema, columns);
            lastBuffer = buffer;
            rounds = new MergeRounds(schema, columns, inputs, inputRowCount, buffer, scale);
        }

        /// Adds the completed segments to `segments`, and returns false after the last round.
        boolean writeNextRound(List<EncodedSegment> segments) {
            boolean hasRows = rounds.selectNextRows();
            if (hasRows) {
                writeSelectedRows();
            } else {
                // The output replaces the inputs, so a miscount here would lose or double rows for good.
                long inputRowCount = SegmentVersion.sumRowCounts(inputVersions);
                checkState(
                        rowCount == inputRowCount,
                        "Split of inputRowCount=%s has rowCount=%s",
                        inputRowCount,
                        rowCount);
            }
            boolean finishesAll = !hasRows
                    || buckets.stream().mapToLong(Bucket::getMemoryBytes).sum() > maxBufferedBytes;
            for (Bucket bucket : buckets) {
                if (bucket.rowCount > 0 && (finishesAll || bucket.sizeBytes >= MAX_SEGMENT_BYTES)) {
                    segments.add(bucket.finishSegment(schema, minSnapshot));
                }
            }
            return hasRows;
        }

        private void writeSelectedRows() {
            SortedBatch sorted = sortRows();
            List<RowGroup> rowGroups = RowGroup.splitGroups(
                            sorted, buffer.getSelectedCount(), row -> bucketsByRow[row], /* hasIncompleteRows= */ false)
                    .stream()
                    .flatMap(List::stream)
                    .toList();
            for (List<RowGroup> batch : MergeRounds.partitionRowGroups(sorted, rowGroups)) {
                encoder.encodeRowGroups(schema, sorted, batch, this::openColumn);
                for (RowGroup rowGroup : batch) {
                    Bucket bucket = buckets.get((int) bucketsByRow[sorted.rowOrder()[rowGroup.from()]]);
                    bucket.addRowGroup(schema, sorted, rowGroup);
                    countVersions(rowGroup, bucket);
                    stringBytes +=
                            IntStream.of(rowGroup.stringSizes()).asLongStream().sum();
                }
                if (stringBytes > maxStringBytes + rowCount * Integer.BYTES * columns.size()) {
                    throw new MergeGrowthException(maxStringBytes);
                }
            }
        }

        private SortedBatch sortRows() {
            ColumnBatch rows = buffer.getRows();
            bucketsByRow = ScratchArrays.ensureLength(bucketsByRow, rows.getRowCount());
            BucketFunction.computeHashes(schema, rows, bucketsByRow);
            for (int row = 0; row < rows.getRowCount(); row++) {
                bucketsByRow[row] = BucketFunction.computeRewriteBucket(bucketsByRow[row], buckets.size());
            }
            var bucketField = KeyField.Offset.ofWidth(bucketsByRow, BitPacking.getBitWidth(buckets.size() - 1));
            return sorter.sortRows(
                    schema,
                    rows,
                    List.of(bucketField),
                    buffer.getSelectedRows(),
                    buffer.getSelectedCount(),
                    buffer::hasMergedDictionary);
        }

        private @Nullable ColumnCursor openColumn(int columnIndex) {
            OffsetColumnCursor cursor = buffer.openColumn(columnIndex);
            if (columnIndex == columns.size() - 1) {
                versionCursor = requireNonNull(cursor, "The versions of an input span more than an int");
                versionCursor.addToValues(versionShift);
            }
            return cursor;
        }

        /// The version column is the last to be encoded, so it is still loaded.
        private void countVersions(RowGroup rowGroup, Bucket bucket) {
            long minVersion = inputVersions.getFirst().version() + versionShift;
            int usedCount = 0;
            for (int start = rowGroup.from(); start < rowGroup.to(); start += Segment.BLOCK_ROW_COUNT) {
                int count = Segment.getBlockSize(start, rowGroup.to());
                requireNonNull(versionCursor).readDistances(start, count, minVersion, blockOffsets);
                usedCount = countBlockRows(count, usedCount);
            }
            for (int index : Arrays.copyOf(usedIndexes, usedCount)) {
                SegmentVersion source = inputVersions.get(index);
                var entry =
                        new SegmentVersion(source.version() + versionShift, source.transactionId(), rowCounts[index]);
                bucket.versions.merge(entry.version(), entry, SegmentVersion::addRows);
                rowCounts[index] = 0;
            }
            rowCount += rowGroup.to() - rowGroup.from();
        }

        /// Counts the first `count` of `blockOffsets`, and returns the new number of `usedIndexes`.
        private int countBlockRows(int count, int usedCount) {
            int next = usedCount;
            for (int position = 0; position < count; position++) {
                int index = versionIndexes[blockOffsets[position]];
                if (rowCounts[index]++ == 0) {
                    usedIndexes[next++] = index;
                }
            }
            return next;
        }

        private int getOffset(long version) {
            return Math.toIntExact(version - inputVersions.getFirst().version());
        }
    }

    /// The unfinished segment of one bucket.
    private final class Bucket {
        final int index;
        final SegmentWriter writer = new SegmentWriter(encoded, encoder);
        final List<byte[]> pieces = new ArrayList<>();
        final SortedMap<Long, SegmentVersion> versions = new TreeMap<>();
        long sizeBytes;
        int rowCount;
        boolean hasSegment;

        Bucket(int index) {
            this.index = index;
        }

        long getMemoryBytes() {
            return sizeBytes + (long) VERSION_ENTRY_BYTES * versions.size();
        }

        void addRowGroup(TableSchema schema, SortedBatch sorted, RowGroup rowGroup) {
            writer.writeRowGroup(schema, sorted, rowGroup);
            rowCount = Math.addExact(rowCount, rowGroup.to() - rowGroup.from());
            takeEncodedBytes();
        }

        EncodedSegment finishSegment(TableSchema schema, long minSnapshot) {
            writer.finishSegment(
                    schema, SegmentMerger.listMergedColumns(schema), List.copyOf(versions.values()), minSnapshot);
            takeEncodedBytes();
            var segment = new EncodedSegment(
                    partitionKey, index, rowCount, ByteBuffer.wrap(Bytes.concat(pieces.toArray(byte[][]::new))));
            writer.startSegment();
            pieces.clear();
            versions.clear();
            sizeBytes = 0;
            rowCount = 0;
            hasSegment = true;
            return segment;
        }

        /// A merged segment needs an entry in its version table, and no other segment of the bucket has this one.
        EncodedSegment finishEmpty() {
            long version = firstVersion + versionShift;
            versions.put(version, new SegmentVersion(version, SegmentMerger.NO_TRANSACTION_ID, 0));
            return finishSegment(tableSchema, /* minSnapshot= */ 0);
        }

        private void takeEncodedBytes() {
            pieces.add(encoded.copyContents());
            sizeBytes += encoded.getPosition();
            encoded.setPosition(0);
        }
    }
}
