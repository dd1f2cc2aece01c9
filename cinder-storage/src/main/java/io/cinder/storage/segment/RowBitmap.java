package io.cinder.storage.segment;

import java.util.Arrays;

/// The rows of one row group whose bits in `hiddenWords` are clear. Immutable once its creator has filled the words.
public final class RowBitmap implements RowMask.RowGroupMask {
    private final long[] hiddenWords;

    public RowBitmap(long[] hiddenWords) {
        this.hiddenWords = hiddenWords;
    }

    public static long[] allocateWords(int rowCount) {
        return new long[Math.ceilDiv(rowCount, Long.SIZE)];
    }

    /// Evaluates `mask` for all rows of its row group. It may block.
    public static RowBitmap copyOf(RowMask.RowGroupMask mask, int rowCount) {
        if (mask instanceof RowBitmap bitmap) {
            return bitmap;
        }
        long[] selectedWords = allocateWords(rowCount);
        int[] rows = new int[rowCount];
        Arrays.setAll(rows, row -> row);
        int selectedCount = mask.selectRows(0, rows, rowCount);
        for (int index = 0; index < selectedCount; index++) {
            selectedWords[rows[index] / Long.SIZE] |= 1L << rows[index];
        }
        return new RowBitmap(selectedWords).invert();
    }

    public RowBitmap invert() {
        long[] inverted = new long[hiddenWords.length];
        Arrays.setAll(inverted, index -> ~hiddenWords[index]);
        return new RowBitmap(inverted);
    }

    public RowBitmap intersect(RowBitmap other) {
        long[] words = new long[hiddenWords.length];
        Arrays.setAll(words, index -> hiddenWords[index] | other.hiddenWords[index]);
        return new RowBitmap(words);
    }

    public boolean containsRow(int row) {
        return (hiddenWords[row / Long.SIZE] >>> row & 1) == 0;
    }

    public int countHiddenRows(int startRow, int endRow) {
        int count = 0;
        for (int first = startRow & -Long.SIZE; first < endRow; first += Long.SIZE) {
            count += Long.bitCount(hiddenWords[first / Long.SIZE] & maskRows(first, startRow, endRow));
        }
        return count;
    }

    /// Writes the hidden or the other offsets from `startOffset` to `endOffset` to `offsets`, and returns their count.
    ///
    /// @param firstRow the row of offset 0
    public int listRows(boolean isHidden, int firstRow, int startOffset, int endOffset, int[] offsets) {
        int startRow = firstRow + startOffset;
        int endRow = firstRow + endOffset;
        int count = 0;
        for (int first = startRow & -Long.SIZE; first < endRow; first += Long.SIZE) {
            long word = hiddenWords[first / Long.SIZE];
            for (long bits = (isHidden ? word : ~word) & maskRows(first, startRow, endRow);
                    bits != 0;
                    bits &= bits - 1) {
                offsets[count++] = first - firstRow + Long.numberOfTrailingZeros(bits);
            }
        }
        return count;
    }

    /// Marks those of the 64 rows from `first` on that are in the range.
    private static long maskRows(int first, int startRow, int endRow) {
        return -1L << Math.max(0, startRow - first) & -1L >>> Math.max(0, first + Long.SIZE - endRow);
    }

    @Override
    public int selectRows(int firstRow, int[] offsets, int count) {
        long[] words = hiddenWords;
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            int offset = offsets[index];
            int row = firstRow + offset;
            offsets[selectedCount] = offset;
            selectedCount += (int) (~words[row >>> 6] >>> row) & 1;
        }
        return selectedCount;
    }
}
