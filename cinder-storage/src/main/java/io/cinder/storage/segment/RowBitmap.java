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

    public boolean containsRow(int row) {
        return (hiddenWords[row / Long.SIZE] >>> row & 1) == 0;
    }

    public boolean containsAllRows(int rowCount) {
        int index = 0;
        while (index < hiddenWords.length && hiddenWords[index] == 0) {
            index++;
        }
        return index == hiddenWords.length
                || index * Long.SIZE + Long.numberOfTrailingZeros(hiddenWords[index]) >= rowCount;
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
