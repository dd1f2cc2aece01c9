package io.cinder.format.convert;

import com.google.common.base.Utf8;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Adds strings to a dictionary, with one entry and one UTF-8 validation per distinct value where that pays. Reused
/// from batch to batch; not thread-safe.
///
/// A dictionary may hold duplicates, so the hash table is only a cache: a collision replaces the slot. There is no
/// probing and no rehashing, and no input can make a lookup slow.
public final class StringInterner {
    public static final int INVALID_UTF8 = -1;

    /// Two words, the head and the tail, hold the bytes and the length of a string up to this size, and so identify it.
    static final int MAX_SHORT_BYTES = 15;

    static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
    static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    static final long TAIL_MULTIPLIER = 0xC2B2_AE3D_27D4_EB4FL;
    static final long NULL_MARKER_HEAD = '\\' | ('N' << Byte.SIZE);

    /// No cached key has this tail.
    static final long UNMATCHED_TAIL = -2;
    /// 128 KB of slots, which share the L2 cache with the other columns.
    private static final int MAX_SLOT_BITS = 16;
    private static final int INITIAL_SLOT_BITS = 12;

    private static final int SAMPLE_ROW_COUNT = 1_024;

    /// No short string has this tail, because its top byte would be the length.
    private static final long LONG_STRING_TAIL = -1;

    /// The bits of a short string's first and second word, by length.
    private static final long[] HEAD_MASKS = IntStream.rangeClosed(0, MAX_SHORT_BYTES)
            .mapToLong(Words::maskLowBytes)
            .toArray();
    private static final long[] TAIL_MASKS = IntStream.range(-Long.BYTES, Long.BYTES)
            .mapToLong(Words::maskLowBytes)
            .toArray();

    private StringDictionary dictionary = new StringDictionary();
    /// *Entries*: dictionary codes plus one. 0 is an empty slot.
    private char[] slots = new char[0];

    /// Two words for each entry. Those of the empty slot match no string.
    private long[] keys = {0, Long.MIN_VALUE};
    private int hashShift;
    private int maxSlotBits;
    private int rowCount;
    private @Nullable TinyStringTable tinyTable;
    private int tinyEntryCount;
    private boolean deduplicating;

    /// Starts on an empty dictionary. The hash table starts small, and grows as far as `expectedRowCount` may need.
    public void reset(StringDictionary emptyDictionary, int expectedRowCount) {
        maxSlotBits = Math.min(Integer.SIZE - Integer.numberOfLeadingZeros(expectedRowCount) + 1, MAX_SLOT_BITS);
        clearSlots(Math.min(maxSlotBits, INITIAL_SLOT_BITS));
        dictionary = emptyDictionary;
        deduplicating = true;
        rowCount = 0;
        tinyEntryCount = 0;
    }

    private void clearSlots(int slotBits) {
        if (slots.length < 1 << slotBits) {
            slots = new char[1 << slotBits];
        } else {
            Arrays.fill(slots, 0, 1 << slotBits, (char) 0);
        }
        hashShift = Long.SIZE - slotBits;
    }

    private void enlargeSlots() {
        char[] entries = Arrays.copyOf(slots, 1 << INITIAL_SLOT_BITS);
        clearSlots(maxSlotBits);
        for (char entry : entries) {
            if (entry != 0) {
                long head = keys[2 * entry];
                long tail = keys[2 * entry + 1];
                slots[tail == LONG_STRING_TAIL ? (int) (head >>> hashShift) : computeSlot(head, tail)] = entry;
            }
        }
    }

    /// Stops deduplicating if over 31 in 32 of the rows so far were distinct, and counts the rows that follow.
    public void reviewHitRate(int nextRowCount) {
        if (rowCount >= SAMPLE_ROW_COUNT && dictionary.getEntryCount() > rowCount - rowCount / 32) {
            deduplicating = false;
        }
        rowCount += nextRowCount;
        // Two frequent strings in one slot would add an entry at each change between them.
        if (Long.SIZE - hashShift < maxSlotBits && dictionary.getEntryCount() > TinyStringTable.MAX_ENTRY_COUNT) {
            enlargeSlots();
        }
    }

    int getHashShift() {
        return hashShift;
    }

    /// Returns a table with the short entries, or null if they are too many.
    @Nullable
    TinyStringTable findTinyTable() {
        int entryCount = dictionary.getEntryCount();
        if (entryCount == 0 || entryCount > TinyStringTable.MAX_ENTRY_COUNT) {
            return null;
        }
        if (tinyTable == null) {
            tinyTable = new TinyStringTable();
        }
        if (entryCount != tinyEntryCount) {
            tinyEntryCount = entryCount;
            tinyTable.clear();
            for (int code = 0; code < entryCount; code++) {
                int offset = dictionary.getOffsets()[code];
                int length = dictionary.getLength(code);
                long head = readHead(dictionary.getBytes(), offset, length);
                // An escaped field or a default can equal the NULL marker.
                if (length <= MAX_SHORT_BYTES && head != NULL_MARKER_HEAD) {
                    tinyTable.addEntry(code, head, readTail(dictionary.getBytes(), offset, length));
                }
            }
            tinyTable.indexEntries();
        }
        return tinyTable;
    }

    /// Writes the code in each slot of `lookups` to `codes`, and replaces the slot with 0 if that is the key's code.
    ///
    /// Two short loops keep more cache misses in flight than one long one.
    void findKeys(long[] heads, long[] tails, long[] lookups, int count, int[] codes, int codeOffset) {
        char[] entries = slots;
        for (int index = 0; index < count; index++) {
            codes[codeOffset + index] = entries[(int) lookups[index]] - 1;
        }
        compareKeys(heads, tails, lookups, count, codes, codeOffset);
    }

    private void compareKeys(long[] heads, long[] tails, long[] differences, int count, int[] codes, int codeOffset) {
        long[] words = keys;
        for (int index = 0; index < count; index++) {
            int keyIndex = 2 * codes[codeOffset + index] + 2;
            differences[index] = (words[keyIndex] ^ heads[index]) | (words[keyIndex + 1] ^ tails[index]);
        }
    }

    /// Returns the code of a string in a padded buffer, or [#INVALID_UTF8].
    public int internString(byte[] buffer, int start, int length) {
        if (length > MAX_SHORT_BYTES) {
            return internLongString(buffer, start, length);
        }
        long head = readHead(buffer, start, length);
        long tail = readTail(buffer, start, length);
        return isAscii(head | tail) || isValidUtf8(buffer, start, start + length)
                ? internKey(head, tail)
                : INVALID_UTF8;
    }

    /// Returns the code of a short string that is valid UTF-8.
    private int internKey(long head, long tail) {
        if (!deduplicating) {
            return addShortEntry(head, tail);
        }
        int slot = computeSlot(head, tail);
        int entry = slots[slot];
        if (((keys[2 * entry] ^ head) | (keys[2 * entry + 1] ^ tail)) == 0) {
            return entry - 1;
        }
        return cacheEntry(slot, head, tail, addShortEntry(head, tail));
    }

    /// Like [#internKey] for up to 64 keys from `firstIndex` on, in a loop without calls. Returns those of `marks`
    /// whose keys are not ASCII, exceed `maxLengthBytes` or may be NULL.
    long internKeys(
            long[] heads, long[] tails, int firstIndex, long marks, int maxLengthBytes, int[] codes, int codeOffset) {
        int entryCount = dictionary.getEntryCount();
        int offset = dictionary.getSizeBytes();
        dictionary.ensureCapacity(entryCount + Long.SIZE, offset + Long.SIZE * MAX_SHORT_BYTES);
        int maxCachedEntry = deduplicating ? Math.min(entryCount + Long.SIZE, Character.MAX_VALUE) : 0;
        if (2 * maxCachedEntry >= keys.length) {
            keys = Arrays.copyOf(keys, 4 * maxCachedEntry);
        }
        byte[] bytes = dictionary.getBytes();
        int[] offsets = dictionary.getOffsets();
        long skipped = 0;
        for (long remaining = marks; remaining != 0; remaining &= remaining - 1) {
            int index = firstIndex + Long.numberOfTrailingZeros(remaining);
            long head = heads[index];
            long tail = tails[index];
            int length = (int) (tail >>> LENGTH_SHIFT);
            // The tail of a long field, or of one with a negative length, is not ASCII.
            if (!isAscii(head | tail) || length > maxLengthBytes || head == NULL_MARKER_HEAD) {
                skipped |= Long.lowestOneBit(remaining);
                continue;
            }
            int slot = computeSlot(head, tail);
            int entry = slots[slot];
            if (!deduplicating || ((keys[2 * entry] ^ head) | (keys[2 * entry + 1] ^ tail)) != 0) {
                Words.writeWord(bytes, offset, head);
                Words.writeWord(bytes, offset + Long.BYTES, tail);
                offset += length;
                entry = ++entryCount;
                offsets[entry] = offset;
                if (entry <= maxCachedEntry) {
                    slots[slot] = (char) entry;
                    keys[2 * entry] = head;
                    keys[2 * entry + 1] = tail;
                }
            }
            codes[codeOffset + index] = entry - 1;
        }
        dictionary.setEntryCount(entryCount);
        return skipped;
    }

    private static boolean isAscii(long allBits) {
        return (allBits & Words.HIGH_BITS) == 0;
    }

    private static long readHead(byte[] buffer, int start, int length) {
        return Words.readWord(buffer, start) & HEAD_MASKS[length & MAX_SHORT_BYTES];
    }

    private static long readTail(byte[] buffer, int start, int length) {
        return (Words.readWord(buffer, start + Long.BYTES) & TAIL_MASKS[length & MAX_SHORT_BYTES])
                | ((long) length << LENGTH_SHIFT);
    }

    private int computeSlot(long head, long tail) {
        return (int) (hashKey(head, tail) >>> hashShift);
    }

    static long hashKey(long head, long tail) {
        return (head + tail * TAIL_MULTIPLIER) * HASH_MULTIPLIER;
    }

    /// Writes two whole words, for which the dictionary's padding has room.
    private int addShortEntry(long head, long tail) {
        int length = (int) (tail >>> LENGTH_SHIFT);
        int code = dictionary.getEntryCount();
        int offset = dictionary.getSizeBytes();
        dictionary.ensureCapacity(code + 1, offset + length);
        Words.writeWord(dictionary.getBytes(), offset, head);
        Words.writeWord(dictionary.getBytes(), offset + Long.BYTES, tail);
        dictionary.getOffsets()[code + 1] = offset + length;
        dictionary.setEntryCount(code + 1);
        return code;
    }

    private int internLongString(byte[] buffer, int start, int length) {
        int end = start + length;
        if (!deduplicating) {
            long allBits = 0;
            for (int position = start; position < end; position += Long.BYTES) {
                allBits |= Words.readWord(buffer, position);
            }
            return addEntry(buffer, start, length, allBits);
        }
        long allBits = Words.readWord(buffer, end - Long.BYTES);
        long hash = (allBits + length) * TAIL_MULTIPLIER;
        for (int position = start; position < end - Long.BYTES; position += Long.BYTES) {
            long word = Words.readWord(buffer, position);
            allBits |= word;
            hash = (Long.rotateLeft(hash, 29) ^ word) * HASH_MULTIPLIER;
        }
        int slot = (int) (hash >>> hashShift);
        int entry = slots[slot];
        int[] offsets = dictionary.getOffsets();
        if (keys[2 * entry] == hash
                && keys[2 * entry + 1] == LONG_STRING_TAIL
                && Arrays.equals(buffer, start, end, dictionary.getBytes(), offsets[entry - 1], offsets[entry])) {
            return entry - 1;
        }
        return cacheEntry(slot, hash, LONG_STRING_TAIL, addEntry(buffer, start, length, allBits));
    }

    /// `allBits` is the OR of words that cover the string, which shows whether it is ASCII.
    private int addEntry(byte[] buffer, int start, int length, long allBits) {
        boolean valid = isAscii(allBits) || isValidUtf8(buffer, start, start + length);
        return valid ? dictionary.addEntry(buffer, start, length) : INVALID_UTF8;
    }

    /// Skips ASCII a word at a time, and validates each run of other bytes, since no sequence spans two runs.
    private static boolean isValidUtf8(byte[] buffer, int start, int end) {
        int position = start;
        while (position < end) {
            long highBits = Words.readWord(buffer, position) & Words.HIGH_BITS;
            if (highBits == 0) {
                position += Long.BYTES;
                continue;
            }
            position += Words.getFirstIndex(highBits);
            int runStart = position;
            while (position < end && buffer[position] < 0) {
                position++;
            }
            if (!Utf8.isWellFormed(buffer, runStart, position - runStart)) {
                return false;
            }
        }
        return true;
    }

    private int cacheEntry(int slot, long head, long tail, int code) {
        if (code != INVALID_UTF8 && code < Character.MAX_VALUE && head != NULL_MARKER_HEAD) {
            int entry = code + 1;
            if (2 * entry >= keys.length) {
                keys = Arrays.copyOf(keys, 4 * entry);
            }
            slots[slot] = (char) entry;
            keys[2 * entry] = head;
            keys[2 * entry + 1] = tail;
        }
        return code;
    }
}
