package io.cinder.format.parquet;

import dev.hardwood.metadata.PhysicalType;
import io.cinder.format.value.InvalidValueException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Map;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The calendar of `java.util.Date`, in which Spark and Hive can write Parquet. It is Julian before 1582-10-15, and has
/// other UTC offsets than `java.time` before 1900. Rebasing keeps the date and time that the writer displayed.
///
/// @param writerZoneId null if the file does not state it
record LegacyCalendar(@Nullable String writerZoneId) {
    /// Both calendars agree from the start of this day in UTC.
    static final LocalDate FIRST_COMMON_DATE = LocalDate.of(1900, 1, 1);

    private static final Instant FIRST_COMMON_INSTANT =
            FIRST_COMMON_DATE.atStartOfDay().toInstant(ZoneOffset.UTC);
    private static final String SPARK_PREFIX = "org.apache.spark.";
    private static final Pattern BEFORE_SPARK_3_0 = Pattern.compile("[12]\\..*");
    private static final Pattern BEFORE_SPARK_3_1 = Pattern.compile("(?:[12]|3\\.0)\\..*");

    /// Returns the calendar of a column, or null if it is the proleptic Gregorian one that Parquet specifies.
    static @Nullable LegacyCalendar findCalendar(
            Map<String, String> fileProperties, SourceType.Kind kind, PhysicalType type) {
        boolean isLegacy = switch (kind) {
            case DATE ->
                isLegacySparkFile(fileProperties, "legacyDateTime", BEFORE_SPARK_3_0)
                        || "false".equals(fileProperties.get("writer.date.proleptic"));
            case UTC_TIMESTAMP ->
                type == PhysicalType.INT96
                        ? isLegacySparkFile(fileProperties, "legacyINT96", BEFORE_SPARK_3_1)
                        : isLegacySparkFile(fileProperties, "legacyDateTime", BEFORE_SPARK_3_0);
            default -> false;
        };
        return isLegacy ? new LegacyCalendar(fileProperties.get(SPARK_PREFIX + "timeZone")) : null;
    }

    LocalDate rebaseDate(LocalDate stored) throws InvalidValueException {
        return stored.isBefore(FIRST_COMMON_DATE)
                ? readFields(stored.atStartOfDay().toInstant(ZoneOffset.UTC), ZoneOffset.UTC)
                        .toLocalDate()
                : stored;
    }

    Instant rebaseInstant(Instant stored) throws InvalidValueException {
        if (!stored.isBefore(FIRST_COMMON_INSTANT)) {
            return stored;
        }
        if (writerZoneId == null) {
            throw new InvalidValueException(
                    "a timestamp before 1900 in Spark's legacy calendar depends on the writer's time zone, which the file does not state; rewrite the file with Spark's rebase modes set to CORRECTED");
        }
        ZoneId zone = ZoneId.of(writerZoneId, ZoneId.SHORT_IDS);
        return readFields(stored, zone).atZone(zone).toInstant();
    }

    private static boolean isLegacySparkFile(
            Map<String, String> fileProperties, String markerKey, Pattern legacyVersions) {
        String version = fileProperties.get(SPARK_PREFIX + "version");
        // Early releases of Spark state their schema, but no version.
        return fileProperties.containsKey(SPARK_PREFIX + markerKey)
                || (version == null
                        ? fileProperties.containsKey(SPARK_PREFIX + "sql.parquet.row.metadata")
                        : legacyVersions.matcher(version).matches());
    }

    private static LocalDateTime readFields(Instant stored, ZoneId zone) throws InvalidValueException {
        var calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
        calendar.setTimeInMillis(stored.toEpochMilli());
        int yearOfEra = calendar.get(Calendar.YEAR);
        int year = calendar.get(Calendar.ERA) == GregorianCalendar.AD ? yearOfEra : 1 - yearOfEra;
        try {
            return LocalDateTime.of(
                    year,
                    calendar.get(Calendar.MONTH) + 1,
                    calendar.get(Calendar.DAY_OF_MONTH),
                    calendar.get(Calendar.HOUR_OF_DAY),
                    calendar.get(Calendar.MINUTE),
                    calendar.get(Calendar.SECOND),
                    stored.get(ChronoField.NANO_OF_SECOND));
        } catch (DateTimeException _) {
            throw new InvalidValueException(
                    "February 29 of year " + year + " exists only in the Julian calendar of the file's writer");
        }
    }
}
