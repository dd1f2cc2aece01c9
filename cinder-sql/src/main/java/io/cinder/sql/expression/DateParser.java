package io.cinder.sql.expression;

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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// STR_TO_DATE. It keeps the last compiled format, so it is not thread-safe.
final class DateParser implements ScalarFunction.Body {
    private static final Pattern TIME_SPECIFIER = Pattern.compile("%[HkhIlisSfpTr]");

    private String format = "";
    private DateTimeFormatter parser = compileFormat("");

    /// The result is a DATE if the format is a constant without a time of day.
    static DataType deriveResultType(List<Expression> arguments) {
        return arguments.getLast() instanceof Expression.Constant format
                        && format.text() != null
                        && !TIME_SPECIFIER.matcher(format.text()).find()
                ? DataType.DATE
                : DataType.DATETIME;
    }

    /// Returns null if the text does not match. Like MySQL, it ignores text after the format's end.
    @Override
    public @Nullable Object computeValue(Arguments row) {
        if (!format.equals(row.getString(1))) {
            parser = compileFormat(row.getString(1));
            format = row.getString(1);
        }
        try {
            String text = row.getString(0).stripLeading();
            LocalDateTime time = addCentury(resolveFields(parser.parse(text, new ParsePosition(0))), text);
            return time.getYear() < 0 || time.getYear() > Casts.MAX_YEAR ? null : time;
        } catch (DateTimeException mismatch) {
            return null;
        }
    }

    private static DateTimeFormatter compileFormat(String format) {
        return DateFormatter.compileFormat(
                        format.stripLeading(),
                        new DateTimeFormatterBuilder().parseLenient().parseCaseInsensitive())
                .withResolverStyle(ResolverStyle.STRICT);
    }

    /// As in MySQL, a year that is written with at most two digits is from 1970 to 2069.
    private static LocalDateTime addCentury(LocalDateTime time, String text) {
        int year = time.getYear();
        return year < 0 || year >= 100 || text.contains("%04d".formatted(year))
                ? time
                : time.plusYears(year < 70 ? 2000 : 1900);
    }

    private static LocalDateTime resolveFields(TemporalAccessor fields) {
        if (fields.isSupported(IsoFields.WEEK_OF_WEEK_BASED_YEAR) && !fields.isSupported(ChronoField.EPOCH_DAY)) {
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
