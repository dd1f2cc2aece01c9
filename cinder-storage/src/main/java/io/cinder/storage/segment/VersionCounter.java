package io.cinder.storage.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Counts some rows of a segment by their versions. Not thread-safe.
final class VersionCounter {
    private final List<SegmentVersion> entries;
    private final long[] versions;
    private final long[] rowCounts;

    /// @param entries the segment's version table
    VersionCounter(List<SegmentVersion> entries) {
        this.entries = entries;
        versions = entries.stream().mapToLong(SegmentVersion::version).toArray();
        rowCounts = new long[versions.length];
    }

    void addRows(long[] rowVersions, int[] rows, int count) {
        for (int index = 0; index < count; index++) {
            long version = rowVersions[rows[index]];
            // Most tables have few gaps, and each one lowers the index.
            int lastIndex = (int) Math.min(versions.length - 1, version - versions[0]);
            int firstIndex = (int) Math.max(0, versions.length - 1 - (versions[versions.length - 1] - version));
            rowCounts[Arrays.binarySearch(versions, firstIndex, lastIndex + 1, version)]++;
        }
    }

    /// Returns the versions with rows.
    List<SegmentVersion> listVersions() {
        List<SegmentVersion> counted = new ArrayList<>();
        for (int index = 0; index < versions.length; index++) {
            if (rowCounts[index] > 0) {
                counted.add(
                        new SegmentVersion(versions[index], entries.get(index).transactionId(), rowCounts[index]));
            }
        }
        return counted;
    }
}
