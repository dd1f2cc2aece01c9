package io.cinder.format.convert;

import static io.cinder.format.convert.RowTile.LANE_COUNT;

import java.util.Arrays;

/// Up to 16 consecutive bounds of each row, whose text usually spans at most two vectors. Not thread-safe.
///
/// A kernel loads that text and those bounds. One permutation of the bounds gives the offset of each byte that it
/// needs, and another selects those bytes from the text.
final class FieldSpan {
    static final int VECTOR_BYTES = 64;
    static final int TEXT_BYTES = 2 * VECTOR_BYTES;

    private static final int BOUND_COUNT = VECTOR_BYTES / Integer.BYTES;

    /// The index within a row of the bound before the first field.
    final int firstBound;

    /// For each byte of each lane, the lowest byte of its field among the loaded bounds.
    final byte[] anchors = new byte[VECTOR_BYTES];

    /// For each loaded bound, the most bytes from it to the next.
    final int[] maxGaps = new int[BOUND_COUNT];

    private int laneCount;

    FieldSpan(int firstBound) {
        this.firstBound = firstBound;
    }

    /// Returns whether the field at `bound` fits in all of `rows`.
    boolean hasRoom(FieldBlock rows, int bound, int addedLaneCount) {
        if (bound - firstBound >= BOUND_COUNT || laneCount + addedLaneCount > LANE_COUNT) {
            return false;
        }
        int[] bounds = rows.bounds();
        for (int row = 0, index = rows.firstIndex(); row < rows.rowCount(); row++, index += rows.rowStride()) {
            if (bounds[index + firstBound + 1] < 0
                    || bounds[index + bound + 1] - bounds[index + firstBound] >= TEXT_BYTES) {
                return false;
            }
        }
        return true;
    }

    /// Returns the index of a new lane for the field at `bound`.
    int addLane(int bound, int maxLength) {
        Arrays.fill(anchors, laneCount * Long.BYTES, (laneCount + 1) * Long.BYTES, (byte)
                (Integer.BYTES * (bound - firstBound)));
        maxGaps[bound - firstBound] = maxLength + 1;
        return laneCount++;
    }

    /// Returns a bit for each lane whose field has a bit in `boundBits`.
    int selectLanes(long boundBits) {
        int lanes = 0;
        for (int lane = 0; lane < laneCount; lane++) {
            lanes |= (int) ((boundBits >>> (anchors[lane * Long.BYTES] / Integer.BYTES)) & 1) << lane;
        }
        return lanes;
    }
}
