package io.cinder.format.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.Words;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import io.cinder.format.scan.ByteSearch;
import io.cinder.format.value.ValueCaster;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Converts `yyyy-MM-dd` to DATE, and `yyyy-MM-dd HH:mm:ss[.fraction][Z|+HH:mm]`, also with a `T`, to DATETIME.
final class DateTimeConverter implements FastConverter {
    static final long INVALID = Long.MIN_VALUE;
    static final int DATE_LENGTH = "yyyy-MM-dd".length();
    static final int DATETIME_LENGTH = "yyyy-MM-dd HH:mm:ss".length();
    private static final int OFFSET_LENGTH = "+HH:mm".length();
    private static final int MAX_OFFSET_HOURS = 17;
    static final long TIME_TEMPLATE = Words.readWord("00:00:00".getBytes(UTF_8), 0);
    static final long COLON_BYTES = 0x0000_FF00_00FF_0000L;

    private final LongVector vector;
    private final NullRule nullRule;
    private final ZoneId timeZone;
    private final boolean hasTime;
    private final long resolutionNanos;
    private @Nullable DateTimeKernel kernel;

    // Adjacent rows mostly have the same date, so the last one is kept, as its first and its last eight bytes.
    private long lastDateHead;
    private long lastDateTail;
    private long lastEpochDay = INVALID;

    /// @param kernel null without the Vector API
    DateTimeConverter(LongVector vector, NullRule nullRule, ZoneId timeZone, @Nullable DateTimeKernel kernel) {
        this.vector = vector;
        this.nullRule = nullRule;
        this.kernel = kernel;
        this.timeZone = timeZone;
        this.hasTime = vector.getType().kind() == TypeKind.DATETIME;
        this.resolutionNanos = Digits.getPowerOfTen(9 - vector.getType().scale());
    }

    @Override
    public int convertFields(FieldBlock block) {
        if (kernel == null) {
            return convertEachField(block);
        }
        int deferredCount = kernel.parseFields(block, vector.getValues(), nullRule, vector.getType());
        if (deferredCount > block.rowCount() / 2) {
            // The input has a spelling that only the scalar loop reads, such as a UTC offset.
            kernel = null;
        }
        return deferredCount;
    }

    @Override
    public @Nullable RowColumn planColumn(FieldSample sample, RowTile tile) {
        int fractionLength = hasTime ? Math.max(sample.maxLength() - DATETIME_LENGTH, 0) : 0;
        if (kernel == null
                || fractionLength == 1
                || fractionLength > vector.getType().scale() + 1) {
            return null;
        }
        int length = hasTime ? DATETIME_LENGTH + fractionLength : DATE_LENGTH;
        String separator = sample.getCharacter(DATE_LENGTH, ' ') == 'T' ? "T" : " ";
        List<LaneTemplate> templates = new ArrayList<>(4);
        templates.add(new LaneTemplate("9999-19-", length, 0));
        templates.add(new LaneTemplate(hasTime ? "39" + separator : "39", length - Long.BYTES, 0));
        if (hasTime) {
            templates.add(new LaneTemplate("29:s9:s9", length - DATE_LENGTH - 1, 0));
        }
        if (fractionLength > 0) {
            templates.add(new LaneTemplate("." + "9".repeat(fractionLength - 1), fractionLength, 0));
        }
        return new DigitColumn.DateTimes(nullRule, templates, kernel, tile);
    }

    @Override
    public boolean convertSingleField(FieldBlock block) {
        return convertDeferredField(block, 0);
    }

    @Override
    public boolean convertDeferredField(FieldBlock block, int row) {
        long value = parseValue(block.buffer(), block.getStart(row), block.getEnd(row));
        vector.getValues()[block.firstRow() + row] = value;
        return value != INVALID;
    }

    private int convertEachField(FieldBlock block) {
        byte[] buffer = block.buffer();
        long[] values = vector.getValues();
        int deferredCount = 0;
        for (int row = 0; row < block.rowCount(); row++) {
            long value = parseValue(buffer, block.getStart(row), block.getEnd(row));
            values[block.firstRow() + row] = value;
            if (value == INVALID) {
                block.deferredRows()[deferredCount++] = row;
            }
        }
        return deferredCount;
    }

    private long parseValue(byte[] buffer, int start, int end) {
        if (hasTime) {
            return end - start >= DATETIME_LENGTH ? parseEpochMicros(buffer, start, end) : INVALID;
        }
        return end - start == DATE_LENGTH ? getEpochDay(buffer, start) : INVALID;
    }

    private long getEpochDay(byte[] buffer, int start) {
        long head = Words.readWord(buffer, start);
        long tail = Words.readWord(buffer, start + DATE_LENGTH - Long.BYTES);
        if (head != lastDateHead || tail != lastDateTail) {
            lastDateHead = head;
            lastDateTail = tail;
            lastEpochDay = parseEpochDay(buffer, start);
        }
        return lastEpochDay;
    }

    private static long parseEpochDay(byte[] buffer, int start) {
        int year = (int) Digits.parseDigits(buffer, start + 4, 4);
        int month = (int) Digits.parseDigits(buffer, start + 7, 2);
        int day = (int) Digits.parseDigits(buffer, start + 10, 2);
        byte separator = buffer[start + 4];
        return (separator == '-' || separator == '/') && buffer[start + 7] == separator
                ? computeEpochDay(year, month, day)
                : INVALID;
    }

    /// Defers the first and the last year, where a UTC offset can move a value out of range.
    static long computeEpochDay(int year, int month, int day) {
        boolean valid = year > 0
                && year < ValueCaster.MAX_YEAR
                && month >= 1
                && month <= 12
                && day >= 1
                && (day <= 28 || day <= Month.of(month).length(Year.isLeap(year)));
        return valid ? LocalDate.of(year, month, day).toEpochDay() : INVALID;
    }

    private long parseEpochMicros(byte[] buffer, int start, int end) {
        long epochDay = getEpochDay(buffer, start);
        byte separator = buffer[start + DATE_LENGTH];
        long digits = Words.readWord(buffer, start + DATE_LENGTH + 1) ^ TIME_TEMPLATE;
        long pairs = digits * 10 + (digits >>> 8);
        long hour = pairs & 0xFF;
        long minute = (pairs >>> 24) & 0xFF;
        long second = (pairs >>> 48) & 0xFF;
        if (epochDay == INVALID
                || (separator != ' ' && separator != 'T')
                || (Words.matchNonDigits(digits) | (digits & COLON_BYTES)) != 0
                || hour > 23
                || minute > 59
                || second > 59) {
            return INVALID;
        }
        long epochSecond = epochDay * 86_400 + hour * 3_600 + minute * 60 + second;
        return end == start + DATETIME_LENGTH
                ? epochSecond * Values.MICROS_PER_SECOND
                : applySuffix(epochSecond, buffer, start + DATETIME_LENGTH, end);
    }

    /// Adds the fraction and applies the UTC offset that follow the seconds.
    private long applySuffix(long epochSecond, byte[] buffer, int start, int end) {
        long nanos = 0;
        int fractionEnd = start;
        if (buffer[start] == '.') {
            fractionEnd = ByteSearch.skipDigits(buffer, start + 1, end);
            int digitCount = fractionEnd - start - 1;
            if (digitCount == 0 || digitCount > 9) {
                return INVALID;
            }
            nanos = Digits.parseDigits(buffer, fractionEnd, digitCount) * Digits.getPowerOfTen(9 - digitCount);
        }
        if (fractionEnd < end) {
            long offsetSeconds = parseOffsetSeconds(buffer, fractionEnd, end);
            if (offsetSeconds == INVALID) {
                return INVALID;
            }
            epochSecond -= offsetSeconds;
            epochSecond += timeZone.getRules()
                    .getOffset(Instant.ofEpochSecond(epochSecond))
                    .getTotalSeconds();
        }
        return nanos % resolutionNanos == 0 ? epochSecond * Values.MICROS_PER_SECOND + nanos / 1_000 : INVALID;
    }

    private static long parseOffsetSeconds(byte[] buffer, int start, int end) {
        byte sign = buffer[start];
        if (sign == 'Z' && end - start == 1) {
            return 0;
        }
        long hours = Digits.parseDigits(buffer, end - 3, 2);
        long minutes = Digits.parseDigits(buffer, end, 2);
        if (end - start != OFFSET_LENGTH
                || (sign != '+' && sign != '-')
                || buffer[end - 3] != ':'
                || (hours | minutes) < 0
                || hours > MAX_OFFSET_HOURS
                || minutes > 59) {
            return INVALID;
        }
        return (sign == '-' ? -60 : 60) * (hours * 60 + minutes);
    }
}
