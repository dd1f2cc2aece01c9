package io.cinder.storage.key;

import io.cinder.storage.segment.EncodedKey;
import java.util.Arrays;

/// The rows of one key, among which it marks the superseded ones. Reusable; not thread-safe.
final class KeyGroup {
    private static final int INITIAL_CAPACITY = 64;

    private Row[] rows = new Row[0];
    private int rowCount;
    private boolean hasUnmarkedRow;

    private static final class Row {
        final RowRank rank = new RowRank();
        SupersededRows vector;
        int rowGroupIndex;
        int index;

        Row(SupersededRows vector) {
            this.vector = vector;
        }
    }

    /// Adds the cursor's row and those after it that have the same key.
    ///
    /// @return whether the cursor has reached a row of another key
    boolean addRows(KeyCursor cursor, SupersededRows vector, EncodedKey key) {
        do {
            if (rowCount == rows.length) {
                makeRoom(vector);
            }
            Row row = rows[rowCount];
            if (cursor.readRank(row.rank)) {
                row.vector = vector;
                row.rowGroupIndex = cursor.getRowGroupIndex();
                row.index = cursor.getRow();
                rowCount++;
                hasUnmarkedRow |= !vector.containsRow(row.rowGroupIndex, row.index);
            }
            if (!cursor.moveToNextRow()) {
                return false;
            }
        } while (cursor.isAtKey(key));
        return true;
    }

    /// Returns whether a row that was added since the previous call had no mark.
    boolean takeHasUnmarkedRow() {
        boolean result = hasUnmarkedRow;
        hasUnmarkedRow = false;
        return result;
    }

    /// Marks each row with the first version that has a higher one, and empties the group.
    void markSupersededRows() {
        if (rowCount > 1) {
            sweepRows(/* isComplete= */ true);
        }
        rowCount = 0;
    }

    /// A hot key can have millions of rows in one load, so those that are visible at no version leave the group
    /// early.
    private void makeRoom(SupersededRows anyVector) {
        sweepRows(/* isComplete= */ false);
        if (rowCount >= rows.length / 2) {
            int previousLength = rows.length;
            rows = Arrays.copyOf(rows, Math.max(INITIAL_CAPACITY, 2 * previousLength));
            for (int index = previousLength; index < rows.length; index++) {
                rows[index] = new Row(anyVector);
            }
        }
    }

    /// @param isComplete otherwise further rows may supersede a row earlier, unless it is visible at no version
    private void sweepRows(boolean isComplete) {
        Arrays.sort(rows, 0, rowCount, (left, right) -> RowRank.compareRanks(right.rank, left.rank));
        long firstHigherVersion = Long.MAX_VALUE;
        int keptCount = 0;
        for (int index = 0; index < rowCount; index++) {
            Row row = rows[index];
            long version = row.rank.getVersion();
            if (firstHigherVersion <= version) {
                markRow(row, 0);
                continue;
            }
            if (isComplete && index > 0) {
                markRow(row, firstHigherVersion);
            }
            firstHigherVersion = version;
            rows[index] = rows[keptCount];
            rows[keptCount++] = row;
        }
        rowCount = keptCount;
    }

    private static void markRow(Row row, long version) {
        if (!row.vector.containsRow(row.rowGroupIndex, row.index)) {
            row.vector.addRow(row.rowGroupIndex, row.index, version);
        }
    }
}
