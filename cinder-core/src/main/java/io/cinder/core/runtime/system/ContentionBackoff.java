package io.cinder.core.runtime.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Pauses bulk threads that compete with clients' work for processors. Thread-safe.
///
/// A low priority is not enough: on a saturated machine, every thread that a request wakes waits for a time slice. A
/// pause is proportional to the time that the bulk thread itself has waited, so there is none while processors are
/// free.
final class ContentionBackoff {
    /// The second field is the calling thread's total time in the run queue, in nanoseconds. Only Linux has the file.
    private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

    private static final long RECENT_WORK_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int PAUSE_PER_WAIT_RATIO = 8;

    /// A few times the length of a task, so that bulk work continues under any load.
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(50).toNanos();

    private final boolean isSupported = Files.exists(SCHEDULER_STATISTICS);
    private volatile long lastClientWorkNanos = System.nanoTime() - RECENT_WORK_NANOS;

    void recordClientWork() {
        lastClientWorkNanos = System.nanoTime();
    }

    <T extends @Nullable Object> T runBulkTask(Callable<T> task) throws Exception {
        if (!isSupported || System.nanoTime() - lastClientWorkNanos >= RECENT_WORK_NANOS) {
            return task.call();
        }
        long initialWaitNanos = readWaitNanos();
        T value = task.call();
        TimeUnit.NANOSECONDS.sleep(
                Math.min(PAUSE_PER_WAIT_RATIO * (readWaitNanos() - initialWaitNanos), MAX_PAUSE_NANOS));
        return value;
    }

    private static long readWaitNanos() throws IOException {
        return Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", 3)[1]);
    }
}
