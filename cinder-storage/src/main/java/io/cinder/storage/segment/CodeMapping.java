package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;

/// Copies the strings of one dictionary to another on first use. Not thread-safe.
final class CodeMapping {
    private final StringDictionary source;

    /// By source code, the target code plus 1; 0 until the string is copied.
    private final int[] mappedCodes;

    CodeMapping(StringDictionary source) {
        this.source = source;
        this.mappedCodes = new int[source.getEntryCount()];
    }

    /// Replaces source codes in rows `from` to `to` of `target` with codes of its own dictionary.
    void translateCodes(StringVector target, int from, int to) {
        StringDictionary dictionary = target.getDictionary();
        boolean[] nulls = target.getNulls();
        int[] codes = target.getCodes();
        for (int row = from; row < to; row++) {
            if (nulls[row]) {
                continue;
            }
            int code = codes[row];
            if (mappedCodes[code] == 0) {
                mappedCodes[code] =
                        1 + dictionary.addEntry(source.getBytes(), source.getOffsets()[code], source.getLength(code));
            }
            codes[row] = mappedCodes[code] - 1;
        }
    }
}
