package io.cinder.storage.view;

import java.util.Arrays;

/// Keeps the highest of the values that it gets, in a heap. Not thread-safe.
final class HighestValues {
    /// Totals are below [DeltaLayout#MAX_WORD], so the sign of a difference compares two.
    private static final int SIGN_SHIFT = Long.SIZE - 1;

    private final long[] heap;

    HighestValues(int count) {
        heap = new long[count];
        Arrays.fill(heap, Long.MIN_VALUE);
    }

    /// Returns the lowest of the `count` highest totals of one word of `slice`, like [#getLowest].
    static long findThreshold(Slice slice, int word, int count) {
        if (slice.getGroupCount() < count) {
            return Long.MIN_VALUE;
        }
        long[] slots = slice.getSlots();
        long[] totals = new long[slice.getGroupCount() + 1];
        int totalCount = 0;
        for (int slot = 0; slot < slots.length; slot += slice.stride) {
            totals[totalCount] = slots[slot + Slice.KEY_WORD_COUNT + word];
            totalCount += (int) (-slots[slot + 1] >>> SIGN_SHIFT);
        }
        return selectValue(totals, totalCount, count);
    }

    /// Returns the lowest of the `count` highest of the first `length` values, which it overwrites.
    ///
    /// It is a quickselect without branches on the values. A heap mispredicts several for each value that it keeps.
    static long selectValue(long[] values, int length, int count) {
        while (true) {
            long pivot = values[length / 2];
            int higherCount = 0;
            int lowerCount = 0;
            for (int index = 0; index < length; index++) {
                higherCount += (int) ((pivot - values[index]) >>> SIGN_SHIFT);
                lowerCount += (int) ((values[index] - pivot) >>> SIGN_SHIFT);
            }
            if (count > higherCount && count <= length - lowerCount) {
                return pivot;
            }
            long sign = count <= higherCount ? 1 : -1;
            count -= sign > 0 ? 0 : length - lowerCount;
            int keptCount = 0;
            for (int index = 0; index < length; index++) {
                long value = values[index];
                values[keptCount] = value;
                keptCount += (int) ((sign * (pivot - value)) >>> SIGN_SHIFT);
            }
            length = keptCount;
        }
    }

    /// Returns `Long.MIN_VALUE` until it has got `count` values.
    long getLowest() {
        return heap[0];
    }

    void addValue(long value) {
        if (value <= heap[0]) {
            return;
        }
        int index = 0;
        for (int child = 1; child < heap.length; child = 2 * index + 1) {
            child += child + 1 < heap.length && heap[child + 1] < heap[child] ? 1 : 0;
            if (heap[child] >= value) {
                break;
            }
            heap[index] = heap[child];
            index = child;
        }
        heap[index] = value;
    }
}
