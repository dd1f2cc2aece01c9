package io.cinder.load.push;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The options of a push.
///
/// @param maxFilterRatio the fraction of rows that may be invalid
/// @param preparedTimeout how long a two-phase push waits for its commit
public record PushOptions(InputOptions input, Duration timeout, double maxFilterRatio, Duration preparedTimeout) {
    /// The default and the maximum of Stream Load.
    private static final long DEFAULT_TIMEOUT_SECONDS = 600;
    private static final long MAX_TIMEOUT_SECONDS = 259_200;

    /// The default of StarRocks. A failed Flink job loses its last checkpoint's rows unless it is restored by then.
    private static final Duration DEFAULT_PREPARED_TIMEOUT = Duration.ofDays(1);

    /// A Doris or StarRocks option that Cinder lacks. It is refused, so that no client relies on its effect.
    ///
    /// @param neutralValue the value that asks for what Cinder does anyway
    private record UnsupportedOption(String name, String neutralValue) {}

    private static final List<UnsupportedOption> UNSUPPORTED_OPTIONS = List.of(
            new UnsupportedOption("transaction_type", ""),
            new UnsupportedOption("enable_merge_commit", "false"),
            new UnsupportedOption("temporary_partitions", ""),
            new UnsupportedOption("negative", "false"),
            new UnsupportedOption("merge_type", "append"),
            new UnsupportedOption("delete", ""),
            new UnsupportedOption("merge_condition", ""),
            new UnsupportedOption("function_column.sequence_col", ""),
            new UnsupportedOption("partial_columns", "false"),
            new UnsupportedOption("partial_update", "false"),
            new UnsupportedOption("unique_key_update_mode", ""),
            new UnsupportedOption("sql", ""),
            new UnsupportedOption("group_commit", "off_mode"),
            new UnsupportedOption("partial_update_mode", ""),
            new UnsupportedOption("load_to_single_tablet", "false"),
            new UnsupportedOption("memtable_on_sink_node", ""),
            new UnsupportedOption("enable_profile", "false"),
            new UnsupportedOption("exec_mem_limit", ""),
            new UnsupportedOption("load_mem_limit", ""),
            new UnsupportedOption("send_batch_parallelism", ""),
            new UnsupportedOption("load_dop", ""),
            new UnsupportedOption("log_rejected_record_num", "0"),
            new UnsupportedOption("comment", ""),
            new UnsupportedOption("cloud_cluster", ""),
            new UnsupportedOption("compute_group", ""),
            new UnsupportedOption("warehouse", ""));

    public PushOptions(InputOptions input, Duration timeout, double maxFilterRatio) {
        this(input, timeout, maxFilterRatio, DEFAULT_PREPARED_TIMEOUT);
    }

    /// @param headers by lower-case name; names that are not options are ignored
    public static PushOptions parse(Map<String, String> headers, InputDialect dialect) {
        checkSupported(headers);
        InputOptions input = InputOptions.parse(headers, dialect);

        return new PushOptions(
                input,
                parseTimeout(headers.get("timeout")),
                parseFilterRatio(headers.get("max_filter_ratio")),
                parsePreparedTimeout(headers));
    }

    public static void checkSupported(Map<String, String> headers) {
        for (UnsupportedOption option : UNSUPPORTED_OPTIONS) {
            String value = headers.getOrDefault(option.name(), "");
            if (!value.isEmpty() && !value.equalsIgnoreCase(option.neutralValue())) {
                throw createUnsupportedError(option.name(), value);
            }
        }
    }

    public static Duration parseTimeout(@Nullable String text) {
        return text == null ? Duration.ofSeconds(DEFAULT_TIMEOUT_SECONDS) : parseSeconds("timeout", text);
    }

    public static Duration parsePreparedTimeout(Map<String, String> headers) {
        String text = headers.get("prepared_timeout");
        return text == null ? DEFAULT_PREPARED_TIMEOUT : parseSeconds("prepared_timeout", text);
    }

    public static Duration parseSeconds(String optionName, String text) {
        Long seconds = Longs.tryParse(text);
        if (seconds == null || seconds < 1 || seconds > MAX_TIMEOUT_SECONDS) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Invalid option %s='%s': expected seconds from 1 to %d"
                            .formatted(optionName, text, MAX_TIMEOUT_SECONDS));
        }
        return Duration.ofSeconds(seconds);
    }

    public static double parseFilterRatio(@Nullable String text) {
        if (text == null) {
            return 0;
        }
        Double ratio = Doubles.tryParse(text);
        if (ratio == null || !(ratio >= 0 && ratio <= 1)) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Invalid option max_filter_ratio='%s': expected a number from 0 to 1".formatted(text));
        }
        return ratio;
    }

    CinderException createTimeoutError() {
        return new CinderException(
                ErrorCode.TIMEOUT, "The load did not finish within timeout=%d seconds".formatted(timeout.toSeconds()));
    }

    private static CinderException createUnsupportedError(String name, String value) {
        return new CinderException(
                ErrorCode.UNSUPPORTED, "A push does not support the option %s='%s'".formatted(name, value));
    }
}
