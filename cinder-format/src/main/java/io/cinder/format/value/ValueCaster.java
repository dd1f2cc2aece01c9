package io.cinder.format.value;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.math.DoubleMath;
import com.google.common.math.IntMath;
import io.cinder.core.json.InvalidJsonException;
import io.cinder.core.json.JsonBuffer;
import io.cinder.core.json.JsonCanonicalizer;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.ExactDoubles;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Pattern;

/// Converts one value to a column's type exactly, or rejects it. Only FLOAT and DOUBLE round.
///
/// This class defines what a load accepts. It allocates, so the readers handle the common cases in their own loops,
/// with the same results, and pass it the rest.
///
/// @param timeZone the zone to which instants and values with a UTC offset are converted
public record ValueCaster(ValueSyntax syntax, ZoneId timeZone) {
    public static final int MAX_YEAR = 9999;

    private static final Pattern NON_FINITE = Pattern.compile("nan|[+-]?inf(?:inity)?", Pattern.CASE_INSENSITIVE);
    private static final int MAX_LONG_DIGITS = 19;

    /// Returns the largest value of an integer type. The smallest is its bitwise complement.
    public static long getMaxInteger(DataType type) {
        return switch (type.kind()) {
            case TINYINT -> Byte.MAX_VALUE;
            case SMALLINT -> Short.MAX_VALUE;
            case INT -> Integer.MAX_VALUE;
            case BIGINT -> Long.MAX_VALUE;
            default -> throw new IllegalArgumentException("Not an integer: type=" + type);
        };
    }

    /// Returns whether the stripped `text` of a CSV field is NULL, unless it is a string.
    public static boolean isBlank(String text) {
        return text.isEmpty() || text.equals("\\N");
    }

    public static void checkStringLength(DataType type, int lengthBytes) throws InvalidValueException {
        if (lengthBytes > type.precision()) {
            throw new InvalidValueException("too long for " + type + ": the value has " + lengthBytes
                    + " UTF-8 bytes, and the limit is " + type.precision());
        }
    }

    /// Converts `value`, an `Instant` or any of the objects that [Values] lists, to the object for `type`. For a
    /// nested type, a `String` is JSON text.
    public Object castValue(DataType type, Object value) throws InvalidValueException {
        if (value instanceof String text) {
            syntax.groupingCheck().checkText(type, text);
        }
        Object local = convertToLocal(value);
        return switch (type.kind()) {
            case BOOLEAN -> castToBoolean(local);
            case TINYINT, SMALLINT, INT, BIGINT -> castToInteger(type, local);
            case FLOAT, DOUBLE -> castToFloatingPoint(type, local);
            case DECIMAL -> castToDecimal(type, local, type.precision());
            case DATE -> castToDate(local);
            case DATETIME -> castToDateTime(type, local);
            case CHAR, VARCHAR, STRING -> castToString(type, local);
            case JSON, ARRAY, MAP, STRUCT -> castToNested(type, local);
        };
    }

    /// Like [#castValue] for the result of an expression, which may be a rounded DOUBLE.
    public Object castResult(DataType type, Object result) throws InvalidValueException {
        Object value = castValue(
                type,
                result instanceof Boolean flag && type.kind() != TypeKind.BOOLEAN && !type.isNested()
                        ? (Object) (flag ? 1L : 0L)
                        : result);
        if (result instanceof Double number
                && (value instanceof Long || value instanceof BigDecimal)
                && (ExactDoubles.isLarge(number) || ExactDoubles.hasUncertainDigits(number))) {
            throw new InvalidValueException(ExactDoubles.INEXACT_DOUBLE_CAUSE);
        }
        return value;
    }

    /// Converts an `Instant` to the local time, and returns any other value as it is.
    public Object convertToLocal(Object value) {
        return value instanceof Instant instant ? LocalDateTime.ofInstant(instant, timeZone) : value;
    }

    private static boolean castToBoolean(Object value) throws InvalidValueException {
        return switch (formatTrimmed(value).toLowerCase(Locale.ROOT)) {
            case "1", "true", "t", "yes", "y" -> true;
            case "0", "false", "f", "no", "n" -> false;
            default -> throw new InvalidValueException("not a BOOLEAN; expected true, false, 1 or 0");
        };
    }

    private long castToInteger(DataType type, Object value) throws InvalidValueException {
        BigInteger integer = castToDecimal(type, value, MAX_LONG_DIGITS).toBigInteger();
        if (integer.bitLength() > Long.bitCount(getMaxInteger(type))) {
            throw createRangeError(type);
        }
        return integer.longValue();
    }

    private BigDecimal castToDecimal(DataType type, Object value, int precision) throws InvalidValueException {
        BigDecimal number = convertToBigDecimal(value).stripTrailingZeros();
        // Both checks precede setScale, which would expand an exponent such as 1e999999999.
        if (number.signum() != 0 && (long) number.precision() - number.scale() > precision - type.scale()) {
            throw createRangeError(type);
        }
        if (number.scale() > type.scale()) {
            throw createScaleError(type);
        }
        return number.setScale(type.scale(), RoundingMode.UNNECESSARY);
    }

    /// A floating-point integer converts exactly. Any other float means its shortest decimal, such as 19.99.
    public BigDecimal convertToBigDecimal(Object value) throws InvalidValueException {
        return switch (value) {
            case BigDecimal decimal -> decimal;
            case Long integer -> BigDecimal.valueOf(integer);
            case Number number
            when DoubleMath.isMathematicalInteger(number.doubleValue()) -> new BigDecimal(number.doubleValue());
            default ->
                new BigDecimal(NumberText.normalizeNumber(
                        formatTrimmed(value), value instanceof String ? syntax : ValueSyntax.DEFAULT));
        };
    }

    private Number castToFloatingPoint(DataType type, Object value) throws InvalidValueException {
        Number number = value instanceof Number source ? source : parseFloatingPoint(type, formatTrimmed(value));
        if (number instanceof BigDecimal && Double.isInfinite(number.doubleValue())) {
            throw createRangeError(type);
        }
        if (type.kind() == TypeKind.DOUBLE) {
            return number.doubleValue();
        }
        if (Float.isInfinite(number.floatValue()) && Double.isFinite(number.doubleValue())) {
            throw createRangeError(type);
        }
        return number.floatValue();
    }

    private Number parseFloatingPoint(DataType type, String text) throws InvalidValueException {
        if (NON_FINITE.matcher(text).matches()) {
            double infinity = text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
            return text.equalsIgnoreCase("nan") ? Double.NaN : infinity;
        }
        String normalized = NumberText.normalizeNumber(text, syntax);
        // Rounding to a double first could give a float that is not the nearest.
        double number = type.kind() == TypeKind.FLOAT ? Float.parseFloat(normalized) : Double.parseDouble(normalized);
        if (Double.isInfinite(number)) {
            throw createRangeError(type);
        }
        return number;
    }

    private LocalDate castToDate(Object value) throws InvalidValueException {
        LocalDateTime dateTime = castToDateTime(DataType.DATETIME, value);
        if (dateTime.toLocalTime().toNanoOfDay() != 0) {
            throw new InvalidValueException("DATE cannot store the time of day " + dateTime.toLocalTime());
        }
        return dateTime.toLocalDate();
    }

    private LocalDateTime castToDateTime(DataType type, Object value) throws InvalidValueException {
        LocalDateTime dateTime = switch (value) {
            case LocalDateTime source -> source;
            case LocalDate date -> date.atStartOfDay();
            default -> DateTimeText.parseDateTime(formatTrimmed(value), syntax.dateOrder(), timeZone);
        };
        int unitNanos = IntMath.pow(10, 9 - type.scale());
        if (syntax.timeRounding() != RoundingMode.UNNECESSARY) {
            dateTime = dateTime.withNano(0)
                    .plusNanos((long) IntMath.divide(
                                    dateTime.get(ChronoField.NANO_OF_SECOND), unitNanos, syntax.timeRounding())
                            * unitNanos);
        }
        if (dateTime.getYear() < 0 || dateTime.getYear() > MAX_YEAR) {
            throw new InvalidValueException("year " + dateTime.getYear() + " is out of range 0 to " + MAX_YEAR);
        }
        if (dateTime.get(ChronoField.NANO_OF_SECOND) % unitNanos != 0) {
            throw new InvalidValueException(
                    createScaleError(type).getMessage() + "; set truncate_timestamps to true to drop the other digits");
        }
        return dateTime;
    }

    /// Returns what [#castValue] uses for a nested `type`, for a caller with many values.
    public JsonCanonicalizer createCanonicalizer(DataType type) {
        var elementCaster = new ValueCaster(syntax.withJsonNumbers(), timeZone);
        return new JsonCanonicalizer(type, (elementType, text) -> {
            try {
                return elementCaster.castValue(elementType, text);
            } catch (InvalidValueException invalid) {
                throw new InvalidJsonException(invalid.getMessage());
            }
        });
    }

    private String castToNested(DataType type, Object value) throws InvalidValueException {
        var scalar = new JsonBuffer();
        if (!(value instanceof String)) {
            scalar.appendScalar(value);
        }
        try {
            return createCanonicalizer(type).convertText(value instanceof String text ? text : scalar.toString());
        } catch (InvalidJsonException invalid) {
            throw new InvalidValueException(invalid.getMessage());
        }
    }

    private static String castToString(DataType type, Object value) throws InvalidValueException {
        String text = Values.convertToText(value);
        checkStringLength(type, Utf8.encodedLength(text));
        return text;
    }

    private static String formatTrimmed(Object value) {
        return CharMatcher.whitespace().trimFrom(Values.convertToText(value));
    }

    private static InvalidValueException createRangeError(DataType type) {
        return new InvalidValueException("out of range for " + type);
    }

    private static InvalidValueException createScaleError(DataType type) {
        return new InvalidValueException(
                type + " stores " + type.scale() + " fractional digits, and rounding would change the value");
    }
}
