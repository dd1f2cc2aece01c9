package io.cinder.storage.segment;

/// Grows reused arrays. A replacement has spare room, and does not keep the contents.
final class ScratchArrays {
    private ScratchArrays() {}

    static long[] ensureLength(long[] array, int length) {
        return array.length >= length ? array : new long[length + length / 4];
    }

    static int[] ensureLength(int[] array, int length) {
        return array.length >= length ? array : new int[length + length / 4];
    }

    static boolean[] ensureLength(boolean[] array, int length) {
        return array.length >= length ? array : new boolean[length + length / 4];
    }
}
