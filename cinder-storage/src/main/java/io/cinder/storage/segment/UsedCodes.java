package io.cinder.storage.segment;

/// Renumbers the codes that some rows use from 0, keeping their order. Holds scratch memory; not thread-safe.
final class UsedCodes {
    /// One bit per original code; all clear between calls.
    private long[] bitmap = new long[0];

    private int[] newCodes = new int[0];
    private int[] originalCodes = new int[0];

    /// Replaces `codes[from..to)`, which are below `codeCount`, and returns the number of distinct ones.
    int renumberCodes(int[] codes, int from, int to, int codeCount) {
        int wordCount = Math.ceilDiv(codeCount, Long.SIZE);
        bitmap = ScratchArrays.ensureLength(bitmap, wordCount);
        newCodes = ScratchArrays.ensureLength(newCodes, codeCount);
        originalCodes = ScratchArrays.ensureLength(originalCodes, codeCount);
        markCodes(codes, from, to, wordCount);
        int usedCount = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            for (long word = bitmap[wordIndex]; word != 0; word &= word - 1) {
                int code = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                newCodes[code] = usedCount;
                originalCodes[usedCount++] = code;
            }
            bitmap[wordIndex] = 0;
        }
        if (usedCount < codeCount) {
            for (int index = from; index < to; index++) {
                codes[index] = newCodes[codes[index]];
            }
        }
        return usedCount;
    }

    /// Returns the original codes of the last call, by new code.
    int[] getOriginalCodes() {
        return originalCodes;
    }

    private void markCodes(int[] codes, int from, int to, int wordCount) {
        if (wordCount == 1) {
            // In a register, an update does not wait for the preceding store to the same word.
            long word = 0;
            for (int index = from; index < to; index++) {
                word |= 1L << codes[index];
            }
            bitmap[0] = word;
            return;
        }
        for (int index = from; index < to; index++) {
            bitmap[codes[index] >>> 6] |= 1L << codes[index];
        }
    }
}
