package io.cinder.storage.segment;

/// The strings of a batch that occur in one chunk, renumbered from 0. Holds scratch memory; not thread-safe.
final class UsedRanks {
    /// One bit per rank; all clear between calls.
    private long[] bitmap = new long[0];

    private int[] chunkCodesByRank = new int[0];
    private int[] batchCodes = new int[0];
    private int count;

    /// Collects the ranks of `rows[from..to)`, none of which is NULL.
    void collectRanks(StringRanks ranks, int[] rows, int from, int to) {
        int wordCount = Math.ceilDiv(ranks.getRankCount(), Long.SIZE);
        bitmap = ScratchArrays.ensureLength(bitmap, wordCount);
        chunkCodesByRank = ScratchArrays.ensureLength(chunkCodesByRank, ranks.getRankCount());
        batchCodes = ScratchArrays.ensureLength(batchCodes, ranks.getRankCount());
        markRanks(ranks.getRanksByRow(), rows, from, to, wordCount);
        int[] codesByRank = ranks.getCodesByRank();
        int chunkCode = 0;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            for (long word = bitmap[wordIndex]; word != 0; word &= word - 1) {
                int rank = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
                chunkCodesByRank[rank] = chunkCode;
                batchCodes[chunkCode++] = codesByRank[rank];
            }
            bitmap[wordIndex] = 0;
        }
        count = chunkCode;
    }

    int getCount() {
        return count;
    }

    int[] getChunkCodesByRank() {
        return chunkCodesByRank;
    }

    /// Returns, by chunk code, the code of the same string in the batch's dictionary.
    int[] getBatchCodes() {
        return batchCodes;
    }

    private void markRanks(long[] ranksByRow, int[] rows, int from, int to, int wordCount) {
        if (wordCount == 1) {
            // In a register, an update does not wait for the preceding store to the same word.
            long word = 0;
            for (int index = from; index < to; index++) {
                word |= 1L << ranksByRow[rows[index]];
            }
            bitmap[0] = word;
            return;
        }
        for (int index = from; index < to; index++) {
            int rank = (int) ranksByRow[rows[index]];
            bitmap[rank >>> 6] |= 1L << rank;
        }
    }
}
