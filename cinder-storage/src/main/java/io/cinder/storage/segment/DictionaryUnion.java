package io.cinder.storage.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;

/// Collects the distinct strings of many dictionaries in a hash table with linear probing. Not thread-safe.
///
/// The table exceeds the CPU cache, so a slot holds a short string itself, and a lookup misses the cache only once.
///
///     Slot := head:64 code+1:20 length:4 tail:40
///
/// `head` and `tail` are the bytes of a short string. A long one has its hash, and the length [#LONG_STRING].
final class DictionaryUnion implements MergedDictionary.Union {
    private static final Hasher64 HASHER = Hashing.wyhashFinal4();
    private static final int MAX_INLINE_BYTES = 13;
    private static final int LENGTH_SHIFT = 40;
    private static final int CODE_SHIFT = 44;
    private static final long LONG_STRING = 15L << LENGTH_SHIFT;
    private static final long KEY_MASK = (1L << CODE_SHIFT) - 1;

    /// The slots of this many strings fit the L1 cache.
    private static final int BATCH_SIZE = 256;

    private final StringDictionary entries = new StringDictionary();
    private final Prefetcher prefetcher = new Prefetcher();
    private final long[] heads = new long[BATCH_SIZE];
    private final long[] tails = new long[BATCH_SIZE];
    private final int[] positions = new int[BATCH_SIZE];
    private long[] slots = new long[8 * BATCH_SIZE];

    private final DictionarySorter sorter;
    private final StringDictionary chunkEntries = new StringDictionary();
    private final long[] scratch = PackedIntegers.allocateBlock();

    DictionaryUnion(DictionarySorter sorter) {
        this.sorter = sorter;
    }

    @Override
    public int getEntryCount() {
        return entries.getEntryCount();
    }

    @Override
    public long getSizeBytes() {
        return entries.getSizeBytes();
    }

    @Override
    public int[] addEntries(ColumnChunk chunk) {
        chunkEntries.clear();
        chunk.appendDictionary(chunkEntries, scratch);
        return addEntries(chunkEntries);
    }

    @Override
    public StringDictionary sortEntries(int[] ranksByCode) {
        int[] codesByRank = new int[entries.getEntryCount()];
        sorter.sortEntries(entries, codesByRank, ranksByCode);
        var sorted = new StringDictionary();
        sorted.ensureCapacity(entries.getEntryCount(), entries.getSizeBytes());
        for (int code : codesByRank) {
            sorted.copyEntry(entries, code);
        }
        return sorted;
    }

    StringDictionary getEntries() {
        return entries;
    }

    /// Returns the code of each entry of `source`. The caller keeps the total count below 2^20.
    int[] addEntries(StringDictionary source) {
        int[] codes = new int[source.getEntryCount()];
        for (int start = 0; start < codes.length; start += BATCH_SIZE) {
            int count = Math.min(BATCH_SIZE, codes.length - start);
            if (4 * (entries.getEntryCount() + count) > slots.length) {
                doubleCapacity();
            }
            computeKeys(source, start, count);
            prefetcher.prefetchElements(slots, positions, count);
            assignCodes(source, start, count, codes);
        }
        return codes;
    }

    private void computeKeys(StringDictionary source, int start, int count) {
        int[] offsets = source.getOffsets();
        for (int index = 0; index < count; index++) {
            int offset = offsets[start + index];
            int length = offsets[start + index + 1] - offset;
            if (length <= MAX_INLINE_BYTES) {
                int headLength = Math.min(length, Long.BYTES);
                heads[index] = source.getWord(offset) & Words.maskLowBytes(headLength);
                tails[index] = (source.getWord(offset + Long.BYTES) & Words.maskLowBytes(length - headLength))
                        | ((long) length << LENGTH_SHIFT);
            } else {
                heads[index] = HASHER.hashBytesToLong(source.getBytes(), offset, length);
                tails[index] = LONG_STRING;
            }
            positions[index] = computePosition(heads[index], tails[index]);
        }
    }

    private void assignCodes(StringDictionary source, int start, int count, int[] codes) {
        long[] table = slots;
        for (int index = 0; index < count; index++) {
            long head = heads[index];
            long tail = tails[index];
            for (int position = positions[index]; ; position = (position + 2) & (table.length - 1)) {
                if (table[position + 1] == 0) {
                    entries.copyEntry(source, start + index);
                    table[position] = head;
                    table[position + 1] = ((long) entries.getEntryCount() << CODE_SHIFT) | tail;
                }
                int code = (int) (table[position + 1] >>> CODE_SHIFT) - 1;
                if (table[position] == head
                        && (table[position + 1] & KEY_MASK) == tail
                        && (tail != LONG_STRING || entries.isEntryEqual(code, source, start + index))) {
                    codes[start + index] = code;
                    break;
                }
            }
        }
    }

    private void doubleCapacity() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        for (int oldPosition = 0; oldPosition < oldSlots.length; oldPosition += 2) {
            if (oldSlots[oldPosition + 1] != 0) {
                int position = computePosition(oldSlots[oldPosition], oldSlots[oldPosition + 1] & KEY_MASK);
                while (slots[position + 1] != 0) {
                    position = (position + 2) & (slots.length - 1);
                }
                slots[position] = oldSlots[oldPosition];
                slots[position + 1] = oldSlots[oldPosition + 1];
            }
        }
    }

    /// Takes the leading bits of the hash, so that a larger table is filled in order.
    private int computePosition(long head, long tail) {
        long mixed = head * 0x9e37_79b9_7f4a_7c15L;
        long hash = (mixed ^ (mixed >>> Integer.SIZE) ^ tail) * 0xbf58_476d_1ce4_e5b9L;
        return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L)) & ~1;
    }
}
