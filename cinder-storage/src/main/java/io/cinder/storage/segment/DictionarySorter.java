package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.Words;
import java.util.ArrayDeque;

/// Orders the entries of a dictionary and finds the repeated ones. Holds scratch memory; not thread-safe.
///
/// It sorts by 8 bytes at a time, and reads further only within runs that still tie. A work list replaces recursion,
/// whose depth would follow the string length.
final class DictionarySorter {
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
        int minLength = Integer.MAX_VALUE;
        int maxLength = 0;
        for (int index = run.from(); index < run.to(); index++) {
            int length = dictionary.getLength(codes[index]);
            minLength = Math.min(minLength, length);
            maxLength = Math.max(maxLength, length);
        }
        int depth = run.depth();
        boolean keysDecide;
        if (maxLength <= depth) {
            // The entries can differ only in trailing zero bytes, which the padded words could not show.
            for (int index = run.from(); index < run.to(); index++) {
                keys[index] = dictionary.getLength(codes[index]);
            }
            keysDecide = true;
        } else {
            int commonBytes = Long.numberOfLeadingZeros(loadWords(dictionary, codes, run, depth)) / Byte.SIZE;
            if (commonBytes > 0 && maxLength > depth + Long.BYTES) {
                depth += commonBytes;
                loadWords(dictionary, codes, run, depth);
            }
            depth += Long.BYTES;
            keysDecide = minLength == maxLength && maxLength <= depth;
        }
        radixSorter.sortPairs(keys, codes, run.from(), run.to());
        for (int index = run.from() + 1; index < run.to(); index++) {
            differsFromPrevious[index] = keys[index] != keys[index - 1];
        }
        if (!keysDecide) {
            queueTies(run, depth);
        }
    }

    /// Loads the 8 bytes at `depth` of each entry as its key, and returns the bits that vary among the keys.
    private long loadWords(StringDictionary dictionary, int[] codes, Run run, int depth) {
        byte[] bytes = dictionary.getBytes();
        int[] offsets = dictionary.getOffsets();
        long setInAny = 0;
        long setInAll = -1;
        for (int index = run.from(); index < run.to(); index++) {
            int offset = offsets[codes[index]] + depth;
            long word = Words.readSortableWord(bytes, offset, offsets[codes[index] + 1] - offset);
            keys[index] = word;
            setInAny |= word;
            setInAll &= word;
        }
        return setInAny ^ setInAll;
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
