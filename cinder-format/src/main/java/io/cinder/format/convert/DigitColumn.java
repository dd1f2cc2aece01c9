package io.cinder.format.convert;

import static io.cinder.format.convert.RowTile.INTEGERS;
import static io.cinder.format.convert.RowTile.LANE_COUNT;
import static io.cinder.format.convert.RowTile.LANE_STRIDE;
import static io.cinder.format.convert.RowTile.LONGS;
import static io.cinder.format.convert.RowTile.ROW_STRIDE;
import static io.cinder.format.convert.RowTile.SLOT_SHIFT;

import io.cinder.core.batch.DigitPattern;
import io.cinder.core.batch.StringVector;
import io.cinder.core.batch.VectorClasses;
import io.cinder.core.schema.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/// A column of numbers, dates, times or numbered strings whose fields consist of [DigitLane]s.
///
/// A *slot* is a lane of the tile and one half of it. The slots of a field are consecutive lanes of one half.
abstract sealed class DigitColumn implements RowColumn {
    private final NullRule nullRule;
    private final List<DigitLane> lanes;
    final long[] words;
    private int firstLane;
    /// Moves the slots to the upper half.
    int shift;

    private DigitColumn(NullRule nullRule, List<LaneTemplate> templates, RowTile tile) {
        this.nullRule = nullRule;
        lanes = new ArrayList<>(templates.size());
        for (LaneTemplate template : templates) {
            lanes.add(DigitLane.of(template, nullRule, lanes.size() == templates.size() - 1));
        }
        words = tile.words;
    }

    @Override
    public final int getLaneCount() {
        return lanes.size();
    }

    final List<DigitLane> getLanes() {
        return lanes;
    }

    final int getMaxLength() {
        return lanes.getFirst().getDistance();
    }

    final NullRule getNullRule() {
        return nullRule;
    }

    boolean hasSigns() {
        return false;
    }

    final void setSlots(int firstLane, boolean isUpperHalf) {
        this.firstLane = firstLane;
        shift = isUpperHalf ? 0 : Integer.SIZE;
    }

    /// Stores `count` rows of the transposed tile from `vectorRow` on, and returns whether all are valid.
    final boolean storeRows(int count, int vectorRow, boolean mayHaveNulls) {
        if (mayHaveNulls) {
            storeNulls(count, nullRule.vector().getNullsForWrite(), vectorRow);
        }
        return storeValues(count, vectorRow);
    }

    abstract boolean storeValues(int count, int vectorRow);

    final long[] getValues() {
        return ((io.cinder.core.batch.LongVector) nullRule.vector()).getValues();
    }

    /// Returns the index in the tile of the first rows of a lane of the field.
    final int getIndex(int lane) {
        return (firstLane + lane) * LANE_STRIDE;
    }

    private void storeNulls(int count, boolean[] nulls, int vectorRow) {
        int lastIndex = getIndex(lanes.size() - 1);
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector.fromArray(LONGS, words, lastIndex + row * ROW_STRIDE)
                    .lanewise(VectorOperators.LSHL, shift)
                    .lanewise(VectorOperators.ASHR, SLOT_SHIFT)
                    .eq(DigitLane.NULL_VALUE)
                    .intoArray(nulls, vectorRow + row);
        }
        Arrays.fill(nulls, vectorRow + count, vectorRow + count + LANE_COUNT, false);
    }

    /// Numbers of one or two lanes.
    static final class Numbers extends DigitColumn {
        private final boolean hasSigns;
        private final long highWeight;

        Numbers(NullRule nullRule, List<LaneTemplate> templates, boolean hasSigns, RowTile tile) {
            super(nullRule, templates, tile);
            this.hasSigns = hasSigns;
            highWeight = templates.getLast().getWeight();
        }

        @Override
        boolean hasSigns() {
            return hasSigns;
        }

        @Override
        boolean storeValues(int count, int vectorRow) {
            long[] values = getValues();
            if (getLaneCount() == 1) {
                copySlot(getIndex(0), count, values, vectorRow);
            } else {
                combineSlots(getIndex(0), count, values, vectorRow);
            }
            return true;
        }

        private void copySlot(int index, int count, long[] values, int vectorRow) {
            for (int row = 0; row < count; row += LANE_COUNT) {
                LongVector.fromArray(LONGS, words, index + row * ROW_STRIDE)
                        .lanewise(VectorOperators.LSHL, shift)
                        .lanewise(VectorOperators.ASHR, SLOT_SHIFT)
                        .intoArray(values, vectorRow + row);
            }
        }

        private void combineSlots(int index, int count, long[] values, int vectorRow) {
            for (int row = 0; row < count; row += LANE_COUNT) {
                LongVector.fromArray(LONGS, words, index + row * ROW_STRIDE)
                        .lanewise(VectorOperators.LSHL, shift)
                        .lanewise(VectorOperators.ASHR, SLOT_SHIFT)
                        .mul(highWeight)
                        .add(LongVector.fromArray(LONGS, words, index + LANE_STRIDE + row * ROW_STRIDE)
                                .lanewise(VectorOperators.LSHL, shift)
                                .lanewise(VectorOperators.ASHR, SLOT_SHIFT))
                        .intoArray(values, vectorRow + row);
            }
        }
    }

    /// The strings of a [DigitPattern]. The last lane has the digits.
    static final class Codes extends DigitColumn {
        private static final IntVector EVEN_LANES = IntVector.zero(INTEGERS).addIndex(2);

        Codes(NullRule nullRule, List<LaneTemplate> templates, RowTile tile) {
            super(nullRule, templates, tile);
        }

        @Override
        boolean storeValues(int count, int vectorRow) {
            int[] codes = ((StringVector) getNullRule().vector()).getCodes();
            int index = getIndex(getLaneCount() - 1);
            IntVector halves = EVEN_LANES.add((SLOT_SHIFT - shift) / Integer.SIZE);
            for (int row = 0; row < count; row += LANE_COUNT) {
                LongVector slots =
                        VectorClasses.LONGS.cast(LongVector.fromArray(LONGS, words, index + row * ROW_STRIDE));
                halves.selectFrom(VectorClasses.INTEGERS.cast(slots.reinterpretShape(INTEGERS, 0)))
                        .add(DigitPattern.FIRST_CODE)
                        .intoArray(codes, vectorRow + row);
            }
            return true;
        }
    }

    /// The lanes are the year with the month, the day, and optionally the second of the day and its fraction.
    static final class DateTimes extends DigitColumn {
        private static final long SECONDS_PER_DAY = 86_400;

        /// Divided by 2^32, this is 1 / 100 for up to six digits.
        private static final long HUNDREDTH = 42_949_673;

        private final DateTimeKernel kernel;
        private final long microsPerUnit;

        DateTimes(NullRule nullRule, List<LaneTemplate> templates, DateTimeKernel kernel, RowTile tile) {
            super(nullRule, templates, tile);
            this.kernel = kernel;
            microsPerUnit = templates.size() > 3
                    ? Values.MICROS_PER_SECOND / templates.getLast().getWeight()
                    : 0;
        }

        @Override
        boolean storeValues(int count, int vectorRow) {
            long[] values = getValues();
            if (hasOneDate(getIndex(0), count) && readSlot(getLaneCount() - 1) != DigitLane.NULL_VALUE) {
                long epochDay = DateTimeConverter.computeEpochDay(readSlot(0) / 100, readSlot(0) % 100, readSlot(1));
                if (epochDay == DateTimeConverter.INVALID) {
                    return false;
                }
                fillValues(epochDay, count, values, vectorRow);
            } else {
                splitDates(getIndex(0), count, kernel.getDateParts());
                if (!kernel.convertDateParts(count, values, vectorRow)) {
                    return false;
                }
            }
            return getLaneCount() == 2 || addTimes(getIndex(2), count, values, vectorRow);
        }

        private int readSlot(int lane) {
            return (int) (words[getIndex(lane)] << shift >> SLOT_SHIFT);
        }

        private boolean hasOneDate(int index, int count) {
            LongVector differences = LongVector.zero(LONGS);
            long firstMonth = words[index];
            long firstDay = words[index + LANE_STRIDE];
            for (int row = 0; row < count; row += LANE_COUNT) {
                differences = LongVector.fromArray(LONGS, words, index + row * ROW_STRIDE)
                        .lanewise(VectorOperators.XOR, firstMonth)
                        .or(LongVector.fromArray(LONGS, words, index + LANE_STRIDE + row * ROW_STRIDE)
                                .lanewise(VectorOperators.XOR, firstDay))
                        .or(differences);
            }
            return differences.and(-1L << SLOT_SHIFT >>> shift).eq(0).allTrue();
        }

        private static void fillValues(long value, int count, long[] values, int vectorRow) {
            LongVector lanes = LongVector.broadcast(LONGS, value);
            for (int row = 0; row < count; row += LANE_COUNT) {
                lanes.intoArray(values, vectorRow + row);
            }
        }

        /// A NULL becomes a valid date.
        private void splitDates(int index, int count, long[] parts) {
            int lastIndex = getIndex(getLaneCount() - 1);
            for (int row = 0; row < count; row += LANE_COUNT) {
                LongVector yearMonth = LongVector.fromArray(LONGS, words, index + row * ROW_STRIDE)
                        .lanewise(VectorOperators.LSHL, shift)
                        .lanewise(VectorOperators.ASHR, SLOT_SHIFT);
                LongVector year = yearMonth.mul(HUNDREDTH).lanewise(VectorOperators.LSHR, Integer.SIZE);
                LongVector century = year.mul(HUNDREDTH).lanewise(VectorOperators.LSHR, Integer.SIZE);
                century.or(year.sub(century.mul(100)).lanewise(VectorOperators.LSHL, 16))
                        .or(yearMonth.sub(year.mul(100)).lanewise(VectorOperators.LSHL, 32))
                        .or(LongVector.fromArray(LONGS, words, index + LANE_STRIDE + row * ROW_STRIDE)
                                .lanewise(VectorOperators.LSHL, shift)
                                .lanewise(VectorOperators.ASHR, SLOT_SHIFT)
                                .lanewise(VectorOperators.LSHL, 48))
                        .blend(
                                0x0001_0001_0001_0001L,
                                LongVector.fromArray(LONGS, words, lastIndex + row * ROW_STRIDE)
                                        .lanewise(VectorOperators.LSHL, shift)
                                        .lanewise(VectorOperators.ASHR, SLOT_SHIFT)
                                        .eq(DigitLane.NULL_VALUE))
                        .intoArray(parts, row);
            }
        }

        private boolean addTimes(int index, int count, long[] values, int vectorRow) {
            // Without a fraction, the factor of this lane is 0.
            int fractionIndex = getIndex(getLaneCount() - 1);
            LongVector maxSeconds = LongVector.zero(LONGS);
            for (int row = 0; row < count; row += LANE_COUNT) {
                LongVector seconds = LongVector.fromArray(LONGS, words, index + row * ROW_STRIDE)
                        .lanewise(VectorOperators.LSHL, shift)
                        .lanewise(VectorOperators.ASHR, SLOT_SHIFT);
                maxSeconds = maxSeconds.max(seconds);
                LongVector.fromArray(LONGS, values, vectorRow + row)
                        .mul(SECONDS_PER_DAY)
                        .add(seconds)
                        .mul(Values.MICROS_PER_SECOND)
                        .add(LongVector.fromArray(LONGS, words, fractionIndex + row * ROW_STRIDE)
                                .lanewise(VectorOperators.LSHL, shift)
                                .lanewise(VectorOperators.ASHR, SLOT_SHIFT)
                                .mul(microsPerUnit))
                        .intoArray(values, vectorRow + row);
            }
            return maxSeconds.lt(SECONDS_PER_DAY).allTrue();
        }
    }
}
