package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.LongVector;
import io.cinder.storage.segment.EncodedKey;
import io.cinder.storage.segment.KeyIndex;
import io.cinder.storage.segment.KeyPage;
import io.cinder.storage.segment.SortedKeys;
import io.cinder.storage.segment.VersionSet;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// A position in the key index of one segment. Its moves may block. One thread at a time.
final class KeyCursor {
    /// Reads double up to this size while they follow each other closely.
    private static final int MAX_READ_BYTES = 32 << 10;

    /// Copying this much costs less than a further read.
    private static final int MAX_SKIPPED_BYTES = 4 << 10;

    private final KeySegment segment;
    private final KeyIndex index;
    private final VersionSet versions;
    private final boolean selectsAllRows;
    private final @Nullable RowCompleter completer;

    private int rowGroupIndex = -1;
    private KeyIndex.@Nullable Directory directory;
    private int pageIndex;
    private @Nullable KeyPage page;
    private int entryIndex;

    /// Those of a row group whose rows inherit them.
    private @Nullable LongVector sequences;

    private int sequenceRowGroupIndex = -1;

    /// Consecutive pages of the current row group.
    private ByteBuffer window = ByteBuffer.allocate(0);

    private int windowStart;
    private int windowEnd;

    /// Creates a cursor that reads the stored ranks.
    KeyCursor(KeySegment segment, VersionSet versions) {
        this(segment, versions, null);
    }

    /// @param versions those that [#readRank] accepts
    /// @param completer supplies the inherited sequence values of an incomplete segment
    KeyCursor(KeySegment segment, VersionSet versions, @Nullable RowCompleter completer) {
        this.completer = completer;
        this.segment = segment;
        this.versions = versions;
        index = segment.getIndex();
        selectsAllRows = versions.containsRange(
                segment.getSegment().getMinVersion(), segment.getSegment().getMaxVersion());
    }

    KeySegment getSegment() {
        return segment;
    }

    int getRowGroupIndex() {
        return rowGroupIndex;
    }

    /// Returns the index of the current row in its row group.
    int getRow() {
        return pageIndex * KeyPage.ROW_COUNT + entryIndex;
    }

    void moveToRow(int targetRowGroupIndex, int row) {
        enterRowGroup(targetRowGroupIndex);
        enterPage(row / KeyPage.ROW_COUNT);
        entryIndex = row % KeyPage.ROW_COUNT;
    }

    /// Returns false, and stays, at the last row.
    boolean moveToNextRow() {
        if (entryIndex + 1 < getKeys().getCount()) {
            entryIndex++;
        } else if (pageIndex + 1 < requireNonNull(directory).getLastKeys().getCount()) {
            moveToRow(rowGroupIndex, getRow() + 1);
        } else if (rowGroupIndex + 1 < index.getLastKeys().getCount()) {
            moveToRow(rowGroupIndex + 1, 0);
        } else {
            return false;
        }
        return true;
    }

    /// Moves to the first row whose key is not below `key`, and returns false if there is none.
    boolean seekKey(EncodedKey key) {
        int targetIndex = index.getLastKeys().findLowerBound(key);
        if (targetIndex == index.getLastKeys().getCount()) {
            return false;
        }
        seekInRowGroup(targetIndex, key);
        return true;
    }

    /// Like [#seekKey], within the current row group. It returns false and stays if the row's page is after that of
    /// `lastRow`.
    boolean seekKeyThrough(EncodedKey key, int lastRow) {
        int targetIndex = requireNonNull(directory).getLastKeys().findLowerBound(key);
        if (targetIndex > lastRow / KeyPage.ROW_COUNT) {
            return false;
        }
        enterPage(targetIndex);
        entryIndex = getKeys().findLowerBound(key);
        return true;
    }

    boolean isAtKey(EncodedKey key) {
        return getKeys().isKeyAt(entryIndex, key);
    }

    void copyKey(EncodedKey target) {
        getKeys().copyKey(entryIndex, target);
    }

    /// Returns false if the current row is not of the cursor's versions.
    boolean readRank(RowRank target) {
        KeyPage current = requireNonNull(page);
        long version = current.getVersion(entryIndex);
        if (completer != null && sequenceRowGroupIndex != rowGroupIndex) {
            sequences = completer.readSequences(segment, rowGroupIndex);
            sequenceRowGroupIndex = rowGroupIndex;
        }
        target.setValues(
                sequences == null ? current.hasSequence(entryIndex) : !sequences.isNull(getRow()),
                sequences == null ? current.getSequence(entryIndex) : sequences.getValues()[getRow()],
                version,
                current.getPosition(entryIndex));
        return selectsAllRows || versions.contains(version);
    }

    private SortedKeys getKeys() {
        return requireNonNull(page).getKeys();
    }

    /// Like [#seekKey], in the row group that has the row.
    void seekInRowGroup(int targetRowGroupIndex, EncodedKey key) {
        enterRowGroup(targetRowGroupIndex);
        enterPage(requireNonNull(directory).getLastKeys().findLowerBound(key));
        entryIndex = getKeys().findLowerBound(key);
    }

    private void enterRowGroup(int targetIndex) {
        if (targetIndex != rowGroupIndex) {
            directory = segment.readDirectory(targetIndex);
            rowGroupIndex = targetIndex;
            page = null;
            windowStart = 0;
            windowEnd = 0;
        }
    }

    private void enterPage(int targetIndex) {
        if (page == null || targetIndex != pageIndex) {
            page = segment.runRead(() -> readPage(targetIndex));
            pageIndex = targetIndex;
        }
    }

    private KeyPage readPage(int targetIndex) {
        KeyIndex.Directory pages = requireNonNull(directory);
        int start = pages.getPageOffset(targetIndex);
        int end = pages.getPageOffset(targetIndex + 1);
        if (start < windowStart || end > windowEnd) {
            boolean isSequential = start >= windowStart && start <= windowEnd + MAX_SKIPPED_BYTES;
            int readAheadBytes = isSequential ? Math.min(MAX_READ_BYTES, 2 * (windowEnd - windowStart)) : 0;
            int readEnd = Math.clamp(
                    (long) start + readAheadBytes,
                    end,
                    pages.getPageOffset(pages.getLastKeys().getCount()));
            window = index.readPages(rowGroupIndex, start, readEnd - start);
            windowStart = start;
            windowEnd = readEnd;
        }
        return index.parsePage(window, start - windowStart, end - start);
    }
}
