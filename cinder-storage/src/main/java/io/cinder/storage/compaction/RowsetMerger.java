package io.cinder.storage.compaction;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.schema.TableSchema;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.MergePlanner;
import io.cinder.storage.segment.SegmentSelection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// Merges the rowsets of one selection within the memory of compaction. Thread-safe.
///
/// @param minMemoryBytes what each merge gets even while the pool is exhausted
record RowsetMerger(CompactionConfig config, MergerPool mergers, MemoryPool memoryPool, long minMemoryBytes) {
    /// Up to this size, a result is read once for all peers. A fetch reads it three times for each.
    private static final long MAX_ANNOUNCED_BYTES = 2 << 20;

    record Result(Rowset rowset, long rowCount, @Nullable ByteBuffer segmentBytes) {}

    /// Blocks.
    ///
    /// @param afterWrite runs after each merged row group
    Result mergeRowsets(TableSchema schema, MergeSelection selection, SegmentFileWriter writer, Runnable afterWrite)
            throws IOException {
        var output = new CompactionOutput(schema, mergers, writer, selection, afterWrite);
        List<SegmentSelection> segments = output.openInputs();
        ToLongFunction<SegmentSelection> inputSizer = MergePlanner.createInputSizer(schema, segments);
        try (MemoryReservation memory = memoryPool.openReservation("a compaction")) {
            long maxInputBytes = reserveInputBytes(
                    memory, segments.stream().mapToLong(inputSizer).sum());
            for (List<SegmentSelection> inputs : config.partitionInputs(segments, inputSizer, maxInputBytes)) {
                output.mergeInputs(inputs);
            }
        }
        Rowset rowset = output.finishRowset();
        boolean isSmall = rowset.getSegmentCount() == 1 && rowset.getSizeBytes() <= MAX_ANNOUNCED_BYTES;
        return new Result(
                rowset,
                output.getRowCount(),
                isSmall ? rowset.getSegments().getFirst().readAllBytes() : null);
    }

    /// Returns the input bytes that one merge may hold. While memory is scarce, merges are narrower but still run.
    private long reserveInputBytes(MemoryReservation memory, long inputBytes) {
        long neededBytes = MergePlanner.INPUT_COPY_COUNT * Math.min(inputBytes, config.memoryBytes());
        return memory.addAvailableBytes(minMemoryBytes, neededBytes) / MergePlanner.INPUT_COPY_COUNT;
    }
}
