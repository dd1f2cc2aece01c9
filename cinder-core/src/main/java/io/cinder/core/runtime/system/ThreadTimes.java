package io.cinder.core.runtime.system;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/// The time that a thread has spent on a processor, and waiting for one.
record ThreadTimes(long cpuNanos, long waitNanos) {
    static final ThreadTimes ZERO = new ThreadTimes(0, 0);

    private static final Path STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");
    private static final ThreadLocal<ThreadTimes> PREVIOUS_TOTALS = ThreadLocal.withInitial(() -> ZERO);

    /// Returns the times of the calling thread since its previous call. They are zero on systems other than Linux.
    static ThreadTimes measureStep() {
        List<String> fields;
        try {
            fields = Splitter.on(' ').splitToList(Files.readString(STATISTICS_FILE));
        } catch (IOException _) {
            return ZERO;
        }
        var totals = new ThreadTimes(Long.parseLong(fields.get(0)), Long.parseLong(fields.get(1)));
        ThreadTimes previous = PREVIOUS_TOTALS.get();
        PREVIOUS_TOTALS.set(totals);
        return new ThreadTimes(totals.cpuNanos - previous.cpuNanos, totals.waitNanos - previous.waitNanos);
    }

    ThreadTimes plus(ThreadTimes other) {
        return new ThreadTimes(cpuNanos + other.cpuNanos, waitNanos + other.waitNanos);
    }
}
