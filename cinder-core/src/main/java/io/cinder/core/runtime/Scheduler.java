package io.cinder.core.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/// The event loop of a process: the one thread that owns all protocol state. Its tasks never block.
///
/// An exception that escapes a task is an invariant violation and stops the process.
public interface Scheduler extends Executor {
    /// Queues `task`. Any thread may call this.
    @Override
    void execute(Runnable task);

    /// Runs `task` once after `delay`. Only the event loop may call this, or cancel the result.
    Cancellable schedule(Duration delay, Runnable task);

    /// Returns monotonic time, with an arbitrary origin. Any thread may call this.
    long getNanoTime();
}
