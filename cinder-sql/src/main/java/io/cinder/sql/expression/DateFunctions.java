package io.cinder.sql.expression;

import static io.cinder.core.schema.DataType.BIGINT;
import static io.cinder.core.schema.DataType.DATE;
import static io.cinder.core.schema.DataType.DATETIME;
import static io.cinder.core.schema.DataType.STRING;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.TextStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAdjusters;
import java.time.temporal.WeekFields;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/// Functions of dates and times. [ExpressionBinder] passes the time zone as the last argument to those that need it.
final class DateFunctions {
    static final DataType EPOCH_SECONDS = DataType.ofDecimal(18, 6);

    private DateFunctions() {}

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registerFields(registry);
        registry.addFunction("makedate", DATE, List.of(BIGINT, BIGINT), DateFunctions::makeDate);
        registry.addFunction("timediff", STRING, List.of(DATETIME, DATETIME), DateFunctions::formatDifference);
        registry.addFunction(
                "last_day",
                DATE,
                List.of(DATETIME),
                row -> row.getDateTime(0).with(TemporalAdjusters.lastDayOfMonth()));
        registry.addFunction(
                "datediff",
                BIGINT,
                List.of(DATETIME, DATETIME),
                row -> row.getDateTime(0).toLocalDate().toEpochDay()
                        - row.getDateTime(1).toLocalDate().toEpochDay());
        registry.addCorrectedFunction(
                "timestampdiff",
                isCorrected -> ScalarFunction.of(
                        BIGINT,
                        List.of(STRING, DATETIME, DATETIME),
                        row -> getUnit(row).countUnits(row.getDateTime(1), row.getDateTime(2), isCorrected)));
        registry.addFunction(
                "timestampadd",
                defineAdjustment(
                        List.of(STRING, BIGINT, DATETIME),
                        row -> getUnit(row).addUnits(row.getDateTime(2), row.getLong(1))));
        registry.addFunction(
                "date_trunc",
                defineAdjustment(List.of(STRING, DATETIME), row -> getUnit(row).truncateTime(row.getDateTime(1))));
        registry.addFunction(
                "time_slice", DATETIME, List.of(STRING, DATETIME, BIGINT, BIGINT), DateFunctions::computeTimeSlice);
        registry.addFunction(
                "date_format",
                new ScalarFunction(2, 2, _ -> List.of(DATETIME, STRING), _ -> STRING, DateFormatter::new));
        registry.addCorrectedFunction(
                "str_to_date",
                isCorrected -> new ScalarFunction(
                        2, 3, _ -> List.of(STRING), DateParser::deriveResultType, () -> new DateParser(isCorrected)));
        registry.addFunction(
                "unix_timestamp",
                BIGINT,
                List.of(DATETIME, STRING),
                row -> row.getDateTime(0).atZone(ZoneId.of(row.getString(1))).toEpochSecond());
        registry.addFunction(
                "from_unixtime",
                DATETIME,
                List.of(EPOCH_SECONDS, STRING),
                row -> convertZone(
                        Values.decodeDateTime(Values.encodeLong(EPOCH_SECONDS, row.getDecimal(0))),
                        "Z",
                        row.getString(1)));
        registry.addFunction(
                "convert_tz",
                DATETIME,
                List.of(DATETIME, STRING, STRING),
                row -> convertZone(row.getDateTime(0), row.getString(1), row.getString(2)));
    }

    private static void registerFields(FunctionLibrary.Registry registry) {
        registry.addFunction("year", defineField(LocalDateTime::getYear));
        registry.addFunction("quarter", defineField(time -> time.get(IsoFields.QUARTER_OF_YEAR)));
        registry.addFunction("month", defineField(LocalDateTime::getMonthValue));
        registry.addFunction(
                "week",
                ScalarFunction.of(DataType.INT, List.of(DATETIME, BIGINT), DateFunctions::computeWeek)
                        .withArgumentCount(1, 2));
        registry.addFunction(
                "yearweek",
                ScalarFunction.of(DataType.INT, List.of(DATETIME, BIGINT), DateFunctions::computeYearWeek)
                        .withArgumentCount(1, 2));
        registry.addFunction("weekofyear", defineField(time -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR)));
        registry.addFunction("day dayofmonth", defineField(LocalDateTime::getDayOfMonth));
        registry.addFunction("dayofyear", defineField(LocalDateTime::getDayOfYear));
        registry.addFunction(
                "dayofweek", defineField(time -> time.getDayOfWeek().getValue() % 7 + 1));
        registry.addFunction("weekday", defineField(time -> time.getDayOfWeek().getValue() - 1));
        registry.addFunction("hour", defineField(LocalDateTime::getHour));
        registry.addFunction("minute", defineField(LocalDateTime::getMinute));
        registry.addFunction("second", defineField(LocalDateTime::getSecond));
        registry.addFunction("microsecond", defineField(time -> time.get(ChronoField.MICRO_OF_SECOND)));
        registry.addFunction(
                "dayname",
                STRING,
                List.of(DATETIME),
                row -> row.getDateTime(0).getDayOfWeek().getDisplayName(TextStyle.FULL, Locale.US));
        registry.addFunction(
                "monthname",
                STRING,
                List.of(DATETIME),
                row -> row.getDateTime(0).getMonth().getDisplayName(TextStyle.FULL, Locale.US));
    }

    private static ScalarFunction defineField(ToIntFunction<LocalDateTime> field) {
        return ScalarFunction.of(DataType.INT, List.of(DATETIME), row -> (long) field.applyAsInt(row.getDateTime(0)));
    }

    /// As in MySQL, a year below 100 is from 1970 to 2069, and a date out of range is NULL.
    private static @Nullable LocalDate makeDate(Arguments row) {
        long year = row.getLong(0);
        long dayOfYear = row.getLong(1);
        if (year < 0 || year > Casts.MAX_YEAR || dayOfYear < 1 || dayOfYear > Integer.MAX_VALUE) {
            return null;
        }
        if (year < 100) {
            year += year < 70 ? 2000 : 1900;
        }
        LocalDate date = LocalDate.ofYearDay((int) year, 1).plusDays(dayOfYear - 1);
        return date.getYear() > Casts.MAX_YEAR ? null : date;
    }

    /// There is no TIME type, so the result is the text of one.
    private static String formatDifference(Arguments row) {
        Duration difference = Duration.between(row.getDateTime(1), row.getDateTime(0));
        Duration length = difference.abs();
        String text = String.format(
                Locale.ROOT,
                "%s%02d:%02d:%02d",
                difference.isNegative() ? "-" : "",
                length.toHours(),
                length.toMinutesPart(),
                length.toSecondsPart());
        return length.toNanosPart() == 0
                ? text
                : String.format(Locale.ROOT, "%s.%06d", text, length.toNanosPart() / 1_000);
    }

    private static long computeWeek(Arguments row) {
        WeekFields weeks = getWeekFields(row);
        boolean hasWeekZero = (getWeekMode(row) & 2) == 0;
        return row.getDateTime(0).get(hasWeekZero ? weeks.weekOfYear() : weeks.weekOfWeekBasedYear());
    }

    private static long computeYearWeek(Arguments row) {
        WeekFields weeks = getWeekFields(row);
        return 100L * row.getDateTime(0).get(weeks.weekBasedYear())
                + row.getDateTime(0).get(weeks.weekOfWeekBasedYear());
    }

    private static WeekFields getWeekFields(Arguments row) {
        long mode = getWeekMode(row);
        boolean startsOnMonday = (mode & 1) != 0;
        boolean isFirstWeekComplete = startsOnMonday == ((mode & 4) != 0);
        return WeekFields.of(startsOnMonday ? DayOfWeek.MONDAY : DayOfWeek.SUNDAY, isFirstWeekComplete ? 7 : 4);
    }

    /// MySQL's mode selects the first day of a week, the first week of a year, and whether earlier days are week 0.
    private static long getWeekMode(Arguments row) {
        long mode = row.getCount() == 1 ? 0 : row.getLong(1);
        if (mode < 0 || mode > 7) {
            throw new CinderException(ErrorCode.INVALID_QUERY, "A week mode must be from 0 to 7, but mode=" + mode);
        }
        return mode;
    }

    /// A DATE stays a DATE unless the unit is shorter than a day.
    private static ScalarFunction defineAdjustment(List<DataType> parameterTypes, ScalarFunction.Body body) {
        return ScalarFunction.of(DATETIME, parameterTypes, body).withResultType(arguments -> {
            boolean isDateBased = DateUnit.findUnit(arguments.getFirst())
                    .filter(DateUnit::isDateBased)
                    .isPresent();
            return isDateBased && arguments.getLast().type().equals(DATE) ? DATE : DATETIME;
        });
    }

    /// The arguments are the unit, the time, the units of a slice, and 0 for its start or 1 for its end.
    private static LocalDateTime computeTimeSlice(Arguments row) {
        long count = row.getLong(2);
        if (count <= 0) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY, "TIME_SLICE needs a positive interval, but has count=" + count);
        }
        DateUnit unit = getUnit(row);
        return unit.addUnits(unit.truncateToMultiple(row.getDateTime(1), count), count * row.getLong(3));
    }

    private static DateUnit getUnit(Arguments row) {
        return DateUnit.parseUnit(row.getString(0));
    }

    private static LocalDateTime convertZone(LocalDateTime time, String sourceZone, String targetZone) {
        return time.atZone(ZoneId.of(sourceZone))
                .withZoneSameInstant(ZoneId.of(targetZone))
                .toLocalDateTime();
    }
}
