package io.cinder.query.scan;

import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import java.util.Arrays;
import java.util.BitSet;

/// The versions of one segment that a snapshot must not see, as a bitmap. Immutable.
///
/// Unlike [SegmentSelection#coversAllRows], it is exact for a segment whose own versions have gaps.
final class VersionFilter {
    private final VersionSet visibleVersions;
    private final long minVersion;

    /// One bit for each version from `minVersion` on, or no words if all rows are visible.
    private final long[] hiddenBits;

    /// Blocks, because it reads the segment's version table.
    VersionFilter(Segment segment, VersionSet visibleVersions) {
        this.visibleVersions = visibleVersions;
        minVersion = segment.getMinVersion();
        var hidden = new BitSet();
        for (SegmentVersion entry : segment.readVersions()) {
            hidden.set(Math.toIntExact(entry.version() - minVersion), !visibleVersions.contains(entry.version()));
        }
        int wordCount = Math.toIntExact((segment.getMaxVersion() - minVersion) / Long.SIZE + 1);
        hiddenBits = Arrays.copyOf(hidden.toLongArray(), hidden.isEmpty() ? 0 : wordCount);
    }

    VersionSet getVisibleVersions() {
        return visibleVersions;
    }

    boolean acceptsAllRows() {
        return hiddenBits.length == 0;
    }

    /// Moves the visible ones of the first `rowCount` of `rows` to the start, and returns their count. Requires that
    /// [#acceptsAllRows] is false.
    int selectRows(long[] rowVersions, int[] rows, int rowCount) {
        int visibleCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int bitIndex = (int) (rowVersions[rows[index]] - minVersion);
            rows[visibleCount] = rows[index];
            visibleCount += (int) (~hiddenBits[bitIndex / Long.SIZE] >>> bitIndex) & 1;
        }
        return visibleCount;
    }
}
