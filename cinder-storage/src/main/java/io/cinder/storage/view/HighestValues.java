package io.cinder.storage.view;

import java.util.Arrays;

/// Keeps the highest of the values that it gets, in a heap. Not thread-safe.
final class HighestValues {
    private final long[] heap;

    HighestValues(int count) {
        heap = new long[count];
        Arrays.fill(heap, Long.MIN_VALUE);
    }

    /// Returns the lowest of the `count` highest totals of one word of `slice`, like [#getLowest].
    static long findThreshold(Slice slice, int word, int count) {
        var highest = new HighestValues(count);
        for (int slot = 0; slot < slice.getSlots().length; slot += slice.stride) {
            if (slice.getTotal(slot, word) > highest.getLowest() && slice.isOccupied(slot)) {
                highest.addValue(slice.getTotal(slot, word));
            }
        }
        return highest.getLowest();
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
