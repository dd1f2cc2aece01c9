package io.cinder.testkit;

import com.google.common.primitives.Longs;
import java.util.concurrent.TimeUnit;

/// The processors and the disk of a machine with a [CostModel]. Each serves one task at a time, in order of arrival.
///
/// A worker task runs in one step, during which its costs are recorded. Its result is then delayed until a processor,
/// and after it the disk, would have done that work.
final class SimulatedHardware {
    private final Simulation simulation;
    private final CostModel model;
    private final long[] processorFreeNanos;
    private long diskFreeNanos;
    private long taskProcessorNanos;
    private long taskDiskNanos;

    SimulatedHardware(Simulation simulation, CostModel model) {
        this.simulation = simulation;
        this.model = model;
        this.processorFreeNanos = new long[model.processorCount()];
    }

    /// Discards the costs that were recorded outside a worker task.
    void startTask() {
        taskProcessorNanos = 0;
        taskDiskNanos = 0;
    }

    void recordInput(long sizeBytes) {
        taskProcessorNanos += computeNanos(sizeBytes, model.inputBytesPerSecond());
    }

    void recordRead(long sizeBytes) {
        taskProcessorNanos += computeNanos(sizeBytes, model.storedBytesPerSecond());
    }

    void recordWrite(long sizeBytes) {
        taskProcessorNanos += computeNanos(sizeBytes, model.storedBytesPerSecond());
        taskDiskNanos += computeNanos(sizeBytes, model.diskBytesPerSecond());
    }

    void recordSync() {
        taskDiskNanos += model.syncTime().toNanos();
    }

    /// Returns the time until the task has finished.
    long finishTask() {
        long endNanos = simulation.getNanoTime();
        if (taskProcessorNanos > 0) {
            int index = Longs.indexOf(processorFreeNanos, Longs.min(processorFreeNanos));
            endNanos = Math.max(endNanos, processorFreeNanos[index]) + taskProcessorNanos;
            processorFreeNanos[index] = endNanos;
        }
        if (taskDiskNanos > 0) {
            diskFreeNanos = Math.max(simulation.getNanoTime(), diskFreeNanos) + taskDiskNanos;
            endNanos = Math.max(endNanos + taskDiskNanos, diskFreeNanos);
        }
        return endNanos - simulation.getNanoTime();
    }

    private static long computeNanos(long sizeBytes, long bytesPerSecond) {
        return TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
    }
}
