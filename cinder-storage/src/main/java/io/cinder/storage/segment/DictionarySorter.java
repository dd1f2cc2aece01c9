package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;
import java.util.ArrayDeque;

/// Orders the entries of a dictionary and finds the repeated ones. Holds scratch memory; not thread-safe.
///
/// It sorts by the 8 bytes after the common prefix, and reads further only within runs that still tie. A work list
/// replaces recursion, whose depth would follow the string length.
final class DictionarySorter {
    /// The depth after keys that tie only for equal entries.
    private static final int FINAL_DEPTH = Integer.MAX_VALUE;

    private final RadixSorter radixSorter;
    private final ArrayDeque<Run> tiedRuns = new ArrayDeque<>();
    private long[] keys = new long[0];

    private boolean[] differsFromPrevious = new boolean[0];

    DictionarySorter(RadixSorter radixSorter) {
        this.radixSorter = radixSorter;
    }

    /// Stores one code per distinct entry in `sortedCodes`, in ascending order, and returns their count.
    ///
    /// @param ranks receives, by code, each entry's index in `sortedCodes`
    int sortEntries(StringDictionary dictionary, int[] sortedCodes, int[] ranks) {
        int entryCount = dictionary.getEntryCount();
        keys = ScratchArrays.ensureLength(keys, entryCount);

        differsFromPrevious = ScratchArrays.ensureLength(differsFromPrevious, entryCount);
        if (entryCount == 0) {
            return 0;
        }
        for (int code = 0; code < entryCount; code++) {
            sortedCodes[code] = code;
        }
        differsFromPrevious[0] = true;
        for (Run run = new Run(0, entryCount, 0); run != null; run = tiedRuns.pollLast()) {
            sortRun(dictionary, sortedCodes, run);
        }
        int rank = -1;
        for (int index = 0; index < entryCount; index++) {
            int code = sortedCodes[index];
            rank += differsFromPrevious[index] ? 1 : 0;
            ranks[code] = rank;
            sortedCodes[rank] = code;
        }
        return rank + 1;
    }

    private void sortRun(StringDictionary dictionary, int[] codes, Run run) {
        int nextDepth = loadKeys(dictionary, codes, run);
        radixSorter.sortPairs(keys, codes, run.from(), run.to());
        for (int index = run.from() + 1; index < run.to(); index++) {
            differsFromPrevious[index] = keys[index] != keys[index - 1];
        }
        if (nextDepth != FINAL_DEPTH) {
            queueTies(run, nextDepth);
        }
    }

    /// Returns the depth through which entries with equal keys are equal.
    ///
    /// The common prefix shrinks to its final length within a few entries, so one pass reads the scattered strings.
    private int loadKeys(StringDictionary dictionary, int[] codes, Run run) {
        byte[] bytes = dictionary.getBytes();
        int[] offsets = dictionary.getOffsets();
        int depth = run.depth();
        int firstOffset = offsets[codes[run.from()]];
        int firstLength = dictionary.getLength(codes[run.from()]);
        int prefixLength = Math.max(depth, firstLength);
        int staleKeysEnd = run.from();
        int varyingLengthBits = 0;
        int maxLength = 0;
        for (int index = run.from(); index < run.to(); index++) {
            int offset = offsets[codes[index]];
            int length = offsets[codes[index] + 1] - offset;
            varyingLengthBits |= length ^ firstLength;
            maxLength = Math.max(maxLength, length);
            int commonLength = Math.min(prefixLength, Math.max(depth, length));
            for (int position = depth; position < commonLength; position += Long.BYTES) {
                long difference =
                        Words.readWord(bytes, firstOffset + position) ^ Words.readWord(bytes, offset + position);
                if (difference != 0) {
                    commonLength = Math.min(commonLength, position + Words.getFirstIndex(difference));
                }
            }
            if (commonLength < prefixLength) {
                prefixLength = commonLength;
                staleKeysEnd = index;
            }
            keys[index] = Words.readSortableWord(bytes, offset + prefixLength, length - prefixLength);
        }
        if (maxLength <= depth) {
            // The entries can differ only in trailing zero bytes, which the padded words could not show.
            for (int index = run.from(); index < run.to(); index++) {
                keys[index] = dictionary.getLength(codes[index]);
            }
            return FINAL_DEPTH;
        }
        for (int index = run.from(); index < staleKeysEnd; index++) {
            int offset = offsets[codes[index]] + prefixLength;
            keys[index] = Words.readSortableWord(bytes, offset, offsets[codes[index] + 1] - offset);
        }
        int nextDepth = prefixLength + Long.BYTES;
        return varyingLengthBits == 0 && maxLength <= nextDepth ? FINAL_DEPTH : nextDepth;
    }

    private void queueTies(Run run, int depth) {
        int start = run.from();
        while (start < run.to()) {
            int end = RadixSorter.findRunEnd(keys, start, run.to(), -1L);
            if (end - start > 1) {
                tiedRuns.addLast(new Run(start, end, depth));
            }
            start = end;
        }
    }

    /// Entries whose first `depth` bytes, padded with zeros, are equal.
    private record Run(int from, int to, int depth) {}
}
