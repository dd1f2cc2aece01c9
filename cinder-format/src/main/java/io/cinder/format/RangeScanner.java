package io.cinder.format;

import io.cinder.format.scan.BoundaryScanner;
import io.cinder.format.scan.ByteSearch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// Computes the [RangeSummary] of one byte range from its consecutive parts. One thread at a time may use it.
public final class RangeScanner {
    private final List<BoundaryScanner> scanners;
    private final long[] boundaryOffsets;
    private long fileOffset;

    /// @param scanners one for each state in which the range might begin
    RangeScanner(List<BoundaryScanner> scanners, long fileOffset) {
        this.scanners = scanners;
        this.fileOffset = fileOffset;
        boundaryOffsets = new long[scanners.size()];
        Arrays.fill(boundaryOffsets, RangeSummary.NO_BOUNDARY);
    }

    /// Scans the next part of the range, in a padded buffer.
    public void addBytes(byte[] buffer, int start, int end) {
        InputChunk.checkPadding(buffer, start, end);
        for (int state = 0; state < scanners.size(); state++) {
            int boundary = scanners.get(state).findFirstBoundary(buffer, start, end);
            if (boundary != ByteSearch.NOT_FOUND && boundaryOffsets[state] == RangeSummary.NO_BOUNDARY) {
                boundaryOffsets[state] = fileOffset + boundary - start;
            }
        }
        fileOffset += end - start;
    }

    public RangeSummary getSummary() {
        return new RangeSummary(IntStream.range(0, scanners.size())
                .mapToObj(state -> new RangeSummary.Outcome(scanners.get(state).getState(), boundaryOffsets[state]))
                .toList());
    }
}
