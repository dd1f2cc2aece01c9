package io.cinder.format.convert;

import com.google.common.base.CharMatcher;
import io.cinder.core.batch.DigitPattern;
import io.cinder.core.batch.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// What the first rows of a block show about the spelling of one field.
///
/// @param example the index of the first row that has a longest value, or -1 if all are empty or NULL
/// @param longCount the values that are too long for a key of a [StringInterner]
record FieldSample(FieldBlock block, int example, int maxLength, int longCount, boolean hasSigns) {
    /// The lane of the prefix accepts any field as long as the NULL marker, so that of the digits must refuse it.
    private static final int MIN_PATTERN_DIGIT_COUNT = FieldMarkers.DEFAULT_NULL_MARKER.length() + 1;

    static FieldSample of(FieldBlock block) {
        int rowCount = block.rowCount();
        int example = -1;
        int maxLength = 0;
        int longCount = 0;
        boolean hasSigns = false;
        for (int row = 0; row < rowCount; row++) {
            int start = block.getStart(row);
            int length = block.getEnd(row) - start;
            if (length > maxLength && !FieldTable.isNullMarker(block.buffer(), start, start + length)) {
                example = row;
                maxLength = length;
            }
            longCount += length > StringInterner.MAX_SHORT_BYTES ? 1 : 0;
            hasSigns |= length > 0 && block.buffer()[start] == '-';
        }
        return new FieldSample(block, example, maxLength, longCount, hasSigns);
    }

    int rowCount() {
        return block.rowCount();
    }

    /// Returns a character of the example, or `fallback` if it has none at `index`.
    char getCharacter(int index, char fallback) {
        return index < maxLength ? (char) block.buffer()[block.getStart(example) + index] : fallback;
    }

    /// Returns the pattern of all values, if most rows have one and most of those differ. Otherwise a hash table is
    /// cheaper than sorting the codes.
    @Nullable
    DigitPattern findPattern() {
        int rowCount = rowCount();
        int digitCount = 0;
        while (digitCount < Math.min(maxLength, Long.BYTES)
                && CharMatcher.inRange('0', '9').matches(getCharacter(maxLength - digitCount - 1, ' '))) {
            digitCount++;
        }
        int prefixLength = maxLength - digitCount;
        if (digitCount < MIN_PATTERN_DIGIT_COUNT || prefixLength > Long.BYTES) {
            return null;
        }
        long prefix = Words.readWord(block.buffer(), block.getStart(example)) & Words.maskLowBytes(prefixLength);
        var pattern = new DigitPattern(prefix, prefixLength, digitCount);
        int[] codes = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int start = block.getStart(row);
            int end = block.getEnd(row);
            codes[row] = pattern.findCode(block.buffer(), start, end - start);
            if (codes[row] == DigitPattern.NO_CODE
                    && end != FieldTable.NULL
                    && !FieldTable.isNullMarker(block.buffer(), start, end)) {
                return null;
            }
        }
        Arrays.sort(codes);
        int distinctCount = 1;
        for (int index = 1; index < rowCount; index++) {
            distinctCount += codes[index] != codes[index - 1] ? 1 : 0;
        }
        return (prefix & Words.HIGH_BITS) == 0 && 2 * distinctCount > rowCount ? pattern : null;
    }
}
