package io.cinder.tools.support;

import com.google.common.base.Throwables;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/// Runs each task on a new thread. [#close] waits for all of them, and throws the first failure. Thread-safe.
public final class TaskGroup implements AutoCloseable {
    private final ExecutorService executor;
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    /// Uses virtual threads.
    public TaskGroup() {
        this(Thread.ofVirtual().factory());
    }

    public TaskGroup(ThreadFactory threads) {
        executor = Executors.newThreadPerTaskExecutor(threads);
    }

    public void startTask(Runnable task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                firstFailure.compareAndSet(null, failure);
            }
        });
    }

    public boolean hasFailed() {
        return firstFailure.get() != null;
    }

    @Override
    public void close() {
        executor.close();
        Throwable failure = firstFailure.getAndSet(null);
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
        }
    }
}
