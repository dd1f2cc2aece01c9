package io.cinder.format.json;

import static io.cinder.format.scan.ByteMasks.BLOCK_BYTES;
import static io.cinder.format.scan.ByteMasks.markSuccessors;
import static io.cinder.format.scan.ByteMasks.matchByte;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.Words;
import io.cinder.format.convert.FieldTable;
import io.cinder.format.scan.ByteMasks;
import java.util.Arrays;

/// Validates the bare values of [ValueMasks]. One that starts with a digit or a minus sign must be a number, and any
/// other a literal.
final class BareValues {
    private static final long NULL_WORD = encodeLiteral("null");
    private static final long TRUE_WORD = encodeLiteral("true");
    private static final long FALSE_WORD = encodeLiteral("false");

    private BareValues() {}

    /// Returns whether all numbers are valid and have no exponent.
    ///
    /// @param values bare values, each with the byte that follows it; the last may be incomplete
    static boolean areNumbersValid(byte[] values, int lengthBytes) {
        long errors = 0;
        long lastDigits = 0;
        long lastPunctuation = 0;
        long lastBeforeDigits = -1;
        long lastLeadingZeros = 0;
        long lastFractions = 0;
        for (int offset = 0; offset < lengthBytes; offset += BLOCK_BYTES) {
            long digits = ByteMasks.matchDigits(values, offset);
            long signs = matchByte(values, offset, (byte) '-');
            long points = matchByte(values, offset, (byte) '.');
            long ends = matchByte(values, offset, (byte) ',')
                    | matchByte(values, offset, (byte) '}')
                    | ByteMasks.matchControlBytes(values, offset);
            long leadingZeros = matchByte(values, offset, (byte) '0') & markSuccessors(ends | signs, lastBeforeDigits);
            // The carry of the addition clears the run of digits after each point.
            long fractions = points | (digits & ~(digits + markSuccessors(points, lastFractions)));
            errors |= ByteMasks.maskRange(offset, lengthBytes)
                    & ((markSuccessors(digits, lastDigits) & ~(digits | points | ends))
                            | (markSuccessors(signs | points, lastPunctuation) & ~digits)
                            | (markSuccessors(leadingZeros, lastLeadingZeros) & digits)
                            | (markSuccessors(fractions, lastFractions) & points));
            lastDigits = digits;
            lastPunctuation = signs | points;
            lastBeforeDigits = ends | signs;
            lastLeadingZeros = leadingZeros;
            lastFractions = fractions;
        }
        return errors == 0;
    }

    /// Replaces the bounds of each `null` with those of [FieldTable#NULL], and returns whether all literals are valid.
    ///
    /// @param firstBytes the first byte of each value, whose pairs of bounds start at `bounds[firstIndex]`
    static boolean resolveLiterals(byte[] buffer, byte[] firstBytes, int valueCount, int[] bounds, int firstIndex) {
        for (int offset = 0; offset < valueCount; offset += BLOCK_BYTES) {
            long others = ByteMasks.matchDigits(firstBytes, offset)
                    | matchByte(firstBytes, offset, (byte) '-')
                    | matchByte(firstBytes, offset, (byte) '"');
            for (long literals = ~others & ByteMasks.maskRange(offset, valueCount);
                    literals != 0;
                    literals &= literals - 1) {
                int index = firstIndex + 2 * (offset + Long.numberOfTrailingZeros(literals));
                int start = bounds[index] + 1;
                // A value has no zero byte, so equal words mean equal lengths.
                long word = Words.readWord(buffer, start) & Words.maskLowBytes(bounds[index + 1] - start);
                if (word == NULL_WORD) {
                    bounds[index] = FieldTable.NULL_START - 1;
                    bounds[index + 1] = FieldTable.NULL;
                } else if (word != TRUE_WORD && word != FALSE_WORD) {
                    return false;
                }
            }
        }
        return true;
    }

    private static long encodeLiteral(String text) {
        return Words.readWord(Arrays.copyOf(text.getBytes(UTF_8), Long.BYTES), 0);
    }
}
