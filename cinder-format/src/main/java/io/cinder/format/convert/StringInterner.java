package io.cinder.format.convert;

import com.google.common.base.Utf8;
import io.cinder.core.batch.StringDictionary;
import io.cinder.format.scan.Words;
import java.util.Arrays;

/// Adds strings to a dictionary, with one entry and one UTF-8 validation per distinct value where that pays. Reused
/// from batch to batch; not thread-safe.
///
/// A dictionary may hold duplicates, so the hash table is only a cache: a collision replaces the slot. There is no
/// probing and no rehashing, and no input can make a lookup slow.
public final class StringInterner {
    public static final int INVALID_UTF8 = -1;

    /// Two words hold the bytes and the length of a string up to this size, and so identify it.
    private static final int MAX_SHORT_BYTES = 15;
    /// 256 KB of slots, which share the L2 cache with the other columns.
    private static final int MAX_SLOT_BITS = 16;
    private static final int SAMPLE_ROW_COUNT = 1_024;
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final long TAIL_MULTIPLIER = 0xC2B2_AE3D_27D4_EB4FL;
    /// No short string has this tail, because its top byte would be the length.
    private static final long LONG_STRING_TAIL = -1;

    private StringDictionary dictionary = new StringDictionary();
    /// Dictionary codes plus one. 0 is an empty slot.
    private int[] slots = new int[0];
    /// Two words for each slot value. Those of the empty slot match no string.
    private long[] keys = {0, Long.MIN_VALUE};
    private int hashShift;
    private boolean deduplicating;

    /// Starts on an empty dictionary. The cost is proportional to `expectedRowCount`, so small batches stay cheap.
    public void reset(StringDictionary emptyDictionary, int expectedRowCount) {
        int slotBits = Math.min(Integer.SIZE - Integer.numberOfLeadingZeros(expectedRowCount) + 2, MAX_SLOT_BITS);
        if (slots.length < 1 << slotBits) {
            slots = new int[1 << slotBits];
        } else {
            Arrays.fill(slots, 0, 1 << slotBits, 0);
        }
        dictionary = emptyDictionary;
        hashShift = Long.SIZE - slotBits;
        deduplicating = true;
    }

    /// Stops deduplicating if over 31 in 32 of the `rowCount` rows so far were distinct.
    public void reviewHitRate(int rowCount) {
        if (rowCount >= SAMPLE_ROW_COUNT && dictionary.getEntryCount() > rowCount - rowCount / 32) {
            deduplicating = false;
        }
    }

    /// Returns the code of a string in a padded buffer, or [#INVALID_UTF8].
    public int internString(byte[] buffer, int start, int length) {
        if (length > MAX_SHORT_BYTES || !deduplicating) {
            return internLongString(buffer, start, length);
        }
        long partialMask = (1L << (8 * length)) - 1;
        long hasTail = (7L - length) >> 63;
        long head = Words.readWord(buffer, start) & (partialMask | hasTail);
        long tail = (Words.readWord(buffer, start + Long.BYTES) & partialMask & hasTail) | ((long) length << 56);
        int slot = (int) (((head ^ (head >>> 29)) * HASH_MULTIPLIER + tail * TAIL_MULTIPLIER) >>> hashShift);
        int entry = slots[slot];
        if (((keys[2 * entry] ^ head) | (keys[2 * entry + 1] ^ tail)) == 0) {
            return entry - 1;
        }
        return cacheEntry(slot, head, tail, addEntry(buffer, start, length, head | tail));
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
        boolean valid = (allBits & Words.HIGH_BITS) == 0 || Utf8.isWellFormed(buffer, start, length);
        return valid ? dictionary.addEntry(buffer, start, length) : INVALID_UTF8;
    }

    private int cacheEntry(int slot, long head, long tail, int code) {
        if (code != INVALID_UTF8) {
            int entry = code + 1;
            if (2 * entry >= keys.length) {
                keys = Arrays.copyOf(keys, 4 * entry);
            }
            slots[slot] = entry;
            keys[2 * entry] = head;
            keys[2 * entry + 1] = tail;
        }
        return code;
    }
}
