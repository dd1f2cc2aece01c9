package io.cinder.format.convert;

import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.format.scan.ByteSearch;
import io.cinder.format.value.ValueCaster;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Converts numbers without an exponent to an integer type or a DECIMAL of up to 18 digits.
final class NumberConverter implements FastConverter {
    private final LongVector vector;
    private final NullRule nullRule;
    private final @Nullable NumberKernel kernel;
    private final byte separator;
    private final int scale;
    private final long maxMagnitude;
    private final long maxIntegerPart;
    private boolean hasOnlyShortNumbers = true;

    /// @param kernel null without the Vector API
    NumberConverter(LongVector vector, NullRule nullRule, char separator, @Nullable NumberKernel kernel) {
        DataType type = vector.getType();
        this.vector = vector;
        this.nullRule = nullRule;
        this.kernel = kernel;
        this.separator = (byte) separator;
        scale = type.scale();
        maxMagnitude = type.kind() == TypeKind.DECIMAL
                ? Digits.getPowerOfTen(type.precision()) - 1
                : ValueCaster.getMaxInteger(type);
        maxIntegerPart = maxMagnitude / Digits.getPowerOfTen(scale);
    }

    @Override
    public int convertFields(FieldBlock block) {
        if (kernel != null && scale <= NumberKernel.MAX_SCALE) {
            long[] words = kernel.loadFields(block);
            long[] values = vector.getValues();
            hasOnlyShortNumbers = hasOnlyShortNumbers
                    && kernel.parseShortNumbers(block, words, values, nullRule, scale, separator, maxMagnitude);
            return hasOnlyShortNumbers
                    ? 0
                    : kernel.parseNumbers(block, words, values, nullRule, scale, separator, maxMagnitude);
        }
        int deferredCount = 0;
        for (int row = 0; row < block.rowCount(); row++) {
            if (!convertDeferredField(block, row)) {
                block.deferredRows()[deferredCount++] = row;
            }
        }
        return deferredCount;
    }

    @Override
    public @Nullable RowColumn planColumn(FieldSample sample, RowTile tile) {
        int minLength = scale == 0 ? 1 : scale + 2;
        int length = Math.max(sample.maxLength(), minLength) <= Long.BYTES ? Long.BYTES : 2 * Long.BYTES;
        if (Math.max(sample.maxLength(), minLength) > length) {
            return null;
        }
        // All numbers with these digits are in range: a DECIMAL has only nines, and others lose one in the first digit.
        String limit = Long.toString(maxIntegerPart);
        int firstDigit = limit.charAt(0) - '0';
        String maxima = "0".repeat(length)
                + (vector.getType().kind() == TypeKind.DECIMAL ? firstDigit : firstDigit - 1)
                + "9".repeat(limit.length() - 1)
                + (scale == 0 ? "" : (char) separator + "9".repeat(scale));
        List<LaneTemplate> templates = new ArrayList<>(2);
        for (int distance = length; distance > 0; distance -= Long.BYTES) {
            int start = maxima.length() - distance;
            templates.add(
                    new LaneTemplate(maxima.substring(start, start + Long.BYTES), distance, distance - minLength));
        }
        return new DigitColumn.Numbers(nullRule, templates, sample.hasSigns(), tile);
    }

    @Override
    public boolean convertSingleField(FieldBlock block) {
        return convertDeferredField(block, 0);
    }

    @Override
    public boolean convertDeferredField(FieldBlock block, int row) {
        int start = block.getStart(row);
        int end = block.getEnd(row);
        if (end <= start) {
            return false;
        }
        int sign = block.buffer()[start] == '-' ? -1 : 0;
        long magnitude = scale == 0
                ? Digits.parseDigits(block.buffer(), end, end - start + sign)
                : parseUnscaled(block.buffer(), start - sign, end);
        vector.getValues()[block.firstRow() + row] = (magnitude ^ sign) - sign;
        return magnitude >= 0 && magnitude <= maxMagnitude;
    }

    private long parseUnscaled(byte[] buffer, int start, int end) {
        int integerEnd = ByteSearch.skipDigits(buffer, start, end);
        long integer = Digits.parseDigits(buffer, integerEnd, integerEnd - start);
        if (integer < 0 || integer > maxIntegerPart) {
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
