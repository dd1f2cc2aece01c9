package io.cinder.storage.segment;

import com.google.common.math.IntMath;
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

    private long[] hashesByRow = new long[0];
    private long[] rowGroupHashes = new long[0];
    private long[] seenPrefixes = new long[0];

    /// Hashes `batch` as the rows from `firstRow` on.
    void hashRows(TableSchema schema, ColumnBatch batch, int firstRow) {
        int count = batch.getRowCount();
        hashesByRow = Longs.ensureCapacity(hashesByRow, firstRow + count, (firstRow + count) / 2);
        if (firstRow == 0) {
            BucketFunction.computeHashes(schema, batch, hashesByRow);
        } else {
            rowGroupHashes = ScratchArrays.ensureLength(rowGroupHashes, count);
            BucketFunction.computeHashes(schema, batch, rowGroupHashes);
            System.arraycopy(rowGroupHashes, 0, hashesByRow, firstRow, count);
        }
    }

    /// Returns the filter of a row group of the hashed rows.
    long[] createFilter(int bucketCount, SortedRows sorted, RowGroup rowGroup) {
        int hashCount = collectHashes(sorted, rowGroup);
        int keyCount = estimateKeyCount(hashCount, rowGroup.to() - rowGroup.from());
        // Each two bits about halve the false positives, so a lookup reads about 1 / bucketCount of the rows.
        int bitsPerKey = 2 * IntMath.log2(bucketCount, RoundingMode.CEILING);
        long[] filter = new long[Math.ceilDiv(keyCount * bitsPerKey, Long.SIZE)];
        for (int index = 0; index < hashCount; index++) {
            long hash = rowGroupHashes[index];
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

    /// Fills `rowGroupHashes` with at least one copy of each hash, and returns their count.
    private int collectHashes(SortedRows sorted, RowGroup rowGroup) {
        int rowCount = rowGroup.to() - rowGroup.from();
        rowGroupHashes = ScratchArrays.ensureLength(rowGroupHashes, rowCount);
        if (rowCount < sorted.getRowCount()) {
            for (int index = 0; index < rowCount; index++) {
                rowGroupHashes[index] = hashesByRow[sorted.rowOrder()[rowGroup.from() + index]];
            }
            return rowCount;
        }
        // In input order, the rows of one key are often adjacent.
        rowGroupHashes[0] = hashesByRow[0];
        int count = 1;
        for (int row = 1; row < rowCount; row++) {
            long hash = hashesByRow[row];
            long difference = hash ^ hashesByRow[row - 1];
            rowGroupHashes[count] = hash;
            count += (int) ((difference | -difference) >>> 63);
        }
        return count;
    }

    /// Linear counting: the share of unset bits in a bitmap of hash prefixes gives the number of distinct hashes.
    private int estimateKeyCount(int hashCount, int rowCount) {
        int wordCount = Math.ceilDiv(2 * rowCount, Long.SIZE);
        int bitCount = wordCount * Long.SIZE;
        seenPrefixes = ScratchArrays.ensureLength(seenPrefixes, wordCount);
        for (int index = 0; index < hashCount; index++) {
            int bit = BucketFunction.scaleHash(rowGroupHashes[index], bitCount);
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
