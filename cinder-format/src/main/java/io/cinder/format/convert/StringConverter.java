package io.cinder.format.convert;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.cinder.core.batch.DigitPattern;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.format.scan.ByteMasks;
import io.cinder.format.value.InvalidValueException;
import io.cinder.format.value.ValueCaster;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Converts text without escape sequences to dictionary codes.
final class StringConverter implements FastConverter, RowColumn {
    private final StringVector vector;
    private final NullRule nullRule;
    private final StringInterner interner;
    private final @Nullable StringKernel kernel;
    private final int maxLengthBytes;
    private final boolean allowsPattern;

    /// @param kernel null without the Vector API
    StringConverter(
            StringVector vector,
            NullRule nullRule,
            StringInterner interner,
            @Nullable StringKernel kernel,
            boolean allowsPattern) {
        this.allowsPattern = allowsPattern;
        this.vector = vector;
        this.nullRule = nullRule;
        this.interner = interner;
        this.kernel = kernel;
        this.maxLengthBytes = vector.getType().precision();
    }

    @Override
    public int convertFields(FieldBlock block) {
        interner.reviewHitRate(block.rowCount());
        // The few rows outside the regular blocks should not give a pattern's column dictionary entries.
        boolean keepsPattern = vector.getDictionary().getPattern() != null
                && block.rowCount() <= FieldTable.MAX_PAIRED_ROW_COUNT
                && vector.getDictionary().getEntryCount() == 0;
        return kernel == null || keepsPattern ? convertEachField(block) : convertWords(block, kernel);
    }

    @Override
    public @Nullable RowColumn planColumn(FieldSample sample, RowTile tile) {
        if (kernel == null || vector.getType().equals(UntypedFields.TYPE)) {
            return null;
        }
        StringDictionary dictionary = vector.getDictionary();
        DigitPattern pattern = dictionary.getPattern();
        if (pattern == null
                && allowsPattern
                && dictionary.getEntryCount() == 0
                && sample.maxLength() <= maxLengthBytes) {
            pattern = sample.findPattern();
        }
        if (pattern == null || dictionary.getEntryCount() > 0) {
            return 2 * sample.longCount() <= sample.rowCount() ? this : null;
        }
        dictionary.setPattern(pattern);
        var digits = new LaneTemplate("9".repeat(pattern.digitCount()), pattern.digitCount(), 0);
        String prefix =
                new String(Longs.toByteArray(Long.reverseBytes(pattern.prefix())), 0, pattern.prefixLength(), US_ASCII);
        return new DigitColumn.Codes(
                nullRule,
                prefix.isEmpty()
                        ? List.of(digits)
                        : List.of(new LaneTemplate(prefix, pattern.getLength(), 0, /* isLiteral= */ true), digits),
                tile);
    }

    @Override
    public int getLaneCount() {
        return KeyLanes.LANES_PER_FIELD;
    }

    /// Converts fields whose keys are in a transposed [RowTile], from `keyIndex` on. Returns false if it defers any.
    boolean convertKeys(FieldBlock block, long[] tile, int keyIndex) {
        int count = block.rowCount();
        interner.reviewHitRate(count);
        StringKernel keys = requireNonNull(kernel);
        FieldWords fields = keys.findKeys(tile, keyIndex, block, interner, vector.getCodes());
        for (int index = 0; index < count; index += Long.SIZE) {
            long misses = fields.matchFailures(index) & ByteMasks.maskRange(index, count);
            long nulls = misses != 0 && nullRule.nullable() ? misses & keys.matchNullKeys(index) : 0;
            if (nulls != 0) {
                FieldWords.setFlags(
                        nulls, vector.getNullsForWrite(), block.firstRow() + index, Math.min(count - index, Long.SIZE));
            }
            if (misses != nulls && convertMisses(block, keys, index, misses ^ nulls) != 0) {
                return false;
            }
        }
        return true;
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
        DigitPattern pattern = vector.getDictionary().getPattern();
        int patternCode = pattern == null ? DigitPattern.NO_CODE : pattern.findCode(block.buffer(), start, end - start);
        if (patternCode != DigitPattern.NO_CODE) {
            vector.getCodes()[block.firstRow() + row] = patternCode;
            return true;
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
