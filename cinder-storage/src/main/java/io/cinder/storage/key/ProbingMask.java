package io.cinder.storage.key;

import io.cinder.storage.segment.EncodedKey;
import io.cinder.storage.segment.RowMask;
import io.cinder.storage.segment.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/// Merge on read: hides the rows of one row group that a row of other segments outranks. One thread at a time.
///
/// It joins the candidate rows with each segment in turn, and each side skips to the other's next key. So the cost
/// follows the smaller side: a lookup reads a page of each segment, and a few new loads cost a scan little.
final class ProbingMask implements RowMask.RowGroupMask {
    private final KeyCursor own;
    private final int rowGroupIndex;
    private final List<Rival> rivals;

    private final EncodedKey key = new EncodedKey();
    private final RowRank rank = new RowRank();
    private final RowRank highestRank = new RowRank();

    /// A segment whose rows may supersede, which may be that of the row group.
    ///
    /// @param cursor with the versions of the snapshot
    /// @param hotKey shared by all masks of the snapshot
    record Rival(KeyCursor cursor, AtomicReference<@Nullable HotKey> hotKey) {}

    /// The last key that had many rows in a segment. Each batch of that key would otherwise read all of them again.
    record HotKey(EncodedKey key, boolean isFound, RowRank highestRank) {}

    ProbingMask(KeyCursor own, int rowGroupIndex, List<Rival> rivals) {
        this.own = own;
        this.rowGroupIndex = rowGroupIndex;
        this.rivals = rivals;
    }

    @Override
    public int selectRows(int firstRow, int[] offsets, int count) {
        int remainingCount = count;
        for (Rival rival : rivals) {
            remainingCount = removeOutrankedRows(rival, firstRow, offsets, remainingCount);
        }
        return remainingCount;
    }

    private int removeOutrankedRows(Rival rival, int firstRow, int[] offsets, int count) {
        KeyCursor other = rival.cursor();
        int keptCount = 0;
        int index = 0;
        while (index < count) {
            own.moveToRow(rowGroupIndex, firstRow + offsets[index]);
            own.copyKey(key);
            boolean hasLaterKey = other.seekKey(key);
            if (hasLaterKey && other.isAtKey(key)) {
                boolean hasRival = findHighestRank(rival);
                do {
                    own.readRank(rank);
                    if (!hasRival || RowRank.compareRanks(highestRank, rank) <= 0) {
                        offsets[keptCount++] = offsets[index];
                    }
                } while (++index < count && hasKey(firstRow + offsets[index]));
                continue;
            }
            int endRow = hasLaterKey ? findFirstRowFrom(other, firstRow + offsets[count - 1]) : Integer.MAX_VALUE;
            int endIndex = Arrays.binarySearch(offsets, index, count, endRow - firstRow);
            endIndex = endIndex >= 0 ? endIndex : -endIndex - 1;
            System.arraycopy(offsets, index, offsets, keptCount, endIndex - index);
            keptCount += endIndex - index;
            index = endIndex;
        }
        return keptCount;
    }

    /// Returns whether `rival` has a row of [#key] in the snapshot.
    private boolean findHighestRank(Rival rival) {
        HotKey known = rival.hotKey().get();
        if (known != null && known.key().compareTo(key) == 0) {
            highestRank.copyFrom(known.highestRank());
            return known.isFound();
        }
        KeyCursor other = rival.cursor();
        boolean isFound = false;
        long rowCount = 0;
        do {
            rowCount++;
            if (other.readRank(rank) && (!isFound || RowRank.compareRanks(rank, highestRank) > 0)) {
                highestRank.copyFrom(rank);
                isFound = true;
            }
        } while (other.moveToNextRow() && other.isAtKey(key));
        if (rowCount > Segment.BLOCK_ROW_COUNT) {
            var hotKey = new HotKey(new EncodedKey(), isFound, new RowRank());
            hotKey.key().copyFrom(key);
            hotKey.highestRank().copyFrom(highestRank);
            rival.hotKey().set(hotKey);
        }
        return isFound;
    }

    private boolean hasKey(int row) {
        own.moveToRow(rowGroupIndex, row);
        return own.isAtKey(key);
    }

    /// Returns the first row whose key is not below that of `other`, or any row after `lastRow` if that is later.
    private int findFirstRowFrom(KeyCursor other, int lastRow) {
        other.copyKey(key);
        return own.seekKeyThrough(key, lastRow) ? own.getRow() : lastRow + 1;
    }
}
