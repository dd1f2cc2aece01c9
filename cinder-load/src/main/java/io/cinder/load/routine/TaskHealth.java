package io.cinder.load.routine;

import io.cinder.protocol.routine.PollRoutineTasks;
import io.cinder.protocol.routine.TopicOffsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/// The failures of one node's successive tasks of a job since their last success. It belongs to the event loop.
final class TaskHealth {
    private String lastError;
    private long lastSuccessNanos;
    private long stalledNanos;
    private Map<Integer, Long> fetchedBatchOffsets = Map.of();

    /// @param lastError the failure of a task on another node, or empty
    TaskHealth(String lastError, long nowNanos) {
        this.lastError = lastError;
        lastSuccessNanos = nowNanos;
    }

    /// Returns whether `message` is new.
    boolean recordFailure(String message, long nowNanos) {
        boolean isNew = !message.equals(lastError);
        lastError = message;
        stalledNanos = nowNanos - lastSuccessNanos;
        return isNew;
    }

    boolean hasSuccessAfter(long timeNanos) {
        return lastSuccessNanos - timeNanos > 0;
    }

    /// States that the log has records at `start`.
    void recordFetchedBatch(TopicOffsets start) {
        fetchedBatchOffsets = Map.copyOf(start.getOffsets());
    }

    /// A new consumer's first fetches are empty. So an empty one is no success while a fetched batch is uncommitted.
    void recordSuccess(TopicOffsets committedOffsets, long nowNanos) {
        if (!fetchedBatchOffsets.equals(committedOffsets.getOffsets())) {
            lastError = "";
            lastSuccessNanos = nowNanos;
            stalledNanos = 0;
            fetchedBatchOffsets = Map.of();
        }
    }

    PollRoutineTasks.TaskReport createReport(
            long jobId, List<Integer> partitions, DelayTracker delays, boolean isIdle) {
        return new PollRoutineTasks.TaskReport(
                jobId,
                partitions,
                lastError,
                TimeUnit.NANOSECONDS.toMillis(stalledNanos),
                !delays.isLate(),
                delays.isInTime(),
                isIdle);
    }
}
