package io.cinder.storage.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.view.SendViewRepairRows;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/// The most recently used [SliceSummary] objects of a node. Thread-safe.
final class SummaryCache {
    private record Key(TabletId tabletId, long hash) {}

    private record RepairKey(TabletId tabletId, TransactionId transactionId) {}

    /// The rows of repairs take at most this part of the capacity.
    private static final int REPAIRS_SHARE_DIVISOR = 4;

    private static final int REPAIR_OVERHEAD_BYTES = 200;

    private final long capacityBytes;
    private final MemoryReservation memory;
    private final LinkedHashMap<Key, SliceSummary> summaries = new LinkedHashMap<>();
    private final SetMultimap<TabletId, Long> hashesByTablet = LinkedHashMultimap.create();
    private final LinkedHashMap<RepairKey, ByteBuffer> repairRows = new LinkedHashMap<>();
    private final LongAdder hitCount = new LongAdder();
    private final LongAdder missCount = new LongAdder();
    private long repairBytes;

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

    /// Keeps the rows until later ones replace them, if the tablet has a summary.
    synchronized void addRepairRows(SendViewRepairRows message) {
        var key = new RepairKey(message.tabletId(), message.transactionId());
        if (hashesByTablet.containsKey(message.tabletId()) && !repairRows.containsKey(key)) {
            ByteBuffer rows = SliceMap.padDelta(message.rows());
            repairRows.put(key, rows);
            chargeRepairRows(rows, 1);
            while (repairBytes > capacityBytes / REPAIRS_SHARE_DIVISOR) {
                chargeRepairRows(repairRows.pollFirstEntry().getValue(), -1);
            }
        }
    }

    /// Returns the summary of a slice, if it has the repairs of `snapshot` or the replica has the rows of those
    /// that it lacks. Runs on a worker.
    @Nullable
    SliceSummary findRepairedSummary(TabletId tabletId, long hash, ViewSnapshot snapshot) {
        SliceSummary summary = findSummary(tabletId, hash);
        List<TransactionId> ids = snapshot.recentRepairIds();
        long missingCount = summary == null ? -1 : snapshot.repairCount() - summary.repairCount();
        if (summary == null || missingCount <= 0 || missingCount > ids.size()) {
            return missingCount == 0 ? summary : null;
        }
        var slices = new SliceMap(summary.groups().layout, Long.MAX_VALUE);
        try {
            for (TransactionId id : ids.subList(ids.size() - (int) missingCount, ids.size())) {
                ByteBuffer rows = findRepairRows(new RepairKey(tabletId, id));
                if (rows == null) {
                    return null;
                }
                DeltaBlock.listBlocks(rows).forEach(block -> slices.addBlock(block, other -> other == hash, 1));
            }
            List<Slice> added = slices.getSlices(hash);
            if (!summary.canCombine(added)) {
                return null;
            }
            SliceSummary repaired = summary.addRows(
                    snapshot.repairCount(), summary.flushedPosition(), added.isEmpty() ? null : added.getFirst());
            putSummary(tabletId, repaired);
            return repaired;
        } catch (CinderException _) {
            // A total has overflowed.
            return null;
        }
    }

    private synchronized @Nullable ByteBuffer findRepairRows(RepairKey key) {
        return repairRows.get(key);
    }

    private void chargeRepairRows(ByteBuffer rows, int sign) {
        long sizeBytes = sign * ((long) REPAIR_OVERHEAD_BYTES + rows.capacity());
        repairBytes += sizeBytes;
        memory.forceAddBytes(sizeBytes);
    }

    private synchronized @Nullable SliceSummary findSummary(TabletId tabletId, long hash) {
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
                putSummary(
                        tabletId,
                        summary.addRows(summary.repairCount(), endPosition, added.isEmpty() ? null : added.getFirst()));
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
