package io.cinder.load.pipeline;

import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.Workers;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/// What the pipelines of one node share.
record PipelineContext(
        Scheduler scheduler,
        Workers workers,
        Disk disk,
        AtomicLong spoolFileCount,
        PipelineConfig config,
        MemoryBudget memoryBudget,
        StreamBudget streamBudget,
        EncoderCache encoders,
        WorkspacePool workspaces) {
    SpoolFile createSpoolFile() throws IOException {
        return new SpoolFile(disk, "spool-" + spoolFileCount.incrementAndGet());
    }
}
