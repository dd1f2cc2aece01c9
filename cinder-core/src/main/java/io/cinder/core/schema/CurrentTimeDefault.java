package io.cinder.core.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;

/// `DEFAULT CURRENT_TIMESTAMP(digitCount)` or `DEFAULT CURRENT_DATE`. A [Column] stores it as its SQL text, which no
/// constant of a DATE or DATETIME column can equal.
public final class CurrentTimeDefault {
    public static final String DATE = "CURRENT_DATE";
    public static final String TIMESTAMP = "CURRENT_TIMESTAMP";
    private static final Pattern SYNTAX = Pattern.compile(DATE + "|" + TIMESTAMP + "(?:\\(([0-6])\\))?");
    private static final int NANOSECOND_DIGITS = 9;

    private CurrentTimeDefault() {}

    public static boolean isUsedBy(Column column) {
        String text = column.defaultValue();
        TypeKind kind = column.type().kind();
        return text != null
                && (kind == TypeKind.DATE || kind == TypeKind.DATETIME)
                && SYNTAX.matcher(text).matches();
    }

    public static boolean isUsedBy(TableSchema schema) {
        return schema.columns().stream().anyMatch(CurrentTimeDefault::isUsedBy);
    }

    /// Replaces such a default of `column` with its value at `time`.
    public static Column bindColumn(Column column, LocalDateTime time) {
        if (!isUsedBy(column)) {
            return column;
        }
        Object value = column.type().kind() == TypeKind.DATE ? time.toLocalDate() : truncateTime(time, column);
        return new Column(column.id(), column.name(), column.type(), column.nullable(), Values.formatValue(value));
    }

    private static LocalDateTime truncateTime(LocalDateTime time, Column column) {
        String text = requireNonNull(column.defaultValue());
        if (text.equals(DATE)) {
            return time.truncatedTo(ChronoUnit.DAYS);
        }
        int digitCount = text.equals(TIMESTAMP)
                ? 0
                : Integer.parseInt(SYNTAX.matcher(text).replaceFirst("$1"));
        int unitNanos = IntMath.pow(
                10, NANOSECOND_DIGITS - Math.min(digitCount, column.type().scale()));
        return time.minusNanos(time.get(ChronoField.NANO_OF_SECOND) % unitNanos);
    }
}
