package io.cinder.load.push;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Queue;

/// Measures the link on which a node receives pushes. It belongs to the event loop.
///
/// Only the fastest of the latest uploads counts, so one slow client among others does not make the node slow.
final class UploadMeter {
    /// The time of a smaller upload depends on round trips, not on the link.
    private static final long MIN_SAMPLE_BYTES = 1 << 20;

    private static final long REFERENCE_BYTES = 4 << 20;
    private static final int SAMPLE_COUNT = 4;

    /// Clients avoid a slow node, so it gets few new samples.
    private static final long EXPIRY_NANOS = Duration.ofMinutes(1).toNanos();

    private record Sample(long referenceNanos, long endNanos) {}

    private final Queue<Sample> samples = EvictingQueue.create(SAMPLE_COUNT);

    /// @param waitTime how long the push waited for its client's bytes
    void recordUpload(long sizeBytes, Duration waitTime, long nowNanos) {
        if (sizeBytes >= MIN_SAMPLE_BYTES) {
            samples.add(new Sample((long) ((double) waitTime.toNanos() * REFERENCE_BYTES / sizeBytes), nowNanos));
        }
    }

    /// Returns how long a push waits for 4 MiB at best, or zero without enough recent uploads.
    Duration getDelay(long nowNanos) {
        if (samples.size() < SAMPLE_COUNT || nowNanos - samples.element().endNanos() >= EXPIRY_NANOS) {
            return Duration.ZERO;
        }
        return Duration.ofNanos(
                samples.stream().mapToLong(Sample::referenceNanos).min().orElseThrow());
    }
}
