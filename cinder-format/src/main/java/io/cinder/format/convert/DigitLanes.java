package io.cinder.format.convert;

import static io.cinder.format.convert.RowTile.BYTES;
import static io.cinder.format.convert.RowTile.INTEGERS;
import static io.cinder.format.convert.RowTile.LANE_COUNT;
import static io.cinder.format.convert.RowTile.LONGS;

import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.Words;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// Converts and validates eight [LaneTemplate]s of each row at once. Not thread-safe.
///
/// It only accepts text. If a lane fails in any row, the kernel of its column converts that block instead.
final class DigitLanes {
    /// The result for NULL in the last lane of a field. Its other lanes give 0.
    static final int NULL_VALUE = Integer.MIN_VALUE;

    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_512;

    /// Stands for a required byte that precedes the field.
    private static final byte MISSING_DIGIT = Byte.MAX_VALUE;

    /// Unlike a gap, its bytes differ.
    private static final long NO_MATCH = 1;

    final FieldSpan span;

    // By byte.
    private final byte[] distances = new byte[FieldSpan.VECTOR_BYTES];
    private final byte[] zeros = new byte[FieldSpan.VECTOR_BYTES];
    private final byte[] fillers = new byte[FieldSpan.VECTOR_BYTES];
    private final byte[] maxDigits = new byte[FieldSpan.VECTOR_BYTES];

    // Each multiplication adds the weighted lower half of an element to its upper half.
    private final short[] pairFactors = new short[SHORTS.length()];
    private final int[] quadFactors = new int[INTEGERS.length()];
    private final long[] laneFactors = new long[LANE_COUNT];

    // By lane.
    private final long[] markerDigits = new long[LANE_COUNT];
    private final long[] markerGaps = new long[LANE_COUNT];
    private final long[] nullGaps = new long[LANE_COUNT];
    private final long[] nullValues = new long[LANE_COUNT];
    private final long[] minusSigns = new long[LANE_COUNT];

    private boolean hasSigns;
    private int nullLanes;

    DigitLanes(int firstBound) {
        span = new FieldSpan(firstBound);
        Arrays.fill(distances, FieldSpan.UNUSED_DISTANCE);
        Arrays.fill(markerGaps, NO_MATCH);
        Arrays.fill(nullGaps, NO_MATCH);
        Arrays.fill(minusSigns, NO_MATCH);
    }

    /// Adds the lanes of the field at `bound`, and returns the index of the first.
    int addField(int bound, DigitColumn column) {
        List<LaneTemplate> templates = column.getTemplates();
        NullRule rule = column.getNullRule();
        int lane = 0;
        for (LaneTemplate template : templates) {
            lane = span.addLane(bound, templates.getFirst().distance());
            defineBytes(lane, template);
            if (rule.nullable()) {
                markerGaps[lane] = Words.broadcastByte(FieldMarkers.DEFAULT_NULL_MARKER.length() + 1);
                nullGaps[lane] = Words.broadcastByte((rule.emptyIsNull() ? 0 : FieldTable.NULL_LENGTH) + 1);
            }
            minusSigns[lane] = column.hasSigns() ? Words.broadcastByte('-') : NO_MATCH;
        }
        nullValues[lane] = (long) NULL_VALUE << Integer.SIZE;
        hasSigns |= column.hasSigns();
        return lane + 1 - templates.size();
    }

    /// Returns a bit for each lane that may have had a NULL in the last [#convertRows].
    int getNullLanes() {
        return nullLanes;
    }

    /// Moves the upper half of each word of `target` to its lower half, stores a number in the upper half, and returns
    /// a
    /// bit for each lane that failed.
    ///
    /// The loop has no branch on the input, because after a deoptimization each vector operation allocates.
    int convertRows(FieldBlock rows, int firstRow, int count, long[] target) {
        byte[] text = rows.buffer();
        int[] bounds = rows.bounds();
        int rowStride = rows.rowStride();
        int index = rows.firstIndex() + firstRow * rowStride + span.firstBound;
        ByteVector anchors = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, span.anchors, 0));
        ByteVector distance = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, distances, 0));
        ByteVector zero = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, zeros, 0));
        ByteVector filler = VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, fillers, 0));
        ShortVector pairFactor = ShortVector.fromArray(SHORTS, pairFactors, 0);
        IntVector quadFactor = IntVector.fromArray(INTEGERS, quadFactors, 0);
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
                VectorOperators.SUSUB, VectorClasses.BYTES.cast(ByteVector.fromArray(BYTES, maxDigits, 0)));
        long invalidLanes = VectorClasses.LONGS
                .cast(VectorClasses.BYTES.cast(excess).reinterpretShape(LONGS, 0))
                .compare(VectorOperators.NE, 0)
                .toLong();
        return (int) invalidLanes | span.selectLanes(longBounds);
    }

    private void defineBytes(int lane, LaneTemplate template) {
        String maxima = template.maxima();
        int[] radices = new int[Long.BYTES];
        Arrays.fill(radices, 1);
        for (int index = 0; index < maxima.length(); index++) {
            int target = lane * Long.BYTES + index;
            char maximum = maxima.charAt(index);
            int distance = template.distance() - index;
            boolean isDigit = template.isDigit(maximum);
            radices[index] = template.getRadix(maximum);
            distances[target] = (byte) distance;
            zeros[target] = (byte) (isDigit ? '0' : maximum);
            fillers[target] = index < template.optionalCount() ? 0 : MISSING_DIGIT;
            maxDigits[target] = (byte) Math.min(maximum - '0' & 0xFF, radices[index] - 1);
            String marker = FieldMarkers.DEFAULT_NULL_MARKER;
            int digit = distance > marker.length()
                    ? fillers[target]
                    : marker.charAt(marker.length() - distance) - zeros[target];
            markerDigits[lane] |= (digit & 0xFFL) << (Byte.SIZE * index);
        }
        for (int pair = 0; pair < 4; pair++) {
            pairFactors[4 * lane + pair] = (short) (1 + (radices[2 * pair + 1] << Byte.SIZE));
        }
        quadFactors[2 * lane] = 1 + ((radices[2] * radices[3]) << Short.SIZE);
        quadFactors[2 * lane + 1] = 1 + ((radices[6] * radices[7]) << Short.SIZE);
        laneFactors[lane] = 1 + (((long) radices[4] * radices[5] * radices[6] * radices[7]) << Integer.SIZE);
    }
}
