package io.cinder.tools.support;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// Parses the durations and sizes of command-line options.
public final class Quantities {
    private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([a-z]*)");
    private static final Map<String, Long> MILLIS_BY_UNIT =
            Map.of("ms", 1L, "", 1_000L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L);
    private static final Map<String, Long> BYTES_BY_UNIT =
            Map.of("", 1L, "b", 1L, "kb", 1_000L, "mb", 1_000_000L, "gb", 1_000_000_000L);

    private Quantities() {}

    /// A number without a unit is in seconds.
    public static Duration parseDuration(String text) {
        return Duration.ofMillis(parseQuantity(text, MILLIS_BY_UNIT, "500ms, 30s, 5m or 1h"));
    }

    /// Converts a size with a decimal unit to bytes.
    public static final class SizeConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parseQuantity(text, BYTES_BY_UNIT, "4KB, 10MB or 1.5GB");
        }
    }

    private static long parseQuantity(String text, Map<String, Long> factorsByUnit, String examples) {
        Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        Long factor = matcher.matches() ? factorsByUnit.get(matcher.group(2)) : null;
        if (factor == null) {
            throw new TypeConversionException("'%s' is not a quantity such as %s".formatted(text, examples));
        }
        return Math.round(Double.parseDouble(matcher.group(1)) * factor);
    }
}
