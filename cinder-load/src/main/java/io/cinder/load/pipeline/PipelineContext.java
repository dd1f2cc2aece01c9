package io.cinder.load.pipeline;

import io.cinder.core.memory.MemoryPool;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.Workers;
import io.cinder.load.admission.LoadAdmission;
import io.cinder.load.admission.LoadMemory;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/// What the pipelines of one node share.
record PipelineContext(
        Scheduler scheduler,
        Workers workers,
        Disk disk,
        AtomicLong spoolFileCount,
        PipelineConfig config,
        LoadAdmission admission,
        MemoryPool pool,
        Semaphore pageOverdraftPermit,
        LoadMemory memory,
        EncoderCache encoders,
        TaskQueue tasks) {
    SpoolFile createSpoolFile() throws IOException {
        return new SpoolFile(disk, "spool-" + spoolFileCount.incrementAndGet());
    }

    ParquetScratch createParquetScratch() {
        return new ParquetScratch(
                pool, /* coveredBytes= */ 0, disk, "spool-" + spoolFileCount.incrementAndGet(), pageOverdraftPermit);
    }
}
