package io.cinder.storage.segment;

import java.util.Arrays;

/// Sorts rows by up to about 48 bits, stably. Holds scratch memory; not thread-safe.
///
/// A *word* holds a row's key above its index, so a pass moves one array, and no two words are equal. Passes sort only
/// the leading bits. The few runs that then have a descent are sorted by comparison.
final class RowRadixSorter {
    private static final int MAX_PASS_COUNT = 3;

    /// The counters of one pass then fit the L1 cache.
    private static final int MAX_DIGIT_BITS = 11;

    /// One pass with more counters is still faster than two.
    private static final int MAX_SINGLE_DIGIT_BITS = 14;

    private static final int INSERTION_SORT_LIMIT = 16;

    private final int[] counts = new int[1 << MAX_SINGLE_DIGIT_BITS];
    private final Prefetcher prefetcher = new Prefetcher();
    private long[] words = new long[0];
    private long[] spare = new long[0];
    private int rowBits;

    static int getMaxKeyBits(int rowCount) {
        return Long.SIZE - 1 - BitPacking.getBitWidth(rowCount);
    }

    /// Returns the array for the words of [#sortWords], whose keys are shifted by [#getRowBits].
    long[] reserveWords(int count, int rowCount) {
        rowBits = BitPacking.getBitWidth(rowCount);
        words = ScratchArrays.ensureLength(words, count);
        spare = ScratchArrays.ensureLength(spare, count);
        return words;
    }

    int getRowBits() {
        return rowBits;
    }

    /// Returns the sorted words.
    ///
    /// @param leadingBits the leading bits of the `keyBits` that are in any order
    /// @param presortedBits the bits after those, by which the words are already sorted
    /// @param doRowsAscend false if the words are presorted, by those or by other bits
    long[] sortWords(int count, int keyBits, int leadingBits, int presortedBits, boolean doRowsAscend) {
        int maxDigitBits = Math.min(MAX_DIGIT_BITS, BitPacking.getBitWidth(count));
        int sortedBits = Math.min(leadingBits, MAX_PASS_COUNT * maxDigitBits);
        int passCount = sortedBits <= maxDigitBits + MAX_SINGLE_DIGIT_BITS - MAX_DIGIT_BITS
                ? Math.min(sortedBits, 1)
                : Math.ceilDiv(sortedBits, maxDigitBits);
        int shift = rowBits + keyBits - sortedBits;
        if (passCount > 0) {
            int digitBits = Math.ceilDiv(sortedBits, passCount);
            Arrays.fill(counts, 0, passCount == 1 ? 1 << digitBits : MAX_PASS_COUNT << digitBits, 0);
            if (passCount == 1) {
                countDigit(words, count, shift);
            } else {
                countDigits(words, count, shift, digitBits);
            }
            prefetcher.prefetchWords(spare, count);
            for (int pass = 0; pass < passCount; pass++) {
                long[] source = words;
                sortByDigit(source, count, shift + pass * digitBits, digitBits, pass << digitBits, spare);
                words = spare;
                spare = source;
            }
        }
        if (sortedBits < keyBits || !doRowsAscend) {
            sortTies(words, count, sortedBits == leadingBits ? shift - presortedBits : shift);
        }
        return words;
    }

    /// Stores the row of each sorted word.
    void copyRows(int count, int[] rows) {
        long[] source = words;
        int mask = (1 << rowBits) - 1;
        for (int index = 0; index < count; index++) {
            rows[index] = (int) source[index] & mask;
        }
    }

    private void countDigit(long[] source, int count, int shift) {
        for (int index = 0; index < count; index++) {
            counts[(int) (source[index] >>> shift)]++;
        }
    }

    /// Adjacent keys often share a digit, and three counters do not wait for each other's stores.
    private void countDigits(long[] source, int count, int shift, int digitBits) {
        int[] counters = counts;
        int radix = 1 << digitBits;
        for (int index = 0; index < count; index++) {
            long key = source[index] >>> shift;
            counters[(int) key & (radix - 1)]++;
            counters[radix + ((int) (key >>> digitBits) & (radix - 1))]++;
            counters[2 * radix + (int) (key >>> (2 * digitBits))]++;
        }
    }

    private void sortByDigit(long[] source, int count, int shift, int digitBits, int firstCounter, long[] target) {
        RadixSorter.scatterByDigit(source, count, shift, digitBits, counts, firstCounter, target);
    }

    /// Only a run with a descent needs sorting, and looking for those mispredicts less than visiting every run.
    private static void sortTies(long[] words, int count, int shift) {
        for (int index = findDescent(words, 0, count); index < count; index = findDescent(words, index, count)) {
            long word = words[index];
            int target = index;
            for (; target > 0 && target > index - INSERTION_SORT_LIMIT && words[target - 1] > word; target--) {
                words[target] = words[target - 1];
            }
            words[target] = word;
            if (target > 0 && words[target - 1] > word) {
                int start = target;
                while (start > 0 && (words[start - 1] ^ word) >>> shift == 0) {
                    start--;
                }
                int end = RadixSorter.findRunEnd(words, target, count, -1L << shift);
                Arrays.sort(words, start, end);
                index = end - 1;
            }
        }
    }

    /// Returns the first index after `from` whose word is below the preceding one, or `to`.
    private static int findDescent(long[] words, int from, int to) {
        for (int index = from + 1; index < to; index++) {
            if (words[index] < words[index - 1]) {
                return index;
            }
        }
        return to;
    }
}
