package io.cinder.storage.key;

import io.cinder.storage.segment.RowBitmap;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.VersionSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The delete vector of one segment: the rows that other rows supersede. Thread-safe.
///
/// It has a bit for each row, and a log with the version of each recent mark. A read of an earlier version undoes the
/// later marks. The log has a limited size, so the vector serves only the versions from its *minimum version* on.
final class SupersededRows {
    /// The log of a small segment stays complete. That of a large one has two bits for each row.
    private static final int MIN_LOG_LIMIT = 1 << 16;

    private static final int ROWS_PER_LOG_ENTRY = 32;
    private static final int ROW_BITS = 16;
    private static final int ROW_GROUP_OVERHEAD_BYTES = 48;
    private static final long[] NO_WORDS = {};

    private final Segment segment;
    private final VersionSet revertedVersions;
    private final long logLimit;

    /// By row group. Each is empty until it has a mark.
    private final long[][] words;

    /// By row group, `version << 16 | row` in any order.
    private final long[][] logs;

    private final int[] logSizes;
    private long logSize;
    private int bucketCount;

    /// The bucket count and the checked version before the last split, for the scans that began before it.
    private int previousBucketCount;

    private long previousCheckedVersion;
    private long minVersion;
    private long maxMarkedVersion;
    private long checkedVersion;
    private long rowCount;
    private long sizeBytes;

    /// @param revertedVersions those of the tablet, whose rows supersede nothing
    SupersededRows(Segment segment, VersionSet revertedVersions, long checkedVersion) {
        this.segment = segment;
        this.revertedVersions = revertedVersions;
        this.checkedVersion = checkedVersion;
        minVersion = checkedVersion;
        logLimit = Math.max(MIN_LOG_LIMIT, segment.getRowCount() / ROWS_PER_LOG_ENTRY);
        words = new long[segment.getRowGroupCount()][];
        Arrays.fill(words, NO_WORDS);
        logs = words.clone();
        logSizes = new int[words.length];
        sizeBytes = (long) ROW_GROUP_OVERHEAD_BYTES * words.length;
    }

    VersionSet getRevertedVersions() {
        return revertedVersions;
    }

    /// Returns the bucket count of the last pass, which may have left the rows of other buckets unmarked.
    synchronized int getBucketCount() {
        return bucketCount;
    }

    synchronized void raiseBucketCount(int count) {
        if (count > bucketCount) {
            previousBucketCount = bucketCount;
            previousCheckedVersion = checkedVersion;
            bucketCount = count;
        }
    }

    /// Returns the version up to which every superseded row is marked.
    synchronized long getCheckedVersion() {
        return checkedVersion;
    }

    synchronized void setCheckedVersion(long version) {
        checkedVersion = version;
    }

    synchronized long getRowCount() {
        return rowCount;
    }

    synchronized long getSizeBytes() {
        return sizeBytes;
    }

    /// Takes no lock, so only the thread that would mark the row may call this.
    boolean containsRow(int rowGroupIndex, int row) {
        long[] bits = words[rowGroupIndex];
        return bits.length > 0 && (bits[row / Long.SIZE] >>> row & 1) != 0;
    }

    /// Marks a row that is not marked yet.
    ///
    /// @param version the first that supersedes it, or 0 if the row is visible at no version
    synchronized void addRow(int rowGroupIndex, int row, long version) {
        if (words[rowGroupIndex].length == 0) {
            words[rowGroupIndex] = RowBitmap.allocateWords(segment.getRowCount(rowGroupIndex));
            sizeBytes += (long) Long.BYTES * words[rowGroupIndex].length;
        }
        words[rowGroupIndex][row / Long.SIZE] |= 1L << row;
        rowCount++;
        if (version <= minVersion) {
            return;
        }
        if (logSizes[rowGroupIndex] == logs[rowGroupIndex].length) {
            resizeLog(rowGroupIndex, logSizes[rowGroupIndex] * 3 / 2 + 8);
        }
        logs[rowGroupIndex][logSizes[rowGroupIndex]++] = version << ROW_BITS | row;
        maxMarkedVersion = Math.max(maxMarkedVersion, version);
        if (++logSize > logLimit) {
            while (logSize > logLimit / 2) {
                raiseMinVersion(minVersion + Math.ceilDiv(maxMarkedVersion - minVersion, 2));
            }
        }
    }

    /// Forgets the versions of the marks up to `version`.
    synchronized void raiseMinVersion(long version) {
        if (version <= minVersion) {
            return;
        }
        minVersion = version;
        for (int index = 0; index < logs.length && logSize > 0; index++) {
            int keptCount = 0;
            for (int entryIndex = 0; entryIndex < logSizes[index]; entryIndex++) {
                if (logs[index][entryIndex] >>> ROW_BITS > version) {
                    logs[index][keptCount++] = logs[index][entryIndex];
                }
            }
            logSize -= logSizes[index] - keptCount;
            logSizes[index] = keptCount;
            resizeLog(index, keptCount);
        }
    }

    /// The marks of a row group at one version.
    ///
    /// @param words a copy; null if no row is marked
    /// @param checkedVersion later versions may supersede further rows
    record Marks(long @Nullable [] words, long checkedVersion) {}

    /// Returns null if `version` is below the minimum version, or the view precedes two splits.
    synchronized @Nullable Marks copyMarks(int rowGroupIndex, long version, int viewBucketCount) {
        if (version < minVersion || viewBucketCount < previousBucketCount) {
            return null;
        }
        long viewCheckedVersion = viewBucketCount < bucketCount ? previousCheckedVersion : checkedVersion;
        if (words[rowGroupIndex].length == 0) {
            return new Marks(null, viewCheckedVersion);
        }
        long[] copy = words[rowGroupIndex].clone();
        for (int index = 0; version < maxMarkedVersion && index < logSizes[rowGroupIndex]; index++) {
            long entry = logs[rowGroupIndex][index];
            if (entry >>> ROW_BITS > version) {
                int row = (int) entry & ((1 << ROW_BITS) - 1);
                copy[row / Long.SIZE] &= ~(1L << row);
            }
        }
        return new Marks(copy, viewCheckedVersion);
    }

    private void resizeLog(int rowGroupIndex, int capacity) {
        sizeBytes += (long) Long.BYTES * (capacity - logs[rowGroupIndex].length);
        logs[rowGroupIndex] = Arrays.copyOf(logs[rowGroupIndex], capacity);
    }
}
