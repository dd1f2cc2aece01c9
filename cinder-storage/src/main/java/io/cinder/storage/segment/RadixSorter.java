package io.cinder.storage.segment;

import java.util.Arrays;

/// Sorts pairs of an unsigned 64-bit key and an item, stably. Holds scratch memory; not thread-safe.
///
/// The leading bits that vary among the keys are packed with the pair's position into one word, so that a pass moves
/// one array. Runs that tie on those bits are then sorted by the remaining ones.
final class RadixSorter {
    private static final int MAX_DIGIT_BITS = 11;
    private static final int MAX_PASS_COUNT = 3;
    private static final int INSERTION_SORT_LIMIT = 48;

    private final int[] digitOffsets = new int[MAX_PASS_COUNT << MAX_DIGIT_BITS];
    private final Prefetcher prefetcher = new Prefetcher();
    private long[] packed = new long[0];
    private long[] spare = new long[0];
    private int[] spareItems = new int[0];

    void sortPairs(long[] keys, int[] items, int from, int to) {
        int count = to - from;
        if (count <= INSERTION_SORT_LIMIT) {
            sortByInsertion(keys, items, from, to);
            return;
        }
        long varyingBits = 0;
        for (int index = from; index < to; index++) {
            varyingBits |= keys[index] ^ keys[from];
        }
        if (varyingBits == 0) {
            return;
        }
        int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(count - 1);
        int maxDigitBits = Math.min(MAX_DIGIT_BITS, positionBits);
        int keyBits =
                Math.min(Long.bitCount(varyingBits), Math.min(MAX_PASS_COUNT * maxDigitBits, Long.SIZE - positionBits));
        long sortedBits = Long.expand(-1L << (Long.bitCount(varyingBits) - keyBits), varyingBits);

        int passCount = Math.ceilDiv(keyBits, maxDigitBits);
        int digitBits = Math.ceilDiv(keyBits, passCount);
        packKeys(keys, from, count, sortedBits, positionBits, digitBits);
        prefetcher.prefetchWords(spare, count);
        for (int pass = 0; pass < passCount; pass++) {
            sortByDigit(count, positionBits + pass * digitBits, digitBits, pass << digitBits);
        }
        permutePairs(keys, items, from, count, positionBits);
        if (sortedBits != varyingBits) {
            sortTies(keys, items, from, to, sortedBits);
        }
    }

    /// Returns the end of the run of keys that equal `keys[start]` in the bits of `mask`.
    static int findRunEnd(long[] keys, int start, int to, long mask) {
        int end = start + 1;
        while (end < to && ((keys[end] ^ keys[start]) & mask) == 0) {
            end++;
        }
        return end;
    }

    /// Also counts the digits of every pass. Adjacent keys often share a digit, and three counters do not wait for each
    /// other's stores.
    private void packKeys(long[] keys, int from, int count, long sortedBits, int positionBits, int digitBits) {
        packed = ScratchArrays.ensureLength(packed, count);
        spare = ScratchArrays.ensureLength(spare, count);
        long[] target = packed;
        int[] counts = digitOffsets;
        int radix = 1 << digitBits;
        Arrays.fill(counts, 0, MAX_PASS_COUNT * radix, 0);
        for (int index = 0; index < count; index++) {
            long key = Long.compress(keys[from + index], sortedBits);
            target[index] = (key << positionBits) | index;
            counts[(int) key & (radix - 1)]++;
            counts[radix + ((int) (key >>> digitBits) & (radix - 1))]++;
            counts[2 * radix + (int) (key >>> (2 * digitBits))]++;
        }
    }

    private void sortByDigit(int count, int shift, int digitBits, int firstCounter) {
        long[] source = packed;
        long[] target = spare;
        scatterByDigit(source, count, shift, digitBits, digitOffsets, firstCounter, target);
        packed = target;
        spare = source;
    }

    /// Copies the first `count` words of `source` to `target`, in the stable order of one digit.
    ///
    /// @param offsets has the count of each digit value from `firstCounter` on. Its first entries are overwritten.
    static void scatterByDigit(
            long[] source, int count, int shift, int digitBits, int[] offsets, int firstCounter, long[] target) {
        int mask = (1 << digitBits) - 1;
        int offset = 0;
        for (int digit = 0; digit <= mask; digit++) {
            int digitCount = offsets[firstCounter + digit];
            offsets[digit] = offset;
            offset += digitCount;
        }
        for (int index = 0; index < count; index++) {
            long word = source[index];
            target[offsets[(int) (word >>> shift) & mask]++] = word;
        }
    }

    private void permutePairs(long[] keys, int[] items, int from, int count, int positionBits) {
        spareItems = ScratchArrays.ensureLength(spareItems, count);
        System.arraycopy(keys, from, spare, 0, count);
        System.arraycopy(items, from, spareItems, 0, count);
        int positionMask = (1 << positionBits) - 1;
        for (int index = 0; index < count; index++) {
            int position = (int) packed[index] & positionMask;
            keys[from + index] = spare[position];
            items[from + index] = spareItems[position];
        }
    }

    /// Only a run with a descent needs sorting, and looking for those mispredicts less than visiting every run.
    private void sortTies(long[] keys, int[] items, int from, int to, long sortedBits) {
        int descent = findDescent(keys, from, to);
        while (descent < to) {
            int start = descent - 1;
            while (start > from && ((keys[start - 1] ^ keys[descent]) & sortedBits) == 0) {
                start--;
            }
            int end = findRunEnd(keys, descent, to, sortedBits);
            sortPairs(keys, items, start, end);
            descent = findDescent(keys, end, to);
        }
    }

    /// Returns the first index after `from` whose key is below the preceding one, or `to`.
    private static int findDescent(long[] keys, int from, int to) {
        for (int index = from + 1; index < to; index++) {
            if (Long.compareUnsigned(keys[index], keys[index - 1]) < 0) {
                return index;
            }
        }
        return to;
    }

    private static void sortByInsertion(long[] keys, int[] items, int from, int to) {
        for (int next = from + 1; next < to; next++) {
            long key = keys[next];
            int item = items[next];
            int index = next;
            for (; index > from && Long.compareUnsigned(keys[index - 1], key) > 0; index--) {
                keys[index] = keys[index - 1];
                items[index] = items[index - 1];
            }
            keys[index] = key;
            items[index] = item;
        }
    }
}
