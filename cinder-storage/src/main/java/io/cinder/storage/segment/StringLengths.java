package io.cinder.storage.segment;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/// Counts the dictionary entries of each string column by their length, which bounds the strings of any number of rows.
/// Not thread-safe.
///
///     StringLengths := columnCount:varint (columnId:varint classCount:varint entryCount:varint{classCount})*
///
/// The size class `k` has the entries whose length has `k` significant bits.
public final class StringLengths {
    private final Map<Integer, long[]> countsByColumnId = new TreeMap<>();

    static StringLengths read(ByteReader input) {
        var lengths = new StringLengths();
        for (int remainingCount = input.readCount(); remainingCount > 0; remainingCount--) {
            long[] counts = lengths.getCounts(input.readCount());
            for (int sizeClass = 0, classCount = input.readCount(); sizeClass < classCount; sizeClass++) {
                counts[sizeClass] = input.readVarint();
            }
        }
        return lengths;
    }

    public void addEntries(int columnId, int length, long entryCount) {
        getCounts(columnId)[getSizeClass(length)] += entryCount;
    }

    /// Adds the entries that `other` has for `otherColumnId` to those of `columnId`.
    public void addColumn(int columnId, StringLengths other, int otherColumnId) {
        long[] counts = getCounts(columnId);
        long[] added = other.getCounts(otherColumnId);
        Arrays.setAll(counts, sizeClass -> counts[sizeClass] + added[sizeClass]);
    }

    /// Returns an upper bound for the distinct strings of `rowCount` rows. It is below twice the size of the longest.
    public long computeMaxBytes(int rowCount) {
        long sizeBytes = 0;
        for (long[] counts : countsByColumnId.values()) {
            long remainingCount = rowCount;
            for (int sizeClass = counts.length - 1; sizeClass > 0 && remainingCount > 0; sizeClass--) {
                long count = Math.min(remainingCount, counts[sizeClass]);
                sizeBytes += count << sizeClass;
                remainingCount -= count;
            }
        }
        return sizeBytes;
    }

    /// Returns the highest power of two up to `maxRowCount` whose rows have at most `maxBytes` of strings, or else 1.
    public int computeMaxRowCount(int maxRowCount, long maxBytes) {
        int rowCount = Integer.highestOneBit(maxRowCount);
        while (rowCount > 1 && computeMaxBytes(rowCount) > maxBytes) {
            rowCount /= 2;
        }
        return rowCount;
    }

    void addChunk(int columnId, ColumnChunk chunk) {
        long[] counts = getCounts(columnId);
        chunk.readDictionaryLengths((length, entryCount) -> counts[getSizeClass(length)] += entryCount);
    }

    void write(ByteWriter output) {
        output.writeVarint(countsByColumnId.size());
        countsByColumnId.forEach((columnId, counts) -> {
            int classCount = counts.length;
            while (classCount > 0 && counts[classCount - 1] == 0) {
                classCount--;
            }
            output.writeVarint(columnId);
            output.writeVarint(classCount);
            Arrays.stream(counts, 0, classCount).forEach(output::writeVarint);
        });
    }

    private long[] getCounts(int columnId) {
        return countsByColumnId.computeIfAbsent(columnId, _ -> new long[Integer.SIZE]);
    }

    private static int getSizeClass(int length) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(length);
    }
}
