package io.cinder.query.scan;

import io.cinder.core.id.TabletId;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/// The chunks of recently scanned tablets. A hit saves the read, the checksum and the decoding of a dictionary.
/// Thread-safe.
///
/// Each scan of a tablet drops the segments that compaction has replaced. Otherwise, whole tablets are evicted.
final class ChunkCache {
    private final long maxSizeBytes;

    /// The least recently scanned tablet is first.
    private final LinkedHashMap<TabletId, List<CachedSegment>> tablets = new LinkedHashMap<>();

    private final Set<TabletId> idleTabletIds = new HashSet<>();
    private long sizeBytes;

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
            current.add(retained == null ? new CachedSegment(this, selection.segment()) : retained);
        }
        releaseSegments(unmatched.values());
        tablets.put(tabletId, current);
        idleTabletIds.remove(tabletId);
        return current;
    }

    /// Evicts the tablets that were not scanned since the previous call.
    synchronized void evictIdleTablets() {
        idleTabletIds.forEach(tabletId -> releaseSegments(removeTablet(tabletId)));
        idleTabletIds.clear();
        idleTabletIds.addAll(tablets.keySet());
    }

    /// Makes room for an entry of `segment`. A tablet does not evict itself, so one that exceeds the cache keeps its
    /// first chunks.
    synchronized boolean tryAddBytes(CachedSegment segment, long entryBytes) {
        while (sizeBytes + entryBytes > maxSizeBytes) {
            if (tablets.firstEntry().getValue().contains(segment)) {
                return false;
            }
            releaseSegments(tablets.pollFirstEntry().getValue());
        }
        sizeBytes += entryBytes;
        return true;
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
