package io.cinder.storage.view;

import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Finds the values of the hash columns that have too many rows for one replica, from samples of its deltas. It belongs
/// to the event loop.
final class HotKeyDetector {
    /// Adding and receiving this much takes about a tenth of a processor.
    private static final long MAX_BYTES_PER_SECOND = 10 << 20;

    private final Map<Long, Long> sampledBytesByHash = new LinkedHashMap<>();
    private long sampledBytes;
    private long totalBytes;
    private long startNanos;

    HotKeyDetector(long nowNanos) {
        startNanos = nowNanos;
    }

    void recordDelta(ByteBuffer delta) {
        totalBytes += delta.remaining();
        // A slow tablet takes no sample, and a fast one samples a twentieth of its bytes.
        if (totalBytes > MAX_BYTES_PER_SECOND / 2 && 20 * sampledBytes < totalBytes) {
            sampledBytes += delta.remaining();
            SliceMap.selectRuns(delta, _ -> true)
                    .forEach(
                            run -> sampledBytesByHash.merge(SliceMap.readHash(run), (long) run.remaining(), Long::sum));
        }
    }

    /// Returns the hashes that have exceeded the limit since the last call.
    List<Long> takeHotHashes(long nowNanos) {
        double bytesPerSecond = (double) totalBytes / Math.max(1, (double) (nowNanos - startNanos) / 1e9);
        double minSampledBytes = (double) sampledBytes * MAX_BYTES_PER_SECOND / bytesPerSecond;
        List<Long> hashes = List.copyOf(Maps.filterValues(sampledBytesByHash, sizeBytes -> sizeBytes > minSampledBytes)
                .keySet());
        sampledBytesByHash.clear();
        sampledBytes = 0;
        totalBytes = 0;
        startNanos = nowNanos;
        return hashes;
    }
}
