package io.cinder.storage.file;

import com.google.common.collect.Lists;
import io.cinder.core.id.TransactionId;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.PackDirectory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// The directory of a pack, with the parts of it that reads have decoded. Thread-safe; the [FooterCache] holds it.
///
/// A lookup visits every pack of its partition and finds members in few, so the others cost only one column's bounds.
public final class StoredPack {
    /// A [Page] with its location and its transaction ID.
    private static final int PAGE_MEMORY_BYTES = 128;

    /// This object, or the map entry and the array header of one column's bounds.
    static final int OVERHEAD_BYTES = 192;

    private final StoredSegment stored;
    private final PackDirectory directory;
    private final Map<Integer, long[]> boundsByColumnId = new ConcurrentHashMap<>(2);
    private volatile List<Page> cachedPages = List.of();

    public record Page(StoredSegment segment, long version, TransactionId transactionId) {}

    StoredPack(StoredSegment stored, PackDirectory directory) {
        this.stored = stored;
        this.directory = directory;
    }

    /// Returns the pages whose bounds overlap all of `ranges`, among them some that are no members. It may block.
    public List<Page> selectPages(List<KeyRange> ranges) {
        BitSet indexes = directory.selectPages(ranges, this::readBounds);
        if (indexes.isEmpty()) {
            return List.of();
        }
        List<Page> pages = getPages();
        List<Page> selected = new ArrayList<>(indexes.cardinality());
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            selected.add(pages.get(index));
        }
        return selected;
    }

    public List<Page> getPages() {
        List<Page> cached = cachedPages;
        if (!cached.isEmpty()) {
            return cached;
        }
        List<Page> pages = List.copyOf(Lists.transform(
                directory.decodePages(),
                page -> new Page(stored.slice(page.offset(), page.sizeBytes()), page.version(), page.transactionId())));
        FooterCache cache = stored.getFile().getFooterCache();
        synchronized (cache) {
            if (cachedPages.isEmpty() && cache.tryGrowPack(stored, this, (long) PAGE_MEMORY_BYTES * pages.size())) {
                cachedPages = pages;
            }
            return cachedPages.isEmpty() ? pages : cachedPages;
        }
    }

    List<Page> getCachedPages() {
        return cachedPages;
    }

    private long[] readBounds(int columnId) {
        long[] bounds = boundsByColumnId.get(columnId);
        if (bounds == null) {
            bounds = directory.readPageBounds(columnId);
            long sizeBytes = OVERHEAD_BYTES + (long) Long.BYTES * bounds.length;
            if (stored.getFile().getFooterCache().tryGrowPack(stored, this, sizeBytes)) {
                boundsByColumnId.put(columnId, bounds);
            }
        }
        return bounds;
    }
}
