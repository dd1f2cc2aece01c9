package io.cinder.query.scan;

import io.cinder.storage.segment.SegmentVersion;
import java.util.Arrays;
import java.util.List;

/// The transaction of each version in one segment. One thread uses it.
///
/// Rows are sorted by their keys, so their versions are in random order. Those are mostly consecutive numbers, which do
/// not collide in a direct-mapped cache.
final class VersionTransactions {
    private final long[] versions;
    private final long[] transactionIds;

    /// For each value of a version's low bits, the index of the last such version that was requested.
    private final int[] recentIndexes;

    /// @param entries in ascending order
    VersionTransactions(List<SegmentVersion> entries) {
        versions = entries.stream().mapToLong(SegmentVersion::version).toArray();
        transactionIds = entries.stream()
                .mapToLong(entry -> entry.transactionId().value())
                .toArray();
        recentIndexes = new int[4 * Integer.highestOneBit(versions.length | 1)];
    }

    /// Replaces each of the first `rowCount` versions in `values` by the ID of its transaction.
    void replaceVersions(long[] values, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            int slot = (int) values[row] & (recentIndexes.length - 1);
            if (versions[recentIndexes[slot]] != values[row]) {
                recentIndexes[slot] = Arrays.binarySearch(versions, values[row]);
            }
            values[row] = transactionIds[recentIndexes[slot]];
        }
    }
}
