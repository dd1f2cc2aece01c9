package io.cinder.format.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.Words;

/// Converts `0`, `1`, and `true` and `false` in any letter case.
final class BooleanConverter implements FastConverter {
    private static final long TRUE_WORD = Words.readWord("true\0\0\0\0".getBytes(UTF_8), 0);
    private static final long FALSE_WORD = Words.readWord("false\0\0\0".getBytes(UTF_8), 0);
    private static final long LOWER_CASE_BITS = 0x20 * Words.LOW_BITS;

    private final LongVector vector;

    BooleanConverter(LongVector vector) {
        this.vector = vector;
    }

    @Override
    public int convertFields(FieldBlock block) {
        long[] values = vector.getValues();
        int deferredCount = 0;
        for (int row = 0; row < block.rowCount(); row++) {
            int start = block.getStart(row);
            long value = parseBoolean(block.buffer(), start, block.getEnd(row) - start);
            values[block.firstRow() + row] = value;
            if (value == Digits.INVALID) {
                block.deferredRows()[deferredCount++] = row;
            }
        }
        return deferredCount;
    }

    private static long parseBoolean(byte[] buffer, int start, int length) {
        if (length <= 0 || length >= Long.BYTES) {
            return Digits.INVALID;
        }
        if (length == 1) {
            return (buffer[start] | 1) == '1' ? buffer[start] & 1 : Digits.INVALID;
        }
        long word = (Words.readWord(buffer, start) | LOWER_CASE_BITS) & ((1L << (8 * length)) - 1);
        if (word == TRUE_WORD) {
            return 1;
        }
        return word == FALSE_WORD ? 0 : Digits.INVALID;
    }
}
