package io.cinder.storage.segment;

import com.google.common.math.IntMath;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Collects the distinct strings of dictionaries that are all [DictionaryCodec.ShortEntries] of one form, as are SKUs
/// and other codes. It handles them as numbers, which costs a fraction of a [DictionaryUnion]. Not thread-safe.
final class ShortEntryUnion implements MergedDictionary.Union {
    /// The slots of this many entries fit the L1 cache.
    private static final int BATCH_SIZE = 256;

    private final int[] misses = new int[BATCH_SIZE];
    private DictionaryCodec.@Nullable ShortEntries last;

    /// By code.
    private long[] tails = new long[0];

    /// A hash table with linear probing, in which a used slot has a code plus 1.
    private int[] slots = new int[0];

    private int entryCount;

    @Override
    public int getEntryCount() {
        return entryCount;
    }

    @Override
    public long getSizeBytes() {
        return last == null ? 0 : (long) entryCount * last.length();
    }

    @Override
    public int @Nullable [] addEntries(ColumnChunk chunk) {
        if (chunk.getDictionaryEntryCount() == 0) {
            return new int[0];
        }
        ByteReader input = chunk.openDictionary();
        DictionaryCodec.ShortEntries source = input == null
                ? null
                : DictionaryCodec.readShortEntries(input, last == null ? new long[0] : last.tails());
        if (source == null
                || (last != null && (source.length() != last.length() || !Arrays.equals(source.head(), last.head())))) {
            return null;
        }
        last = source;
        ensureCapacity(entryCount + source.count());
        int[] codes = new int[source.count()];
        for (int start = 0; start < codes.length; start += BATCH_SIZE) {
            assignCodes(source.tails(), start, Math.min(BATCH_SIZE, codes.length - start), codes);
        }
        return codes;
    }

    @Override
    public StringDictionary sortEntries(int[] ranksByCode) {
        var sorted = new StringDictionary();
        if (last == null) {
            return sorted;
        }
        int[] codes = IntStream.range(0, entryCount).toArray();
        new RadixSorter().sortPairs(tails, codes, 0, entryCount);
        int length = last.length();
        byte[] head = Arrays.copyOf(last.head(), last.head().length + StringDictionary.PADDING_BYTES);
        int headLength = last.head().length;
        sorted.ensureCapacity(entryCount, entryCount * length);
        for (int rank = 0; rank < entryCount; rank++) {
            ranksByCode[codes[rank]] = rank;
            Words.copyPadded(head, 0, sorted.getBytes(), rank * length, headLength);
            long word = Long.reverseBytes(tails[rank] << (Byte.SIZE * (Long.BYTES - length + headLength)));
            Words.writeWord(sorted.getBytes(), rank * length + headLength, word);
            sorted.getOffsets()[rank + 1] = (rank + 1) * length;
        }
        sorted.setEntryCount(entryCount);
        return sorted;
    }

    /// The first loop has no branch, so its cache misses overlap. It finds most entries.
    private void assignCodes(long[] source, int start, int count, int[] codes) {
        int missCount = 0;
        for (int index = start; index < start + count; index++) {
            int code = slots[computePosition(source[index])] - 1;
            long difference = (tails[code & ~(code >> 31)] ^ source[index]) | (code >> 31);
            codes[index] = code;
            misses[missCount] = index;
            missCount += (int) ((difference | -difference) >>> 63);
        }
        for (int miss = 0; miss < missCount; miss++) {
            codes[misses[miss]] = findOrAddCode(source[misses[miss]]);
        }
    }

    private int findOrAddCode(long tail) {
        int position = computePosition(tail);
        while (slots[position] != 0 && tails[slots[position] - 1] != tail) {
            position = (position + 1) & (slots.length - 1);
        }
        if (slots[position] == 0) {
            tails[entryCount] = tail;
            slots[position] = ++entryCount;
        }
        return slots[position] - 1;
    }

    private void ensureCapacity(int capacity) {
        if (capacity <= tails.length) {
            return;
        }
        tails = Arrays.copyOf(tails, IntMath.ceilingPowerOfTwo(2 * capacity));
        slots = new int[2 * tails.length];
        int count = entryCount;
        entryCount = 0;
        for (int code = 0; code < count; code++) {
            findOrAddCode(tails[code]);
        }
    }

    private int computePosition(long tail) {
        long mixed = (tail ^ (tail >>> 29)) * 0x9e37_79b9_7f4a_7c15L;
        return (int) (mixed >>> Long.numberOfLeadingZeros(slots.length - 1L));
    }
}
