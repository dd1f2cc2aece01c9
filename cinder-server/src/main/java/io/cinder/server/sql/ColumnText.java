package io.cinder.server.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.batch.StringVector;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import java.time.LocalDate;

/// The UTF-8 form of [Values#formatValue] for a range of rows of one vector. The frequent types allocate nothing. Not
/// thread-safe.
public final class ColumnText {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long SECONDS_PER_DAY = 86_400;

    private final TextBuffer formatted = new TextBuffer();
    private final TextBuffer cachedDate = new TextBuffer();
    private long cachedEpochDay = Long.MIN_VALUE;

    private TypeKind kind = TypeKind.STRING;
    private byte[] bytes = new byte[0];
    private int[] offsets = new int[0];

    /// -1 for NULL.
    private int[] lengths = new int[0];

    public TypeKind getKind() {
        return kind;
    }

    /// Like each `index`, this counts from the start of the range.
    public boolean isNull(int index) {
        return lengths[index] < 0;
    }

    public int getLength(int index) {
        return lengths[index];
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getOffset(int index) {
        return offsets[index];
    }

    public void appendValue(int index, TextBuffer output) {
        output.appendPadded(bytes, offsets[index], lengths[index]);
    }

    /// Replaces the contents by the text of `rowCount` rows from `startRow` on.
    void formatRows(ColumnVector vector, int startRow, int rowCount) {
        kind = vector.getType().kind();
        if (offsets.length < rowCount) {
            offsets = new int[rowCount];
            lengths = new int[rowCount];
        }
        if (vector instanceof StringVector strings) {
            locateStrings(strings, startRow, rowCount);
            return;
        }
        formatted.clear();
        for (int index = 0; index < rowCount; index++) {
            offsets[index] = formatted.getLength();
            lengths[index] = -1;
            if (!vector.isNull(startRow + index)) {
                formatValue(vector, startRow + index);
                lengths[index] = formatted.getLength() - offsets[index];
            }
        }
        bytes = formatted.getBytes();
    }

    private void locateStrings(StringVector strings, int startRow, int rowCount) {
        StringDictionary dictionary = strings.getDictionary();
        bytes = dictionary.getBytes();
        for (int index = 0; index < rowCount; index++) {
            lengths[index] = -1;
            if (!strings.isNull(startRow + index)) {
                int code = strings.getCodes()[startRow + index];
                offsets[index] = dictionary.getOffsets()[code];
                lengths[index] = dictionary.getLength(code);
            }
        }
    }

    private void formatValue(ColumnVector vector, int row) {
        if (!(vector instanceof LongVector longs
                && tryFormatLong(longs.getValues()[row], vector.getType().scale()))) {
            formatted.appendBytes(
                    Values.formatValue(requireNonNull(vector.getObject(row))).getBytes(UTF_8));
        }
    }

    private boolean tryFormatLong(long value, int scale) {
        // The lowest long has no positive magnitude.
        if (value == Long.MIN_VALUE || kind == TypeKind.BOOLEAN || kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE) {
            return false;
        }
        switch (kind) {
            case DATE -> formatDate(value);
            case DATETIME -> formatDateTime(value);
            default -> formatDecimal(value, scale);
        }
        return true;
    }

    private void formatDecimal(long unscaledValue, int scale) {
        if (unscaledValue < 0) {
            formatted.appendByte('-');
        }
        long magnitude = Math.abs(unscaledValue);
        if (scale == 0) {
            formatted.appendDigits(magnitude, 1);
        } else {
            long unit = LongMath.pow(10, scale);
            formatted.appendDigits(magnitude / unit, 1);
            formatField('.', magnitude % unit, scale);
        }
    }

    private void formatDateTime(long epochMicros) {
        long epochSecond = Math.floorDiv(epochMicros, MICROS_PER_SECOND);
        long secondOfDay = Math.floorMod(epochSecond, SECONDS_PER_DAY);
        formatDate(Math.floorDiv(epochSecond, SECONDS_PER_DAY));
        formatField(' ', secondOfDay / 3600, 2);
        formatField(':', secondOfDay / 60 % 60, 2);
        formatField(':', secondOfDay % 60, 2);
        long fraction = Math.floorMod(epochMicros, MICROS_PER_SECOND);
        if (fraction > 0) {
            int digitCount = 6;
            for (; fraction % 10 == 0; fraction /= 10) {
                digitCount--;
            }
            formatField('.', fraction, digitCount);
        }
    }

    private void formatField(char separator, long value, int digitCount) {
        formatted.appendByte(separator);
        formatted.appendDigits(value, digitCount);
    }

    private void formatDate(long epochDay) {
        if (epochDay != cachedEpochDay) {
            cachedEpochDay = epochDay;
            cachedDate.clear();
            cachedDate.appendBytes(LocalDate.ofEpochDay(epochDay).toString().getBytes(UTF_8));
        }
        formatted.appendPadded(cachedDate.getBytes(), 0, cachedDate.getLength());
    }
}
