package io.cinder.core.schema;

import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;

/// The first argument of `date_trunc` in `PARTITION BY`.
public enum PartitionUnit {
    HOUR,
    DAY,
    WEEK,
    MONTH,
    QUARTER,
    YEAR;

    /// Returns the start of the period that contains `time`. Weeks start on Monday.
    public LocalDateTime getPeriodStart(LocalDateTime time) {
        LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
        return switch (this) {
            case HOUR -> time.truncatedTo(ChronoUnit.HOURS);
            case DAY -> day;
            case WEEK -> day.with(DayOfWeek.MONDAY);
            case MONTH -> day.withDayOfMonth(1);
            case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1);
            case YEAR -> day.withDayOfYear(1);
        };
    }

    /// Numbers the periods consecutively.
    public long getPeriodNumber(LocalDateTime start) {
        long day = start.toLocalDate().toEpochDay();
        long month = start.getLong(ChronoField.PROLEPTIC_MONTH);
        return switch (this) {
            case HOUR -> 24 * day + start.getHour();
            case DAY -> day;
            case WEEK -> Math.floorDiv(day, 7);
            case MONTH -> month;
            case QUARTER -> Math.floorDiv(month, 3);
            case YEAR -> start.getYear();
        };
    }

    /// Returns the exclusive end of the period that begins at `start`.
    public LocalDateTime getPeriodEnd(LocalDateTime start) {
        return switch (this) {
            case HOUR -> start.plusHours(1);
            case DAY -> start.plusDays(1);
            case WEEK -> start.plusWeeks(1);
            case MONTH -> start.plusMonths(1);
            case QUARTER -> start.plusMonths(3);
            case YEAR -> start.plusYears(1);
        };
    }
}
