package io.cinder.load.pipeline;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.memory.MemoryShare;
import java.time.Duration;

/// The sizes and timeouts of load pipelines.
///
/// @param chunkBytes the input that one task parses, sorts and encodes, and the segments that one write carries
/// @param mergeBytes the tiny segments that a [SegmentBuffer] collects for one merge
/// @param memoryBudgetBytes for input and segments; workspaces get half as much in addition
/// @param maxLateWriteBytes for unanswered prepares beyond a majority, also in addition
/// @param admissionTimeout how long a new load waits before it is refused
/// @param stallTimeout how long a load may hold a grant, or memory that others need, for bytes that have not arrived
/// @param maxInputBytes after decompression; bounds the pending segments that replicas track for one load
public record PipelineConfig(
        int chunkBytes,
        long mergeBytes,
        long memoryBudgetBytes,
        long maxLateWriteBytes,
        Duration admissionTimeout,
        Duration stallTimeout,
        long maxInputBytes) {
    /// Smaller chunks give more and smaller segments; larger ones no longer sort within the CPU caches.
    private static final int MIN_CHUNK_BYTES = 512 << 10;
    private static final int MAX_CHUNK_BYTES = 4 << 20;

    /// Keeps a merge, and the write that follows it, within a fraction of a second.
    private static final long MAX_MERGE_BYTES = 16 << 20;

    /// This many tasks encode 2 GB/s. More run only if there is memory for them at the largest chunk size.
    private static final int SUFFICIENT_TASK_COUNT = 6;

    /// Longer than usual client timeouts: a refused client uploads its body again at once, and a waiting one is free.
    private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(15);

    /// Gives input and segments the memory that is guaranteed to loads.
    public static PipelineConfig forMachine(long heapBytes, int processorCount) {
        long budgetBytes = new MemoryPolicy(heapBytes).getGuaranteedBytes(MemoryShare.LOAD);
        long workspaceBytes = budgetBytes / 2 / Math.clamp(processorCount, 2, SUFFICIENT_TASK_COUNT);
        return new PipelineConfig(
                Math.clamp(workspaceBytes / TaskQueue.WORKSPACE_CHUNK_COUNT, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES),
                Math.min(MAX_MERGE_BYTES, budgetBytes / 8),
                budgetBytes,
                budgetBytes / 3,
                ADMISSION_TIMEOUT,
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
