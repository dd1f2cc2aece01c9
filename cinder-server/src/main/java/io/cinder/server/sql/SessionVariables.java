package io.cinder.server.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.sql.statement.SqlHints;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The system variables of a session. Only the session's thread uses it.
///
/// Most variables exist because drivers read them. `SET` accepts only values that Cinder then honors.
public final class SessionVariables {
    /// Drivers enable features by this version, so it is a MySQL version and not Cinder's.
    public static final String MYSQL_VERSION = "8.0.33-Cinder";
    public static final int MAX_STATEMENT_BYTES = 16 << 20;

    /// Holds all SQL modes of MySQL at once. A session keeps its values outside any budget.
    private static final int MAX_VALUE_LENGTH = 1024;

    private static final String PARTIAL_UPDATE = "enable_unique_key_partial_update";
    private static final long MAX_TIMEOUT_SECONDS = Duration.ofDays(7).toSeconds();

    /// These modes only decide what is an error. Others change how a statement is read, or its rows.
    private static final Pattern NEUTRAL_SQL_MODE = Pattern.compile(
            "(?i)ONLY_FULL_GROUP_BY|STRICT_(TRANS|ALL)_TABLES|TRADITIONAL|NO_ZERO_(IN_)?DATE|ALLOW_INVALID_DATES"
                    + "|ERROR_FOR_DIVISION_BY_ZERO|IGNORE_SPACE|NO_(ENGINE_SUBSTITUTION|AUTO_CREATE_USER|AUTO_VALUE_ON_ZERO|DIR_IN_CREATE|UNSIGNED_SUBTRACTION)|0");

    private static final SortedMap<String, Object> DEFAULTS = ImmutableSortedMap.<String, Object>naturalOrder()
            .put("auto_increment_increment", 1L)
            .put("autocommit", 1L)
            .put("character_set_client", "utf8mb4")
            .put("character_set_connection", "utf8mb4")
            .put("character_set_database", "utf8mb4")
            .put("character_set_results", "utf8mb4")
            .put("character_set_server", "utf8mb4")
            .put("collation_connection", "utf8mb4_bin")
            .put("collation_database", "utf8mb4_bin")
            .put("collation_server", "utf8mb4_bin")
            .put(SqlHints.DYNAMIC_OVERWRITE, 0L)
            .put("enable_materialized_view_rewrite", 1L)
            .put(PARTIAL_UPDATE, 0L)
            .put("init_connect", "")
            .put("interactive_timeout", 28_800L)
            .put("license", "Apache-2.0")
            // Names keep their letter case, and are compared without it.
            .put("lower_case_table_names", 2L)
            .put("max_allowed_packet", (long) MAX_STATEMENT_BYTES)
            .put("max_execution_time", 0L)
            .put("net_buffer_length", 16_384L)
            .put("net_write_timeout", 60L)
            .put("performance_schema", 0L)
            .put("query_timeout", 300L)
            .put("session_track_schema", 1L)
            .put(
                    "session_track_system_variables",
                    "time_zone,autocommit,character_set_client,character_set_results,character_set_connection")
            .put("sql_mode", "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES")
            .put("sql_select_limit", Long.MAX_VALUE)
            .put("system_time_zone", "UTC")
            .put("time_zone", "UTC")
            .put("transaction_isolation", "READ-COMMITTED")
            .put("transaction_read_only", 0L)
            .put("transaction_timeout", 28_800L)
            .put("use_fix_replica", -1L)
            .put("version", MYSQL_VERSION)
            .put("version_comment", "Cinder")
            .put("wait_timeout", 28_800L)
            .buildOrThrow();

    private final Map<String, Object> overrides = new HashMap<>();
    private final Set<String> assignedNames = new HashSet<>();
    private boolean utf8Declared;
    private boolean dynamicOverwriteDeclared;

    /// Returns a `Long` or a `String`.
    Object getValue(String name) {
        Object defaultValue = DEFAULTS.get(name);
        if (defaultValue == null) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Unknown system variable '%s': SHOW VARIABLES lists them".formatted(name));
        }
        return overrides.getOrDefault(name, defaultValue);
    }

    Set<String> getNames() {
        return DEFAULTS.keySet();
    }

    /// A null `text` restores the default.
    void setValue(String name, @Nullable String text) {
        Object current = getValue(name);
        if (text == null) {
            overrides.remove(name);
        } else if (!text.equals(current.toString())) {
            try {
                overrides.put(name, parseValue(name, text));
            } catch (IllegalArgumentException | DateTimeException failure) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Cannot set %s to '%s': %s"
                                .formatted(name, Ascii.truncate(text, MAX_VALUE_LENGTH, "..."), failure.getMessage()),
                        failure);
            }
        }
        assignedNames.add(name);
        if (name.equals("character_set_client")) {
            utf8Declared = text != null;
        } else if (name.equals(SqlHints.DYNAMIC_OVERWRITE)) {
            dynamicOverwriteDeclared = text != null;
        }
    }

    /// Returns the values of those `session_track_system_variables` that were assigned since the last call.
    public Map<String, String> takeTrackedChanges() {
        if (assignedNames.isEmpty()) {
            return Map.of();
        }
        List<String> trackedNames = Splitter.on(',').trimResults().splitToList(Ascii.toLowerCase((String)
                getValue("session_track_system_variables")));
        Map<String, String> changes = new TreeMap<>();
        for (String name : assignedNames) {
            if (trackedNames.contains(name) || trackedNames.contains("*")) {
                // MySQL reports this switch as a word.
                changes.put(
                        name,
                        name.equals("autocommit")
                                ? (isAutocommit() ? "ON" : "OFF")
                                : getValue(name).toString());
            }
        }
        assignedNames.clear();
        return changes;
    }

    /// Returns whether the client has run `SET NAMES`, which overrides the character set of its handshake.
    public boolean isUtf8Declared() {
        return utf8Declared;
    }

    void resetValues() {
        assignedNames.addAll(overrides.keySet());
        overrides.clear();
        utf8Declared = false;
        dynamicOverwriteDeclared = false;
    }

    private Object parseValue(String name, String text) {
        checkArgument(text.length() <= MAX_VALUE_LENGTH, "a value has at most %s characters", MAX_VALUE_LENGTH);
        return switch (name) {
            case "autocommit",
                    SqlHints.DYNAMIC_OVERWRITE,
                    "enable_materialized_view_rewrite",
                    PARTIAL_UPDATE,
                    "transaction_read_only" -> {
                checkArgument(text.matches("(?i)0|1|on|off|true|false"), "expected 0 or 1");
                yield text.matches("(?i)1|on|true") ? 1L : 0L;
            }
            case "session_track_schema" -> {
                checkArgument(
                        text.matches("(?i)on|true"), "drivers need the current database for their statement caches");
                yield 1L;
            }
            case "session_track_system_variables" -> text;
            case "query_timeout", "transaction_timeout", "wait_timeout", "net_write_timeout" ->
                parseInteger(text, 1, MAX_TIMEOUT_SECONDS);
            case "max_execution_time" -> parseInteger(text, 0, MAX_TIMEOUT_SECONDS * 1000);
            case "sql_select_limit" -> parseInteger(text, 0, Long.MAX_VALUE);
            case "use_fix_replica" -> parseInteger(text, -1, Byte.MAX_VALUE);
            case "time_zone" ->
                ZoneId.of(text.equalsIgnoreCase("SYSTEM") ? "UTC" : text)
                                .normalized()
                                .equals(ZoneOffset.UTC)
                        ? "UTC"
                        : text;
            case "sql_mode" -> {
                for (String mode :
                        Splitter.on(',').trimResults().omitEmptyStrings().split(text)) {
                    checkArgument(
                            NEUTRAL_SQL_MODE.matcher(mode).matches(),
                            "mode %s would have no effect, because the rules for quotes, escapes, operators and values are fixed",
                            mode);
                }
                yield text;
            }
            case "transaction_isolation" -> {
                checkArgument(text.matches("(?i)READ[- ](UN)?COMMITTED"), "each statement reads its own snapshot");
                yield getValue(name);
            }
            // Drivers send their own default collation, so any UTF-8 one is accepted; the variable keeps the real one.
            case "character_set_client",
                    "character_set_connection",
                    "character_set_results",
                    "collation_connection" -> {
                checkArgument(text.matches("(?i)utf8\\w*"), "all text is UTF-8");
                yield getValue(name);
            }
            default -> throw new IllegalArgumentException("the variable is read-only");
        };
    }

    private static Long parseInteger(String text, long min, long max) {
        Long value = Longs.tryParse(text);
        checkArgument(value != null && value >= min && value <= max, "expected an integer from %s to %s", min, max);
        return value;
    }

    private long getNumber(String name) {
        return (Long) getValue(name);
    }

    public boolean isAutocommit() {
        return getNumber("autocommit") == 1;
    }

    /// Returns whether the client has set `dynamic_overwrite`, to either value.
    boolean isDynamicOverwriteDeclared() {
        return dynamicOverwriteDeclared;
    }

    boolean isDynamicOverwrite() {
        return getNumber(SqlHints.DYNAMIC_OVERWRITE) == 1;
    }

    /// Returns whether an `INSERT` into a key table keeps the columns that it does not list.
    public boolean isPartialUpdate() {
        return getNumber(PARTIAL_UPDATE) == 1;
    }

    boolean isReadOnly() {
        return getNumber("transaction_read_only") == 1;
    }

    Duration getStatementTimeout() {
        long maxExecutionMillis = getNumber("max_execution_time");
        return maxExecutionMillis > 0
                ? Duration.ofMillis(maxExecutionMillis)
                : Duration.ofSeconds(getNumber("query_timeout"));
    }

    Duration getTransactionTimeout() {
        return Duration.ofSeconds(getNumber("transaction_timeout"));
    }

    public Duration getIdleTimeout() {
        return Duration.ofSeconds(getNumber("wait_timeout"));
    }

    public Duration getWriteTimeout() {
        return Duration.ofSeconds(getNumber("net_write_timeout"));
    }

    long getSelectLimit() {
        return getNumber("sql_select_limit");
    }

    boolean readsMaterializedViews() {
        return getNumber("enable_materialized_view_rewrite") == 1;
    }

    public ZoneId getTimeZone() {
        return ZoneId.of((String) getValue("time_zone"));
    }

    @Nullable
    Integer getFixedReplicaNumber() {
        int replicaNumber = (int) getNumber("use_fix_replica");
        return replicaNumber < 0 ? null : replicaNumber;
    }
}
