package io.cinder.format.convert;

import static io.cinder.format.convert.RowTile.BYTES;
import static io.cinder.format.convert.RowTile.INTEGERS;
import static io.cinder.format.convert.RowTile.LANE_COUNT;
import static io.cinder.format.convert.RowTile.LONGS;
import static io.cinder.format.convert.RowTile.SHORTS;

import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/// Converts one lane of several rows with each few instructions, after single loads have gathered their words. It needs
/// no byte permutation across a vector, so it serves AVX2 and ARM.
final class GatheringTileConverter implements TileConverter {
    /// Stands for any longer or escaped field. No template is that long.
    private static final int MAX_GAP = DigitLane.UNUSED_DISTANCE;

    private static final long HEAD_DISTANCES = 0x0807_0605_0403_0201L;
    private static final long TAIL_DISTANCES = 0x7F0F_0E0D_0C0B_0A09L;

    private static final IntVector LOWER_PAIRS =
            IntVector.zero(INTEGERS).addIndex(1).lanewise(VectorOperators.LSHR, 1);
    private static final IntVector UPPER_PAIRS = LOWER_PAIRS.add(LANE_COUNT);

    private record Member(int columnIndex, int bound, RowColumn column) {}

    private final List<Member> members = new ArrayList<>();
    private final long[] words;
    private final long[] gaps = new long[RowTile.MAX_ROW_COUNT];
    private final long[] signs = new long[RowTile.MAX_ROW_COUNT];
    private final int[] offsets = new int[RowTile.MAX_ROW_COUNT];

    /// The bounds before and after the current field.
    private int[] starts = new int[RowTile.MAX_ROW_COUNT];

    private int[] ends = new int[RowTile.MAX_ROW_COUNT];
    private boolean hasNulls;

    GatheringTileConverter(RowTile tile) {
        words = tile.words;
    }

    @Override
    public void addColumn(int columnIndex, int bound, RowColumn column) {
        members.add(new Member(columnIndex, bound, column));
    }

    @Override
    public void finishPlan(BitSet columnIndexes) {
        if (members.stream().mapToInt(member -> member.column().getLaneCount()).sum() >= MIN_LANE_COUNT) {
            members.forEach(member -> columnIndexes.set(member.columnIndex()));
        }
    }

    @Override
    public void convertTile(FieldBlock rows, BitSet columnIndexes) {
        int endBound = -1;
        for (Member member : members) {
            if (!columnIndexes.get(member.columnIndex())) {
                continue;
            }
            if (member.bound() == endBound) {
                int[] previousEnds = ends;
                ends = starts;
                starts = previousEnds;
            } else {
                copyBounds(rows, member.bound(), starts);
            }
            endBound = member.bound() + 1;
            int count = copyBounds(rows, endBound, ends);
            boolean isConverted = switch (member.column()) {
                case DigitColumn digits -> convertDigits(rows, count, digits);
                case StringConverter strings -> convertKeys(rows.skipBounds(member.bound()), count, strings);
            };
            if (!isConverted) {
                columnIndexes.clear(member.columnIndex());
            }
        }
    }

    /// Returns the number of rows after repeating the last one.
    private static int copyBounds(FieldBlock rows, int bound, int[] target) {
        int[] bounds = rows.bounds();
        int rowStride = rows.rowStride();
        int count = rows.rowCount();
        for (int row = 0, index = rows.firstIndex() + bound; row < count; row++, index += rowStride) {
            target[row] = bounds[index];
        }
        int paddedCount = (count + INTEGERS.length() - 1) & -INTEGERS.length();
        Arrays.fill(target, count, paddedCount, target[count - 1]);
        return paddedCount;
    }

    private boolean convertDigits(FieldBlock rows, int count, DigitColumn column) {
        if (column.hasSigns()) {
            skipSigns(rows.buffer(), count);
        }
        if (computeGaps(count) > column.getMaxLength() + 1) {
            return false;
        }
        for (int lane = 0; lane < column.getLaneCount(); lane++) {
            DigitLane constants = column.getLanes().get(lane);
            int index = lane * RowTile.LANE_STRIDE;
            gatherWords(rows.buffer(), ends, -constants.getDistance(), count, index);
            if (!convertWords(constants, index, count)) {
                return false;
            }
            if (column.hasSigns()) {
                applySigns(index, count);
            }
        }
        return column.storeRows(rows.rowCount(), rows.firstRow(), hasNulls);
    }

    /// Moves the start past each minus sign before a digit, and fills `signs` with -1 for those rows and 0 for the
    /// others.
    private void skipSigns(byte[] text, int count) {
        for (int row = 0; row < count; row++) {
            int head = Words.readInt(text, Math.max(starts[row], 0) + 1);
            int length = ends[row] - starts[row] - 1;
            // The bytes from `0` to `?` suffice, since the lane then checks the digit.
            int sign = ((((head & 0xF0FF) ^ ('-' | ('0' << Byte.SIZE))) - 1) & (1 - length)) >> 31;
            signs[row] = sign;
            starts[row] -= sign;
        }
    }

    private void applySigns(int firstIndex, int count) {
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector sign = LongVector.fromArray(LONGS, signs, row);
            LongVector.fromArray(LONGS, words, firstIndex + row)
                    .lanewise(VectorOperators.XOR, sign)
                    .sub(sign)
                    .intoArray(words, firstIndex + row);
        }
    }

    private boolean convertKeys(FieldBlock fields, int count, StringConverter column) {
        computeGaps(count);
        gatherWords(fields.buffer(), starts, 1, count, 0);
        gatherWords(fields.buffer(), starts, 1 + Long.BYTES, count, RowTile.LANE_STRIDE);
        maskKeys(count);
        return column.convertKeys(fields, words, 0);
    }

    /// Fills `gaps`, and returns the highest.
    private int computeGaps(int count) {
        IntVector maxGaps = IntVector.zero(INTEGERS);
        for (int row = 0; row < count; row += INTEGERS.length()) {
            // NULL has the gap -1. An escaped field has a lower one, which counts as too long.
            IntVector gap = IntVector.fromArray(INTEGERS, ends, row)
                    .sub(IntVector.fromArray(INTEGERS, starts, row))
                    .add(1)
                    .lanewise(VectorOperators.UMIN, MAX_GAP + 1)
                    .sub(1);
            maxGaps = maxGaps.max(gap);
            IntVector bytes = gap.and(0xFF).mul(0x0101_0101);
            VectorClasses.LONGS
                    .cast(VectorClasses.INTEGERS
                            .cast(LOWER_PAIRS.selectFrom(bytes))
                            .reinterpretShape(LONGS, 0))
                    .intoArray(gaps, row);
            VectorClasses.LONGS
                    .cast(VectorClasses.INTEGERS
                            .cast(UPPER_PAIRS.selectFrom(bytes))
                            .reinterpretShape(LONGS, 0))
                    .intoArray(gaps, row + LANE_COUNT);
        }
        return VectorClasses.INTEGERS.cast(maxGaps).reduceLanes(VectorOperators.MAX);
    }

    private void gatherWords(byte[] text, int[] bounds, int distance, int count, int firstIndex) {
        int[] positions = offsets;
        for (int row = 0; row < count; row += INTEGERS.length()) {
            IntVector.fromArray(INTEGERS, bounds, row).add(distance).max(0).intoArray(positions, row);
        }
        long[] target = words;
        for (int row = 0; row < count; row++) {
            target[firstIndex + row] = Words.readWord(text, positions[row]);
        }
    }

    /// Replaces the words with their numbers, sets `hasNulls`, and returns whether all are valid.
    private boolean convertWords(DigitLane lane, int firstIndex, int count) {
        ByteVector distance = VectorClasses.BYTES.cast(VectorClasses.LONGS
                .cast(LongVector.broadcast(LONGS, lane.distances()))
                .reinterpretShape(BYTES, 0));
        ByteVector zero = VectorClasses.BYTES.cast(VectorClasses.LONGS
                .cast(LongVector.broadcast(LONGS, lane.zeros()))
                .reinterpretShape(BYTES, 0));
        ByteVector filler = VectorClasses.BYTES.cast(VectorClasses.LONGS
                .cast(LongVector.broadcast(LONGS, lane.fillers()))
                .reinterpretShape(BYTES, 0));
        ShortVector pairFactor = VectorClasses.SHORTS.cast(VectorClasses.LONGS
                .cast(LongVector.broadcast(LONGS, lane.pairFactors()))
                .reinterpretShape(SHORTS, 0));
        IntVector quadFactor = VectorClasses.INTEGERS.cast(VectorClasses.LONGS
                .cast(LongVector.broadcast(LONGS, lane.quadFactors()))
                .reinterpretShape(INTEGERS, 0));
        int laneWeight = (int) (lane.laneFactor() >>> Integer.SIZE);
        // Two halves of 32 bits multiply faster than one word.
        IntVector halfWeights = VectorClasses.INTEGERS.cast(VectorClasses.LONGS
                .cast(LongVector.broadcast(LONGS, laneWeight | (1L << Integer.SIZE)))
                .reinterpretShape(INTEGERS, 0));
        boolean isNullable = lane.nullGap() != DigitLane.NO_MATCH;
        ByteVector highestDigits = VectorClasses.BYTES.cast(ByteVector.zero(BYTES));
        long nullBits = 0;
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector laneGaps = VectorClasses.LONGS.cast(LongVector.fromArray(LONGS, gaps, row));
            ByteVector bytes = filler.blend(
                    VectorClasses.BYTES
                            .cast(VectorClasses.LONGS
                                    .cast(LongVector.fromArray(LONGS, words, firstIndex + row))
                                    .reinterpretShape(BYTES, 0))
                            .sub(zero),
                    distance.lt(VectorClasses.BYTES.cast(laneGaps.reinterpretShape(BYTES, 0))));
            ShortVector pairs = VectorClasses.SHORTS
                    .cast(VectorClasses.BYTES.cast(bytes).reinterpretShape(SHORTS, 0))
                    .mul(pairFactor)
                    .lanewise(VectorOperators.LSHR, Byte.SIZE);
            IntVector halves = VectorClasses.INTEGERS
                    .cast(VectorClasses.SHORTS.cast(pairs).reinterpretShape(INTEGERS, 0))
                    .mul(quadFactor)
                    .lanewise(VectorOperators.LSHR, Short.SIZE)
                    .mul(halfWeights);
            LongVector sums =
                    VectorClasses.LONGS.cast(VectorClasses.INTEGERS.cast(halves).reinterpretShape(LONGS, 0));
            LongVector values = sums.and(0xFFFF_FFFFL).add(sums.lanewise(VectorOperators.LSHR, Integer.SIZE));
            if (isNullable) {
                LongVector digits =
                        VectorClasses.LONGS.cast(VectorClasses.BYTES.cast(bytes).reinterpretShape(LONGS, 0));
                VectorMask<Long> isNull = digits.eq(lane.markerDigits())
                        .and(laneGaps.eq(lane.markerGap()))
                        .or(laneGaps.eq(lane.nullGap()));
                nullBits |= isNull.toLong();
                bytes = VectorClasses.BYTES.cast(
                        VectorClasses.LONGS.cast(digits.blend(0, isNull)).reinterpretShape(BYTES, 0));
                values = values.blend(lane.nullValue(), isNull);
            }
            highestDigits = highestDigits.lanewise(VectorOperators.UMAX, bytes);
            values.intoArray(words, firstIndex + row);
        }
        hasNulls = nullBits != 0;
        ByteVector maxDigits = VectorClasses.BYTES.cast(VectorClasses.LONGS
                .cast(LongVector.broadcast(LONGS, lane.maxDigits()))
                .reinterpretShape(BYTES, 0));
        return highestDigits
                .lanewise(VectorOperators.UMAX, maxDigits)
                .eq(maxDigits)
                .allTrue();
    }

    /// Turns two words of each field into its key, as [KeyLanes] does.
    private void maskKeys(int count) {
        ByteVector headDistance = VectorClasses.BYTES.cast(VectorClasses.LONGS
                .cast(LongVector.broadcast(LONGS, HEAD_DISTANCES))
                .reinterpretShape(BYTES, 0));
        ByteVector tailDistance = VectorClasses.BYTES.cast(VectorClasses.LONGS
                .cast(LongVector.broadcast(LONGS, TAIL_DISTANCES))
                .reinterpretShape(BYTES, 0));
        ByteVector zero = VectorClasses.BYTES.cast(ByteVector.zero(BYTES));
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector laneGaps = VectorClasses.LONGS.cast(LongVector.fromArray(LONGS, gaps, row));
            ByteVector byteGaps = VectorClasses.BYTES.cast(laneGaps.reinterpretShape(BYTES, 0));
            ByteVector head = zero.blend(
                    VectorClasses.BYTES.cast(VectorClasses.LONGS
                            .cast(LongVector.fromArray(LONGS, words, row))
                            .reinterpretShape(BYTES, 0)),
                    headDistance.lt(byteGaps));
            ByteVector tail = zero.blend(
                    VectorClasses.BYTES.cast(VectorClasses.LONGS
                            .cast(LongVector.fromArray(LONGS, words, RowTile.LANE_STRIDE + row))
                            .reinterpretShape(BYTES, 0)),
                    tailDistance.lt(byteGaps));
            VectorClasses.LONGS
                    .cast(VectorClasses.BYTES.cast(head).reinterpretShape(LONGS, 0))
                    .intoArray(words, row);
            VectorClasses.LONGS
                    .cast(VectorClasses.BYTES.cast(tail).reinterpretShape(LONGS, 0))
                    .or(laneGaps.sub(1).lanewise(VectorOperators.LSHL, StringInterner.LENGTH_SHIFT))
                    .intoArray(words, RowTile.LANE_STRIDE + row);
        }
    }
}
