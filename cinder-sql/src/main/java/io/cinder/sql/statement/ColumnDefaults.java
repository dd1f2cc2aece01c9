package io.cinder.sql.statement;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/// Validates the constant of a `DEFAULT` clause by the rule for loaded values: it fits exactly, or it is an error.
final class ColumnDefaults {
    /// Excludes exponents, with which a short text denotes an arbitrarily large number.
    private static final Pattern PLAIN_DECIMAL = Pattern.compile("[-+]?\\d{0,80}(\\.\\d{0,80})?");

    private static final int MAX_YEAR = 9999;

    private ColumnDefaults() {}

    /// Returns `text` in the form of [Values#formatValue].
    static String normalizeValue(String columnName, DataType type, String text) {
        try {
            return Values.formatValue(parseValue(type, text));
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "DEFAULT '%s' of column '%s' is not a valid %s".formatted(text, columnName, type),
                    failure);
        }
    }

    private static Object parseValue(DataType type, String text) {
        return switch (type.kind()) {
            case BOOLEAN -> parseBoolean(text.toLowerCase(Locale.ROOT));
            case TINYINT -> Byte.parseByte(text);
            case SMALLINT -> Short.parseShort(text);
            case INT -> Integer.parseInt(text);
            case BIGINT -> Long.parseLong(text);
            case FLOAT -> requireFinite(new BigDecimal(text).floatValue());
            case DOUBLE -> requireFinite(new BigDecimal(text).doubleValue());
            case DECIMAL -> parseDecimal(type, text);
            case DATE -> parseDate(text);
            case DATETIME -> parseDateTime(type, text);
            case CHAR, VARCHAR, STRING -> {
                checkArgument(text.getBytes(UTF_8).length <= type.precision());
                yield text;
            }
        };
    }

    private static boolean parseBoolean(String text) {
        checkArgument(List.of("0", "1", "false", "true").contains(text));
        return text.equals("1") || text.equals("true");
    }

    private static Number requireFinite(Number value) {
        checkArgument(Double.isFinite(value.doubleValue()));
        return value;
    }

    private static BigDecimal parseDecimal(DataType type, String text) {
        checkArgument(PLAIN_DECIMAL.matcher(text).matches());
        BigDecimal value = new BigDecimal(text).setScale(type.scale(), RoundingMode.UNNECESSARY);
        checkArgument(value.precision() <= type.precision());
        return value;
    }

    private static LocalDate parseDate(String text) {
        LocalDate date = LocalDate.parse(text);
        checkArgument(date.getYear() >= 0 && date.getYear() <= MAX_YEAR);
        return date;
    }

    private static LocalDateTime parseDateTime(DataType type, String text) {
        String[] parts = text.split("[ T]", 2);
        LocalTime time = parts.length == 1 ? LocalTime.MIDNIGHT : LocalTime.parse(parts[1]);
        checkArgument(
                BigDecimal.valueOf(time.toNanoOfDay(), 9).stripTrailingZeros().scale() <= type.scale());
        return parseDate(parts[0]).atTime(time);
    }
}
