package io.cinder.format.convert;

import io.cinder.core.batch.StringVector;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;

/// Converts text without escape sequences to dictionary codes.
final class StringConverter implements FastConverter {
    private final StringVector vector;
    private final StringInterner interner;
    private final int maxLengthBytes;

    StringConverter(StringVector vector, StringInterner interner) {
        this.vector = vector;
        this.interner = interner;
        this.maxLengthBytes = vector.getType().precision();
    }

    @Override
    public int convertFields(FieldBlock block) {
        interner.reviewHitRate(block.firstRow());
        byte[] buffer = block.buffer();
        int[] codes = vector.getCodes();
        int deferredCount = 0;
        interner.findCachedFields(block, codes);
        int missCount = listMisses(block, codes);
        for (int index = 0; index < missCount; index++) {
            int row = block.deferredRows()[index];
            int start = block.getStart(row);
            int end = block.getEnd(row);
            int code = StringInterner.INVALID_UTF8;
            if (end >= 0 && end - start <= maxLengthBytes && !FieldTable.isNullMarker(buffer, start, end)) {
                code = interner.internString(buffer, start, end - start);
            }
            codes[block.firstRow() + row] = code;
            if (code < 0) {
                block.deferredRows()[deferredCount++] = row;
            }
        }
        return deferredCount;
    }

    /// A separate loop, because a store whose address depends on a lookup would delay the loads of the next lookup.
    private static int listMisses(FieldBlock block, int[] codes) {
        int[] rows = block.deferredRows();
        int missCount = 0;
        for (int row = 0; row < block.rowCount(); row += Long.SIZE) {
            long misses = 0;
            for (int bit = Math.min(Long.SIZE, block.rowCount() - row) - 1; bit >= 0; bit--) {
                misses = 2 * misses + (codes[block.firstRow() + row + bit] >>> 31);
            }
            for (; misses != 0; misses &= misses - 1) {
                rows[missCount++] = row + Long.numberOfTrailingZeros(misses);
            }
        }
        return missCount;
    }

    /// Stores one value from a padded buffer.
    void setValue(int vectorRow, byte[] buffer, int start, int end) throws InvalidValueException {
        ValueCaster.checkStringLength(vector.getType(), end - start);
        int code = interner.internString(buffer, start, end - start);
        if (code == StringInterner.INVALID_UTF8) {
            throw new InvalidValueException(
                    "not valid UTF-8; set encoding to the character set of the input, such as windows-1252");
        }
        vector.getCodes()[vectorRow] = code;
    }
}
