package io.cinder.core.runtime.system;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/// Measures how many of the processors that this process may use are idle. Other processes and stolen time count as
/// use. Systems other than Linux report none. One thread at a time.
final class IdleProcessorMeter {
    /// Linux counts in these units.
    private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

    /// Spans many ticks and many requests.
    private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";

    private final Ticker clock;
    private final Path procDirectory;
    private long sampleNanos;
    private long idleTickCount;
    private double idleProcessorCount;

    IdleProcessorMeter(Ticker clock, Path procDirectory) {
        this.clock = clock;
        this.procDirectory = procDirectory;
        sampleNanos = clock.read();
        idleTickCount = readIdleTickCount();
    }

    /// Returns the mean since the previous measurement, or the same result again if that was too recent.
    double measureIdleProcessors() {
        long nowNanos = clock.read();
        if (nowNanos - sampleNanos >= MIN_INTERVAL_NANOS) {
            long tickCount = readIdleTickCount();
            idleProcessorCount = (double) (tickCount - idleTickCount) * TICK_NANOS / (nowNanos - sampleNanos);
            idleTickCount = tickCount;
            sampleNanos = nowNanos;
        }
        return idleProcessorCount;
    }

    private long readIdleTickCount() {
        try {
            BitSet allowedProcessors = readAllowedProcessors();
            long tickCount = 0;
            for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
                if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                    // The fields are the index, user, nice, system, idle and iowait.
                    List<String> fields = Splitter.on(' ').splitToList(line.substring("cpu".length()));
                    if (allowedProcessors.get(Integer.parseInt(fields.getFirst()))) {
                        tickCount += Long.parseLong(fields.get(4)) + Long.parseLong(fields.get(5));
                    }
                }
            }
            return tickCount;
        } catch (IOException _) {
            return idleTickCount;
        }
    }

    private BitSet readAllowedProcessors() throws IOException {
        var processors = new BitSet();
        for (String line : Files.readAllLines(procDirectory.resolve("self/status"))) {
            if (line.startsWith(AFFINITY_PREFIX)) {
                for (String range : Splitter.on(',').trimResults().split(line.substring(AFFINITY_PREFIX.length()))) {
                    List<String> bounds = Splitter.on('-').splitToList(range);
                    processors.set(Integer.parseInt(bounds.getFirst()), Integer.parseInt(bounds.getLast()) + 1);
                }
            }
        }
        return processors;
    }
}
