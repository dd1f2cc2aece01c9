package io.cinder.server.routine;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.InputDialect;
import io.cinder.format.InputFormat;
import io.cinder.format.InputOptions;
import io.cinder.format.OptionReader;
import io.cinder.load.kafka.KafkaSettings;
import io.cinder.load.kafka.RegistrySettings;
import io.cinder.protocol.routine.RoutineLoadSpec;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/// Validates the properties that define a routine load.
final class RoutineLoadProperties {
    static final String PARTITIONS = "kafka_partitions";

    private static final String TOPIC = "kafka_topic";
    private static final String OFFSET_GROUP = "offset_group";
    private static final String TASK_COUNT = RoutineLoadSpec.TASK_COUNT_PROPERTY;
    private static final String MAX_ERROR_NUMBER = "max_error_number";
    private static final String MAX_FILTER_RATIO = "max_filter_ratio";
    private static final String MAX_BATCH_ROWS = "max_batch_rows";
    /// Upper bounds of Doris and StarRocks. Cinder's batches are below the smallest values that those accept.
    private static final Map<String, Long> BATCH_BOUND_MINIMUMS =
            Map.of("max_batch_interval", 1L, "max_batch_size", 100L << 20);
    private static final List<String> JOB_NAMES =
            List.of(OFFSET_GROUP, TASK_COUNT, MAX_ERROR_NUMBER, MAX_FILTER_RATIO, MAX_BATCH_ROWS);
    private static final Pattern TOPIC_NAME = Pattern.compile("[\\w.-]{1,249}");
    // The defaults of Doris.
    private static final int DEFAULT_TASK_COUNT = 5;
    private static final long DEFAULT_BATCH_ROW_COUNT = 200_000;
    private static final int BATCHES_PER_ERROR_WINDOW = 10;

    private RoutineLoadProperties() {}

    static RoutineLoadSpec parseSpec(Map<String, String> properties, Map<String, String> sourceProperties) {
        checkNames(
                "PROPERTIES",
                InputOptions.findUnknownNames(properties),
                Iterables.concat(JOB_NAMES, BATCH_BOUND_MINIMUMS.keySet()));
        checkNames(
                "FROM KAFKA",
                sourceProperties.keySet(),
                Iterables.concat(
                        List.of(KafkaSettings.BROKER_LIST, TOPIC, PARTITIONS),
                        KafkaSettings.PROPERTY_NAMES,
                        RegistrySettings.PROPERTY_NAMES));
        var reader = new OptionReader(properties);
        BATCH_BOUND_MINIMUMS.forEach((name, minimum) -> reader.findInteger(minimum, Long.MAX_VALUE, name));
        InputOptions input = InputOptions.parse(properties, InputDialect.NATIVE);
        if (input.format() == InputFormat.PARQUET
                || input.needsDecoding()
                || input.skippedLineCount() > 0
                || input.headerLineCount() > 0) {
            throw createError(
                    "Records must be UTF-8 with format csv or json, or have format avro, without header lines or compress_type");
        }
        if (RegistrySettings.parseSettings(sourceProperties).isPresent() != (input.format() == InputFormat.AVRO)) {
            throw createError(
                    "The property format=avro and %s in FROM KAFKA require each other".formatted(RegistrySettings.URL));
        }
        String topic = sourceProperties.getOrDefault(TOPIC, "");
        if (!TOPIC_NAME.matcher(topic).matches()
                || sourceProperties.getOrDefault(KafkaSettings.BROKER_LIST, "").isBlank()) {
            throw createError("FROM KAFKA needs kafka_broker_list and a valid kafka_topic");
        }
        return new RoutineLoadSpec(
                topic,
                properties.getOrDefault(OFFSET_GROUP, ""),
                parsePartitions(sourceProperties.getOrDefault(PARTITIONS, "")),
                reader.findInteger(1, RoutineLoadSpec.MAX_PARTITION_COUNT, TASK_COUNT)
                        .map(Long::intValue)
                        .orElse(DEFAULT_TASK_COUNT),
                readTolerance(reader),
                new TreeMap<>(properties),
                new TreeMap<>(sourceProperties));
    }

    static List<Integer> parsePartitions(String text) {
        List<Integer> partitions = splitList(text).stream()
                .map(RoutineLoadProperties::parsePartition)
                .toList();
        if (new HashSet<>(partitions).size() < partitions.size()) {
            throw createError("kafka_partitions='%s' repeats a partition".formatted(text));
        }
        return partitions;
    }

    static List<String> splitList(String text) {
        return text.isBlank() ? List.of() : Splitter.on(',').trimResults().splitToList(text);
    }

    static CinderException createError(String message) {
        return new CinderException(ErrorCode.INVALID_OPTION, message);
    }

    /// Either limit alone allows skipping. If both are set, both apply.
    private static RoutineLoadSpec.ErrorTolerance readTolerance(OptionReader reader) {
        Optional<Double> maxRatio = reader.findRatio(MAX_FILTER_RATIO);
        return new RoutineLoadSpec.ErrorTolerance(
                reader.findInteger(0, Long.MAX_VALUE, MAX_ERROR_NUMBER)
                        .orElse(maxRatio.isPresent() ? Long.MAX_VALUE : 0),
                maxRatio.orElse(1.0),
                BATCHES_PER_ERROR_WINDOW
                        * reader.findInteger(1, Integer.MAX_VALUE, MAX_BATCH_ROWS)
                                .orElse(DEFAULT_BATCH_ROW_COUNT));
    }

    private static void checkNames(String clause, Collection<String> names, Iterable<String> knownNames) {
        for (String name : names) {
            if (!Iterables.contains(knownNames, name)) {
                throw createError("%s of a routine load does not support '%s'; docs/kafka-loads.md lists the properties"
                        .formatted(clause, name));
            }
        }
    }

    private static int parsePartition(String text) {
        var reader = new OptionReader(Map.of(PARTITIONS, text));
        return reader.findInteger(0, RoutineLoadSpec.MAX_PARTITION_COUNT - 1, PARTITIONS)
                .orElseThrow()
                .intValue();
    }
}
