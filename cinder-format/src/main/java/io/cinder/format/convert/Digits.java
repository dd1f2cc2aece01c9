package io.cinder.format.convert;

import io.cinder.core.batch.Words;
import java.util.stream.LongStream;

/// Parses runs of decimal digits, eight at a time.
final class Digits {
    /// The result for text that is not a run of digits. Every valid result is at least 0.
    static final long INVALID = -1;
    static final int MAX_COUNT = 19;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(MAX_COUNT).toArray();

    private Digits() {}

    static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /// Parses the `count` digits before `end`. The result is negative if they are invalid or exceed a `long`.
    static long parseDigits(byte[] buffer, int end, int count) {
        if (count > 0 && count <= Long.BYTES) {
            return parseWord(loadDigits(buffer, end, count));
        }
        return count > 0 && count <= MAX_COUNT ? parseSeveralWords(buffer, end, count) : INVALID;
    }

    /// Loads the 1 to 8 bytes before `end` as digit values, with leading zeros.
    private static long loadDigits(byte[] buffer, int end, int count) {
        return (Words.readWord(buffer, end - Long.BYTES) ^ Words.ZERO_DIGITS) & (-1L << (Long.SIZE - 8 * count));
    }

    /// Combines eight digit values, or returns [#INVALID].
    private static long parseWord(long digits) {
        long pairs = ((digits * (10 * 256 + 1)) >>> 8) & 0x00FF_00FF_00FF_00FFL;
        long quads = ((pairs * (100 * 65_536 + 1)) >>> 16) & 0x0000_FFFF_0000_FFFFL;
        long value = (quads * ((10_000L << 32) + 1)) >>> 32;
        return value | (-(Words.matchNonDigits(digits) >>> 1) >> 63);
    }

    private static long parseSeveralWords(byte[] buffer, int end, int count) {
        long low = parseWord(loadDigits(buffer, end, 8));
        long middle = parseWord(loadDigits(buffer, end - 8, Math.min(count - 8, 8)));
        long high = count > 16 ? parseWord(loadDigits(buffer, end - 16, count - 16)) : 0;
        // 19 digits are less than 2^64, so an overflow always gives a negative value.
        return (high * 10_000_000_000_000_000L + middle * 100_000_000 + low) | ((low | middle | high) >> 63);
    }
}
