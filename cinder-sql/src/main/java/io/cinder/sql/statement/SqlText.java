package io.cinder.sql.statement;

import io.cinder.core.schema.Values;
import java.time.LocalDate;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/// Writes identifiers and values as SQL, so that the tokenizer reads back exactly the same text.
public final class SqlText {
    private SqlText() {}

    public static String quoteIdentifier(String name) {
        return "`" + name.replace("`", "``") + "`";
    }

    public static String quoteString(String value) {
        return "'" + value.replace("\\", "\\\\").replace("'", "''") + "'";
    }

    /// Returns the literal for null, any number, or an object of a class that [Values] lists.
    public static String formatLiteral(@Nullable Object value) {
        return switch (value) {
            case null -> "NULL";
            case String text -> quoteString(text);
            case LocalDate date -> "DATE '" + date + "'";
            case LocalDateTime dateTime -> "TIMESTAMP '" + Values.formatValue(dateTime) + "'";
            case Float number -> "CAST('" + number + "' AS FLOAT)";
            case Double number -> "CAST('" + number + "' AS DOUBLE)";
            case Number _, Boolean _ -> Values.formatValue(value);
            default -> throw new IllegalArgumentException("No SQL literal for " + value.getClass());
        };
    }
}
