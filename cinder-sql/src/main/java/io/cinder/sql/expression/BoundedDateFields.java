package io.cinder.sql.expression;

import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Compiles a date pattern whose numbers, as in MySQL, have at most the digits of their field. A lenient parser of the
/// JDK gives all surplus digits of `%y%m%d` to the year.
final class BoundedDateFields {
    private static final Pattern ELEMENT = Pattern.compile("%.|.", Pattern.DOTALL);

    private record NumericField(TemporalField field, int digitCount) {}

    private BoundedDateFields() {}

    /// @param builder a lenient one
    static DateTimeFormatter compileFormat(String pattern, DateTimeFormatterBuilder builder) {
        List<String> elements = splitElements(pattern)
                .flatMap(element -> switch (element) {
                    case "%T" -> splitElements("%H:%i:%s");
                    case "%r" -> splitElements("%h:%i:%s %p");
                    default -> Stream.of(element);
                })
                .toList();
        for (int index = 0; index < elements.size(); index++) {
            String element = elements.get(index);
            NumericField number = findField(element);
            boolean followsNumber = index > 0 && findField(elements.get(index - 1)) != null;
            boolean precedesNumber = index + 1 < elements.size() && findField(elements.get(index + 1)) != null;
            // A year by itself may also have four digits.
            if (number == null || (element.equals("%y") && !followsNumber && !precedesNumber)) {
                appendLenientElement(builder.parseLenient(), element);
            } else if (startsOrdinalDate(elements, index)) {
                appendNumber(followsNumber ? builder : builder.parseStrict(), element, number, number.digitCount());
            } else if (startsOrdinalDate(elements, index - 1)) {
                appendNumber(builder, element, number, 1);
            } else if (followsNumber) {
                appendNumber(builder, element, number, getMinDigitCountAfterNumber(element, number));
            } else {
                appendNumber(builder.parseStrict(), element, number, 1);
            }
        }
        return builder.toFormatter(Locale.US);
    }

    /// Returns whether `%Y` directly precedes a number, and so has only the digits that the later fields leave.
    static boolean hasYearBeforeNumber(String pattern) {
        List<String> elements = splitElements(pattern).toList();
        int index = elements.indexOf("%Y");
        return index >= 0 && index + 1 < elements.size() && findField(elements.get(index + 1)) != null;
    }

    /// In `%Y%j`, the year takes four digits and the day the rest. Another split would often give a valid date too.
    private static boolean startsOrdinalDate(List<String> elements, int index) {
        return index >= 0
                && index + 1 < elements.size()
                && elements.get(index).equals("%Y")
                && elements.get(index + 1).equals("%j");
    }

    /// Only the first of adjacent numbers may omit its leading zeros, unless the specifier has none. A later year may
    /// omit its century, so the JDK reads the numbers before it from left to right, with all their digits.
    private static int getMinDigitCountAfterNumber(String element, NumericField number) {
        return switch (element) {
            case "%c", "%e", "%l", "%k" -> 1;
            case "%Y" -> 2;
            default -> number.digitCount();
        };
    }

    private static Stream<String> splitElements(String pattern) {
        return ELEMENT.matcher(pattern).results().map(MatchResult::group);
    }

    private static void appendLenientElement(DateTimeFormatterBuilder builder, String element) {
        if (element.length() == 2 && element.startsWith("%")) {
            DateFormatter.appendSpecifier(builder, element.charAt(1));
        } else {
            builder.appendLiteral(element);
        }
    }

    private static void appendNumber(
            DateTimeFormatterBuilder builder, String element, NumericField number, int minDigitCount) {
        if (element.equals("%y")) {
            DateFormatter.appendSpecifier(builder, 'y');
        } else {
            builder.appendValue(number.field(), minDigitCount, number.digitCount(), SignStyle.NOT_NEGATIVE);
        }
    }

    private static @Nullable NumericField findField(String element) {
        return switch (element) {
            case "%Y" -> new NumericField(ChronoField.YEAR, 4);
            case "%y" -> new NumericField(ChronoField.YEAR, 2);
            case "%m", "%c" -> new NumericField(ChronoField.MONTH_OF_YEAR, 2);
            case "%d", "%e" -> new NumericField(ChronoField.DAY_OF_MONTH, 2);
            case "%j" -> new NumericField(ChronoField.DAY_OF_YEAR, 3);
            case "%H", "%k" -> new NumericField(ChronoField.HOUR_OF_DAY, 2);
            case "%h", "%I", "%l" -> new NumericField(ChronoField.CLOCK_HOUR_OF_AMPM, 2);
            case "%i" -> new NumericField(ChronoField.MINUTE_OF_HOUR, 2);
            case "%s", "%S" -> new NumericField(ChronoField.SECOND_OF_MINUTE, 2);
            case "%v" -> new NumericField(IsoFields.WEEK_OF_WEEK_BASED_YEAR, 2);
            case "%x" -> new NumericField(IsoFields.WEEK_BASED_YEAR, 4);
            case "%V" -> new NumericField(DateFormatter.SUNDAY_WEEKS.weekOfWeekBasedYear(), 2);
            case "%X" -> new NumericField(DateFormatter.SUNDAY_WEEKS.weekBasedYear(), 4);
            default -> null;
        };
    }
}
