package io.cinder.query.operator;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.batch.StringDictionary;
import io.cinder.query.memory.MemoryAccount;
import java.util.stream.IntStream;

/// A hash table that numbers distinct strings from 0.
///
/// Each string has a *key* of two words: its bytes and its length if they fit, and otherwise its hash and
/// [#LONG_STRING]. Computing the keys, probing the index and comparing the keys are separate loops without
/// unpredictable branches, so that the cache misses of consecutive strings overlap.
final class StringTable {
    private static final Hasher64 HASHER = Hashing.wyhashFinal4();
    private static final int MAX_SHORT_LENGTH = 2 * Long.BYTES - 1;

    /// The only negative second word. Such a key does not prove equality.
    private static final long LONG_STRING = -1;

    /// By length, the bits of the first and of the second word that belong to the string.
    private static final long[] WORD_MASKS = IntStream.range(0, 2 * (MAX_SHORT_LENGTH + 1))
            .map(index -> Math.clamp(index / 2 - index % 2 * (long) Long.BYTES, 0, Long.BYTES))
            .mapToLong(byteCount -> byteCount == Long.BYTES ? -1 : (1L << (Byte.SIZE * byteCount)) - 1)
            .toArray();

    private final MemoryAccount memory;
    private final StringDictionary dictionary = new StringDictionary();
    private final HashIndex hashIndex;

    /// The key of each code, after one for [HashIndex#ABSENT] that equals no string.
    private long[] keys = {0, LONG_STRING};

    private long[] probeKeys = new long[0];
    private int[] missedProbes = new int[0];

    StringTable(MemoryAccount memory) {
        this.memory = memory;
        hashIndex = new HashIndex(memory);
    }

    StringDictionary getDictionary() {
        return dictionary;
    }

    /// Returns a new code that no string has.
    int reserveCode() {
        int code = allocateEntry(0);
        dictionary.addEntry(dictionary.getBytes(), 0, 0);
        hashIndex.skipEntry();
        return code;
    }

    /// Writes the codes of the first `count` of the `entries` of `source`, or [HashIndex#ABSENT], to `codes`.
    void findCodes(StringDictionary source, int[] entries, int count, boolean addsStrings, int[] codes) {
        probeKeys = memory.growArray(probeKeys, 2L * count);
        missedProbes = memory.growArray(missedProbes, count);
        computeKeys(source, entries, count);
        for (int probe = 0; probe < count; probe++) {
            codes[probe] = hashKey(probe);
        }
        hashIndex.peekEntries(codes, count);
        int missCount = collectMisses(codes, count, addsStrings);
        for (int miss = 0; miss < missCount; miss++) {
            int probe = missedProbes[miss];
            codes[probe] = searchIndex(probe, source, entries[probe], addsStrings);
        }
    }

    private void computeKeys(StringDictionary source, int[] entries, int count) {
        int[] offsets = source.getOffsets();
        for (int probe = 0; probe < count; probe++) {
            int offset = offsets[entries[probe]];
            int length = offsets[entries[probe] + 1] - offset;
            if (length <= MAX_SHORT_LENGTH) {
                probeKeys[2 * probe] = source.getWord(offset) & WORD_MASKS[2 * length];
                probeKeys[2 * probe + 1] = (source.getWord(offset + Long.BYTES) & WORD_MASKS[2 * length + 1])
                        | ((long) length << (Long.SIZE - Byte.SIZE));
            } else {
                probeKeys[2 * probe] = HASHER.hashBytesToLong(source.getBytes(), offset, length);
                probeKeys[2 * probe + 1] = LONG_STRING;
            }
        }
    }

    private int hashKey(int probe) {
        return (int) HashIndex.mixWord(HashIndex.mixWord(probeKeys[2 * probe]) ^ probeKeys[2 * probe + 1]);
    }

    /// An empty slot proves that a string is absent, so it needs a search only if it is added.
    private int collectMisses(int[] candidates, int count, boolean addsStrings) {
        int absentMask = addsStrings ? 0 : 1;
        int missCount = 0;
        for (int probe = 0; probe < count; probe++) {
            long difference = getKeyDifference(candidates[probe], probe) | (probeKeys[2 * probe + 1] >>> 63);
            missedProbes[missCount] = probe;
            missCount += (int) ((difference | -difference) >>> 63) & ~((candidates[probe] >>> 31) & absentMask);
        }
        return missCount;
    }

    /// Returns 0 exactly if the keys are equal.
    private long getKeyDifference(int code, int probe) {
        return (keys[2 * code + 2] ^ probeKeys[2 * probe]) | (keys[2 * code + 3] ^ probeKeys[2 * probe + 1]);
    }

    private int searchIndex(int probe, StringDictionary source, int entry, boolean addsString) {
        int hash = hashKey(probe);
        for (int slot = hashIndex.findSlot(hash, hash); ; slot = hashIndex.findSlot(hash, slot + 1)) {
            int code = hashIndex.getEntry(slot);
            if (code == HashIndex.ABSENT && addsString) {
                storeString(probe, source, entry);
                return hashIndex.addEntry(slot, hash);
            }
            if (code == HashIndex.ABSENT || hasString(code, probe, source, entry)) {
                return code;
            }
        }
    }

    private boolean hasString(int code, int probe, StringDictionary source, int entry) {
        return getKeyDifference(code, probe) == 0
                && (probeKeys[2 * probe + 1] != LONG_STRING || dictionary.isEntryEqual(code, source, entry));
    }

    private void storeString(int probe, StringDictionary source, int entry) {
        int code = allocateEntry(source.getLength(entry));
        dictionary.copyEntry(source, entry);
        keys[2 * code + 2] = probeKeys[2 * probe];
        keys[2 * code + 3] = probeKeys[2 * probe + 1];
    }

    /// Makes room for one more string, and returns its code.
    private int allocateEntry(int length) {
        int code = dictionary.getEntryCount();
        memory.growDictionary(dictionary, 1, length);
        if (keys.length < 2 * code + 4) {
            keys = memory.growArray(keys, 2L * code + 4);
        }
        return code;
    }
}
