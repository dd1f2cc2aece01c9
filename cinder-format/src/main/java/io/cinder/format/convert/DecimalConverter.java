package io.cinder.format.convert;

import io.cinder.core.batch.LongVector;
import io.cinder.format.scan.ByteSearch;

/// Converts numbers without an exponent to a DECIMAL of up to 18 digits.
final class DecimalConverter implements FastConverter {
    private final LongVector vector;
    private final byte separator;
    private final int scale;
    private final int maxIntegerDigitCount;

    DecimalConverter(LongVector vector, char separator) {
        this.vector = vector;
        this.separator = (byte) separator;
        this.scale = vector.getType().scale();
        this.maxIntegerDigitCount = vector.getType().precision() - scale;
    }

    @Override
    public int convertFields(FieldBlock block) {
        byte[] buffer = block.buffer();
        long[] values = vector.getValues();
        int deferredCount = 0;
        for (int row = 0; row < block.rowCount(); row++) {
            int start = block.getStart(row);
            int end = block.getEnd(row);
            long magnitude = Digits.INVALID;
            if (end > start) {
                int sign = Digits.getSignMask(buffer, start);
                magnitude = parseMagnitude(buffer, start - sign, end);
                values[block.firstRow() + row] = (magnitude ^ sign) - sign;
            }
            if (magnitude < 0) {
                block.deferredRows()[deferredCount++] = row;
            }
        }
        return deferredCount;
    }

    private long parseMagnitude(byte[] buffer, int start, int end) {
        int length = end - start;
        int integerDigitCount = length - scale - 1;
        if (length > Long.BYTES
                || integerDigitCount <= 0
                || integerDigitCount > maxIntegerDigitCount
                || buffer[end - scale - 1] != separator) {
            return parseParts(buffer, start, end);
        }
        // The value is one word with exactly `scale` fractional digits: move the integer part over the separator.
        long digits = Digits.loadDigits(buffer, end, length);
        long integerMask = -1L >>> (8 * scale);
        return Digits.parseWord(((digits << 8) & integerMask) | (digits & ~integerMask));
    }

    private long parseParts(byte[] buffer, int start, int end) {
        int integerEnd = ByteSearch.skipDigits(buffer, start, end);
        long integer = Digits.parseDigits(buffer, integerEnd, integerEnd - start);
        if (integer < 0 || integer >= Digits.getPowerOfTen(maxIntegerDigitCount)) {
            return Digits.INVALID;
        }
        long unscaled = integer * Digits.getPowerOfTen(scale);
        if (integerEnd == end) {
            return unscaled;
        }
        int fractionDigitCount = end - integerEnd - 1;
        long fraction = Digits.parseDigits(buffer, end, fractionDigitCount);
        if (buffer[integerEnd] != separator || fraction < 0 || fractionDigitCount > scale) {
            return Digits.INVALID;
        }
        return unscaled + fraction * Digits.getPowerOfTen(scale - fractionDigitCount);
    }
}
