package io.cinder.format.convert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.cinder.core.batch.Words;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import io.cinder.format.value.ValueCaster;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/// Parses `yyyy-MM-dd` and `yyyy-MM-dd HH:mm:ss[.fraction]` with the Vector API, one field in each lane, so that its
/// cost does not depend on how often the date changes. It defers February 29 and the first and last year. Holds only
/// scratch arrays; not thread-safe.
final class DateTimeKernel {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = SPECIES.length();

    private static final long DATE_TEMPLATE = Words.readWord("0000-00-".getBytes(UTF_8), 0);
    private static final long HYPHEN_BYTES = 0xFF00_00FF_0000_0000L;
    private static final long FRACTION_TEMPLATE = Words.readWord(".0000000".getBytes(UTF_8), 0);

    /// Adding this sets the high bit of each byte above 9.
    private static final long DIGIT_BIAS = 0x76 * Words.LOW_BITS;
    /// Likewise for an hour above 23, and a minute or second above 59, in bytes 0, 3 and 6.
    private static final long TIME_BIAS = (128 - 24) | ((128L - 60) << 24) | ((128L - 60) << 48);
    private static final long TIME_BYTES = 0x00FF_0000_FF00_00FFL;

    /// Two bits for each month number: its days beyond 28.
    private static final long EXTRA_DAYS_BY_MONTH = 0b11_10_11_10_11_11_10_11_10_11_00_11_00;
    /// The epoch day of 0000-02-29.
    private static final long BASE_EPOCH_DAY = -719_469;

    private final FieldWords fields;
    private final long[] secondWords = FieldWords.allocateArray();
    private final long[] laterWords = FieldWords.allocateArray();

    DateTimeKernel(FieldWords fields) {
        this.fields = fields;
    }

    /// Writes epoch days or microseconds into `values`, and returns the number of deferred rows.
    int parseFields(FieldBlock block, long[] values, NullRule nullRule, DataType type) {
        int count = block.rowCount();
        int firstValue = block.firstRow();
        long[] heads = fields.loadFields(block, WordPosition.FIRST);
        long[] tails = fields.loadWords(block, WordPosition.SECOND, secondWords);
        int dateCount = hasOneDate(heads, tails, count) ? 1 : count;
        splitDates(heads, tails, dateCount);
        computeEpochDays(dateCount, values, firstValue);
        Arrays.fill(values, firstValue + dateCount, firstValue + count, values[firstValue]);
        Arrays.fill(fields.failures, dateCount, count, fields.failures[0]);
        if (type.kind() == TypeKind.DATE) {
            checkLengths(count, DateTimeConverter.DATE_LENGTH);
        } else {
            addTimes(tails, fields.loadWords(block, WordPosition.TIME_OF_DAY, laterWords), count, values, firstValue);
            if (fields.hasLongerField(count, DateTimeConverter.DATETIME_LENGTH)) {
                long[] fractions = fields.loadWords(block, WordPosition.FRACTION_OF_SECOND, laterWords);
                addFractions(fractions, count, type.scale(), values, firstValue);
            } else {
                checkLengths(count, DateTimeConverter.DATETIME_LENGTH);
            }
        }
        return fields.hasFailure(count) ? fields.deferFailures(block, nullRule) : 0;
    }

    /// Returns the input of [#convertDateParts], in the form that [#splitDates] describes.
    long[] getDateParts() {
        return laterWords;
    }

    /// Writes epoch days, and returns whether it accepts all dates.
    boolean convertDateParts(int count, long[] values, int firstValue) {
        Arrays.fill(fields.failures, 0, count, 0);
        computeEpochDays(count, values, firstValue);
        return !fields.hasFailure(count);
    }

    private static boolean hasOneDate(long[] heads, long[] tails, int count) {
        long differences = 0;
        for (int row = 0; row < count; row++) {
            differences |= (heads[row] ^ heads[0]) | ((tails[row] ^ tails[0]) & 0xFFFF);
        }
        return differences == 0;
    }

    /// Stores the century, the year within it, the month and the day in the even bytes of `laterWords`.
    private void splitDates(long[] heads, long[] tails, int count) {
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector head = LongVector.fromArray(SPECIES, heads, row).lanewise(XOR, DATE_TEMPLATE);
            LongVector tail = LongVector.fromArray(SPECIES, tails, row).lanewise(XOR, Words.ZERO_DIGITS);
            LongVector digits = head.and(0xFFFF_FFFFL)
                    .or(head.lanewise(LSHR, 8).and(0xFFFFL << 32))
                    .or(tail.lanewise(LSHL, 48));
            digits.add(DIGIT_BIAS)
                    .or(digits)
                    .and(Words.HIGH_BITS)
                    .or(head.and(HYPHEN_BYTES))
                    .intoArray(fields.failures, row);
            digits.mul(10).add(digits.lanewise(LSHR, 8)).intoArray(laterWords, row);
        }
    }

    /// Counts years from March, so that a leap day ends its year.
    private void computeEpochDays(int count, long[] values, int firstValue) {
        LongVector extraDays = LongVector.broadcast(SPECIES, EXTRA_DAYS_BY_MONTH);
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector parts = LongVector.fromArray(SPECIES, laterWords, row);
            LongVector year =
                    parts.and(0xFF).mul(100).add(parts.lanewise(LSHR, 16).and(0xFF));
            LongVector month = parts.lanewise(LSHR, 32).and(0xFF);
            LongVector day = parts.lanewise(LSHR, 48).and(0xFF);
            year.min(month)
                    .min(day)
                    .sub(1)
                    .or(year.neg().add(ValueCaster.MAX_YEAR - 1))
                    .or(month.neg().add(12))
                    .or(extraDays
                            .lanewise(LSHR, month.add(month))
                            .and(3)
                            .add(28)
                            .sub(day))
                    .and(Long.MIN_VALUE)
                    .or(LongVector.fromArray(SPECIES, fields.failures, row))
                    .intoArray(fields.failures, row);
            LongVector beforeMarch = month.sub(3).lanewise(LSHR, 63);
            LongVector marchYear = year.sub(beforeMarch);
            LongVector marchMonth = month.sub(3).add(beforeMarch.neg().and(12));
            // 5,243 / 2^19 is 1 / 100, and 979 / 32 is the mean length of the months from March on.
            LongVector century = marchYear.mul(5_243).lanewise(LSHR, 19);
            marchYear
                    .mul(4 * 365 + 1)
                    .lanewise(LSHR, 2)
                    .sub(century)
                    .add(century.lanewise(LSHR, 2))
                    .add(marchMonth.mul(979).add(15).lanewise(LSHR, 5))
                    .add(day.add(BASE_EPOCH_DAY))
                    .intoArray(values, firstValue + row);
        }
    }

    private void addTimes(long[] tails, long[] times, int count, long[] values, int firstValue) {
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector separator =
                    LongVector.fromArray(SPECIES, tails, row).lanewise(LSHR, 16).and(0xFF);
            LongVector digits =
                    LongVector.fromArray(SPECIES, times, row).lanewise(XOR, DateTimeConverter.TIME_TEMPLATE);
            LongVector parts = digits.mul(10).add(digits.lanewise(LSHR, 8)).and(TIME_BYTES);
            digits.add(DIGIT_BIAS)
                    .or(digits)
                    .or(parts.add(TIME_BIAS))
                    .and(Words.HIGH_BITS)
                    .or(digits.and(DateTimeConverter.COLON_BYTES))
                    .or(separator.lanewise(XOR, ' ').min(separator.lanewise(XOR, 'T')))
                    .or(LongVector.fromArray(SPECIES, fields.failures, row))
                    .intoArray(fields.failures, row);
            LongVector.fromArray(SPECIES, values, firstValue + row)
                    .mul(86_400)
                    .add(parts.and(0xFF).mul(3_600))
                    .add(parts.lanewise(LSHR, 24).and(0xFF).mul(60))
                    .add(parts.lanewise(LSHR, 48))
                    .mul(Values.MICROS_PER_SECOND)
                    .intoArray(values, firstValue + row);
        }
    }

    /// Accepts no suffix after the seconds, or a point with 1 to `scale` digits.
    private void addFractions(long[] fractions, int count, int scale, long[] values, int firstValue) {
        LongVector ones = LongVector.broadcast(SPECIES, 1);
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector length =
                    LongVector.fromArray(SPECIES, fields.lengths, row).sub(DateTimeConverter.DATETIME_LENGTH);
            LongVector digits = LongVector.fromArray(SPECIES, fractions, row)
                    .lanewise(XOR, FRACTION_TEMPLATE)
                    .and(ones.lanewise(LSHL, length.lanewise(LSHL, 3)).sub(1));
            digits.add(DIGIT_BIAS)
                    .or(digits)
                    .or(length)
                    .or(length.neg().add(scale + 1L))
                    .and(Words.HIGH_BITS)
                    .or(digits.and(0xFF))
                    .or(LongVector.fromArray(SPECIES, fields.failures, row))
                    .blend(ones, length.eq(ones))
                    .intoArray(fields.failures, row);
            LongVector pairs = digits.mul(10).add(digits.lanewise(LSHR, 8));
            LongVector.fromArray(SPECIES, values, firstValue + row)
                    .add(pairs.lanewise(LSHR, 8).and(0xFF).mul(10_000))
                    .add(pairs.lanewise(LSHR, 24).and(0xFF).mul(100))
                    .add(pairs.lanewise(LSHR, 40).and(0xFF))
                    .intoArray(values, firstValue + row);
        }
    }

    private void checkLengths(int count, int expectedLength) {
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector.fromArray(SPECIES, fields.lengths, row)
                    .lanewise(XOR, expectedLength)
                    .or(LongVector.fromArray(SPECIES, fields.failures, row))
                    .intoArray(fields.failures, row);
        }
    }
}
