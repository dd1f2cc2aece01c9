package io.cinder.storage.segment;

import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;

/// Maps the codes of a dictionary to integers that sort like its strings. Reused from batch to batch; not thread-safe.
final class StringRanks {
    private int[] codesByRank = new int[0];

    /// NULL rows read its first element, and a kernel loads whole vectors of it.
    private int[] ranksByCode = new int[PackingKernels.PADDING_COUNT];

    private int[] ranksByRow = new int[0];
    private int rankCount;
    private boolean hasRowRanks;
    private boolean areCodesRanks;
    private boolean areAllCodesUsed;

    void rankEntries(StringDictionary dictionary, DictionarySorter sorter) {
        codesByRank = ScratchArrays.ensureLength(codesByRank, dictionary.getEntryCount());
        ranksByCode = ScratchArrays.ensureLength(ranksByCode, dictionary.getEntryCount());
        rankCount = sorter.sortEntries(dictionary, codesByRank, ranksByCode);
        hasRowRanks = false;
        areCodesRanks = false;
        areAllCodesUsed = false;
    }

    /// Ranks a dictionary whose entries are distinct and ascending.
    void useCodesAsRanks(int entryCount) {
        if (!areCodesRanks || entryCount != rankCount) {
            codesByRank = ScratchArrays.ensureLength(codesByRank, entryCount);
            ranksByCode = ScratchArrays.ensureLength(ranksByCode, entryCount);
            for (int code = 0; code < entryCount; code++) {
                codesByRank[code] = code;
                ranksByCode[code] = code;
            }
        }
        rankCount = entryCount;
        hasRowRanks = false;
        areCodesRanks = true;
        areAllCodesUsed = false;
    }

    /// Like [#useCodesAsRanks], if each entry has a row.
    void useAllCodesAsRanks(int entryCount) {
        useCodesAsRanks(entryCount);
        areAllCodesUsed = true;
    }

    boolean areAllCodesUsed() {
        return areAllCodesUsed;
    }

    /// Lets [#rankRows] take another vector with the same dictionary.
    void discardRowRanks() {
        hasRowRanks = false;
    }

    /// Returns the rank of each row of the vector with the ranked dictionary. That of a NULL row is 0.
    ///
    /// The first call computes them, so that they are still in the CPU cache when they are used.
    int[] rankRows(StringVector vector, int rowCount) {
        if (areCodesRanks && !vector.mayHaveNulls()) {
            return vector.getCodes();
        }
        if (!hasRowRanks) {
            hasRowRanks = true;
            ranksByRow = ScratchArrays.ensureLength(ranksByRow, rowCount);
            computeRowRanks(vector, rowCount);
        }
        return ranksByRow;
    }

    /// Returns the rank of each row whose code is `field` of `words`.
    int[] rankRows(long[] words, PackedField field, int rowCount) {
        ranksByRow = ScratchArrays.ensureLength(ranksByRow, rowCount + PackingKernels.PADDING_COUNT);
        readRanks(words, 0, rowCount, field, ranksByRow);
        return ranksByRow;
    }

    /// Stores the ranks of the codes in `field` of `count` words from `start` on.
    void readRanks(long[] words, int start, int count, PackedField field, int[] target) {
        PackingKernels.extractOffsets(words, start, count, field, target);
        if (!areCodesRanks) {
            PackingKernels.translateCodes(target, count, ranksByCode, (int) field.getMax() + 1);
        }
    }

    private void computeRowRanks(StringVector vector, int rowCount) {
        int[] codes = vector.getCodes();
        if (!vector.mayHaveNulls()) {
            for (int row = 0; row < rowCount; row++) {
                ranksByRow[row] = ranksByCode[codes[row]];
            }
            return;
        }
        boolean[] nulls = vector.getNulls();
        if (areCodesRanks) {
            // A merge leaves the codes of unselected rows undefined, so none may serve as an index.
            for (int row = 0; row < rowCount; row++) {
                ranksByRow[row] = codes[row] & ((nulls[row] ? 1 : 0) - 1);
            }
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            // Masking the undefined code of a NULL row is cheaper than a branch on its flag.
            int mask = (nulls[row] ? 1 : 0) - 1;
            ranksByRow[row] = ranksByCode[codes[row] & mask] & mask;
        }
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
