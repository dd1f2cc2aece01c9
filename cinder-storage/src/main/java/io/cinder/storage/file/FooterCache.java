package io.cinder.storage.file;

import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.memory.MemoryShare;
import io.cinder.storage.segment.Segment;
import java.util.LinkedHashMap;
import java.util.Map;
/// Bounds the memory of the open segments of a node. Thread-safe.
///
/// A selective query opens thousands of segments, so a hit only reads a field of its [StoredSegment]. Eviction uses
/// the second-chance algorithm, under which a scan of cold segments mostly evicts its own.

public final class FooterCache {
    /// The map entry and its value.
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    private final MemoryReservation reservation;
    private final LinkedHashMap<StoredSegment, Long> entrySizes = new LinkedHashMap<>();

    public FooterCache(MemoryBudget memory) {
        MemoryPool pool = memory.getPool(MemoryShare.FOOTER_CACHE);
        reservation = pool.openReservation("segment footers");
        pool.setReclaimer(this::reclaimBytes);
    }

    public long getSizeBytes() {
        return reservation.getSizeBytes();
    }

    /// Caches `opened` if it fits. Returns it, or the instance that a concurrent caller has cached.
    synchronized Segment addSegment(StoredSegment segment, Segment opened) {
        Segment cached = segment.cachedSegment;
        if (cached != null) {
            return cached;
        }
        long sizeBytes = ENTRY_OVERHEAD_BYTES + opened.getFooterMemoryBytes();
        if (tryReserveBytes(sizeBytes)) {
            entrySizes.put(segment, sizeBytes);
            segment.cachedSegment = opened;
        }
        return opened;
    }

    /// Like [#addSegment]. The pack stays for as long as the footer of `segment` does.
    synchronized StoredPack addPack(StoredSegment segment, StoredPack opened) {
        StoredPack cached = segment.cachedPack;
        if (cached != null) {
            return cached;
        }
        if (tryGrowEntry(segment, StoredPack.OVERHEAD_BYTES)) {
            segment.cachedPack = opened;
        }
        return opened;
    }

    /// Adds to the memory of `pack`, and returns false if that does not fit or the pack is not cached.
    synchronized boolean tryGrowPack(StoredSegment segment, StoredPack pack, long sizeBytes) {
        return pack.equals(segment.cachedPack) && tryGrowEntry(segment, sizeBytes);
    }

    synchronized void removeSegment(StoredSegment segment) {
        Long sizeBytes = entrySizes.remove(segment);
        if (sizeBytes != null) {
            segment.cachedSegment = null;
            reservation.addBytes(-sizeBytes);
            StoredPack pack = segment.cachedPack;
            if (pack != null) {
                segment.cachedPack = null;
                pack.getCachedPages().forEach(page -> removeSegment(page.segment()));
            }
        }
    }

    private boolean tryGrowEntry(StoredSegment segment, long sizeBytes) {
        if (!tryReserveBytes(sizeBytes)) {
            return false;
        }
        // The reservation may have evicted this very entry.
        boolean isCached = entrySizes.computeIfPresent(segment, (_, entryBytes) -> entryBytes + sizeBytes) != null;
        if (!isCached) {
            reservation.addBytes(-sizeBytes);
        }
        return isCached;
    }

    private boolean tryReserveBytes(long sizeBytes) {
        while (!reservation.tryAddBytes(sizeBytes)) {
            if (entrySizes.isEmpty()) {
                return false;
            }
            evictSegment();
        }
        return true;
    }

    private synchronized void reclaimBytes(long sizeBytes) {
        long targetBytes = Math.max(0, getSizeBytes() - sizeBytes);
        while (getSizeBytes() > targetBytes) {
            evictSegment();
        }
    }

    private void evictSegment() {
        // The count ends the loop even if readers keep setting the flags.
        for (int remainingCount = entrySizes.size(); ; remainingCount--) {
            Map.Entry<StoredSegment, Long> oldest = entrySizes.firstEntry();
            StoredSegment segment = oldest.getKey();
            if (!segment.recentlyUsed || remainingCount == 0) {
                removeSegment(segment);
                return;
            }
            segment.recentlyUsed = false;
            entrySizes.putLast(segment, oldest.getValue());
        }
    }
}
