package io.cinder.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/// Divides segments into merges whose memory is bounded.
///
/// A merge holds one row group of each input with its decoded strings. Encoded sizes do not bound that, because
/// strings can compress a thousandfold.
public final class MergePlanner {
    /// A merge holds each row group of its inputs as read, as buffered, and as encoded again.
    public static final int INPUT_COPY_COUNT = 3;

    /// For the merges of a load. It does not depend on the heap, so that all nodes divide a load alike.
    private static final long LOAD_MEMORY_BYTES = 20 << 20;

    /// A third of the heap that the objects of one chunk take, without its blocks, and of one block.
    private static final int CHUNK_OVERHEAD_BYTES = 64;

    private static final int BLOCK_OVERHEAD_BYTES = 48;

    /// See [MergeGrowthException].
    private static final int MAX_GROWTH_FACTOR = 4;

    private MergePlanner() {}

    /// Divides the inputs of a merge that has ended with a [MergeGrowthException].
    public static <T> List<List<T>> halveInputs(List<T> inputs) {
        return Lists.partition(inputs, Math.ceilDiv(inputs.size(), 2));
    }

    /// Returns the limit for the decoded strings of all row groups of a merge's output.
    static long computeMaxStringBytes(List<Segment> inputs) {
        return inputs.size() == 1 ? Long.MAX_VALUE : computeMaxGrownBytes(inputs);
    }

    /// Like [#computeMaxStringBytes], for outputs that can exceed even a single input.
    static long computeMaxGrownBytes(List<Segment> inputs) {
        long inputBytes = inputs.stream()
                .mapToLong(input -> input.getRowGroupCount() * input.getMaxRowGroupBytes())
                .sum();
        return MAX_GROWTH_FACTOR * (inputBytes + RowGroup.MAX_STRING_BYTES);
    }

    /// Opens the segments of one load and tablet, and divides them with [#partitionInputs]. It blocks.
    public static List<List<Segment>> partitionLoadSegments(List<? extends SegmentSource> sources) {
        return partitionSources(sources, LOAD_MEMORY_BYTES);
    }

    /// Like [#partitionLoadSegments], for a file load, whose task has reserved more memory.
    public static List<List<Segment>> partitionSources(List<? extends SegmentSource> sources, long maxMemoryBytes) {
        return partitionInputs(
                sources.stream().map(Segment::open).toList(), Segment::getMaxRowGroupBytes, maxMemoryBytes);
    }

    /// Returns the least `maxMemoryBytes` with which [#partitionInputs] keeps all `segments` in one merge.
    public static long sumRowGroupBytes(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::getMaxRowGroupBytes).sum();
    }

    /// Returns the size of one row group of each of `inputs` in their merge. It includes the default values of the
    /// columns that only newer inputs have.
    public static ToLongFunction<SegmentSelection> createInputSizer(TableSchema schema, List<SegmentSelection> inputs) {
        List<Column> columns = SegmentMerger.selectOutputSchema(schema, inputs).columns();
        return input -> input.segment().getMaxRowGroupBytes() + estimateAddedColumnBytes(input.segment(), columns);
    }

    private static long estimateAddedColumnBytes(Segment segment, List<Column> columns) {
        int rowCount = IntStream.range(0, segment.getRowGroupCount())
                .map(segment::getRowCount)
                .max()
                .orElse(0);
        long sizeBytes = 0;
        for (Column column : columns) {
            if (column.id() >= segment.getNextColumnId()) {
                sizeBytes += CHUNK_OVERHEAD_BYTES
                        + DecimalWidener.estimateSizeBytes(column, rowCount)
                        + (long) BLOCK_OVERHEAD_BYTES * Math.ceilDiv(rowCount, Segment.BLOCK_ROW_COUNT);
                if (column.type().getPhysicalType() == PhysicalType.STRING) {
                    sizeBytes += (long) Integer.BYTES * Segment.getBlockSize(0, rowCount)
                            + Strings.nullToEmpty(column.defaultValue()).getBytes(UTF_8).length;
                }
            }
        }
        return sizeBytes;
    }

    /// Returns consecutive groups of `inputs`. All but the last have at least two, so repeated merges end with one.
    public static <T> List<List<T>> partitionInputs(
            List<T> inputs, ToLongFunction<? super T> getInputBytes, long maxMemoryBytes) {
        List<List<T>> merges = new ArrayList<>();
        long memoryBytes = 0;
        for (T input : inputs) {
            long inputBytes = getInputBytes.applyAsLong(input);
            if (merges.isEmpty()
                    || (memoryBytes + inputBytes > maxMemoryBytes
                            && merges.getLast().size() > 1)) {
                merges.add(new ArrayList<>());
                memoryBytes = 0;
            }
            merges.getLast().add(input);
            memoryBytes += inputBytes;
        }
        return merges;
    }
}
