package io.cinder.server.sql;

import static io.cinder.core.schema.Values.MICROS_PER_SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import io.cinder.core.batch.Words;
import java.time.LocalDate;

/// Writes the text of a stored long so that it ends at a given position, and returns its start. It may overwrite any of
/// the [#MAX_LENGTH] bytes before the end. Not thread-safe.
final class LongFormatter {
    static final int MAX_LENGTH = 32;

    private static final long SECONDS_PER_DAY = 86_400;
    private static final long MIDNIGHT = Words.readWord("00:00:00".getBytes(UTF_8), 0);

    /// The lowest number with more digits than a word holds.
    private static final long WORD_DIGITS_LIMIT = 100_000_000;

    private long cachedEpochDay = Long.MIN_VALUE;
    private byte[] cachedDate = new byte[0];

    /// `unscaledValue` must exceed the lowest long.
    static int writeDecimal(long unscaledValue, int scale, byte[] output, int end) {
        long integerPart = Math.abs(unscaledValue);
        int integerEnd = end;
        if (scale > 0) {
            long unit = LongMath.pow(10, scale);
            integerEnd = writeFraction(integerPart % unit, scale, output, end);
            integerPart /= unit;
        }
        int start = writeDigits(integerPart, 1, output, integerEnd);
        if (unscaledValue < 0) {
            output[--start] = '-';
        }
        return start;
    }

    int writeDateTime(long epochMicros, byte[] output, int end) {
        int timeEnd = end;
        long fraction = Math.floorMod(epochMicros, MICROS_PER_SECOND);
        if (fraction > 0) {
            int digitCount = 6;
            for (; fraction % 10 == 0; fraction /= 10) {
                digitCount--;
            }
            timeEnd = writeFraction(fraction, digitCount, output, end);
        }
        long epochSecond = Math.floorDiv(epochMicros, MICROS_PER_SECOND);
        long secondOfDay = Math.floorMod(epochSecond, SECONDS_PER_DAY);
        long timeDigits = secondOfDay / 3600 * 1_000_000 + secondOfDay / 60 % 60 * 1_000 + secondOfDay % 60;
        int dateEnd = timeEnd - Long.BYTES - 1;
        Words.writeWord(output, dateEnd + 1, MIDNIGHT | splitDigits(timeDigits));
        output[dateEnd] = ' ';
        return writeDate(Math.floorDiv(epochSecond, SECONDS_PER_DAY), output, dateEnd);
    }

    int writeDate(long epochDay, byte[] output, int end) {
        if (epochDay != cachedEpochDay) {
            cachedEpochDay = epochDay;
            cachedDate = LocalDate.ofEpochDay(epochDay).toString().getBytes(UTF_8);
        }
        System.arraycopy(cachedDate, 0, output, end - cachedDate.length, cachedDate.length);
        return end - cachedDate.length;
    }

    private static int writeFraction(long value, int digitCount, byte[] output, int end) {
        writeDigits(value, digitCount, output, end);
        output[end - digitCount - 1] = '.';
        return end - digitCount - 1;
    }

    private static int writeDigits(long value, int minDigitCount, byte[] output, int end) {
        int position = end;
        long remaining = value;
        long digits;
        do {
            digits = splitDigits(remaining % WORD_DIGITS_LIMIT);
            remaining /= WORD_DIGITS_LIMIT;
            position -= Long.BYTES;
            Words.writeWord(output, position, Words.ZERO_DIGITS | digits);
        } while (remaining != 0 || end - position < minDigitCount);
        return Math.min(position + Long.numberOfTrailingZeros(digits) / Byte.SIZE, end - minDigitCount);
    }

    /// Splits eight digits into two, four and eight lanes of a word. One multiplication divides all lanes.
    private static long splitDigits(long value) {
        long quads = (value / 10_000) | ((value % 10_000) << 32);
        long hundreds = ((quads * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long pairs = hundreds | ((quads - 100 * hundreds) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | ((pairs - 10 * tens) << 8);
    }
}
