package io.cinder.query.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.Column;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;

/// Finds the rows that have a key of a delete, with one lookup per row for all deletes on the same columns. Immutable.
final class DeleteKeyIndex {
    private static final int FILTER_BITS_PER_KEY = 32;
    private static final int MIN_FILTER_BIT_COUNT = 1 << 16;
    private static final long DIGEST_MASK = -1L << Integer.SIZE;

    private final List<ParsedRemoval> removals;
    private final int[] removalIndexes;

    /// The ordinal of the first key of each of `removalIndexes`.
    private final int[] startOrdinals;

    /// The upper half of each key's digest, followed by its ordinal. Sorted.
    private final long[] entries;

    /// Excludes most rows without a search.
    private final BitSet filter;

    private final int filterMask;
    private final long endTransactionId;

    /// @param removalIndexes those of `removals` with the same key columns, ascending
    DeleteKeyIndex(List<ParsedRemoval> removals, int[] removalIndexes) {
        this.removals = removals;
        this.removalIndexes = removalIndexes;
        startOrdinals = new int[removalIndexes.length];
        entries = new long
                [Arrays.stream(removalIndexes)
                        .map(index -> getKeys(index).getKeyCount())
                        .sum()];
        filterMask =
                2 * Integer.highestOneBit(Math.max(MIN_FILTER_BIT_COUNT, entries.length * (FILTER_BITS_PER_KEY / 2)))
                        - 1;
        filter = new BitSet(filterMask + 1);
        int ordinal = 0;
        for (int position = 0; position < removalIndexes.length; position++) {
            startOrdinals[position] = ordinal;
            DeleteKeys keys = getKeys(removalIndexes[position]);
            for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++, ordinal++) {
                entries[ordinal] = (keys.getDigest(keyIndex) & DIGEST_MASK) | ordinal;
                filter.set(getFilterIndex(keys.getDigest(keyIndex)));
            }
        }
        Arrays.sort(entries);
        endTransactionId = Arrays.stream(removalIndexes)
                .mapToObj(index -> removals.get(index).scope().transactions().bounds())
                .mapToLong(bounds -> bounds.length == 0 ? Long.MIN_VALUE : bounds[bounds.length - 1])
                .max()
                .orElseThrow();
    }

    /// Returns whether a delete from `startIndex` until `endIndex` may affect a load from `firstTransactionId` on.
    boolean mayMatch(int startIndex, int endIndex, long firstTransactionId) {
        int position = findCeiling(Arrays.binarySearch(removalIndexes, startIndex));
        return firstTransactionId < endTransactionId
                && position < removalIndexes.length
                && removalIndexes[position] < endIndex;
    }

    /// Adds each row with a key of a delete that `isSelected` to that delete's index in `rowsByRemovalIndex`.
    ///
    /// @param readColumn returns the first `rowCount` rows of a column
    void findRows(
            Function<Column, ColumnVector> readColumn,
            int rowCount,
            IntPredicate isSelected,
            ListMultimap<Integer, Integer> rowsByRemovalIndex) {
        List<ColumnVector> columns =
                getKeys(removalIndexes[0]).getColumns().stream().map(readColumn).toList();
        long[] digests = new long[rowCount];
        for (ColumnVector values : columns) {
            for (int row = 0; row < rowCount; row++) {
                digests[row] = DeleteKeys.extendDigest(digests[row], values, row);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            if (!filter.get(getFilterIndex(digests[row]))) {
                continue;
            }
            long prefix = digests[row] & DIGEST_MASK;
            int matchedIndex = -1;
            for (int entryIndex = findCeiling(Arrays.binarySearch(entries, prefix));
                    entryIndex < entries.length && (entries[entryIndex] & DIGEST_MASK) == prefix;
                    entryIndex++) {
                int ordinal = (int) entries[entryIndex];
                int position = findCeiling(Arrays.binarySearch(startOrdinals, ordinal + 1)) - 1;
                int removalIndex = removalIndexes[position];
                // A list may repeat a key.
                if (removalIndex != matchedIndex
                        && isSelected.test(removalIndex)
                        && getKeys(removalIndex)
                                .matchesRow(ordinal - startOrdinals[position], columns.getFirst(), row)) {
                    matchedIndex = removalIndex;
                    rowsByRemovalIndex.put(removalIndex, row);
                }
            }
        }
    }

    private DeleteKeys getKeys(int removalIndex) {
        return requireNonNull(removals.get(removalIndex).keys());
    }

    private int getFilterIndex(long digest) {
        return (int) (digest >>> Integer.SIZE) & filterMask;
    }

    private static int findCeiling(int searchResult) {
        return searchResult >= 0 ? searchResult : -searchResult - 1;
    }
}
