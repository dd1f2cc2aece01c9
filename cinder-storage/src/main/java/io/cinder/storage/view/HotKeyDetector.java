package io.cinder.storage.view;

import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.view.SpreadViewKey;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Finds the values of the hash columns that have too many rows for one replica, from samples of its deltas. It belongs
/// to the event loop.
final class HotKeyDetector {
    /// Receiving and adding this much takes about a twentieth of a processor.
    private static final long MAX_BYTES_PER_SECOND = 5 << 20;

    /// A spread leaves each tablet this part of the limit, so that the noise of the samples does not repeat it.
    private static final double TARGET_FRACTION = 0.6;

    /// A tablet has the share of a spread value in only some of its deltas, so the samples must be many.
    private static final int DELTAS_PER_SAMPLE = 2;

    private final Map<Long, Long> sampledBytesByHash = new LinkedHashMap<>();
    private long sampledBytes;
    private long totalBytes;
    private long deltaCount;
    private long minTransactionId = Long.MAX_VALUE;
    private long startNanos;

    HotKeyDetector(long nowNanos) {
        startNanos = nowNanos;
    }

    void recordDelta(ByteBuffer delta, TransactionId transactionId) {
        totalBytes += delta.remaining();
        // A slow tablet takes no sample.
        if (totalBytes > MAX_BYTES_PER_SECOND / 2 && deltaCount++ % DELTAS_PER_SAMPLE == 0) {
            sampledBytes += delta.remaining();
            minTransactionId = Math.min(minTransactionId, transactionId.value());
            SliceMap.selectRuns(delta, _ -> true)
                    .forEach(
                            run -> sampledBytesByHash.merge(SliceMap.readHash(run), (long) run.remaining(), Long::sum));
        }
    }

    /// Returns a report for each hash that has exceeded the limit since the last call.
    List<SpreadViewKey> takeReports(TabletId tabletId, long nowNanos) {
        double bytesPerSecond = (double) totalBytes / Math.max(1, (double) (nowNanos - startNanos) / 1e9);
        double maxSampledBytes = (double) sampledBytes * MAX_BYTES_PER_SECOND / bytesPerSecond;
        List<SpreadViewKey> reports = sampledBytesByHash.entrySet().stream()
                .filter(entry -> entry.getValue() > maxSampledBytes)
                .map(entry -> new SpreadViewKey(
                        tabletId,
                        entry.getKey(),
                        entry.getValue() / (TARGET_FRACTION * maxSampledBytes),
                        minTransactionId))
                .toList();
        sampledBytesByHash.clear();
        sampledBytes = 0;
        totalBytes = 0;
        minTransactionId = Long.MAX_VALUE;
        startNanos = nowNanos;
        return reports;
    }
}
