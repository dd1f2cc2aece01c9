package io.cinder.query.operator;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.query.memory.MemoryAccount;
import java.lang.ref.WeakReference;
import java.util.Arrays;

/// Gives equal strings from any dictionaries one code, and NULL a code of its own. Codes are consecutive from 0.
///
/// It caches the code of each entry of the current source dictionary, so that a repeated entry is hashed only once.
final class StringKeyEncoder {
    /// Makes 0 mean "not looked up" in `cachedCodes`, where [HashIndex#ABSENT] is a result too.
    private static final int CACHE_BIAS = 2;

    /// With more entries per row than this, clearing the cache costs more than its hits save.
    private static final int MAX_CACHED_ENTRIES_PER_ROW = 16;

    private final MemoryAccount memory;
    private final StringTable table;
    private int nullCode = HashIndex.ABSENT;

    /// Weak, because the dictionary's memory is charged only for as long as its producer holds it.
    private WeakReference<StringDictionary> cachedSource = new WeakReference<>(null);
    private int[] cachedCodes = new int[0];
    private int cachedCount;
    private int[] uncachedEntries = new int[0];

    StringKeyEncoder(MemoryAccount memory) {
        this.memory = memory;
        table = new StringTable(memory);
    }

    StringDictionary getDictionary() {
        return table.getDictionary();
    }

    /// Returns [HashIndex#ABSENT] if no NULL was added.
    int getNullCode() {
        return nullCode;
    }

    /// Writes the code of each row, or [HashIndex#ABSENT], to `codes`. All calls that add strings precede those that
    /// do not. The vector's dictionary must never change.
    void findCodes(StringVector strings, int rowCount, boolean addsStrings, int[] codes) {
        StringDictionary source = strings.getDictionary();
        int[] entries = strings.getCodes();
        if (!strings.mayHaveNulls() && !isWorthCaching(source, rowCount)) {
            table.findCodes(source, entries, rowCount, addsStrings, codes);
            return;
        }
        setSource(source);
        if (cachedCount < source.getEntryCount()) {
            int entryCount = collectUncachedEntries(strings, rowCount);
            table.findCodes(source, uncachedEntries, entryCount, addsStrings, codes);
            for (int index = 0; index < entryCount; index++) {
                cachedCodes[uncachedEntries[index]] = codes[index] + CACHE_BIAS;
            }
            cachedCount += entryCount;
        }
        readCachedCodes(strings, rowCount, addsStrings, codes);
    }

    /// A dictionary with one entry per row, as a page or a function returns it, repeats none.
    private static boolean isWorthCaching(StringDictionary source, int rowCount) {
        return source.getEntryCount() != rowCount && source.getEntryCount() / MAX_CACHED_ENTRIES_PER_ROW <= rowCount;
    }

    private void setSource(StringDictionary source) {
        if (!cachedSource.refersTo(source)) {
            cachedCodes = memory.growArray(cachedCodes, source.getEntryCount());
            Arrays.fill(cachedCodes, 0, source.getEntryCount(), 0);
            cachedCount = 0;
            cachedSource = new WeakReference<>(source);
        }
    }

    private int collectUncachedEntries(StringVector strings, int rowCount) {
        uncachedEntries = memory.growArray(uncachedEntries, rowCount);
        int runCount = collectRuns(strings, rowCount, uncachedEntries);
        int entryCount = 0;
        for (int run = 0; run < runCount; run++) {
            int entry = uncachedEntries[run];
            // A branch on this would be unpredictable. Adding it marks the entry as collected.
            int isUncached = (cachedCodes[entry] - 1) >>> 31;
            cachedCodes[entry] += isUncached;
            uncachedEntries[entryCount] = entry;
            entryCount += isUncached;
        }
        return entryCount;
    }

    /// Writes one entry for each run of equal ones. In a sorted column, each row would otherwise wait for the previous
    /// row's write to the cache.
    private static int collectRuns(StringVector strings, int rowCount, int[] runEntries) {
        int[] entries = strings.getCodes();
        boolean[] nulls = strings.getNulls();
        int runCount = 0;
        int previous = -1;
        for (int row = 0; row < rowCount; row++) {
            if (!nulls[row]) {
                int difference = entries[row] ^ previous;
                previous = entries[row];
                runEntries[runCount] = previous;
                runCount += (difference | -difference) >>> 31;
            }
        }
        return runCount;
    }

    private void readCachedCodes(StringVector strings, int rowCount, boolean addsNull, int[] codes) {
        int[] entries = strings.getCodes();
        if (strings.mayHaveNulls()) {
            for (int row = 0; row < rowCount; row++) {
                codes[row] = strings.isNull(row) ? findNullCode(addsNull) : cachedCodes[entries[row]] - CACHE_BIAS;
            }
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            codes[row] = cachedCodes[entries[row]] - CACHE_BIAS;
        }
    }

    private int findNullCode(boolean addsNull) {
        if (nullCode == HashIndex.ABSENT && addsNull) {
            nullCode = table.reserveCode();
        }
        return nullCode;
    }
}
