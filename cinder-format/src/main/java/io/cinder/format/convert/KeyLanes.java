package io.cinder.format.convert;

import static io.cinder.format.convert.RowTile.BYTES;
import static io.cinder.format.convert.RowTile.INTEGERS;
import static io.cinder.format.convert.RowTile.LANE_COUNT;
import static io.cinder.format.convert.RowTile.LONGS;

import io.cinder.core.batch.VectorClasses;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/// Extracts the keys of four short strings of each row at once, as a [StringInterner] defines them. Not thread-safe.
final class KeyLanes {
    static final int LANES_PER_FIELD = 2;

    /// By byte: one more than its index in the string.
    private static final byte[] DISTANCES = new byte[FieldSpan.VECTOR_BYTES];

    private static final byte[] LENGTH_MASKS = new byte[FieldSpan.VECTOR_BYTES];

    static {
        for (int index = 0; index < FieldSpan.VECTOR_BYTES; index++) {
            int offset = index % (LANES_PER_FIELD * Long.BYTES);
            boolean isLength = offset == StringInterner.MAX_SHORT_BYTES;
            DISTANCES[index] = isLength ? DigitLane.UNUSED_DISTANCE : (byte) (offset + 1);
            LENGTH_MASKS[index] = (byte) (isLength ? -1 : 0);
        }
    }

    final FieldSpan span;

    KeyLanes(int firstBound) {
        span = new FieldSpan(firstBound);
    }

    /// Returns the lane of the head. That of the tail follows it.
    int addField(int bound) {
        int lane = span.addLane(bound, 0);
        span.addLane(bound, 0);
        return lane;
    }

    /// Returns a bit for each lane that failed. The tail of a longer or NULL field has its length as a signed byte.
    int extractRows(FieldBlock rows, long[] target) {
        byte[] text = rows.buffer();
        int[] bounds = rows.bounds();
        int rowStride = rows.rowStride();
        int count = rows.rowCount();
        int index = rows.firstIndex() + span.firstBound;
        ByteVector anchors = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, span.anchors, 0));
        ByteVector distance = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, DISTANCES, 0));
        ByteVector lengthMask = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, LENGTH_MASKS, 0));
        IntVector maxEnds = IntVector.zero(INTEGERS);
        for (int row = 0; row < count; row++, index += rowStride) {
            int start = bounds[index];
            ByteVector low = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, text, start));
            ByteVector high =
                    VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, text, start + FieldSpan.VECTOR_BYTES));
            IntVector nextBounds = IntVector.fromArray(INTEGERS, bounds, index + 1);
            IntVector boundGaps = nextBounds.sub(IntVector.fromArray(INTEGERS, bounds, index));
            IntVector boundEnds = nextBounds.sub(start);
            maxEnds = maxEnds.max(boundEnds);
            ByteVector ends = anchors.selectFrom(VectorClasses.BYTES.cast(
                    VectorClasses.INTEGERS.cast(boundEnds).reinterpretShape(BYTES, 0)));
            ByteVector gaps = anchors.selectFrom(VectorClasses.BYTES.cast(
                    VectorClasses.INTEGERS.cast(boundGaps).reinterpretShape(BYTES, 0)));
            ByteVector keys = gaps.sub((byte) 1)
                    .and(lengthMask)
                    .blend(ends.sub(gaps).add(distance).selectFrom(low, high), distance.lt(gaps));
            VectorClasses.LONGS
                    .cast(VectorClasses.BYTES.cast(keys).reinterpretShape(LONGS, 0))
                    .intoArray(target, row * LANE_COUNT);
        }
        return span.selectLanes(
                maxEnds.compare(VectorOperators.GE, FieldSpan.TEXT_BYTES).toLong());
    }
}
