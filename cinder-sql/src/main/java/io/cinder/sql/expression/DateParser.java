package io.cinder.sql.expression;

import com.google.common.base.Strings;
import io.cinder.core.schema.DataType;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// STR_TO_DATE. It keeps the last compiled format, so it is not thread-safe.
final class DateParser implements ScalarFunction.Body {
    private final boolean isCorrected;
    private @Nullable String format;
    private DateTimeFormatter parser;
    private boolean hasYearBeforeNumber;

    /// @param isCorrected whether the digits of each field are limited; see [ChangedFunctions]
    DateParser(boolean isCorrected) {
        this.isCorrected = isCorrected;
        parser = compileFormat("");
    }

    /// The result is a DATE if the format is a constant without a time of day.
    static DataType deriveResultType(List<Expression> arguments) {
        return arguments.get(1) instanceof Expression.Constant format
                        && format.text() != null
                        && !DatePatterns.hasSpecifier(format.text(), "HkhIlisSfpTr")
                ? DataType.DATE
                : DataType.DATETIME;
    }

    /// Like MySQL, it returns null if the text does not match, and ignores text after the format's end. With a third
    /// argument, which [ExpressionBinder] adds for values that are stored, both are errors, and only blank text is
    /// null.
    @Override
    public @Nullable Object computeValue(Arguments row) {
        if (!row.getString(1).equals(format)) {
            String pattern = DatePatterns.translatePattern(row.getString(1));
            if (!DatePatterns.hasSpecifier(pattern, "YyxX")) {
                throw DatePatterns.createError(pattern, "STR_TO_DATE requires a year");
            }
            parser = compileFormat(pattern);
            hasYearBeforeNumber = BoundedDateFields.hasYearBeforeNumber(pattern);
            format = row.getString(1);
        }
        String text = row.getString(0).strip();
        boolean isStrict = row.getCount() > 2 && !text.isEmpty();
        try {
            return parseText(text, isStrict);
        } catch (DateTimeException mismatch) {
            if (isStrict) {
                throw mismatch;
            }
            return null;
        }
    }

    private LocalDateTime parseText(String text, boolean isStrict) {
        var position = new ParsePosition(0);
        LocalDateTime time = addCentury(resolveFields(parser.parse(text, position)), text);
        if (time.getYear() < 0 || time.getYear() > Casts.MAX_YEAR) {
            throw new DateTimeException("year=%d is out of range".formatted(time.getYear()));
        }
        if (isStrict && position.getIndex() < text.length()) {
            throw new DateTimeException("the pattern ends at index=%d of the text".formatted(position.getIndex()));
        }
        if (isStrict && time.get(ChronoField.NANO_OF_SECOND) % 1_000 != 0) {
            throw new DateTimeException("the seconds have more than 6 fractional digits");
        }
        return time;
    }

    private DateTimeFormatter compileFormat(String pattern) {
        var builder = new DateTimeFormatterBuilder().parseLenient().parseCaseInsensitive();
        DateTimeFormatter compiled = isCorrected
                ? BoundedDateFields.compileFormat(pattern.strip(), builder)
                : DateFormatter.compileFormat(pattern.strip(), builder);
        return compiled.withResolverStyle(ResolverStyle.STRICT);
    }

    /// As in MySQL, a year that is written with at most two digits is from 1970 to 2069.
    private LocalDateTime addCentury(LocalDateTime time, String text) {
        int year = time.getYear();
        if (year < 0 || year >= 1000 || hasYearWithLeadingZero(text, year, 4)) {
            return time;
        }
        if (year >= 100 || (isCorrected && hasYearWithLeadingZero(text, year, 3))) {
            // A digit is missing, as in 2020111 for %Y%m%d, or 1012027 for %d%m%Y.
            throw new DateTimeException("year=%d has three digits".formatted(year));
        }
        if (isCorrected && hasYearBeforeNumber && (year == 19 || year == 20)) {
            // A field may be missing, as in 201101 for %Y%m%d.
            throw new DateTimeException("year=%d may be a century; use %%y for years of two digits".formatted(year));
        }
        return time.plusYears(year < 70 ? 2000 : 1900);
    }

    /// The same digits can be in another field. They are the year's if changing the first changes the year. The
    /// calendar repeats after 400 years, so the date stays valid.
    private boolean hasYearWithLeadingZero(String text, int year, int digitCount) {
        String digits = Strings.padStart(Integer.toString(year), digitCount, '0');
        for (int index = text.indexOf(digits); index >= 0; index = text.indexOf(digits, index + 1)) {
            String changed = text.substring(0, index) + '4' + text.substring(index + 1);
            if (!isCorrected || hasYear(changed, year + 4 * Math.powExact(10, digitCount - 1))) {
                return true;
            }
        }
        return false;
    }

    private boolean hasYear(String text, int year) {
        try {
            return resolveFields(parser.parse(text, new ParsePosition(0))).getYear() == year;
        } catch (DateTimeException _) {
            return false;
        }
    }

    private static LocalDateTime resolveFields(TemporalAccessor fields) {
        boolean hasWeek = fields.isSupported(IsoFields.WEEK_OF_WEEK_BASED_YEAR)
                || fields.isSupported(DateFormatter.SUNDAY_WEEKS.weekOfWeekBasedYear());
        if (hasWeek && !fields.isSupported(ChronoField.EPOCH_DAY)) {
            throw new DateTimeException("A week needs a week-based year and a day of the week");
        }
        LocalDate date = Objects.requireNonNullElseGet(
                fields.query(TemporalQueries.localDate()),
                () -> LocalDate.of(
                        fields.get(ChronoField.YEAR),
                        getField(fields, ChronoField.MONTH_OF_YEAR),
                        getField(fields, ChronoField.DAY_OF_MONTH)));
        return date.atTime(
                Math.max(getField(fields, ChronoField.HOUR_OF_DAY), getField(fields, ChronoField.HOUR_OF_AMPM)),
                getField(fields, ChronoField.MINUTE_OF_HOUR),
                getField(fields, ChronoField.SECOND_OF_MINUTE),
                getField(fields, ChronoField.NANO_OF_SECOND));
    }

    /// A field that the format lacks has its lowest value.
    private static int getField(TemporalAccessor fields, ChronoField field) {
        return fields.isSupported(field)
                ? fields.get(field)
                : (int) field.range().getMinimum();
    }
}
