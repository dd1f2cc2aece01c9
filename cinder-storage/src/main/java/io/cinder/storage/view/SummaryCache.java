package io.cinder.storage.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.cinder.core.id.TabletId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/// The most recently used [SliceSummary] objects of a node. Thread-safe.
final class SummaryCache {
    private record Key(TabletId tabletId, long hash) {}

    private final long capacityBytes;
    private final MemoryReservation memory;
    private final LinkedHashMap<Key, SliceSummary> summaries = new LinkedHashMap<>();
    private final SetMultimap<TabletId, Long> hashesByTablet = LinkedHashMultimap.create();
    private final LongAdder hitCount = new LongAdder();
    private final LongAdder missCount = new LongAdder();

    SummaryCache(MemoryPool pool, long capacityBytes) {
        this.capacityBytes = capacityBytes;
        memory = pool.openReservation("the top groups of materialized views");
    }

    void registerMetrics(PrometheusRegistry registry) {
        CounterWithCallback.builder()
                .name("cinder_view_top_groups_total")
                .help("Scans for the top groups of a materialized view, by outcome: a miss reads the stored rows")
                .labelNames("outcome")
                .callback(callback -> {
                    callback.call(hitCount.doubleValue(), "hit");
                    callback.call(missCount.doubleValue(), "miss");
                })
                .register(registry);
    }

    void countSearch(boolean isHit) {
        (isHit ? hitCount : missCount).increment();
    }

    synchronized @Nullable SliceSummary findSummary(TabletId tabletId, long hash) {
        var key = new Key(tabletId, hash);
        SliceSummary summary = summaries.get(key);
        if (summary != null) {
            summaries.putLast(key, summary);
        }
        return summary;
    }

    synchronized List<SliceSummary> listSummaries(TabletId tabletId) {
        return hashesByTablet.get(tabletId).stream()
                .map(hash -> requireNonNull(summaries.get(new Key(tabletId, hash))))
                .toList();
    }

    /// Keeps a summary of later rows instead. Replacing one does not count as its use.
    synchronized void putSummary(TabletId tabletId, SliceSummary summary) {
        var key = new Key(tabletId, summary.groups().hash);
        SliceSummary old = summaries.get(key);
        if (old != null
                && (old.repairCount() > summary.repairCount()
                        || (old.repairCount() == summary.repairCount()
                                && old.flushedPosition() > summary.flushedPosition()))) {
            return;
        }
        summaries.put(key, summary);
        hashesByTablet.put(tabletId, key.hash());
        memory.forceAddBytes(summary.getSizeBytes() - (old == null ? 0 : old.getSizeBytes()));
        while (memory.getSizeBytes() > capacityBytes) {
            removeSummary(summaries.firstEntry().getKey());
        }
    }

    synchronized void removeTablet(TabletId tabletId) {
        List.copyOf(hashesByTablet.get(tabletId)).forEach(hash -> removeSummary(new Key(tabletId, hash)));
    }

    /// Brings the summaries of the rows before a flushed generation up to its end. The first one has all rows, so
    /// it creates them. Runs on a worker.
    ///
    /// @param startPosition the tablet has no delta between this position and `generation`
    void addGeneration(TabletId tabletId, long startPosition, Generation generation, long endPosition) {
        generation.applyDeltas(endPosition);
        if (startPosition == 0) {
            for (long hash : generation.inspectSlices(slices -> List.copyOf(slices.getHashes()))) {
                List<Slice> added = getSlices(generation, endPosition, hash);
                Slice slice = added.getFirst();
                // The stored rows of a smaller slice are quick to read.
                if (added.size() == 1
                        && !slice.hasUpperLimbs()
                        && slice.getGroupCount() > SliceSummary.MIN_KEPT_COUNT / SliceSummary.KEPT_GROUPS_PER_RESULT) {
                    putSummary(
                            tabletId, SliceSummary.summarizeGroups(0, endPosition, slice, SliceSummary.MIN_KEPT_COUNT));
                }
            }
        }
        for (SliceSummary summary : listSummaries(tabletId)) {
            List<Slice> added = getSlices(generation, endPosition, summary.groups().hash);
            if (summary.flushedPosition() >= startPosition
                    && summary.flushedPosition() <= generation.start
                    && summary.canCombine(added)) {
                putSummary(tabletId, summary.addGeneration(endPosition, added.isEmpty() ? null : added.getFirst()));
            }
        }
    }

    /// Copies them, so that no query waits while they are summarized.
    private static List<Slice> getSlices(Generation generation, long endPosition, long hash) {
        return generation.readSlices(
                endPosition,
                _ -> false,
                slices -> slices.getSlices(hash).stream().map(Slice::new).toList());
    }

    private void removeSummary(Key key) {
        memory.forceAddBytes(-requireNonNull(summaries.remove(key)).getSizeBytes());
        hashesByTablet.remove(key.tabletId(), key.hash());
    }
}
