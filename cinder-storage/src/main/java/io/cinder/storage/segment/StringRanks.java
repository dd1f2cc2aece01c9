package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;

/// Maps the codes of a dictionary to integers that sort like its strings. Reused from batch to batch; not thread-safe.
final class StringRanks {
    private int[] codesByRank = new int[0];
    private int[] ranksByCode = new int[0];
    private long[] ranksByRow = new long[0];
    private int rankCount;

    void rankEntries(StringDictionary dictionary, DictionarySorter sorter) {
        codesByRank = ScratchArrays.ensureLength(codesByRank, dictionary.getEntryCount());
        ranksByCode = ScratchArrays.ensureLength(ranksByCode, dictionary.getEntryCount());
        rankCount = sorter.sortEntries(dictionary, codesByRank, ranksByCode);
    }

    /// Returns the rank of each row of a vector with the ranked dictionary. That of a NULL row is undefined.
    long[] rankRows(StringVector vector, int rowCount) {
        ranksByRow = ScratchArrays.ensureLength(ranksByRow, rowCount);
        int[] codes = vector.getCodes();
        int maxCode = vector.getDictionary().getEntryCount() - 1;
        if (maxCode >= 0) {
            for (int row = 0; row < rowCount; row++) {
                // Clamping the undefined code of a NULL row is cheaper than a branch on its flag.
                ranksByRow[row] = ranksByCode[Math.min(codes[row] & Integer.MAX_VALUE, maxCode)];
            }
        }
        return ranksByRow;
    }

    int getRankCount() {
        return rankCount;
    }

    int[] getCodesByRank() {
        return codesByRank;
    }

    int[] getRanksByCode() {
        return ranksByCode;
    }
}
