package io.cinder.query.operator;

import io.cinder.query.memory.MemoryAccount;

/// The slots of an open-addressing hash table whose entries, numbered from 0, the caller stores and compares.
final class HashIndex {
    static final int ABSENT = -1;

    /// 2^64 divided by the golden ratio.
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /// An index that fits the L2 cache grows fourfold, which moves a third as many entries as doubling.
    private static final int MAX_FAST_GROWTH_SLOT_COUNT = 1 << 14;

    /// An index of this size still fits the L1 cache after its growth.
    private static final int MAX_SPARSE_SLOT_COUNT = 1 << 10;

    private final MemoryAccount memory;

    /// A hash in the high half and the entry index plus one in the low half; 0 if empty.
    private long[] slots = new long[64];
    private int entryCount;

    HashIndex(MemoryAccount memory) {
        this.memory = memory;
        memory.addBytes((long) Long.BYTES * slots.length);
    }

    /// Returns a hash whose low bits depend on all bits of `word`.
    static long mixWord(long word) {
        long product = word * HASH_MULTIPLIER;
        return Math.multiplyHigh(word, HASH_MULTIPLIER) ^ Long.rotateLeft(product, Integer.SIZE);
    }

    /// Returns the first slot from `start` on that is empty or has `hash`. A search starts at the hash itself.
    int findSlot(int hash, int start) {
        int mask = slots.length - 1;
        int slot = start & mask;
        while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != hash) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    /// Replaces each of the first `count` hashes by the entry in its first slot, or by [#ABSENT] if that is empty. The
    /// loop is short and has no branch, so many of its cache misses overlap.
    void peekEntries(int[] hashes, int count) {
        for (int index = 0; index < count; index++) {
            hashes[index] = (int) slots[hashes[index] & (slots.length - 1)] - 1;
        }
    }

    /// Returns [#ABSENT] for an empty slot.
    int getEntry(int slot) {
        return (int) slots[slot] - 1;
    }

    /// Fills an empty slot, and returns the index of the new entry.
    int addEntry(int slot, int hash) {
        slots[slot] = ((long) hash << Integer.SIZE) | ++entryCount;
        // A small index stays sparse, so that most searches end at their first slot.
        if ((slots.length <= MAX_SPARSE_SLOT_COUNT ? 8 : 2) * entryCount > slots.length) {
            growSlots();
        }
        return entryCount - 1;
    }

    /// Uses up an index for an entry that no search returns.
    void skipEntry() {
        entryCount++;
    }

    private void growSlots() {
        long[] oldSlots = slots;
        slots = memory.growArray(
                new long[0], (oldSlots.length <= MAX_FAST_GROWTH_SLOT_COUNT ? 4L : 2L) * oldSlots.length);
        int mask = slots.length - 1;
        for (long content : oldSlots) {
            if (content != 0) {
                int slot = (int) (content >>> Integer.SIZE) & mask;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = content;
            }
        }
        memory.addBytes((long) -Long.BYTES * oldSlots.length);
    }
}
