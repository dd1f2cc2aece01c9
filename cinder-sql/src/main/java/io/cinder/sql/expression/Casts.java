package io.cinder.sql.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// Converts and compares single values. A value that does not fit is an error, never NULL or a wrapped number.
public final class Casts {
    private static final Pattern DATETIME = Pattern.compile(
            "(\\d{4})[-/](\\d\\d?)[-/](\\d\\d?)(?:[ T](\\d\\d?):(\\d\\d)(?::(\\d\\d)(?:\\.(\\d{1,6})0*)?)?)?");
    private static final Pattern OFFSET_DATETIME =
            Pattern.compile("(?<local>" + DATETIME.pattern() + ") ?(?<offset>Z|[-+]\\d\\d(?::?\\d\\d)?)");
    private static final Pattern NON_FINITE = Pattern.compile("(?i)nan|[-+]?inf(?:inity)?");
    public static final int MAX_YEAR = 9999;

    /// Covers every double, and keeps text such as 1e999999999 from allocating a huge number.
    private static final int MAX_DIGIT_COUNT = 400;

    private Casts() {}

    public static Object castValue(Object value, DataType type) {
        try {
            return switch (type.kind()) {
                case BOOLEAN -> convertToBoolean(value);
                case TINYINT -> (long) roundToScale(value, 0).byteValueExact();
                case SMALLINT -> (long) roundToScale(value, 0).shortValueExact();
                case INT -> (long) roundToScale(value, 0).intValueExact();
                case BIGINT -> roundToScale(value, 0).longValueExact();
                case FLOAT -> (float) checkOverflow((float) convertToDouble(value), value);
                case DOUBLE -> checkOverflow(convertToDouble(value), value);
                case DECIMAL -> checkPrecision(roundToScale(value, type.scale()), type);
                case DATE -> convertToDateTime(value).toLocalDate();
                case DATETIME -> truncateFraction(convertToDateTime(value), type.scale());
                case CHAR, VARCHAR, STRING -> convertToText(value, type);
                case JSON, ARRAY, MAP, STRUCT -> checkSize((String) value);
            };
        } catch (ArithmeticException overflow) {
            throw new CinderException(
                    ErrorCode.NUMERIC_OVERFLOW,
                    "value=%s is out of range for type=%s".formatted(value, type),
                    overflow);
        } catch (NumberFormatException | DateTimeException invalid) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "Cannot convert value='%.100s' to type=%s"
                            .formatted(value, TypeRules.isUnbounded(type) ? "DECIMAL" : type),
                    invalid);
        }
    }

    /// Returns the value of `type` that equals `value`, if there is one.
    public static Optional<Object> convertExactly(Object value, DataType type) {
        try {
            return Optional.of(castValue(value, type)).filter(converted -> compareValues(value, converted) == 0);
        } catch (CinderException outOfRange) {
            return Optional.empty();
        }
    }

    /// Returns the value of a numeric literal: a `Long` or `BigDecimal` if it has no exponent and fits, else a
    /// `Double`.
    public static Object parseNumber(String literal) {
        Long integer = Longs.tryParse(literal);
        if (integer != null) {
            return integer;
        }
        Object approximate = castValue(literal, DataType.DOUBLE);
        BigDecimal exact = parseDecimal(literal);
        boolean fitsDecimal = Math.max(exact.precision(), exact.scale()) <= DataType.MAX_DECIMAL_PRECISION;
        return fitsDecimal && !literal.toLowerCase(Locale.ROOT).contains("e") ? exact : approximate;
    }

    /// Returns nothing unless `text` is a valid date and time followed by `Z` or a UTC offset.
    static Optional<OffsetDateTime> parseOffsetDateTime(String text) {
        Matcher matcher = OFFSET_DATETIME.matcher(text.strip());
        // After a date alone, as in 2027-01-08-10:30, the suffix could be a time.
        if (!matcher.matches() || !matcher.group("local").contains(":")) {
            return Optional.empty();
        }
        try {
            return Optional.of(parseDateTime(matcher.group("local")).atOffset(ZoneOffset.of(matcher.group("offset"))));
        } catch (DateTimeException invalid) {
            return Optional.empty();
        }
    }

    /// Compares two numbers, or two values of one type, in SQL order. NaN equals itself and exceeds all other numbers.
    public static int compareValues(Object left, Object right) {
        return switch (left) {
            case String text -> Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) right).getBytes(UTF_8));
            case LocalDate _, LocalDateTime _ -> convertToDateTime(left).compareTo(convertToDateTime(right));
            default ->
                isNonFinite(left) || isNonFinite(right)
                        ? Double.compare(convertToDouble(left), convertToDouble(right))
                        : convertToDecimal(left).compareTo(convertToDecimal(right));
        };
    }

    public static BigDecimal convertToDecimal(Object value) {
        return switch (value) {
            case BigDecimal number -> number;
            case Long number -> BigDecimal.valueOf(number);
            case Boolean flag -> flag ? BigDecimal.ONE : BigDecimal.ZERO;
            default -> parseDecimal(value.toString().strip());
        };
    }

    /// Returns `left + right`, which may be infinite only if an operand is.
    public static double addDoubles(double left, double right) {
        double sum = left + right;
        if (Double.isInfinite(sum) && Double.isFinite(left) && Double.isFinite(right)) {
            throw new CinderException(ErrorCode.NUMERIC_OVERFLOW, "SUM is out of range for type=DOUBLE");
        }
        return sum;
    }

    static boolean isNonFinite(Object value) {
        return (value instanceof Double || value instanceof Float) && !Double.isFinite(((Number) value).doubleValue());
    }

    static BigDecimal parseExactNumber(String text) {
        try {
            return convertToDecimal(text);
        } catch (NumberFormatException invalid) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY, "Cannot convert value='%.100s' to a number".formatted(text), invalid);
        }
    }

    /// A function of a nested type returns canonical text.
    private static String checkSize(String text) {
        StringFunctions.checkLength(Utf8.encodedLength(text));
        return text;
    }

    private static String convertToText(Object value, DataType type) {
        return value instanceof Boolean || TypeRules.isUnbounded(type)
                ? convertToDecimal(value).toPlainString()
                : Values.convertToText(value);
    }

    private static BigDecimal parseDecimal(String text) {
        if (text.length() <= MAX_DIGIT_COUNT) {
            var number = new BigDecimal(text);
            if (Math.abs((long) number.scale()) <= MAX_DIGIT_COUNT) {
                return number;
            }
        }
        throw new NumberFormatException("More than " + MAX_DIGIT_COUNT + " digits");
    }

    private static boolean convertToBoolean(Object value) {
        if (value instanceof String text && (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))) {
            return Boolean.parseBoolean(text);
        }
        return isNonFinite(value) || convertToDecimal(value).signum() != 0;
    }

    private static double convertToDouble(Object value) {
        if (value instanceof String text && NON_FINITE.matcher(text).matches()) {
            return text.equalsIgnoreCase("nan")
                    ? Double.NaN
                    : Math.copySign(Double.POSITIVE_INFINITY, text.startsWith("-") ? -1 : 1);
        }
        return (value instanceof Number number ? number : convertToDecimal(value)).doubleValue();
    }

    private static BigDecimal roundToScale(Object value, int scale) {
        return convertToDecimal(value).setScale(scale, RoundingMode.HALF_UP);
    }

    private static BigDecimal checkPrecision(BigDecimal value, DataType type) {
        if (value.precision() > type.precision()) {
            throw new ArithmeticException("Too many digits");
        }
        return value;
    }

    /// Adding zero turns -0.0 into 0.0.
    private static double checkOverflow(double value, Object source) {
        if (!Double.isFinite(value) && !NON_FINITE.matcher(source.toString()).matches()) {
            throw new ArithmeticException("Not finite");
        }
        return value + 0.0;
    }

    private static LocalDateTime truncateFraction(LocalDateTime value, int scale) {
        int nanos = value.get(ChronoField.NANO_OF_SECOND);
        return value.withNano(nanos - nanos % Math.powExact(10, 9 - scale));
    }

    private static LocalDateTime convertToDateTime(Object value) {
        LocalDateTime result = switch (value) {
            case LocalDateTime dateTime -> dateTime;
            case LocalDate date -> date.atStartOfDay();
            default -> parseDateTime(value.toString().strip());
        };
        if (result.getYear() < 0 || result.getYear() > MAX_YEAR) {
            throw new ArithmeticException("Year out of range");
        }
        return result;
    }

    private static LocalDateTime parseDateTime(String text) {
        Matcher matcher = DATETIME.matcher(text);
        if (!matcher.matches()) {
            throw new DateTimeException("Expected YYYY-MM-DD[ hh:mm[:ss[.ffffff]]]");
        }
        int[] fields = IntStream.rangeClosed(1, 6)
                .map(group -> Integer.parseInt(Objects.requireNonNullElse(matcher.group(group), "0")))
                .toArray();
        int nanos = Integer.parseInt(Strings.padEnd(Strings.nullToEmpty(matcher.group(7)), 9, '0'));
        return LocalDate.of(fields[0], fields[1], fields[2])
                .atTime(LocalTime.of(fields[3], fields[4], fields[5], nanos));
    }
}
