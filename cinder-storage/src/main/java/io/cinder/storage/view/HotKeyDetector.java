package io.cinder.storage.view;

import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.view.SpreadViewKey;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Finds the values of the hash columns that have too many rows for one replica. It belongs to the event loop.
final class HotKeyDetector {
    /// Receiving and adding so many takes about a thirtieth of a processor.
    private static final long MAX_ROWS_PER_SECOND = 300_000;

    /// A spread leaves each tablet this part of the limit, so that variations of the rate do not repeat it.
    private static final double TARGET_FRACTION = 0.6;

    /// A rate is measured for a second, or over so many deltas if those already exceed the limit of a second.
    private static final int MIN_EARLY_DELTA_COUNT = 50;

    private final Map<Long, Long> rowCountsByHash = new LinkedHashMap<>();

    private long minTransactionId = Long.MAX_VALUE;
    private long startNanos;
    private int deltaCount;

    HotKeyDetector(long nowNanos) {
        startNanos = nowNanos;
    }

    void recordDelta(ByteBuffer delta, TransactionId transactionId) {
        minTransactionId = Math.min(minTransactionId, transactionId.value());
        deltaCount++;
        for (DeltaBlock block : DeltaBlock.listBlocks(delta)) {
            // The encoder gives each long run a block of its own.
            if (block.getRunCount() == 1) {
                rowCountsByHash.merge(block.getHash(0), (long) block.getStartRow(1), Long::sum);
            }
        }
    }

    /// Returns a report for each hash that has exceeded the limit, if the measurement is complete.
    List<SpreadViewKey> takeReports(TabletId tabletId, long nowNanos) {
        double seconds = (double) (nowNanos - startNanos) / 1e9;
        if (seconds < 1
                && (deltaCount < MIN_EARLY_DELTA_COUNT
                        || rowCountsByHash.values().stream().noneMatch(count -> count > MAX_ROWS_PER_SECOND))) {
            return List.of();
        }
        double maxRowCount = MAX_ROWS_PER_SECOND * seconds;
        List<SpreadViewKey> reports = rowCountsByHash.entrySet().stream()
                .filter(entry -> entry.getValue() > maxRowCount)
                .map(entry -> new SpreadViewKey(
                        tabletId, entry.getKey(), entry.getValue() / (TARGET_FRACTION * maxRowCount), minTransactionId))
                .toList();
        rowCountsByHash.clear();
        deltaCount = 0;
        minTransactionId = Long.MAX_VALUE;
        startNanos = nowNanos;
        return reports;
    }
}
