package io.cinder.storage.segment;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.TableSchema;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;

/// Builds the [HashKeyIndex] of one segment after another. Holds scratch memory; not thread-safe.
final class HashIndexWriter {
    /// The word that adjacent pages repeat then adds 3%.
    private static final int WORDS_PER_PAGE_AND_ROW_GROUP = 32;

    private long[] runHashes = new long[0];
    private int[] runStarts = new int[0];
    private int runCount;

    /// Whether `hashesByRow` covers all rows, and not only the last batch.
    private boolean hasRowHashes;

    private long[] hashesByRow = new long[0];
    private long[] rowGroupHashes = new long[0];
    private long[] seenPrefixes = new long[0];

    /// Hashes `batch` as the rows from `firstRow` on. The rows of one key are often adjacent, so it keeps runs.
    void hashRows(TableSchema schema, ColumnBatch batch, int firstRow) {
        int count = batch.getRowCount();
        runCount = firstRow == 0 ? 0 : runCount;
        hasRowHashes = firstRow == 0;
        hashesByRow = ScratchArrays.ensureLength(hashesByRow, count);
        BucketFunction.computeHashes(schema, batch, hashesByRow);
        runHashes = Longs.ensureCapacity(runHashes, runCount + count, runCount / 2);
        runStarts = Ints.ensureCapacity(runStarts, runCount + count, runCount / 2);
        runCount = appendRuns(hashesByRow, count, firstRow, runHashes, runStarts, runCount);
    }

    private static int appendRuns(
            long[] hashes, int count, int firstRow, long[] runHashes, int[] runStarts, int runCount) {
        int end = runCount;
        long previous = ~hashes[0];
        for (int row = 0; row < count; row++) {
            long difference = hashes[row] ^ previous;
            previous = hashes[row];
            runHashes[end] = previous;
            runStarts[end] = firstRow + row;
            end += (int) ((difference | -difference) >>> 63);
        }
        return end;
    }

    /// Returns the filter of a row group of the hashed rows.
    long[] createFilter(int bucketCount, SortedRows sorted, RowGroup rowGroup) {
        boolean hasAllRows = rowGroup.to() - rowGroup.from() == sorted.getRowCount();
        long[] hashes = hasAllRows ? runHashes : gatherHashes(sorted, rowGroup);
        int hashCount = hasAllRows ? runCount : rowGroup.to() - rowGroup.from();
        int keyCount = estimateKeyCount(hashes, hashCount, rowGroup.to() - rowGroup.from());
        // Each two bits about halve the false positives, so a lookup reads about 1 / bucketCount of the rows.
        int bitsPerKey = 2 * IntMath.log2(bucketCount, RoundingMode.CEILING);
        long[] filter = new long[Math.ceilDiv(keyCount * bitsPerKey, Long.SIZE)];
        for (int index = 0; index < hashCount; index++) {
            long hash = hashes[index];
            filter[BucketFunction.scaleHash(hash, filter.length)] |= HashKeyIndex.selectBits(hash);
        }
        return filter;
    }

    /// Writes the pages, and returns the index that describes them.
    static HashKeyIndex writePages(List<Integer> columnIds, List<long[]> filters, ByteWriter output) {
        int[] wordCounts = filters.stream().mapToInt(filter -> filter.length).toArray();
        int pageCount = Math.ceilDiv(Arrays.stream(wordCounts).sum(), WORDS_PER_PAGE_AND_ROW_GROUP * filters.size());
        var index = new HashKeyIndex(columnIds, pageCount, wordCounts);
        for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
            int pageStart = output.getPosition();
            for (int rowGroupIndex = 0; rowGroupIndex < wordCounts.length; rowGroupIndex++) {
                long[] filter = filters.get(rowGroupIndex);
                int lastWord = index.getFirstWord(rowGroupIndex, pageIndex + 1);
                for (int word = index.getFirstWord(rowGroupIndex, pageIndex); word <= lastWord; word++) {
                    output.writeLong(word < filter.length ? filter[word] : 0);
                }
            }
            output.writeChecksum(pageStart);
        }

        return index;
    }

    private long[] gatherHashes(SortedRows sorted, RowGroup rowGroup) {
        if (!hasRowHashes) {
            hasRowHashes = true;
            hashesByRow = ScratchArrays.ensureLength(hashesByRow, sorted.getRowCount());
            expandRuns(sorted.getRowCount());
        }
        int rowCount = rowGroup.to() - rowGroup.from();
        rowGroupHashes = ScratchArrays.ensureLength(rowGroupHashes, rowCount);
        PackingKernels.gatherWords(hashesByRow, sorted.rowOrder(), rowGroup.from(), rowCount, rowGroupHashes);
        return rowGroupHashes;
    }

    /// A loop per run would mispredict its end.
    private void expandRuns(int rowCount) {
        int run = 0;
        for (int row = 0; row < rowCount; row++) {
            int next = Math.min(run + 1, runCount - 1);
            run = runStarts[next] == row ? next : run;
            hashesByRow[row] = runHashes[run];
        }
    }

    /// Linear counting: the share of unset bits in a bitmap of hash prefixes gives the number of distinct hashes.
    private int estimateKeyCount(long[] hashes, int hashCount, int rowCount) {
        int wordCount = Math.ceilDiv(2 * rowCount, Long.SIZE);
        int bitCount = wordCount * Long.SIZE;
        seenPrefixes = ScratchArrays.ensureLength(seenPrefixes, wordCount);
        for (int index = 0; index < hashCount; index++) {
            int bit = BucketFunction.scaleHash(hashes[index], bitCount);
            seenPrefixes[bit >>> 6] |= 1L << bit;
        }
        int setCount = 0;
        for (int word = 0; word < wordCount; word++) {
            setCount += Long.bitCount(seenPrefixes[word]);
            seenPrefixes[word] = 0;
        }
        return (int) Math.ceil(-bitCount * StrictMath.log1p((double) -setCount / bitCount));
    }
}
