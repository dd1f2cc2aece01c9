package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;

/// A string column as integers that sort like its strings. Reused from batch to batch; not thread-safe.
final class StringRanks {
    private int[] codesByRank = new int[0];
    private long[] ranksByRow = new long[0];
    private int rankCount;

    void rankRows(StringVector vector, int rowCount, DictionarySorter sorter) {
        StringDictionary dictionary = vector.getDictionary();
        codesByRank = ScratchArrays.ensureLength(codesByRank, dictionary.getEntryCount());
        ranksByRow = ScratchArrays.ensureLength(ranksByRow, rowCount);
        rankCount = sorter.sortEntries(dictionary, codesByRank);
        if (rankCount == 0) {
            return;
        }
        int[] ranks = sorter.getRanks();
        int[] codes = vector.getCodes();
        int maxCode = dictionary.getEntryCount() - 1;
        for (int row = 0; row < rowCount; row++) {
            // Clamping the undefined code of a NULL row is cheaper than a branch on its flag.
            ranksByRow[row] = ranks[Math.min(codes[row] & Integer.MAX_VALUE, maxCode)];
        }
    }

    int getRankCount() {
        return rankCount;
    }

    int[] getCodesByRank() {
        return codesByRank;
    }

    long[] getRanksByRow() {
        return ranksByRow;
    }
}
