package io.cinder.format.convert;

import io.cinder.core.batch.StringVector;
import io.cinder.format.scan.ByteMasks;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import org.jspecify.annotations.Nullable;

/// Converts text without escape sequences to dictionary codes.
final class StringConverter implements FastConverter {
    private final StringVector vector;
    private final NullRule nullRule;
    private final StringInterner interner;
    private final @Nullable StringKernel kernel;
    private final int maxLengthBytes;

    /// @param kernel null without the Vector API
    StringConverter(StringVector vector, NullRule nullRule, StringInterner interner, @Nullable StringKernel kernel) {
        this.vector = vector;
        this.nullRule = nullRule;
        this.interner = interner;
        this.kernel = kernel;
        this.maxLengthBytes = vector.getType().precision();
    }

    @Override
    public int convertFields(FieldBlock block) {
        interner.reviewHitRate(block.rowCount());
        return kernel == null ? convertEachField(block) : convertWords(block, kernel);
    }

    @Override
    public boolean convertSingleField(FieldBlock block) {
        return convertField(block, 0);
    }

    private int convertEachField(FieldBlock block) {
        int deferredCount = 0;
        for (int row = 0; row < block.rowCount(); row++) {
            if (!convertField(block, row)) {
                block.deferredRows()[deferredCount++] = row;
            }
        }
        return deferredCount;
    }

    private int convertWords(FieldBlock block, StringKernel kernel) {
        FieldWords fields = kernel.findFields(block, interner, vector.getCodes());
        if (!fields.hasFailure(block.rowCount())) {
            return 0;
        }
        int deferredCount = 0;
        for (int index = 0; index < block.rowCount(); index += Long.SIZE) {
            long misses = fields.storeNulls(nullRule, block.firstRow(), index, block.rowCount());
            long deferred = misses == 0 ? 0 : convertMisses(block, kernel, index, misses);
            if (deferred != 0) {
                deferredCount = ByteMasks.appendPositions(deferred, index, block.deferredRows(), deferredCount);
            }
        }
        return deferredCount;
    }

    /// Returns the deferred ones of `misses`, which marks fields from `firstIndex` on.
    private long convertMisses(FieldBlock block, StringKernel kernel, int firstIndex, long misses) {
        long deferred = 0;
        long skipped =
                kernel.internFields(firstIndex, misses, maxLengthBytes, interner, vector.getCodes(), block.firstRow());
        for (long remaining = skipped; remaining != 0; remaining &= remaining - 1) {
            int index = firstIndex + Long.numberOfTrailingZeros(remaining);
            if (!convertField(block, index)) {
                deferred |= Long.lowestOneBit(remaining);
            }
        }
        return deferred;
    }

    private boolean convertField(FieldBlock block, int row) {
        int start = block.getStart(row);
        int end = block.getEnd(row);
        if (end < 0 || end - start > maxLengthBytes || FieldTable.isNullMarker(block.buffer(), start, end)) {
            return false;
        }
        int code = interner.internString(block.buffer(), start, end - start);
        vector.getCodes()[block.firstRow() + row] = code;
        return code != StringInterner.INVALID_UTF8;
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
