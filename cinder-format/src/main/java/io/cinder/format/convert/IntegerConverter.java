package io.cinder.format.convert;

import io.cinder.core.batch.LongVector;
import io.cinder.format.value.ValueCaster;

/// Converts digits with an optional minus sign.
final class IntegerConverter implements FastConverter {
    private final LongVector vector;
    private final long maxValue;

    IntegerConverter(LongVector vector) {
        this.vector = vector;
        this.maxValue = ValueCaster.getMaxInteger(vector.getType());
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
                magnitude = Digits.parseDigits(buffer, end, end - start + sign);
                values[block.firstRow() + row] = (magnitude ^ sign) - sign;
            }
            if ((magnitude | (maxValue - magnitude)) < 0) {
                block.deferredRows()[deferredCount++] = row;
            }
        }
        return deferredCount;
    }
}
