package io.cinder.query.operator;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import java.util.Arrays;

/// Gives equal strings from any dictionaries one code, and NULL a code of its own. Codes are consecutive from 0.
///
/// It hashes each entry of a source dictionary at most once. Finding new entries, hashing them and probing the index
/// are separate loops, so that the cache misses of consecutive rows overlap.
final class StringInterner {
    private static final Hasher64 HASHER = Hashing.wyhashFinal4();

    /// Makes 0 mean "not looked up" in `cachedCodes`, where [HashIndex#ABSENT] is a result too.
    private static final int CACHE_BIAS = 2;

    private final StringDictionary dictionary = new StringDictionary();
    private final HashIndex index = new HashIndex();
    private int nullCode = HashIndex.ABSENT;
    private StringDictionary source = dictionary;
    private int[] cachedCodes = new int[0];
    private int cachedCount;
    private int[] uncachedEntries = new int[0];
    private int[] hashes = new int[0];
    private int[] candidates = new int[0];

    static int hashEntry(StringDictionary entries, int code) {
        return (int) HASHER.hashBytesToLong(entries.getBytes(), entries.getOffsets()[code], entries.getLength(code));
    }

    StringDictionary getDictionary() {
        return dictionary;
    }

    /// Returns [HashIndex#ABSENT] if no NULL was added.
    int getNullCode() {
        return nullCode;
    }

    long getSizeBytes() {
        return index.getSizeBytes()
                + dictionary.getBytes().length
                + (long) Integer.BYTES * dictionary.getOffsets().length;
    }

    /// Writes the code of each row, or [HashIndex#ABSENT], to `codes`. All calls that add strings precede those that
    /// do not. The entries of the vector's dictionary must never change.
    void findCodes(StringVector strings, int rowCount, boolean addsStrings, int[] codes) {
        setSource(strings.getDictionary());
        if (cachedCount < source.getEntryCount()) {
            lookUpEntries(collectUncachedEntries(strings, rowCount), addsStrings);
        }
        int[] sourceCodes = strings.getCodes();
        if (strings.mayHaveNulls()) {
            for (int row = 0; row < rowCount; row++) {
                codes[row] =
                        strings.isNull(row) ? findNullCode(addsStrings) : cachedCodes[sourceCodes[row]] - CACHE_BIAS;
            }
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            codes[row] = cachedCodes[sourceCodes[row]] - CACHE_BIAS;
        }
    }

    private void setSource(StringDictionary nextSource) {
        if (cachedCodes.length < nextSource.getEntryCount()) {
            cachedCodes = new int[nextSource.getEntryCount()];
            cachedCount = 0;
        } else if (!source.equals(nextSource)) {
            Arrays.fill(cachedCodes, 0, nextSource.getEntryCount(), 0);
            cachedCount = 0;
        }
        source = nextSource;
    }

    private int collectUncachedEntries(StringVector strings, int rowCount) {
        if (uncachedEntries.length < rowCount) {
            uncachedEntries = new int[rowCount];
            hashes = new int[rowCount];
            candidates = new int[rowCount];
        }
        int[] sourceCodes = strings.getCodes();
        boolean[] nulls = strings.getNulls();
        int entryCount = 0;
        for (int row = 0; row < rowCount; row++) {
            if (!nulls[row]) {
                // A branch on this would be unpredictable. Adding it marks the entry as collected.
                int isUncached = (cachedCodes[sourceCodes[row]] - 1) >>> 31;
                cachedCodes[sourceCodes[row]] += isUncached;
                uncachedEntries[entryCount] = sourceCodes[row];
                entryCount += isUncached;
            }
        }
        return entryCount;
    }

    private void lookUpEntries(int entryCount, boolean addsStrings) {
        for (int entry = 0; entry < entryCount; entry++) {
            hashes[entry] = hashEntry(source, uncachedEntries[entry]);
        }
        for (int entry = 0; entry < entryCount; entry++) {
            candidates[entry] = index.peekEntry(hashes[entry]);
        }
        for (int entry = 0; entry < entryCount; entry++) {
            int sourceCode = uncachedEntries[entry];
            int code = candidates[entry];
            boolean isFound = code != HashIndex.ABSENT && dictionary.isEntryEqual(code, source, sourceCode);
            cachedCodes[sourceCode] =
                    (isFound ? code : searchIndex(sourceCode, hashes[entry], addsStrings)) + CACHE_BIAS;
        }
        cachedCount += entryCount;
    }

    private int findNullCode(boolean addsNull) {
        if (nullCode == HashIndex.ABSENT && addsNull) {
            nullCode = dictionary.addEntry(source.getBytes(), 0, 0);
            index.skipEntry();
        }
        return nullCode;
    }

    private int searchIndex(int sourceCode, int hash, boolean addsString) {
        for (int slot = index.findSlot(hash, hash); ; slot = index.findSlot(hash, slot + 1)) {
            int code = index.getEntry(slot);
            if (code == HashIndex.ABSENT && addsString) {
                dictionary.copyEntry(source, sourceCode);
                return index.addEntry(slot, hash);
            }
            if (code == HashIndex.ABSENT || dictionary.isEntryEqual(code, source, sourceCode)) {
                return code;
            }
        }
    }
}
