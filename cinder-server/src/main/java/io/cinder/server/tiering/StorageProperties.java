package io.cinder.server.tiering;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.OptionReader;
import io.cinder.server.backup.BackupExecutor;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Checks the `PROPERTIES` of resources and storage policies.
final class StorageProperties {
    static final String HIDDEN_VALUE = "******";

    /// The other names that Doris has for the properties of a resource.
    private static final Map<String, String> ALIASES = Map.of(
            "aws_endpoint", "s3.endpoint",
            "aws_region", "s3.region",
            "aws_access_key", "s3.access_key",
            "aws_secret_key", "s3.secret_key",
            "aws_token", "s3.session_token",
            "aws_bucket", "s3.bucket",
            "aws_root_path", "s3.root.path",
            "s3.use_path_style", "use_path_style");

    /// Doris' examples have these. They change no row, and Cinder has its own limits and always checks a store.
    private static final Set<String> IGNORED_NAMES = Set.of(
            "s3.connection.maximum",
            "s3.connection.request.timeout",
            "s3.connection.timeout",
            "aws_max_connections",
            "aws_request_timeout_ms",
            "aws_connection_timeout_ms",
            "s3_validity_check",
            "provider");

    private static final Set<String> PUBLIC_NAMES = Set.of("s3.endpoint", "s3.region", "use_path_style");
    private static final List<String> FIXED_NAMES = List.of("type", "s3.bucket", "s3.root.path");
    private static final Pattern TTL = Pattern.compile("(\\d{1,10}) *(|s|seconds?|h|hours?|d|days?)");
    private static final Duration MAX_TTL = Duration.ofDays(36_500);

    private StorageProperties() {}

    static boolean isSecret(String name) {
        return !PUBLIC_NAMES.contains(name);
    }

    /// Returns a mutable copy with one name for each property.
    static Map<String, String> normalizeResource(Map<String, String> stated) {
        Map<String, String> properties = new TreeMap<>();
        stated.forEach((name, value) -> OptionReader.checkOption(
                properties.put(ALIASES.getOrDefault(name, name), value) == null,
                "Property '%s' is set twice".formatted(ALIASES.getOrDefault(name, name))));
        properties.keySet().removeAll(IGNORED_NAMES);
        return properties;
    }

    /// Removes the properties that are not those of the S3 client, and returns the URI that they state.
    static String removeLocation(Map<String, String> properties) {
        if (!"s3".equalsIgnoreCase(properties.remove("type"))) {
            throw new CinderException(ErrorCode.UNSUPPORTED, "A resource needs the property \"type\" = \"s3\"");
        }
        String bucket = removeRequired(properties, "s3.bucket");
        String path = "/" + bucket + "/" + CharMatcher.is('/').trimFrom(removeRequired(properties, "s3.root.path"));
        OptionReader.checkOption(
                !bucket.contains("/") && BackupExecutor.isPlainPath(path),
                "Invalid s3.bucket or s3.root.path: expected a name, and a path without wildcards or '..'");
        return "s3:/" + path;
    }

    static void checkAlterable(Map<String, String> changes) {
        for (String name : FIXED_NAMES) {
            OptionReader.checkOption(
                    !changes.containsKey(name),
                    "Property '%s' cannot be changed; create another resource".formatted(name));
        }
    }

    static String removeRequired(Map<String, String> properties, String name) {
        String value = Strings.nullToEmpty(properties.remove(name));
        OptionReader.checkOption(!value.isBlank(), "The property '%s' is required".formatted(name));
        return value;
    }

    /// Returns the `cooldown_ttl` of a policy, whose other properties must have been removed.
    static Duration parseCooldownTtl(Map<String, String> properties) {
        for (String name : properties.keySet()) {
            if (!name.equals("cooldown_ttl")) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "The property '%s' is not supported here: a storage policy has a cooldown_ttl, and a storage_resource that cannot be changed"
                                .formatted(name));
            }
        }
        String text = removeRequired(properties, "cooldown_ttl");
        Matcher matcher = TTL.matcher(text.strip().toLowerCase(Locale.ROOT));
        Duration ttl = !matcher.matches()
                ? Duration.ZERO
                : Duration.of(
                        Long.parseLong(matcher.group(1)),
                        switch (Ascii.truncate(matcher.group(2), 1, "")) {
                            case "d" -> ChronoUnit.DAYS;
                            case "h" -> ChronoUnit.HOURS;
                            default -> ChronoUnit.SECONDS;
                        });
        OptionReader.checkOption(
                ttl.isPositive() && ttl.compareTo(MAX_TTL) <= 0,
                "cooldown_ttl='%s' is invalid: expected from 1 second to 100 years, as in '3600', '12h' or '30d'"
                        .formatted(text));
        return ttl;
    }
}
