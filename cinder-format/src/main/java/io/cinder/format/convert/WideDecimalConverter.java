package io.cinder.format.convert;

import io.cinder.core.batch.Int128Vector;
import io.cinder.format.scan.ByteSearch;

/// Converts numbers without an exponent to a DECIMAL of 19 to 38 digits.
final class WideDecimalConverter implements FastConverter {
    private static final int GROUP_DIGIT_COUNT = 16;

    private final Int128Vector vector;
    private final byte separator;
    private final int scale;
    private final int maxIntegerDigitCount;
    private long high;
    private long low;

    WideDecimalConverter(Int128Vector vector, char separator) {
        this.vector = vector;
        this.separator = (byte) separator;
        this.scale = vector.getType().scale();
        this.maxIntegerDigitCount = vector.getType().precision() - scale;
    }

    @Override
    public int convertFields(FieldBlock block) {
        int deferredCount = 0;
        for (int row = 0; row < block.rowCount(); row++) {
            int start = block.getStart(row);
            int end = block.getEnd(row);
            if (end > start && parseNumber(block.buffer(), start, end)) {
                vector.getHighWords()[block.firstRow() + row] = high;
                vector.getLowWords()[block.firstRow() + row] = low;
            } else {
                block.deferredRows()[deferredCount++] = row;
            }
        }
        return deferredCount;
    }

    private boolean parseNumber(byte[] buffer, int start, int end) {
        int sign = buffer[start] == '-' ? -1 : 0;
        int integerStart = start - sign;
        int integerEnd = ByteSearch.skipDigits(buffer, integerStart, end);
        int fractionStart = Math.min(integerEnd + 1, end);
        int leadingZeroCount = buffer[integerStart] == '0' ? 1 : 0;
        if (integerEnd == integerStart
                || integerEnd - integerStart - leadingZeroCount > maxIntegerDigitCount
                || (integerEnd < end && buffer[integerEnd] != separator)
                || end - fractionStart > scale
                || ByteSearch.skipDigits(buffer, fractionStart, end) != end) {
            return false;
        }
        high = 0;
        low = 0;
        appendDigits(buffer, integerStart, integerEnd);
        appendDigits(buffer, fractionStart, end);
        for (int zeroCount = scale - (end - fractionStart); zeroCount > 0; zeroCount -= GROUP_DIGIT_COUNT) {
            appendGroup(0, Math.min(zeroCount, GROUP_DIGIT_COUNT));
        }
        high = (high ^ sign) - (low == 0 ? sign : 0);
        low = (low ^ sign) - sign;
        return true;
    }

    private void appendDigits(byte[] buffer, int start, int end) {
        for (int position = start; position < end; position += GROUP_DIGIT_COUNT) {
            int digitCount = Math.min(end - position, GROUP_DIGIT_COUNT);
            appendGroup(Digits.parseDigits(buffer, position + digitCount, digitCount), digitCount);
        }
    }

    private void appendGroup(long group, int digitCount) {
        long factor = Digits.getPowerOfTen(digitCount);
        high = high * factor + Math.unsignedMultiplyHigh(low, factor);
        low = low * factor + group;
        if (Long.compareUnsigned(low, group) < 0) {
            high++;
        }
    }
}
