package io.cinder.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.common.math.LongMath;
import io.cinder.core.json.JsonBuffer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;

/// Appends the exact JSON text of numbers, dates and times. Not thread-safe.
final class ScalarText {
    private static final int SECONDS_PER_DAY = 86_400;
    private static final int MAX_LONG_SCALE = 18;

    /// No exact column holds this.
    private static final double MAX_EXACT_MAGNITUDE = 1e38;

    private final JsonBuffer output;
    private final byte[] digits = new byte[48];

    /// The text of the last day, which consecutive records mostly share.
    private long cachedEpochDay = Long.MIN_VALUE;

    private byte[] cachedDate = {};

    ScalarText(JsonBuffer output) {
        this.output = output;
    }

    void appendInteger(long value) {
        output.appendBytes(digits, 0, NumberOutput.outputLong(value, digits, 0));
    }

    /// An integer gets all its digits, since its shortest form can be another integer. See
    /// [ValueCaster#convertToBigDecimal].
    ///
    /// @param isFloat whether the text need only identify a FLOAT
    void appendFloatingPoint(double value, boolean isFloat) {
        if (!Double.isFinite(value)) {
            output.appendString(Double.toString(value));
        } else if (Math.abs(value) >= 1e7 && Math.abs(value) < MAX_EXACT_MAGNITUDE && value == Math.rint(value)) {
            appendAscii(new BigDecimal(value).toPlainString());
        } else {
            appendAscii(isFloat ? Float.toString((float) value) : Double.toString(value));
        }
    }

    /// Appends the big-endian two's complement in a range, divided by `10^scale`.
    void appendDecimal(byte[] bytes, int start, int length, int scale) {
        if ((length >= Long.BYTES && !fitsLong(bytes, start, length)) || scale < 0 || scale > MAX_LONG_SCALE) {
            appendAscii(new BigDecimal(new BigInteger(bytes, start, length), scale).toPlainString());
            return;
        }
        long unscaled = bytes[start];
        for (int index = 1; index < length; index++) {
            unscaled = (unscaled << Byte.SIZE) | (bytes[start + index] & 0xff);
        }
        if (unscaled < 0) {
            output.appendByte('-');
        }
        long divisor = LongMath.pow(10, scale);
        appendInteger(Math.abs(unscaled) / divisor);
        appendFraction(Math.abs(unscaled) % divisor, scale);
    }

    void appendDate(long epochDay) {
        output.appendByte('"');
        appendDay(epochDay);
        output.appendByte('"');
    }

    /// @param count of `10^-scale` seconds since the epoch
    /// @param isUtc whether the value is an instant, and not a local time
    void appendTimestamp(long count, int scale, boolean isUtc) {
        long unitsPerDay = SECONDS_PER_DAY * LongMath.pow(10, scale);
        output.appendByte('"');
        appendDay(Math.floorDiv(count, unitsPerDay));
        output.appendByte('T');
        appendClock(Math.floorMod(count, unitsPerDay), scale);
        if (isUtc) {
            output.appendByte('Z');
        }
        output.appendByte('"');
    }

    /// Returns whether `count`, of `10^-scale` seconds, is within a day.
    boolean appendTime(long count, int scale) {
        boolean isValid = count >= 0 && count < SECONDS_PER_DAY * LongMath.pow(10, scale);
        output.appendByte('"');
        appendClock(isValid ? count : 0, scale);
        output.appendByte('"');
        return isValid;
    }

    /// Returns whether all but the last seven bytes only extend the sign.
    private static boolean fitsLong(byte[] bytes, int start, int length) {
        int firstIndex = start + length - (Long.BYTES - 1);
        for (int index = start; index < firstIndex; index++) {
            if (bytes[index] != bytes[firstIndex] >> (Byte.SIZE - 1)) {
                return false;
            }
        }
        return true;
    }

    /// Every day of a 64-bit count of milliseconds is a `LocalDate`. A column rejects the text of a distant year.
    private void appendDay(long epochDay) {
        if (epochDay != cachedEpochDay) {
            cachedEpochDay = epochDay;
            cachedDate = LocalDate.ofEpochDay(epochDay).toString().getBytes(UTF_8);
        }
        output.appendBytes(cachedDate);
    }

    private void appendClock(long count, int scale) {
        long unitsPerSecond = LongMath.pow(10, scale);
        int second = (int) (count / unitsPerSecond);
        putDigits(second / 3_600, 0, 2);
        digits[2] = ':';
        putDigits(second / 60 % 60, 3, 5);
        digits[5] = ':';
        putDigits(second % 60, 6, 8);
        output.appendBytes(digits, 0, 8);
        if (count % unitsPerSecond != 0) {
            appendFraction(count % unitsPerSecond, scale);
        }
    }

    private void appendFraction(long value, int digitCount) {
        if (digitCount > 0) {
            digits[0] = '.';
            putDigits(value, 1, digitCount + 1);
            output.appendBytes(digits, 0, digitCount + 1);
        }
    }

    private void putDigits(long value, int start, int end) {
        long remainder = value;
        for (int index = end - 1; index >= start; index--) {
            digits[index] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        }
    }

    private void appendAscii(String text) {
        output.appendBytes(text.getBytes(UTF_8));
    }
}
