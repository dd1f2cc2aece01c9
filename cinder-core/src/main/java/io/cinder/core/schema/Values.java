package io.cinder.core.schema;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/// Conversions between the three forms of a value: physical (see [PhysicalType]), Java object and canonical text.
///
/// The objects are `Boolean`, `Long` for every integer type, `Float`, `Double`, `BigDecimal`, `LocalDate`,
/// `LocalDateTime` and `String`. A nested value is the `String` of its canonical text.
public final class Values {
    private static final int DATE_LENGTH = "0000-00-00".length();

    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

    private static final DateTimeFormatter DATETIME_FORMAT = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendLiteral(' ')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .toFormatter(Locale.ROOT);

    private Values() {}

    /// Maps a double to a long with the order of [Double#compare].
    public static long encodeDouble(double value) {
        return flipNegativeMagnitude(Double.doubleToLongBits(value));
    }

    public static double decodeDouble(long encoded) {
        return Double.longBitsToDouble(flipNegativeMagnitude(encoded));
    }

    public static long encodeDateTime(LocalDateTime value) {
        Instant instant = value.toInstant(ZoneOffset.UTC);
        return Math.multiplyExact(instant.getEpochSecond(), MICROS_PER_SECOND) + instant.getNano() / 1_000;
    }

    public static LocalDateTime decodeDateTime(long epochMicros) {
        int nanos = (int) Math.floorMod(epochMicros, MICROS_PER_SECOND) * 1_000;
        return LocalDateTime.ofEpochSecond(Math.floorDiv(epochMicros, MICROS_PER_SECOND), nanos, ZoneOffset.UTC);
    }

    /// Converts an object to its physical form, for a type represented as [PhysicalType#LONG].
    public static long encodeLong(DataType type, Object value) {
        return switch (type.kind()) {
            case BOOLEAN -> (Boolean) value ? 1 : 0;
            case TINYINT, SMALLINT, INT, BIGINT -> ((Number) value).longValue();
            case FLOAT, DOUBLE -> encodeDouble(((Number) value).doubleValue());
            case DECIMAL -> ((BigDecimal) value).movePointRight(type.scale()).longValueExact();
            case DATE -> ((LocalDate) value).toEpochDay();
            case DATETIME -> encodeDateTime((LocalDateTime) value);
            case CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT ->
                throw new IllegalArgumentException("No long form for type=" + type);
        };
    }

    /// The inverse of [#encodeLong].
    public static Object decodeLong(DataType type, long value) {
        return switch (type.kind()) {
            case BOOLEAN -> value != 0;
            case TINYINT, SMALLINT, INT, BIGINT -> value;
            case FLOAT -> (float) decodeDouble(value);
            case DOUBLE -> decodeDouble(value);
            case DECIMAL -> BigDecimal.valueOf(value, type.scale());
            case DATE -> LocalDate.ofEpochDay(value);
            case DATETIME -> decodeDateTime(value);
            case CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT ->
                throw new IllegalArgumentException("No long form for type=" + type);
        };
    }

    /// Returns the canonical text of an object.
    public static String formatValue(Object value) {
        return switch (value) {
            case BigDecimal decimal -> decimal.toPlainString();
            case LocalDateTime dateTime -> formatDateTime(dateTime);
            default -> value.toString();
        };
    }

    /// Returns the text that a conversion to a string type gives. As in MySQL, the DOUBLE 42 becomes `42`, and only
    /// very large and very small numbers have an exponent.
    public static String convertToText(Object value) {
        if (value instanceof Double || value instanceof Float) {
            double magnitude = Math.abs(((Number) value).doubleValue());
            if (magnitude == 0 || (magnitude >= 1e-7 && magnitude < 1e21)) {
                return new BigDecimal(value.toString()).stripTrailingZeros().toPlainString();
            }
        }
        return formatValue(value);
    }

    /// The inverse of [#formatValue]. It does not validate, so it is not for users' input.
    public static Object parseValue(DataType type, String text) {
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.parseBoolean(text);
            case TINYINT, SMALLINT, INT, BIGINT -> Long.parseLong(text);
            case FLOAT -> Float.parseFloat(text);
            case DOUBLE -> Double.parseDouble(text);
            case DECIMAL -> new BigDecimal(text);
            case DATE -> text.length() == DATE_LENGTH ? parseDatePrefix(text) : LocalDate.parse(text);
            case DATETIME ->
                text.length() == DATE_LENGTH + " 00:00:00".length()
                        ? parseDatePrefix(text)
                                .atTime(parseTwoDigits(text, 11), parseTwoDigits(text, 14), parseTwoDigits(text, 17))
                        : LocalDateTime.parse(text, DATETIME_FORMAT);
            case CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT -> text;
        };
    }

    /// Each query reads its constants several times, and a formatter takes far more code.
    private static LocalDate parseDatePrefix(String text) {
        return LocalDate.of(Integer.parseInt(text, 0, 4, 10), parseTwoDigits(text, 5), parseTwoDigits(text, 8));
    }

    private static int parseTwoDigits(String text, int offset) {
        return Integer.parseInt(text, offset, offset + 2, 10);
    }

    /// Equals [#DATETIME_FORMAT], which is too slow for large results.
    private static String formatDateTime(LocalDateTime dateTime) {
        var text = new StringBuilder(32).append(dateTime.toLocalDate());
        appendTwoDigits(text.append(' '), dateTime.getHour());
        appendTwoDigits(text.append(':'), dateTime.getMinute());
        appendTwoDigits(text.append(':'), dateTime.getSecond());
        if (dateTime.getNano() > 0) {
            text.append('.');
        }
        for (int nanos = dateTime.getNano(), unitNanos = 100_000_000; nanos > 0; nanos %= unitNanos, unitNanos /= 10) {
            text.append(nanos / unitNanos);
        }
        return text.toString();
    }

    private static void appendTwoDigits(StringBuilder text, int value) {
        text.append((char) ('0' + value / 10)).append((char) ('0' + value % 10));
    }

    private static long flipNegativeMagnitude(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }
}
