package io.cinder.sql.statement;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;

/// Parses the times with which statements refer to commits.
public final class TimeLiterals {
    private static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .optionalStart()
            .appendOffsetId()
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private TimeLiterals() {}

    /// @param zone applies unless `text` has a UTC offset
    public static Instant parseInstant(String text, ZoneId zone) {
        String isoText = text.replace(' ', 'T');
        try {
            return FORMAT.withZone(zone).parse(isoText.contains("T") ? isoText : isoText + "T00:00", Instant::from);
        } catch (DateTimeParseException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Invalid time '%.40s': expected the form 2027-01-08 09:00:00".formatted(text),
                    failure);
        }
    }
}
