package io.cinder.format.convert;

import static io.cinder.format.convert.RowTile.BYTES;
import static io.cinder.format.convert.RowTile.INTEGERS;
import static io.cinder.format.convert.RowTile.LANE_COUNT;
import static io.cinder.format.convert.RowTile.LONGS;
import static io.cinder.format.convert.RowTile.SHORTS;

import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.Words;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/// Converts and validates eight [DigitLane]s of each row at once. Not thread-safe.
final class DigitLanes {
    final FieldSpan span;

    // The components of the lanes.
    private final long[] distances = new long[LANE_COUNT];
    private final long[] zeros = new long[LANE_COUNT];
    private final long[] fillers = new long[LANE_COUNT];
    private final long[] maxDigits = new long[LANE_COUNT];
    private final long[] pairFactors = new long[LANE_COUNT];
    private final long[] quadFactors = new long[LANE_COUNT];
    private final long[] laneFactors = new long[LANE_COUNT];
    private final long[] markerDigits = new long[LANE_COUNT];
    private final long[] markerGaps = new long[LANE_COUNT];
    private final long[] nullGaps = new long[LANE_COUNT];
    private final long[] nullValues = new long[LANE_COUNT];
    private final long[] minusSigns = new long[LANE_COUNT];

    private boolean hasSigns;
    private int nullLanes;

    DigitLanes(int firstBound) {
        span = new FieldSpan(firstBound);
        for (int index = 0; index < LANE_COUNT; index++) {
            setLane(index, DigitLane.UNUSED, /* isSigned= */ false);
        }
    }

    /// Adds the lanes of the field at `bound`, and returns the index of the first.
    int addField(int bound, DigitColumn column) {
        int index = 0;
        for (DigitLane lane : column.getLanes()) {
            index = span.addLane(bound, column.getMaxLength());
            setLane(index, lane, column.hasSigns());
        }
        return index + 1 - column.getLaneCount();
    }

    /// Returns a bit for each lane that may have had a NULL in the last [#convertRows].
    int getNullLanes() {
        return nullLanes;
    }

    /// Moves the upper half of each word of `target` to its lower half, stores a number in the upper half, and returns
    /// a bit for each lane that failed.
    ///
    /// The loop has no branch on the input, because after a deoptimization each vector operation allocates.
    int convertRows(FieldBlock rows, long[] target) {
        byte[] text = rows.buffer();
        int[] bounds = rows.bounds();
        int rowStride = rows.rowStride();
        int count = rows.rowCount();
        int index = rows.firstIndex() + span.firstBound;
        ByteVector anchors = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, span.anchors, 0));
        ByteVector distance = VectorClasses.BYTES.cast(VectorClasses.LONGS
                .cast(LongVector.fromArray(LONGS, distances, 0))
                .reinterpretShape(BYTES, 0));
        ByteVector zero = VectorClasses.BYTES.cast(
                VectorClasses.LONGS.cast(LongVector.fromArray(LONGS, zeros, 0)).reinterpretShape(BYTES, 0));
        ByteVector filler = VectorClasses.BYTES.cast(VectorClasses.LONGS
                .cast(LongVector.fromArray(LONGS, fillers, 0))
                .reinterpretShape(BYTES, 0));
        ShortVector pairFactor = VectorClasses.SHORTS.cast(VectorClasses.LONGS
                .cast(LongVector.fromArray(LONGS, pairFactors, 0))
                .reinterpretShape(SHORTS, 0));
        IntVector quadFactor = VectorClasses.INTEGERS.cast(VectorClasses.LONGS
                .cast(LongVector.fromArray(LONGS, quadFactors, 0))
                .reinterpretShape(INTEGERS, 0));
        LongVector laneFactor = LongVector.fromArray(LONGS, laneFactors, 0);
        LongVector marker = LongVector.fromArray(LONGS, markerDigits, 0);
        LongVector markerGap = LongVector.fromArray(LONGS, markerGaps, 0);
        LongVector nullGap = LongVector.fromArray(LONGS, nullGaps, 0);
        LongVector nullValue = LongVector.fromArray(LONGS, nullValues, 0);
        LongVector minus = LongVector.fromArray(LONGS, minusSigns, 0);
        boolean isSigned = hasSigns;
        IntVector maxEnds = IntVector.zero(INTEGERS);
        IntVector maxGaps = maxEnds;
        ByteVector highestDigits = VectorClasses.BYTES.cast(ByteVector.zero(BYTES));
        long nullBits = 0;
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
            maxGaps = maxGaps.max(boundGaps);
            LongVector laneGaps =
                    VectorClasses.LONGS.cast(VectorClasses.BYTES.cast(gaps).reinterpretShape(LONGS, 0));
            long negativeBits = 0;
            if (isSigned) {
                ByteVector firstBytes = ends.sub(gaps).add((byte) 1).selectFrom(low, high);
                VectorMask<Long> isNegative = VectorClasses.LONGS
                        .cast(VectorClasses.BYTES.cast(firstBytes).reinterpretShape(LONGS, 0))
                        .eq(minus);
                negativeBits = isNegative.toLong();
                gaps = VectorClasses.BYTES.cast(VectorClasses.LONGS
                        .cast(laneGaps.sub(Words.LOW_BITS, isNegative))
                        .reinterpretShape(BYTES, 0));
            }
            ByteVector bytes =
                    filler.blend(ends.sub(distance).selectFrom(low, high).sub(zero), distance.lt(gaps));
            LongVector digits =
                    VectorClasses.LONGS.cast(VectorClasses.BYTES.cast(bytes).reinterpretShape(LONGS, 0));
            VectorMask<Long> isNull =
                    digits.eq(marker).and(laneGaps.eq(markerGap)).or(laneGaps.eq(nullGap));
            nullBits |= isNull.toLong();
            highestDigits = highestDigits.lanewise(
                    VectorOperators.UMAX,
                    VectorClasses.BYTES.cast(
                            VectorClasses.LONGS.cast(digits.blend(0, isNull)).reinterpretShape(BYTES, 0)));
            ShortVector pairs = VectorClasses.SHORTS
                    .cast(VectorClasses.BYTES.cast(bytes).reinterpretShape(SHORTS, 0))
                    .mul(pairFactor)
                    .lanewise(VectorOperators.LSHR, Byte.SIZE);
            IntVector quads = VectorClasses.INTEGERS
                    .cast(VectorClasses.SHORTS.cast(pairs).reinterpretShape(INTEGERS, 0))
                    .mul(quadFactor)
                    .lanewise(VectorOperators.LSHR, Short.SIZE);
            LongVector values = VectorClasses.LONGS
                    .cast(VectorClasses.INTEGERS.cast(quads).reinterpretShape(LONGS, 0))
                    .mul(laneFactor)
                    .and(-1L << Integer.SIZE);
            if (isSigned) {
                values = values.blend(values.neg(), VectorMask.fromLong(LONGS, negativeBits));
            }
            values.blend(nullValue, isNull)
                    .or(LongVector.fromArray(LONGS, target, row * LANE_COUNT)
                            .lanewise(VectorOperators.LSHR, Integer.SIZE))
                    .intoArray(target, row * LANE_COUNT);
        }
        nullLanes = (int) nullBits;
        long longBounds = maxEnds.compare(VectorOperators.GE, FieldSpan.TEXT_BYTES)
                .or(maxGaps.compare(VectorOperators.GT, IntVector.fromArray(INTEGERS, span.maxGaps, 0)))
                .toLong();
        ByteVector excess = highestDigits.lanewise(
                VectorOperators.SUSUB,
                VectorClasses.BYTES.cast(VectorClasses.LONGS
                        .cast(LongVector.fromArray(LONGS, maxDigits, 0))
                        .reinterpretShape(BYTES, 0)));
        long invalidLanes = VectorClasses.LONGS
                .cast(VectorClasses.BYTES.cast(excess).reinterpretShape(LONGS, 0))
                .compare(VectorOperators.NE, 0)
                .toLong();
        return (int) invalidLanes | span.selectLanes(longBounds);
    }

    private void setLane(int index, DigitLane lane, boolean isSigned) {
        distances[index] = lane.distances();
        zeros[index] = lane.zeros();
        fillers[index] = lane.fillers();
        maxDigits[index] = lane.maxDigits();
        pairFactors[index] = lane.pairFactors();
        quadFactors[index] = lane.quadFactors();
        laneFactors[index] = lane.laneFactor();
        markerDigits[index] = lane.markerDigits();
        markerGaps[index] = lane.markerGap();
        nullGaps[index] = lane.nullGap();
        nullValues[index] = (long) lane.nullValue() << Integer.SIZE;
        minusSigns[index] = isSigned ? Words.broadcastByte('-') : DigitLane.NO_MATCH;
        hasSigns |= isSigned;
    }
}
