package io.cinder.storage.segment;

import io.cinder.core.batch.Words;

/// A Bloom filter of the keys of one row group. Immutable and thread-safe.
///
/// It is a sequence of 64-bit words, with 12 bits for each row. A key sets five bits of one word, so a test misses
/// the CPU cache once. About 1% of absent keys pass it.
public final class KeyFilter {
    private static final int BITS_PER_ROW = 12;

    private final byte[] bytes;
    private final int position;
    private final int wordCount;

    KeyFilter(ByteReader input, int rowCount) {
        bytes = input.getBytes();
        position = input.getPosition();
        wordCount = computeWordCount(rowCount);
    }

    public static int computeSizeBytes(int rowCount) {
        return Long.BYTES * computeWordCount(rowCount);
    }

    static int computeWordCount(int rowCount) {
        return Math.ceilDiv(rowCount * BITS_PER_ROW, Long.SIZE);
    }

    static void addKey(long[] words, int wordCount, EncodedKey key) {
        words[selectWord(key.getHash(), wordCount)] |= selectBits(key.getHash());
    }

    public boolean mayContain(EncodedKey key) {
        long bits = selectBits(key.getHash());
        return (Words.readWord(bytes, position + Long.BYTES * selectWord(key.getHash(), wordCount)) & bits) == bits;
    }

    private static int selectWord(long hash, int wordCount) {
        return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
    }

    private static long selectBits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }
}
