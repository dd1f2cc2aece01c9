package io.cinder.format.value;

import com.google.common.base.CharMatcher;
import io.cinder.core.schema.DataType;
import java.util.regex.Pattern;

/// The columns that reject text such as `1.000`, whose point may be a decimal or a thousands separator.
public enum GroupingCheck {
    /// The request declares a separator, or the syntax defines it.
    NONE,
    /// Those with fewer than three fractional digits, for which the text would be an unusual fraction.
    SMALL_SCALES,
    /// All numeric columns, because the input suggests a locale with decimal commas.
    ALL_NUMBERS;

    public static final int GROUP_DIGIT_COUNT = 3;

    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");

    private static final Pattern GROUPED_NUMBER =
            Pattern.compile("[+-]?[1-9]\\d{0,2}(?:(?:\\.\\d{3}){2,}+(?:,\\d+)?|\\.\\d{3},\\d+)");

    private static final String GROUPED_NUMBER_CAUSE =
            "points group the digits of this number, so 1.234 in another row may not be a fraction; set decimal_separator, and in CSV thousands_separator, to those of the input";

    /// Returns whether the cause of a rejection shows that other values of the load may be misread.
    public static boolean showsGrouping(String cause) {
        return cause.startsWith(GROUPED_NUMBER_CAUSE);
    }

    public boolean appliesTo(DataType type) {
        return switch (type.kind()) {
            case TINYINT, SMALLINT, INT, BIGINT, DECIMAL ->
                this == ALL_NUMBERS || (this == SMALL_SCALES && type.scale() < GROUP_DIGIT_COUNT);
            case FLOAT, DOUBLE -> this == ALL_NUMBERS;
            case BOOLEAN, DATE, DATETIME, CHAR, VARCHAR, STRING, JSON, ARRAY, MAP, STRUCT -> false;
        };
    }

    public void checkText(DataType type, String text) throws InvalidValueException {
        if (this == SMALL_SCALES
                && ALL_NUMBERS.appliesTo(type)
                && GROUPED_NUMBER
                        .matcher(CharMatcher.whitespace().trimFrom(text))
                        .matches()) {
            throw new InvalidValueException(GROUPED_NUMBER_CAUSE);
        }
        if (appliesTo(type)
                && AMBIGUOUS_NUMBER
                        .matcher(CharMatcher.whitespace().trimFrom(text))
                        .matches()) {
            throw new InvalidValueException(
                    "ambiguous number; if the point starts a fraction, set decimal_separator to '.'; if it groups digits, load CSV with decimal_separator ',' and thousands_separator '.'");
        }
    }
}
