package io.cinder.format.json;

import io.cinder.core.batch.Words;

/// Skips the common numbers without loops, in steps that are small enough to inline. Each step consumes only a valid
/// prefix, so the caller uses the full grammar if the number starts differently or may continue.
final class ShortNumbers {
    private ShortNumbers() {}

    /// Skips a single zero, or at most 16 digits. `word` holds the first 8 bytes at `start`.
    static int skipInteger(byte[] buffer, int start, long word) {
        int digitCount = Math.min(countDigits(word), (byte) word == '0' ? 1 : Long.BYTES);
        int end = start + digitCount;
        return digitCount < Long.BYTES ? end : end + countDigits(Words.readWord(buffer, end));
    }

    /// Skips a decimal point with 1 to 8 digits, if there is one.
    static int skipFraction(byte[] buffer, int start) {
        if (buffer[start] != '.') {
            return start;
        }
        int digitCount = countDigits(Words.readWord(buffer, start + 1));
        return digitCount == 0 ? start : start + 1 + digitCount;
    }

    /// Returns true for at least the digits and the exponent letters.
    static boolean mayContinue(byte next) {
        return next >= '0' && next <= 'e';
    }

    private static int countDigits(long word) {
        return Words.getFirstIndex(Words.matchNonDigits(word ^ Words.ZERO_DIGITS));
    }
}
