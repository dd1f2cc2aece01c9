package io.cinder.server.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import java.time.LocalDate;

/// The UTF-8 form of [Values#formatValue] for one value of a vector at a time. The frequent types allocate nothing.
/// Not thread-safe.
public final class ValueText {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long SECONDS_PER_DAY = 86_400;

    /// Filled from its end. It holds a long with a sign, a point and any scale.
    private final byte[] scratch = new byte[48];

    private byte[] bytes = scratch;
    private int offset;
    private int endOffset;
    private long cachedEpochDay = Long.MIN_VALUE;
    private byte[] cachedDate = new byte[0];

    public byte[] getBytes() {
        return bytes;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return endOffset - offset;
    }

    /// Replaces the text by that of a value that is not NULL.
    public void formatValue(ColumnVector vector, int row) {
        if (vector instanceof StringVector strings) {
            int code = strings.getCodes()[row];
            int[] offsets = strings.getDictionary().getOffsets();
            setRange(strings.getDictionary().getBytes(), offsets[code], offsets[code + 1]);
        } else if (!(vector instanceof LongVector longs && tryFormatLong(vector.getType(), longs.getValues()[row]))) {
            byte[] text =
                    Values.formatValue(requireNonNull(vector.getObject(row))).getBytes(UTF_8);
            setRange(text, 0, text.length);
        }
    }

    private void setRange(byte[] array, int start, int end) {
        bytes = array;
        offset = start;
        endOffset = end;
    }

    private boolean tryFormatLong(DataType type, long value) {
        setRange(scratch, scratch.length, scratch.length);
        switch (type.kind()) {
            case TINYINT, SMALLINT, INT, BIGINT -> prependDecimal(value, 0);
            case DECIMAL -> prependDecimal(value, type.scale());
            case DATE -> prependDate(value);
            case DATETIME -> prependDateTime(value);
            default -> {
                return false;
            }
        }
        return true;
    }

    /// It computes with the negated magnitude, which exists for every long.
    private void prependDecimal(long unscaledValue, int scale) {
        long remaining = unscaledValue > 0 ? -unscaledValue : unscaledValue;
        for (int digitIndex = 0; remaining != 0 || digitIndex <= scale; digitIndex++, remaining /= 10) {
            if (digitIndex == scale && scale > 0) {
                scratch[--offset] = '.';
            }
            scratch[--offset] = (byte) ('0' - remaining % 10);
        }
        if (unscaledValue < 0) {
            scratch[--offset] = '-';
        }
    }

    private void prependDateTime(long epochMicros) {
        int fraction = (int) Math.floorMod(epochMicros, MICROS_PER_SECOND);
        if (fraction > 0) {
            int digitCount = 6;
            for (; fraction % 10 == 0; fraction /= 10) {
                digitCount--;
            }
            prependField('.', fraction, digitCount);
        }
        long epochSecond = Math.floorDiv(epochMicros, MICROS_PER_SECOND);
        int secondOfDay = (int) Math.floorMod(epochSecond, SECONDS_PER_DAY);
        prependField(':', secondOfDay % 60, 2);
        prependField(':', secondOfDay / 60 % 60, 2);
        prependField(' ', secondOfDay / 3600, 2);
        prependDate(Math.floorDiv(epochSecond, SECONDS_PER_DAY));
    }

    private void prependField(char separator, int value, int digitCount) {
        for (int digitIndex = 0, remaining = value; digitIndex < digitCount; digitIndex++, remaining /= 10) {
            scratch[--offset] = (byte) ('0' + remaining % 10);
        }
        scratch[--offset] = (byte) separator;
    }

    private void prependDate(long epochDay) {
        if (epochDay != cachedEpochDay) {
            cachedEpochDay = epochDay;
            cachedDate = LocalDate.ofEpochDay(epochDay).toString().getBytes(UTF_8);
        }
        offset -= cachedDate.length;
        System.arraycopy(cachedDate, 0, scratch, offset, cachedDate.length);
    }
}
