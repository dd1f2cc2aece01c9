package io.cinder.load.pipeline;

import com.google.common.base.Suppliers;
import com.google.common.collect.Multimaps;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.ChunkParser;
import io.cinder.format.ElementParser;
import io.cinder.format.InputChunk;
import io.cinder.format.InputPlan;
import io.cinder.load.transform.RowTransformer;
import io.cinder.load.view.RowGrouper;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.view.DeltaEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/// The scratch memory of one task, reused across loads and tables. One thread uses it at a time.
///
/// A task copies its input here and parses it at once. So the bytes are still in the CPU cache, and loads that wait
/// for their clients or replicas hold no scratch memory.
public final class TaskWorkspace {
    /// The offset of the input in the buffer.
    static final int INPUT_OFFSET = InputChunk.PADDING_BYTES;

    /// A few bytes of input can stand for a row with hundreds of columns. A chunk with fewer bytes per value than
    /// this is encoded in several batches.
    private static final int MIN_BYTES_PER_VALUE = 6;

    private record Bucket(long partitionKey, int index) {}

    public final ChunkParser parser = new ChunkParser();
    public final BatchEncoder encoder = new BatchEncoder();
    final RowGrouper grouper = new RowGrouper();
    final DeltaEncoder deltaEncoder = new DeltaEncoder();

    private final int chunkBytes;
    private final Supplier<SegmentMerger> merger = Suppliers.memoize(SegmentMerger::new);
    private final Supplier<ElementParser> elementParser = Suppliers.memoize(ElementParser::new);
    private final Map<List<Column>, ColumnBatch> elementBatches = new HashMap<>();
    private byte[] buffer = new byte[0];
    private List<Column> batchColumns = List.of();
    private ColumnBatch batch = ColumnBatch.create(List.of(), 0);
    private BooleanSupplier isCancelled = () -> false;
    private Runnable checkOverrun = () -> {};
    private boolean hasUnknownState;
    private LongConsumer outputMemory = _ -> {};
    private long outputBytes;
    private long peakStringBytes;

    public TaskWorkspace(int chunkBytes) {
        this.chunkBytes = chunkBytes;
    }

    public int getChunkBytes() {
        return chunkBytes;
    }

    /// Merges load segments of one tablet into one, or into several if one would be much larger.
    public List<ByteBuffer> mergeSegments(TableSchema schema, List<ByteBuffer> segments) {
        return merger.get().mergeInMemory(schema, segments);
    }

    /// Like the other overload, for segments with a [EncodedSegment#tableIndex] into `schemas`.
    List<EncodedSegment> mergeByTablet(List<TableSchema> schemas, List<EncodedSegment> segments) {
        List<EncodedSegment> merged = new ArrayList<>();
        Multimaps.index(segments, EncodedSegment::tableIndex)
                .asMap()
                .forEach((tableIndex, group) -> mergeByTablet(schemas.get(tableIndex), List.copyOf(group))
                        .forEach(segment -> merged.add(segment.withTableIndex(tableIndex))));
        return merged;
    }

    /// Returns one segment for each tablet of `segments`.
    List<EncodedSegment> mergeByTablet(TableSchema schema, List<EncodedSegment> segments) {
        List<EncodedSegment> merged = new ArrayList<>();
        Multimaps.index(segments, segment -> new Bucket(segment.partitionKey(), segment.bucketIndex()))
                .asMap()
                .forEach((bucket, group) -> {
                    for (ByteBuffer bytes : mergeSegments(
                            schema, group.stream().map(EncodedSegment::bytes).toList())) {
                        // A merge allocates by the size of its inputs, which for tiny segments is mostly overhead.
                        if (bytes.arrayOffset() + bytes.limit() < bytes.array().length / 4 * 3) {
                            bytes = ByteBuffer.allocate(bytes.remaining())
                                    .put(bytes)
                                    .flip();
                        }
                        merged.add(new EncodedSegment(
                                bucket.partitionKey(),
                                bucket.index(),
                                Math.toIntExact(
                                        Segment.open(SegmentSource.of(bytes)).getRowCount()),
                                bytes));
                    }
                });
        List<EncodedSegment.ViewDelta> viewDeltas = segments.stream()
                .flatMap(segment -> segment.viewDeltas().stream())
                .toList();
        if (!viewDeltas.isEmpty()) {
            merged.set(0, merged.getFirst().withViewDeltas(viewDeltas));
        }
        return merged;
    }

    /// Sets what each [#checkNotCancelled] of the current task runs.
    void setOverrunCheck(Runnable check) {
        checkOverrun = check;
    }

    /// Sets the condition of [#checkNotCancelled] for the current task.
    public void setCancellation(BooleanSupplier condition) {
        isCancelled = condition;
    }

    /// Throws if the load of the current task has ended, or the task is preempted.
    public void checkNotCancelled() {
        if (isCancelled.getAsBoolean()) {
            throw new CinderException(ErrorCode.TIMEOUT, "The load has ended");
        }
        checkOverrun.run();
    }

    /// Makes `transformer` end with the current task's load, and charge its strings to the task.
    public void attachTransformer(RowTransformer transformer) {
        transformer.setActivityCheck(this::checkNotCancelled);
        transformer.setStringMemory(this::reserveStrings);
    }

    /// Sets the memory of the current task for its segments and computed strings.
    ///
    /// @param memory receives the size to reserve
    public void setOutputMemory(LongConsumer memory) {
        outputMemory = memory;
        outputBytes = 0;
        peakStringBytes = 0;
    }

    /// Charges the task's segments beyond the size of a chunk, which its input covers. Throws if memory is exhausted.
    void reserveOutput(long sizeBytes) {
        if (sizeBytes > chunkBytes) {
            outputMemory.accept(sizeBytes - chunkBytes + peakStringBytes);
            outputBytes = sizeBytes - chunkBytes;
        }
    }

    /// Charges whole chunks, because the size grows with each row. The workspace covers the remainder.
    private void reserveStrings(long sizeBytes) {
        long chargedBytes = sizeBytes - sizeBytes % chunkBytes;
        if (chargedBytes > peakStringBytes) {
            outputMemory.accept(outputBytes + chargedBytes);
            peakStringBytes = chargedBytes;
        }
    }

    /// For a task that enlarges the encoder, or catches an exception that may have interrupted it or the parser.
    public void preventReuse() {
        hasUnknownState = true;
    }

    /// One unusually long record should not enlarge the scratch memory of later tasks.
    boolean isReusable() {
        return !hasUnknownState && buffer.length <= 4L * chunkBytes;
    }

    /// Returns the buffer, with its contents, and with room for `inputBytes` and the parser's padding.
    byte[] ensureCapacity(int inputBytes) {
        int sizeBytes = INPUT_OFFSET + inputBytes + InputChunk.PADDING_BYTES;
        if (sizeBytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, sizeBytes + sizeBytes / 8);
        }
        return buffer;
    }

    public ColumnBatch getBatch(InputPlan plan) {
        // Each dictionary keeps its largest size, and long strings may be in other columns in each chunk.
        if (!plan.getColumns().equals(batchColumns)
                || sumDictionaryBytes(batch, dictionary -> dictionary.getBytes().length) > 4L * chunkBytes) {
            batchColumns = plan.getColumns();
            batch = plan.createBatch();
        }
        return batch;
    }

    ElementParser getElementParser() {
        return elementParser.get();
    }

    /// Like [#getBatch], for the elements of a child table. The batches of all those take about as much as one.
    ColumnBatch getElementBatch(InputPlan plan) {
        long sizeBytes = 0;
        for (ColumnBatch rows : elementBatches.values()) {
            sizeBytes += sumDictionaryBytes(rows, dictionary -> dictionary.getBytes().length);
            for (ColumnVector vector : rows.getVectors()) {
                sizeBytes += (long) Long.BYTES * vector.getCapacity();
            }
        }
        if (sizeBytes > 2L * chunkBytes) {
            elementBatches.clear();
        }
        return elementBatches.computeIfAbsent(plan.getColumns(), _ -> plan.createBatch());
    }

    /// Leaves the last result of [#getBatch] to its caller.
    void discardBatch() {
        batchColumns = List.of();
        batch = ColumnBatch.create(List.of(), 0);
    }

    static long sumDictionaryBytes(ColumnBatch rows, ToIntFunction<StringDictionary> getSizeBytes) {
        long sizeBytes = 0;
        for (ColumnVector vector : rows.getVectors()) {
            sizeBytes += vector instanceof StringVector strings ? getSizeBytes.applyAsInt(strings.getDictionary()) : 0;
        }
        return sizeBytes;
    }

    public int getMaxRowCount(int columnCount) {
        return Math.ceilDiv(chunkBytes, MIN_BYTES_PER_VALUE * columnCount);
    }
}
