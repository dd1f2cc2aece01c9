package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.time.Duration;

/// The sizes and timeouts of load pipelines.
///
/// @param chunkBytes the input that one task parses, sorts and encodes, and the segments that one write carries
/// @param mergeBytes the tiny segments that a [SegmentBuffer] collects for one merge
/// @param memoryBudgetBytes the limit of the [MemoryBudget]; the [StreamBudget] gets half as much
/// @param admissionTimeout how long a new load waits for memory before it is refused; below usual client timeouts
/// @param stallTimeout how long a load may hold memory for bytes that have not arrived while other loads need it
/// @param maxInputBytes after decompression; bounds the pending segments that replicas track for one load
public record PipelineConfig(
        int chunkBytes,
        long mergeBytes,
        long memoryBudgetBytes,
        Duration admissionTimeout,
        Duration stallTimeout,
        long maxInputBytes) {
    /// Smaller chunks give more and smaller segments; larger ones no longer sort within the CPU caches.
    private static final int MIN_CHUNK_BYTES = 1 << 20;
    private static final int MAX_CHUNK_BYTES = 4 << 20;

    /// Keeps a merge, and the write that follows it, within a fraction of a second.
    private static final long MAX_MERGE_BYTES = 16 << 20;

    /// Gives the memory budget a quarter of the heap. Each core's scratch memory is about four chunks, and all cores
    /// together get at most another quarter. A merge gets half of one load's read-ahead.
    public static PipelineConfig forMachine(long heapBytes, int processorCount) {
        int chunkBytes = Math.clamp(heapBytes / 16 / processorCount, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        return new PipelineConfig(
                chunkBytes,
                Math.min(MAX_MERGE_BYTES, heapBytes / 32),
                heapBytes / 4,
                Duration.ofSeconds(3),
                Duration.ofMillis(100),
                10L << 30);
    }

    void checkInputSize(long sizeBytes) {
        if (sizeBytes > maxInputBytes) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The input has at least %d bytes, but maxInputBytes=%d; split it into several loads"
                            .formatted(sizeBytes, maxInputBytes));
        }
    }
}
