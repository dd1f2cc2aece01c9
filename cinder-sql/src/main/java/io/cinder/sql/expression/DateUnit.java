package io.cinder.sql.expression;

import com.google.common.base.Enums;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.PartitionUnit;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/// The unit of an INTERVAL, and of date_trunc and TIMESTAMPDIFF.
public enum DateUnit {
    MICROSECOND(ChronoUnit.MICROS, 1),
    SECOND(ChronoUnit.SECONDS, 1),
    MINUTE(ChronoUnit.MINUTES, 1),
    HOUR(ChronoUnit.HOURS, 1),
    DAY(ChronoUnit.DAYS, 1),
    WEEK(ChronoUnit.WEEKS, 1),
    MONTH(ChronoUnit.MONTHS, 1),
    QUARTER(ChronoUnit.MONTHS, 3),
    YEAR(ChronoUnit.YEARS, 1);

    private static final LocalDateTime SLICE_ORIGIN = LocalDateTime.of(1, 1, 1, 0, 0);

    private final ChronoUnit baseUnit;
    private final int baseUnitCount;

    DateUnit(ChronoUnit baseUnit, int baseUnitCount) {
        this.baseUnit = baseUnit;
        this.baseUnitCount = baseUnitCount;
    }

    public static Optional<DateUnit> findUnit(String name) {
        return Enums.getIfPresent(DateUnit.class, name.toUpperCase(Locale.ROOT)).toJavaUtil();
    }

    public static Optional<DateUnit> findUnit(Expression expression) {
        return expression instanceof Expression.Constant constant && constant.getValue() instanceof String name
                ? findUnit(name)
                : Optional.empty();
    }

    static DateUnit parseUnit(String name) {
        return findUnit(name)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_QUERY,
                        "unit='%s' is not one of %s".formatted(name, Arrays.toString(values()))));
    }

    boolean isDateBased() {
        return baseUnit.isDateBased();
    }

    /// Returns the length of a unit whose periods start at its multiples from 1970-01-01.
    OptionalLong findAlignedMicros() {
        return compareTo(DAY) <= 0
                ? OptionalLong.of(TimeUnit.MICROSECONDS.convert(baseUnit.getDuration()))
                : OptionalLong.empty();
    }

    /// Returns the last microsecond of the period that contains `time`.
    public LocalDateTime getPeriodEnd(LocalDateTime time) {
        return addUnits(truncateTime(time), 1).minus(1, ChronoUnit.MICROS);
    }

    public LocalDateTime truncateTime(LocalDateTime time) {
        return isDateBased() ? PartitionUnit.valueOf(name()).getPeriodStart(time) : time.truncatedTo(baseUnit);
    }

    LocalDateTime addUnits(LocalDateTime time, long count) {
        return time.plus(Math.multiplyExact(count, baseUnitCount), baseUnit);
    }

    /// Returns the start of the period of `count` units that contains `time`. Periods start at 0001-01-01, a Monday.
    LocalDateTime truncateToMultiple(LocalDateTime time, long count) {
        long unitCount = baseUnit.between(SLICE_ORIGIN, truncateTime(time)) / baseUnitCount;
        return addUnits(SLICE_ORIGIN, Math.floorDiv(unitCount, count) * count);
    }

    boolean isMonthBased() {
        return compareTo(MONTH) >= 0;
    }

    /// A month is complete once its day and time are reached.
    ///
    /// @param isCorrected if false, an earlier time of day moves `end` to the day before, even in another month
    long countUnits(LocalDateTime start, LocalDateTime end, boolean isCorrected) {
        if (!isCorrected || !isMonthBased()) {
            return baseUnit.between(start, end) / baseUnitCount;
        }
        if (end.isBefore(start)) {
            return -countUnits(/* start= */ end, /* end= */ start, isCorrected);
        }
        boolean isLastComplete = Comparator.comparingInt(LocalDateTime::getDayOfMonth)
                        .thenComparing(LocalDateTime::toLocalTime)
                        .compare(start, end)
                <= 0;
        long monthCount =
                YearMonth.from(start).until(YearMonth.from(end), ChronoUnit.MONTHS) - (isLastComplete ? 0 : 1);
        return monthCount / (this == YEAR ? 12 : baseUnitCount);
    }
}
