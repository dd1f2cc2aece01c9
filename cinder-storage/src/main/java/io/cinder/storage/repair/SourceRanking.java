package io.cinder.storage.repair;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.id.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Orders the sources of repairs, least busy first. It belongs to the event loop.
///
/// A rebuild ends with its busiest source. Each of its many targets sees that load only in the delays that the source
/// asks for.
final class SourceRanking {
    private final Multiset<NodeId> importCounts = HashMultiset.create();
    private final Map<NodeId, Long> delayMillis = new HashMap<>();

    Comparator<NodeId> getOrder() {
        return Comparator.<NodeId>comparingLong(nodeId -> delayMillis.getOrDefault(nodeId, 0L))
                .thenComparingInt(importCounts::count);
    }

    void recordDelay(NodeId sourceId, Duration delay) {
        // The last range of a segment is short, and alone would make a busy source look idle.
        delayMillis.merge(sourceId, delay.toMillis(), (mean, latest) -> (3 * mean + latest) / 4);
    }

    /// Counts an import until `result` completes. The delays of `skippedIds` decay, so that they are tried again.
    <T> CompletableFuture<T> trackImport(NodeId sourceId, List<NodeId> skippedIds, CompletableFuture<T> result) {
        skippedIds.forEach(nodeId -> delayMillis.computeIfPresent(nodeId, (_, millis) -> millis * 7 / 8));
        importCounts.add(sourceId);
        return result.whenComplete((_, _) -> importCounts.remove(sourceId));
    }
}
