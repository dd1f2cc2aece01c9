package io.cinder.query.scan;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.TabletId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The chunks of recently scanned tablets. A hit saves the read, the checksum and the decoding of a dictionary.
/// Thread-safe.
///
/// Each scan of a tablet drops the segments that compaction has replaced. Otherwise, the least recently scanned tablets
/// lose entries. *Selective* entries, which serve narrow key ranges, go last, so that a full scan cannot evict them.
///
/// Other entries replace each other at most once between two calls of [#evictIdleTablets]. Repeated scans of more data
/// than fits would otherwise get no hits, and would pass all their chunks through the old generation.
final class ChunkCache {
    /// A [CachedSegment] without entries, or the nodes of one tablet in the collections below.
    private static final long INDEX_ENTRY_BYTES = 320;

    private final MemoryPool pool;
    private final MemoryReservation memory;
    private final long maxSizeBytes;

    /// The least recently scanned tablet is first.
    private final LinkedHashMap<TabletId, List<CachedSegment>> tablets = new LinkedHashMap<>();

    private final Set<TabletId> idleTabletIds = new HashSet<>();

    /// The tablets that may have entries of each kind, in the same order.
    private final SequencedSet<TabletId> selectiveTabletIds = new LinkedHashSet<>();

    private final SequencedSet<TabletId> bulkTabletIds = new LinkedHashSet<>();
    private long sizeBytes;
    private long indexBytes;
    private long replacedBulkBytes;

    ChunkCache(MemoryPool pool, long maxSizeBytes) {
        this.pool = pool;
        this.memory = pool.openReservation("cached chunks");
        this.maxSizeBytes = maxSizeBytes;
        pool.setReclaimer(this::reclaimBytes);
    }

    /// Returns the cache of groups, which shares this one's memory and its eviction of idle entries.

    synchronized long getSizeBytes() {
        return sizeBytes;
    }

    /// Returns an entry for each of `selections`, which are all current segments of the tablet.
    synchronized List<CachedSegment> openTablet(TabletId tabletId, List<SegmentSelection> selections) {
        List<CachedSegment> previous = removeTablet(tabletId);
        // Loads append segments, so most scans need no lookup for any of the previous ones.
        int commonCount = 0;
        while (commonCount < Math.min(previous.size(), selections.size())
                && previous.get(commonCount)
                        .getSegment()
                        .equals(selections.get(commonCount).segment())) {
            commonCount++;
        }
        var unmatched = new IdentityHashMap<Segment, CachedSegment>(previous.size() - commonCount);
        previous.subList(commonCount, previous.size()).forEach(entry -> unmatched.put(entry.getSegment(), entry));
        List<CachedSegment> current = new ArrayList<>(previous.subList(0, commonCount));
        for (SegmentSelection selection : selections.subList(commonCount, selections.size())) {
            CachedSegment retained = unmatched.remove(selection.segment());
            current.add(retained == null ? new CachedSegment(this, tabletId, selection.segment()) : retained);
        }
        releaseSegments(unmatched.values());
        tablets.put(tabletId, current);
        idleTabletIds.remove(tabletId);
        moveToEnd(selectiveTabletIds, tabletId);
        moveToEnd(bulkTabletIds, tabletId);
        indexBytes += getIndexBytes(current);
        while (indexBytes > pool.getGuaranteedBytes()) {
            evictTablet(tablets.firstEntry().getKey());
        }
        updateReservation();
        return current;
    }

    /// Evicts the tablets that were not scanned since the previous call.
    synchronized void evictIdleTablets() {

        List.copyOf(idleTabletIds).forEach(this::evictTablet);
        idleTabletIds.addAll(tablets.keySet());
        replacedBulkBytes = 0;
        updateReservation();
    }

    /// Makes room for an entry. A tablet does not evict its own entries of the same kind, so one that exceeds the cache
    /// keeps its first ones.
    synchronized boolean tryAddBytes(TabletId tabletId, long entryBytes, boolean isSelective) {
        long targetBytes = Math.min(maxSizeBytes, sizeBytes + pool.getAvailableBytes()) - entryBytes;
        if (isSelective) {
            evictEntries(/* isSelective= */ false, null, targetBytes);
            evictEntries(/* isSelective= */ true, tabletId, targetBytes);
        } else if (replacedBulkBytes < maxSizeBytes) {
            long initialSizeBytes = sizeBytes;
            evictEntries(/* isSelective= */ false, tabletId, targetBytes);
            replacedBulkBytes += initialSizeBytes - sizeBytes;
        }
        boolean fits = sizeBytes <= targetBytes;
        if (fits) {
            getTabletIds(isSelective).add(tabletId);
            sizeBytes += entryBytes;
        }
        updateReservation();
        return fits;
    }

    private synchronized void reclaimBytes(long reclaimedBytes) {
        long targetBytes = sizeBytes - reclaimedBytes;
        evictEntries(/* isSelective= */ false, null, targetBytes);
        evictEntries(/* isSelective= */ true, null, targetBytes);
        updateReservation();
    }

    private void updateReservation() {
        memory.forceAddBytes(sizeBytes + indexBytes - memory.getSizeBytes());
    }

    private void evictTablet(TabletId tabletId) {
        releaseSegments(removeTablet(tabletId));
        idleTabletIds.remove(tabletId);
        selectiveTabletIds.remove(tabletId);
        bulkTabletIds.remove(tabletId);
    }

    private void evictEntries(boolean isSelective, @Nullable TabletId keptTabletId, long targetBytes) {
        SequencedSet<TabletId> tabletIds = getTabletIds(isSelective);
        while (sizeBytes > targetBytes
                && !tabletIds.isEmpty()
                && !tabletIds.getFirst().equals(keptTabletId)) {
            for (CachedSegment segment : requireNonNull(tablets.get(tabletIds.getFirst()))) {
                sizeBytes -= segment.evictEntries(isSelective);
                if (sizeBytes <= targetBytes) {
                    return;
                }
            }
            tabletIds.removeFirst();
        }
    }

    private SequencedSet<TabletId> getTabletIds(boolean isSelective) {
        return isSelective ? selectiveTabletIds : bulkTabletIds;
    }

    private static void moveToEnd(SequencedSet<TabletId> tabletIds, TabletId tabletId) {
        if (tabletIds.contains(tabletId)) {
            tabletIds.addLast(tabletId);
        }
    }

    private List<CachedSegment> removeTablet(TabletId tabletId) {
        List<CachedSegment> segments = tablets.remove(tabletId);
        if (segments == null) {
            return List.of();
        }
        indexBytes -= getIndexBytes(segments);
        return segments;
    }

    private static long getIndexBytes(List<CachedSegment> segments) {
        long totalBytes = INDEX_ENTRY_BYTES;
        for (CachedSegment segment : segments) {
            totalBytes += INDEX_ENTRY_BYTES + segment.getMetadataBytes();
        }
        return totalBytes;
    }

    private void releaseSegments(Collection<CachedSegment> segments) {
        for (CachedSegment segment : segments) {
            sizeBytes -= segment.releaseEntries();
        }
    }
}
