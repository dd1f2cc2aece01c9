package io.cinder.query.scan;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.TabletId;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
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
    private final long maxSizeBytes;

    /// The least recently scanned tablet is first.
    private final LinkedHashMap<TabletId, List<CachedSegment>> tablets = new LinkedHashMap<>();

    private final Set<TabletId> idleTabletIds = new HashSet<>();

    /// The tablets that may have entries of each kind, in the same order.
    private final SequencedSet<TabletId> selectiveTabletIds = new LinkedHashSet<>();

    private final SequencedSet<TabletId> bulkTabletIds = new LinkedHashSet<>();
    private long sizeBytes;
    private long replacedBulkBytes;

    ChunkCache(long maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
    }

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
        return current;
    }

    /// Evicts the tablets that were not scanned since the previous call.
    synchronized void evictIdleTablets() {
        idleTabletIds.forEach(tabletId -> releaseSegments(removeTablet(tabletId)));
        selectiveTabletIds.removeAll(idleTabletIds);
        bulkTabletIds.removeAll(idleTabletIds);
        idleTabletIds.clear();
        idleTabletIds.addAll(tablets.keySet());
        replacedBulkBytes = 0;
    }

    /// Makes room for an entry. A tablet does not evict its own entries of the same kind, so one that exceeds the cache
    /// keeps its first ones.
    synchronized boolean tryAddBytes(TabletId tabletId, long entryBytes, boolean isSelective) {
        long targetBytes = maxSizeBytes - entryBytes;
        if (isSelective) {
            evictEntries(/* isSelective= */ false, null, targetBytes);
            evictEntries(/* isSelective= */ true, tabletId, targetBytes);
        } else if (replacedBulkBytes < maxSizeBytes) {
            long initialSizeBytes = sizeBytes;
            evictEntries(/* isSelective= */ false, tabletId, targetBytes);
            replacedBulkBytes += initialSizeBytes - sizeBytes;
        }
        if (sizeBytes > targetBytes) {
            return false;
        }
        getTabletIds(isSelective).add(tabletId);
        sizeBytes += entryBytes;
        return true;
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
        return Objects.requireNonNullElse(tablets.remove(tabletId), List.of());
    }

    private void releaseSegments(Collection<CachedSegment> segments) {
        for (CachedSegment segment : segments) {
            sizeBytes -= segment.releaseEntries();
        }
    }
}
