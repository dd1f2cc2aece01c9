package io.cinder.format.convert;

import io.cinder.core.batch.VectorClasses;
import io.cinder.core.batch.Words;
import io.cinder.format.scan.ByteMasks;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/// Parses a column of numbers of up to 16 bytes with the Vector API, one number in each lane. It accepts an optional
/// minus sign, digits, and exactly `scale` fractional digits. Holds only scratch arrays; not thread-safe.
///
/// No vector crosses a method boundary, because the JIT allocates vectors in calls that it does not inline. Narrower
/// lanes would multiply faster, but C2 then sometimes allocates each result (journal/row-path.md).
final class NumberKernel {
    /// The decimal separator must lie in the last word of a number.
    static final int MAX_SCALE = Long.BYTES - 1;

    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = SPECIES.length();

    private static final long MINUS_DIGIT = '-' ^ '0';
    private static final long INVALID_FLAG = 1L << 63;
    private static final long NEGATIVE_FLAG = 1L << 62;
    private static final long MAGNITUDE_BITS = NEGATIVE_FLAG - 1;

    private final FieldWords fields;
    private final long[] lengths;
    private final long[] lowWords = FieldWords.allocateArray();
    private final long[] highWords = FieldWords.allocateArray();

    NumberKernel(FieldWords fields) {
        this.fields = fields;
        lengths = fields.lengths;
    }

    /// Returns the words that the other methods take.
    long[] loadFields(FieldBlock block) {
        return fields.loadFields(block, WordPosition.LAST);
    }

    /// Returns whether the numbers are all NULL, or valid, unsigned and of up to 8 bytes. It then has converted them,
    /// with half the operations of [#parseNumbers].
    boolean parseShortNumbers(
            FieldBlock block,
            long[] words,
            long[] values,
            NullRule nullRule,
            int scale,
            byte separator,
            long maxMagnitude) {
        int count = block.rowCount();
        return parseShortWords(words, count, scale, separator, maxMagnitude, values, block.firstRow())
                || !fields.hasFailure(count)
                || fields.deferFailures(block, nullRule) == 0;
    }

    /// Writes the unscaled values into `values`, and returns the number of deferred rows.
    int parseNumbers(
            FieldBlock block,
            long[] words,
            long[] values,
            NullRule nullRule,
            int scale,
            byte separator,
            long maxMagnitude) {
        int count = block.rowCount();
        parseWords(words, lowWords, count, 0, scale, separator);
        if (fields.hasLongerField(count, Long.BYTES)) {
            parseWords(
                    fields.loadWords(block, WordPosition.SECOND_TO_LAST, highWords),
                    highWords,
                    count,
                    Long.BYTES,
                    0,
                    separator);
            addHighWords(count, Digits.getPowerOfTen(scale == 0 ? Long.BYTES : Long.BYTES - 1));
        }
        return finishValues(count, getMinLength(scale), maxMagnitude, values, block.firstRow())
                ? 0
                : fields.deferFailures(block, nullRule);
    }

    /// Marks the other fields as failures. Returns false if there are any, which an unused lane can cause too.
    private boolean parseShortWords(
            long[] words, int count, int scale, byte separator, long maxMagnitude, long[] values, int firstValue) {
        long integerBytes = maskIntegerBytes(scale);
        long separatorByte = integerBytes & ~(integerBytes >>> 8);
        long template = Words.ZERO_DIGITS ^ (Words.broadcastByte(separator ^ '0') & separatorByte);
        // Adding this sets the high bit of a digit above 9, and of a separator that differs.
        long bias = (0x76 * Words.LOW_BITS) | (separatorByte & ~Words.HIGH_BITS);
        long minLength = getMinLength(scale);
        long[] failures = fields.failures;
        LongVector errors = LongVector.zero(SPECIES);
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector length = LongVector.fromArray(SPECIES, lengths, row);
            LongVector unusedBits =
                    LongVector.broadcast(SPECIES, Long.BYTES).sub(length).lanewise(VectorOperators.LSHL, 3);
            LongVector text = LongVector.fromArray(SPECIES, words, row)
                    .lanewise(VectorOperators.XOR, template)
                    .lanewise(VectorOperators.LSHR, unusedBits)
                    .lanewise(VectorOperators.LSHL, unusedBits);
            LongVector value = text.lanewise(VectorOperators.LSHL, 8)
                    .and(integerBytes)
                    .or(text.and(~integerBytes))
                    .mul(10 * 256 + 1)
                    .lanewise(VectorOperators.LSHR, 8)
                    .and(0x00FF_00FF_00FF_00FFL)
                    .mul(100 * 65_536 + 1)
                    .lanewise(VectorOperators.LSHR, 16)
                    .and(0x0000_FFFF_0000_FFFFL)
                    .mul((10_000L << 32) + 1)
                    .lanewise(VectorOperators.LSHR, 32);
            value.intoArray(values, firstValue + row);
            LongVector failure = text.add(bias)
                    .or(text)
                    .or(unusedBits)
                    .or(length.sub(minLength))
                    .or(LongVector.broadcast(SPECIES, maxMagnitude).sub(value).and(Long.MIN_VALUE))
                    .and(Words.HIGH_BITS);
            failure.intoArray(failures, row);
            errors = failure.or(errors);
        }
        return VectorClasses.LONGS.cast(errors).reduceLanes(VectorOperators.OR) == 0;
    }

    /// Marks the separator and the bytes before it, in the last word of a number.
    private static long maskIntegerBytes(int scale) {
        return scale == 0 ? 0 : -1L >>> (8 * scale);
    }

    private static int getMinLength(int scale) {
        return scale == 0 ? 1 : scale + 2;
    }

    /// Stores the magnitude and flags of each word in `target`. `laterBytes` of each field follow the word.
    private void parseWords(long[] words, long[] target, int count, int laterBytes, int scale, byte separator) {
        long integerBytes = maskIntegerBytes(scale);
        long separatorByte = integerBytes & ~(integerBytes >>> 8);
        long template = Words.ZERO_DIGITS ^ (Words.broadcastByte(separator ^ '0') & separatorByte);
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector length = LongVector.fromArray(SPECIES, lengths, row).sub(laterBytes);
            LongVector unusedBits = length.min(Long.BYTES).neg().lanewise(VectorOperators.LSHL, 3);
            LongVector field = LongVector.fromArray(SPECIES, words, row)
                    .lanewise(VectorOperators.XOR, template)
                    .lanewise(VectorOperators.LSHR, unusedBits)
                    .blend(0, length.lt(1));
            VectorMask<Long> negative = field.and(0xFF).eq(MINUS_DIGIT).and(length.lt(Long.BYTES + 1));
            LongVector text = field.sub(MINUS_DIGIT, negative).lanewise(VectorOperators.LSHL, unusedBits);
            LongVector errors = text.add(0x76 * Words.LOW_BITS)
                    .or(text)
                    .and(Words.HIGH_BITS)
                    .or(text.and(separatorByte));
            // Move the integer part over the separator, and combine the digits as Digits.parseWord does.
            LongVector digits =
                    text.lanewise(VectorOperators.LSHL, 8).and(integerBytes).or(text.and(~integerBytes));
            digits.mul(10 * 256 + 1)
                    .lanewise(VectorOperators.LSHR, 8)
                    .and(0x00FF_00FF_00FF_00FFL)
                    .mul(100 * 65_536 + 1)
                    .lanewise(VectorOperators.LSHR, 16)
                    .and(0x0000_FFFF_0000_FFFFL)
                    .mul((10_000L << 32) + 1)
                    .lanewise(VectorOperators.LSHR, 32)
                    .add(NEGATIVE_FLAG, negative)
                    .blend(INVALID_FLAG, errors.compare(VectorOperators.NE, 0))
                    .intoArray(target, row);
        }
    }

    private void addHighWords(int count, long factor) {
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector high = LongVector.fromArray(SPECIES, highWords, row);
            LongVector.fromArray(SPECIES, lowWords, row)
                    .add(high.and(MAGNITUDE_BITS).mul(factor))
                    .or(high.and(~MAGNITUDE_BITS))
                    .intoArray(lowWords, row);
        }
    }

    /// Applies the signs, marks the fields that are invalid, too short, too long or too large as failures, and returns
    /// whether there are none.
    private boolean finishValues(int count, int minLength, long maxMagnitude, long[] values, int firstValue) {
        long failedLanes = 0;
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector word = LongVector.fromArray(SPECIES, lowWords, row);
            LongVector length = LongVector.fromArray(SPECIES, lengths, row);
            LongVector magnitude = word.and(MAGNITUDE_BITS);
            LongVector sign = word.lanewise(VectorOperators.LSHR, 62).and(1).neg();
            magnitude.lanewise(VectorOperators.XOR, sign).sub(sign).intoArray(values, firstValue + row);
            LongVector failure = word.or(length.add(sign).sub(minLength))
                    .or(length.neg().add(2 * Long.BYTES))
                    .or(magnitude.neg().add(maxMagnitude))
                    .and(Long.MIN_VALUE);
            failure.intoArray(fields.failures, row);
            failedLanes |= failure.lt(0).toLong() & ByteMasks.maskRange(row, count);
        }
        return failedLanes == 0;
    }
}
