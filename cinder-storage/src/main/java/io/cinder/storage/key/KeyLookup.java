package io.cinder.storage.key;

import io.cinder.storage.segment.EncodedKey;
import io.cinder.storage.segment.KeyFilter;
import io.cinder.storage.segment.SortedKeys;
import org.jspecify.annotations.Nullable;

/// Looks up ascending keys in one segment. Most absent keys cost two comparisons and a filter test. One thread at a
/// time.
final class KeyLookup {
    private final KeyCursor cursor;
    private final KeySegment segment;
    private final SortedKeys lastKeys;

    /// The segment has no key from the previous one up to this.
    private final EncodedKey nextKey = new EncodedKey();

    private final EncodedKey lastRowGroupKey = new EncodedKey();
    private int rowGroupIndex = -1;
    private @Nullable KeyFilter filter;

    KeyLookup(KeyCursor cursor) {
        this.cursor = cursor;
        segment = cursor.getSegment();
        lastKeys = segment.getIndex().getLastKeys();
    }

    KeyCursor getCursor() {
        return cursor;
    }

    /// Moves the cursor to the first row of `key`, or returns false if there is none. It may block.
    boolean findKey(EncodedKey key) {
        if (rowGroupIndex == lastKeys.getCount() || key.compareTo(nextKey) < 0) {
            return false;
        }
        if (rowGroupIndex < 0 || key.compareTo(lastRowGroupKey) > 0) {
            rowGroupIndex = lastKeys.findLowerBound(key);
            if (rowGroupIndex == lastKeys.getCount()) {
                return false;
            }
            lastKeys.copyKey(rowGroupIndex, lastRowGroupKey);
            filter = segment.findCachedFilter(rowGroupIndex);
        }
        return (filter == null || filter.mayContain(key)) && seekKey(key);
    }

    private boolean seekKey(EncodedKey key) {
        cursor.seekInRowGroup(rowGroupIndex, key);
        if (cursor.isAtKey(key)) {
            return true;
        }
        cursor.copyKey(nextKey);
        // A row group needs no filter if it has every key that is looked up, or if those lie before it.
        if (filter == null && cursor.getRow() > 0) {
            segment.cacheFilter(rowGroupIndex);
            filter = segment.findCachedFilter(rowGroupIndex);
        }
        return false;
    }
}
