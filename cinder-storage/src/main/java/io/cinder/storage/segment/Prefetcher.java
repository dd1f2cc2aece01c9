package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;

/// Loads a vector into the CPU cache in order, which is several times faster than the random reads of a gather. Java
/// has no prefetch instruction, so it reads one element of each cache line. Not thread-safe.
final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;

    /// A larger dictionary would evict the rows from the L2 cache.
    private static final int MAX_DICTIONARY_BYTES = 512 << 10;

    @SuppressWarnings("UnusedVariable") // Without a use of their result, the JIT would remove the reads.
    private long sum;

    void prefetchColumn(SortedBatch sorted, int columnIndex) {
        int rowCount = sorted.batch().getRowCount();
        ColumnVector vector = sorted.batch().getVector(columnIndex);
        if (vector.mayHaveNulls()) {
            prefetchFlags(vector.getNulls(), rowCount);
        }
        switch (vector) {
            case LongVector longs -> prefetchWords(longs.getValues(), rowCount);
            case Int128Vector decimals -> {
                prefetchWords(decimals.getHighWords(), rowCount);
                prefetchWords(decimals.getLowWords(), rowCount);
            }
            case StringVector strings -> {
                prefetchIntegers(sorted.stringRanks().get(columnIndex).rankRows(strings, rowCount), rowCount);
                StringDictionary dictionary = strings.getDictionary();
                if (dictionary.getSizeBytes() <= MAX_DICTIONARY_BYTES) {
                    prefetchIntegers(dictionary.getOffsets(), dictionary.getEntryCount());
                    prefetchBytes(dictionary.getBytes(), dictionary.getSizeBytes());
                }
            }
        }
    }

    /// Reads the start, middle and end of scattered ranges. The cache misses of this short loop overlap.
    void prefetchRanges(byte[] paddedBytes, int[] starts, int[] lengths, int from, int to) {
        int total = 0;
        for (int index = from; index < to; index++) {
            int start = starts[index];
            total += paddedBytes[start]
                    + paddedBytes[start + (lengths[index] >> 1)]
                    + paddedBytes[start + lengths[index]];
        }
        sum += total;
    }

    void prefetchElements(long[] words, int[] indexes, int count) {
        long total = 0;
        for (int index = 0; index < count; index++) {
            total += words[indexes[index]];
        }
        sum += total;
    }

    /// Like [#prefetchRanges], for the entries with the first `count` of `codes`.
    void prefetchEntries(StringDictionary dictionary, int[] codes, int count) {
        byte[] bytes = dictionary.getBytes();
        int[] offsets = dictionary.getOffsets();
        int total = 0;
        for (int index = 0; index < count; index++) {
            int start = offsets[codes[index]];
            int end = offsets[codes[index] + 1];
            total += bytes[start] + bytes[(start + end) >>> 1] + bytes[end];
        }
        sum += total;
    }

    void prefetchWords(long[] words, int count) {
        long total = 0;
        for (int index = 0; index < count; index += CACHE_LINE_BYTES / Long.BYTES) {
            total += words[index];
        }
        sum += total;
    }

    private void prefetchIntegers(int[] integers, int count) {
        long total = 0;
        for (int index = 0; index < count; index += CACHE_LINE_BYTES / Integer.BYTES) {
            total += integers[index];
        }
        sum += total;
    }

    private void prefetchBytes(byte[] bytes, int count) {
        long total = 0;
        for (int index = 0; index < count; index += CACHE_LINE_BYTES) {
            total += bytes[index];
        }
        sum += total;
    }

    private void prefetchFlags(boolean[] flags, int count) {
        long total = 0;
        for (int index = 0; index < count; index += CACHE_LINE_BYTES) {
            total += flags[index] ? 1 : 0;
        }
        sum += total;
    }
}
