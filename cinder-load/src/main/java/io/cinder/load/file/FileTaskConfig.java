package io.cinder.load.file;

import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.load.pipeline.PipelineConfig;

/// The share of a node that file loads may use.
///
/// @param slotCount the tasks that run at once
/// @param chunkBytes the input that a task parses at a time
/// @param bufferBytes the encoded rows that a task collects before it merges and stages them
public record FileTaskConfig(int slotCount, int chunkBytes, long bufferBytes) {
    /// Holds a whole split of the default size at the usual compression, which then has one piece per tablet.
    private static final long MAX_BUFFER_BYTES = 32 << 20;

    /// With its workspace, a task needs up to three times its buffer.
    private static final int BUFFERS_PER_TASK = 3;

    /// Leaves one of the processors for bulk work to the pieces that other nodes stage and fetch.
    public static FileTaskConfig forMachine(long heapBytes, Workers workers, PipelineConfig pipeline) {
        long limitBytes = new MemoryPolicy(heapBytes).getLimitBytes(MemoryShare.FILE_LOAD);
        long bufferBytes = Math.min(MAX_BUFFER_BYTES, limitBytes / BUFFERS_PER_TASK);
        int maxSlotCount = Math.max(1, workers.getParallelism(WorkClass.BULK) - 1);
        return new FileTaskConfig(
                Math.clamp(limitBytes / (BUFFERS_PER_TASK * MAX_BUFFER_BYTES), 1, maxSlotCount),
                pipeline.chunkBytes(),
                bufferBytes);
    }

    long getTaskMemoryBytes() {
        return BUFFERS_PER_TASK * bufferBytes;
    }
}
