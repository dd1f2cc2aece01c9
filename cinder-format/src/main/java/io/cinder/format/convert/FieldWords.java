package io.cinder.format.convert;

import io.cinder.core.batch.Words;

/// Copies the lengths and words of a block's fields into arrays, from which vector kernels load one field per lane.
///
/// A field with a negative end gets a negative length and arbitrary words.
final class FieldWords {
    /// The arrays of one step stay in the L1 cache.
    static final int STEP_ROW_COUNT = 512;

    private FieldWords() {}

    static long[] allocateArray() {
        return new long[STEP_ROW_COUNT];
    }

    /// Copies the two words at each field's start.
    static void gatherLeadingWords(
            FieldBlock block, int firstRow, int count, long[] lengths, long[] heads, long[] tails) {
        byte[] buffer = block.buffer();
        int[] bounds = block.bounds();
        int rowStride = block.rowStride();
        for (int row = 0, index = block.firstIndex() + firstRow * rowStride; row < count; row++, index += rowStride) {
            int start = bounds[index] + 1;
            int length = bounds[index + 1] - start;
            lengths[row] = length;
            heads[row] = Words.readWord(buffer, clampOffset(start));
            tails[row] = Words.readWord(buffer, clampOffset(start) + Long.BYTES);
        }
    }

    /// Copies the word that starts `distance` bytes before each field's end.
    static void gatherTrailingWords(
            FieldBlock block, int firstRow, int count, int distance, long[] lengths, long[] words) {
        byte[] buffer = block.buffer();
        int[] bounds = block.bounds();
        int rowStride = block.rowStride();
        for (int row = 0, index = block.firstIndex() + firstRow * rowStride; row < count; row++, index += rowStride) {
            int start = bounds[index] + 1;
            int end = bounds[index + 1];
            int length = end - start;
            lengths[row] = length;
            words[row] = Words.readWord(buffer, clampOffset(end - distance));
        }
    }

    /// Compiles to fewer instructions than `Math.max(offset, 0)`.
    private static int clampOffset(int offset) {
        return offset & ~(offset >> 31);
    }
}
