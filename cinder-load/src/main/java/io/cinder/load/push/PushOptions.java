package io.cinder.load.push;

import com.google.common.base.Splitter;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Label;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.OptionReader;
import io.cinder.protocol.twophase.PrepareTransaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The options of a push.
///
/// @param maxFilterRatio the fraction of rows that may be invalid
/// @param preparedTimeout how long a two-phase push waits for its commit
/// @param sequenceNumber the index of this load within its two-phase transaction, if the client states it
/// @param markerLabels see [io.cinder.protocol.transaction.Markers]; only a one-phase push commits them
/// @param ignoredNames the stated options that have no effect, of which the response warns
public record PushOptions(
        InputOptions input,
        Duration timeout,
        double maxFilterRatio,
        Duration preparedTimeout,
        @Nullable Integer sequenceNumber,
        List<Label> markerLabels,
        List<String> ignoredNames) {
    public static final String MARKERS_HEADER = "cinder-markers";

    private static final int MAX_MARKER_COUNT = 32;

    /// The default of Stream Load.
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

    /// The client of a prepared transaction has discarded its rows, so an expiry would lose them.
    private static final Duration DEFAULT_PREPARED_TIMEOUT = PrepareTransaction.NO_TIMEOUT;

    /// A Doris or StarRocks option that Cinder lacks. It is refused, so that no client relies on its effect.
    ///
    /// @param neutralValue the value that asks for what Cinder does anyway
    private record UnsupportedOption(String name, String neutralValue) {}

    private static final List<UnsupportedOption> UNSUPPORTED_OPTIONS = List.of(
            new UnsupportedOption("temporary_partitions", ""),
            new UnsupportedOption("negative", "false"),
            new UnsupportedOption("sql", ""),
            new UnsupportedOption("envelope", "none"),
            new UnsupportedOption("channel_id", ""),
            new UnsupportedOption("channel_num", ""),
            new UnsupportedOption("payload_compression_type", ""),
            // Those of file loads, and the singular that the SQL clause has.
            new UnsupportedOption("overwrite", "false"),
            new UnsupportedOption("columns_from_path", ""),
            new UnsupportedOption("partition", ""));

    /// Doris and StarRocks options that only tune resources, batching or diagnostics, and change no result.
    private static final List<String> TUNING_OPTIONS = List.of(
            "cloud_cluster",
            "compute_group",
            "enable_merge_commit",
            "enable_profile",
            "enable_replicated_storage",
            "exec_mem_limit",
            "group_commit",
            "load_dop",
            "load_mem_limit",
            "load_stream_per_node",
            "load_to_single_tablet",
            "log_rejected_record_num",
            "memtable_on_sink_node",
            "merge_commit_async",
            "merge_commit_interval_ms",
            "merge_commit_parallel",
            "send_batch_parallelism",
            "transmission_compression_type",
            "warehouse");

    public PushOptions(InputOptions input, Duration timeout, double maxFilterRatio) {
        this(input, timeout, maxFilterRatio, DEFAULT_PREPARED_TIMEOUT, null, List.of(), List.of());
    }

    public PushOptions withIgnoredNames(List<String> names) {
        return new PushOptions(input, timeout, maxFilterRatio, preparedTimeout, sequenceNumber, markerLabels, names);
    }

    /// @param headers names that are not options are ignored
    public static PushOptions parse(Map<String, String> headers, InputDialect dialect) {
        checkSupported(headers);
        InputOptions input = InputOptions.parse(headers, dialect);

        var reader = new OptionReader(headers);
        return new PushOptions(
                input,
                readTimeout(reader),
                reader.findRatio("max_filter_ratio").orElse(0.0),
                readPreparedTimeout(reader),
                reader.findInteger(0, Integer.MAX_VALUE, "sequence_number")
                        .map(Math::toIntExact)
                        .orElse(null),
                parseMarkerLabels(reader.findText(MARKERS_HEADER).orElse("")),
                List.of());
    }

    private static List<Label> parseMarkerLabels(String text) {
        List<Label> labels = Splitter.on(',')
                .omitEmptyStrings()
                .splitToStream(text)
                .map(Label::new)
                .distinct()
                .toList();
        OptionReader.checkOption(
                labels.size() <= MAX_MARKER_COUNT && labels.stream().allMatch(Label::isDerived),
                MARKERS_HEADER + " must list at most " + MAX_MARKER_COUNT + " labels that `cinder load` derives");
        return labels;
    }

    public static void checkSupported(Map<String, String> headers) {
        var reader = new OptionReader(headers);
        for (UnsupportedOption option : UNSUPPORTED_OPTIONS) {
            String value = reader.findText(option.name()).orElse("");
            if (!value.isEmpty() && !value.equalsIgnoreCase(option.neutralValue())) {
                throw createUnsupportedError(option.name(), value);
            }
        }
    }

    /// Returns whether [#parse] reads the header with this name.
    public static boolean isOption(String statedName) {
        String name = OptionReader.normalizeName(statedName);
        if (Set.of("timeout", "max_filter_ratio", "prepared_timeout", "sequence_number")
                        .contains(name)
                || UNSUPPORTED_OPTIONS.stream().anyMatch(option -> option.name().equals(name))) {
            return true;
        }
        try {
            return InputOptions.findUnknownNames(Map.of(name, "")).isEmpty();
        } catch (CinderException invalidValue) {
            // The parser validates only what it reads.
            return true;
        }
    }

    public static boolean isTuningOption(String name) {
        return TUNING_OPTIONS.contains(OptionReader.normalizeName(name));
    }

    public static Duration readTimeout(OptionReader headers) {
        return headers.findTimeout("timeout").orElse(DEFAULT_TIMEOUT);
    }

    public static Duration readPreparedTimeout(OptionReader headers) {
        return headers.findTimeout("prepared_timeout").orElse(DEFAULT_PREPARED_TIMEOUT);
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
