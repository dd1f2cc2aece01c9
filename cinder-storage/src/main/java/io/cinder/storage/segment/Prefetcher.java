package io.cinder.storage.segment;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.Int128Vector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;

/// Loads a vector into the CPU cache in order, which is several times faster than the random reads of a gather. Java
/// has no prefetch instruction, so it reads one element of each cache line. Not thread-safe.
final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;

    @SuppressWarnings("UnusedVariable") // Without a use of their result, the JIT would remove the reads.
    private long sum;

    void prefetchRows(ColumnVector vector, int rowCount) {
        sum = switch (vector) {
            case LongVector longs -> sumWords(longs.getValues(), rowCount);
            case Int128Vector decimals ->
                sumWords(decimals.getHighWords(), rowCount) + sumWords(decimals.getLowWords(), rowCount);
            // Rows of strings are ranked in order before they are gathered.
            case StringVector _ -> 0;
        };
    }

    private static long sumWords(long[] words, int count) {
        long total = 0;
        for (int index = 0; index < count; index += CACHE_LINE_BYTES / Long.BYTES) {
            total += words[index];
        }
        return total;
    }
}
