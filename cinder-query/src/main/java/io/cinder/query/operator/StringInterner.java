package io.cinder.query.operator;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.batch.StringDictionary;
import java.util.Arrays;

/// Gives equal strings from any dictionaries one code. It hashes each entry of a source dictionary at most once.
final class StringInterner {
    private static final Hasher64 HASHER = Hashing.wyhashFinal4();

    /// Makes 0 mean "not looked up" in `cachedCodes`, where [HashIndex#ABSENT] is a result too.
    private static final int CACHE_BIAS = 2;

    private final StringDictionary dictionary = new StringDictionary();
    private final HashIndex index = new HashIndex();
    private StringDictionary source = dictionary;
    private int[] cachedCodes = new int[0];

    StringDictionary getDictionary() {
        return dictionary;
    }

    long getSizeBytes() {
        return index.getSizeBytes()
                + dictionary.getBytes().length
                + (long) Integer.BYTES * dictionary.getOffsets().length;
    }

    /// Selects the dictionary of the following calls. Its entries must never change.
    void setSource(StringDictionary nextSource) {
        if (cachedCodes.length < nextSource.getEntryCount()) {
            cachedCodes = new int[nextSource.getEntryCount()];
        } else if (!source.equals(nextSource)) {
            Arrays.fill(cachedCodes, 0, nextSource.getEntryCount(), 0);
        }
        source = nextSource;
    }

    /// Returns the code of a string, or [HashIndex#ABSENT]. All calls that add strings precede those that do not.
    int findCode(int sourceCode, boolean addsString) {
        if (cachedCodes[sourceCode] == 0) {
            cachedCodes[sourceCode] = searchIndex(sourceCode, addsString) + CACHE_BIAS;
        }
        return cachedCodes[sourceCode] - CACHE_BIAS;
    }

    private int searchIndex(int sourceCode, boolean addsString) {
        int offset = source.getOffsets()[sourceCode];
        int length = source.getLength(sourceCode);
        int hash = (int) HASHER.hashBytesToLong(source.getBytes(), offset, length);
        for (int slot = index.findSlot(hash, hash); ; slot = index.findSlot(hash, slot + 1)) {
            int code = index.getEntry(slot);
            if (code == HashIndex.ABSENT && addsString) {
                dictionary.addEntry(source.getBytes(), offset, length);
                return index.addEntry(slot, hash);
            }
            if (code == HashIndex.ABSENT || dictionary.compareEntry(code, source, sourceCode) == 0) {
                return code;
            }
        }
    }
}
