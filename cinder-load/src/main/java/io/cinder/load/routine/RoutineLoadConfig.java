package io.cinder.load.routine;

import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.memory.MemoryShare;
import java.time.Duration;

/// The settings of a node's routine load tasks.
///
/// @param pollInterval between requests for assignments; a failed task restarts at the next one
/// @param monitorInterval between checks of a topic for new partitions and lag
/// @param maxBatchBytes the size of a batch under backlog
/// @param totalBatchBytes shared by the node's tasks, whose batches shrink as their number grows
/// @param transactionTimeout after which the coordinator aborts a batch
public record RoutineLoadConfig(
        Duration pollInterval,
        Duration monitorInterval,
        int maxBatchBytes,
        int totalBatchBytes,
        Duration transactionTimeout) {
    public static RoutineLoadConfig forHeap(long heapBytes) {
        return new RoutineLoadConfig(
                // A quarter of the silence after which the leader moves a node's partitions.
                Duration.ofMillis(500),
                // Fresher than any metrics scrape, at three small broker requests per job.
                Duration.ofSeconds(1),
                // The largest chunk of a push, so that a batch delays a push no more than another push does.
                4 << 20,
                // Eight tasks at full size. Two batches of three copies each then take at most half of the memory of
                // loads.
                (int) Math.min(32 << 20, new MemoryPolicy(heapBytes).getGuaranteedBytes(MemoryShare.LOAD) / 12),
                // Outlasts an election and the pacing of loads under compaction debt.
                Duration.ofMinutes(1));
    }
}
