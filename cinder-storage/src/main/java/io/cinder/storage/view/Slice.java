package io.cinder.storage.view;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The totals of the rows of a view that have the same prefix columns; see [DeltaLayout]. Not thread-safe.
///
/// It is a hash table with linear probing. A *slot* is two key words and then the totals, so adding a row touches about
/// one cache line. A key of up to 15 bytes is in its slot, with its length plus one in the last byte. For a longer key,
/// the slot has its hash and its index in a list.
final class Slice {
    static final int KEY_WORD_COUNT = 2;

    static final int MAX_INLINE_KEY_BYTES = KEY_WORD_COUNT * Long.BYTES - 1;
    static final int TAG_SHIFT = 56;
    static final long LONG_KEY_TAG = 0x7FL << TAG_SHIFT;
    private static final int MIN_CAPACITY = 3;
    private static final int ARRAY_HEADER_BYTES = 32;

    /// This object, its arrays and its entries in the maps of its owner.
    private static final int OVERHEAD_BYTES = 320;

    private static final int LONG_KEY_OVERHEAD_BYTES = 32;

    final DeltaLayout layout;
    final long hash;
    final byte[] prefix;
    final int stride;

    private final List<byte[]> longKeys = new ArrayList<>();
    private long[] slots;
    private int capacity;
    private int groupCount;
    private long longKeyBytes;
    private boolean hasUpperLimbs;

    /// @param hash that of the hash columns
    Slice(DeltaLayout layout, long hash, byte[] prefix, int expectedGroupCount) {
        this.layout = layout;
        this.hash = hash;
        this.prefix = prefix;
        stride = KEY_WORD_COUNT + layout.wordCount;
        capacity = MIN_CAPACITY + (int) (4L * expectedGroupCount / 3);
        slots = new long[capacity * stride];
    }

    Slice(Slice original) {
        this(original.layout, original.hash, original.prefix, 0);
        longKeys.addAll(original.longKeys);
        slots = original.slots.clone();
        capacity = original.capacity;
        groupCount = original.groupCount;
        longKeyBytes = original.longKeyBytes;
        hasUpperLimbs = original.hasUpperLimbs;
    }

    /// Returns a slice with the same prefix.
    Slice createEmpty(int expectedGroupCount) {
        return new Slice(layout, hash, prefix, expectedGroupCount);
    }

    boolean containsKey(Slice other, int otherSlot) {
        return isOccupied(findSlot(other, otherSlot));
    }

    /// A slot is an offset into this array, which an insertion may replace.
    long[] getSlots() {
        return slots;
    }

    boolean isOccupied(int slot) {
        return slots[slot + 1] != 0;
    }

    long getTotal(int slot, int word) {
        return slots[slot + KEY_WORD_COUNT + word];
    }

    int getGroupCount() {
        return groupCount;
    }

    long getSizeBytes() {
        return OVERHEAD_BYTES + prefix.length + (long) Long.BYTES * slots.length + longKeyBytes;
    }

    /// Returns false if each wide sum has always fitted its first word.
    boolean hasUpperLimbs() {
        return hasUpperLimbs;
    }

    /// Returns the slot at which the search for a key starts.
    ///
    /// The capacity is part of the hash: otherwise the groups of one slice, in the order of their slots, would
    /// form one cluster in a smaller one.
    int getHomeSlot(long firstWord, long secondWord) {
        long mixed = (firstWord + capacity) * 0x9E3779B97F4A7C15L + Math.min(secondWord, LONG_KEY_TAG);
        return (int) Math.unsignedMultiplyHigh((mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L, capacity) * stride;
    }

    /// Returns the slot of a key, which it inserts if need be. It reads `bytes` only for a long key.
    int insertKey(long firstWord, long secondWord, byte[] bytes, int offset, int length) {
        int slot = findSlot(firstWord, secondWord, bytes, offset, length);
        if (slots[slot + 1] != 0) {
            return slot;
        }
        if (4L * (groupCount + 1) > 3L * capacity) {
            growTable();
            slot = findSlot(firstWord, secondWord, bytes, offset, length);
        }
        groupCount++;
        slots[slot] = firstWord;
        slots[slot + 1] = secondWord;
        if (secondWord >= LONG_KEY_TAG) {
            slots[slot + 1] = LONG_KEY_TAG | longKeys.size();
            longKeys.add(Arrays.copyOfRange(bytes, offset, offset + length));
            longKeyBytes += LONG_KEY_OVERHEAD_BYTES + length;
        }
        return slot;
    }

    /// Returns the slot with the key of a slot of `other`, or an empty one, whose totals are 0.
    int findSlot(Slice other, int otherSlot) {
        byte[] longKey = other.getLongKey(otherSlot);
        return findSlot(other.slots[otherSlot], other.slots[otherSlot + 1], longKey, 0, longKey.length);
    }

    /// Adds the totals of a slot of `other` to the group with its key, and returns the slot of that.
    int addGroup(Slice other, int otherSlot) {
        byte[] longKey = other.getLongKey(otherSlot);
        int slot = insertKey(other.slots[otherSlot], other.slots[otherSlot + 1], longKey, 0, longKey.length);
        addTotals(slot, other.slots, otherSlot + KEY_WORD_COUNT);
        return slot;
    }

    /// Throws `LIMIT_EXCEEDED` if a total becomes too large, after which the slice is invalid.
    void addTotals(int slot, long[] values, int offset) {
        long[] limits = layout.narrowLimits;
        for (int word = 0; word < limits.length; word++) {
            long total = slots[slot + KEY_WORD_COUNT + word] + values[offset + word];
            slots[slot + KEY_WORD_COUNT + word] = total;
            if (Math.abs(total) >= limits[word]) {
                hasUpperLimbs = true;
                if (Math.abs(total) >= layout.wordLimits[word]) {
                    throw DeltaLayout.createOverflow();
                }
            }
        }
    }

    /// Returns any array for a key that is in its slot.
    byte[] getLongKey(int slot) {
        return slots[slot + 1] >= LONG_KEY_TAG ? longKeys.get((int) slots[slot + 1]) : prefix;
    }

    private int findSlot(long firstWord, long secondWord, byte[] bytes, int offset, int length) {
        long[] table = slots;
        int slot = getHomeSlot(firstWord, secondWord);
        while (table[slot + 1] != 0) {
            if (table[slot] == firstWord
                    && (secondWord < LONG_KEY_TAG
                            ? table[slot + 1] == secondWord
                            : hasLongKey(slot, bytes, offset, length))) {
                break;
            }
            slot = slot + stride == table.length ? 0 : slot + stride;
        }
        return slot;
    }

    private boolean hasLongKey(int slot, byte[] bytes, int offset, int length) {
        byte[] key = getLongKey(slot);
        return slots[slot + 1] >= LONG_KEY_TAG && Arrays.equals(key, 0, key.length, bytes, offset, offset + length);
    }

    private void growTable() {
        long[] oldSlots = slots;
        // The array then just fits a power of two, and so whole regions of the garbage collector.
        long sizeBytes = 2 * LongMath.ceilingPowerOfTwo((long) Long.BYTES * oldSlots.length + ARRAY_HEADER_BYTES);
        capacity = Math.toIntExact((sizeBytes - ARRAY_HEADER_BYTES) / Long.BYTES / stride);
        slots = new long[Math.multiplyExact(capacity, stride)];
        for (int oldSlot = 0; oldSlot < oldSlots.length; oldSlot += stride) {
            if (oldSlots[oldSlot + 1] != 0) {
                int slot = getHomeSlot(oldSlots[oldSlot], oldSlots[oldSlot + 1]);
                while (slots[slot + 1] != 0) {
                    slot = slot + stride == slots.length ? 0 : slot + stride;
                }
                for (int word = 0; word < stride; word++) {
                    slots[slot + word] = oldSlots[oldSlot + word];
                }
            }
        }
    }
}
