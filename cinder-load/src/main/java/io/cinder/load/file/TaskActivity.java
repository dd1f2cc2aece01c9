package io.cinder.load.file;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/// The progress and the cancellation of one task. Thread-safe.
public final class TaskActivity {
    private final AtomicLong progressCount = new AtomicLong(1);
    private final BooleanSupplier isExpired;
    private volatile boolean cancelled;

    public TaskActivity() {
        this(() -> false);
    }

    /// @param isExpired cancels the task once it is true
    public TaskActivity(BooleanSupplier isExpired) {
        this.isExpired = isExpired;
    }

    /// Returns whether the task is cancelled. A task asks between its steps, so each call counts as progress.
    public boolean checkCancelled() {
        recordProgress();
        return isCancelled();
    }

    void recordProgress() {
        progressCount.incrementAndGet();
    }

    long getProgressCount() {
        return progressCount.get();
    }

    boolean isCancelled() {
        return cancelled || isExpired.getAsBoolean();
    }

    void cancel() {
        cancelled = true;
    }
}
