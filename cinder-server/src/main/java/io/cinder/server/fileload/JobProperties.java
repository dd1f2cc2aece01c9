package io.cinder.server.fileload;

import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.format.InputOptions;
import io.cinder.load.file.FileOptions;
import io.cinder.load.push.PushOptions;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.sql.statement.FileLoadStatement;
import io.cinder.sql.statement.PartitionNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// The `PROPERTIES` of `LOAD LABEL`. Those that do not concern the job are defaults for its input options.
final class JobProperties {
    /// The default of Doris.
    private static final String DEFAULT_TIMEOUT_SECONDS = "14400";

    /// Larger splits give larger pieces and fewer log entries. Smaller ones spread a small load over all nodes,
    /// and keep what a failure repeats to a few percent.
    private static final long MIN_DEFAULT_SPLIT_BYTES = 8 << 20;
    private static final long MAX_DEFAULT_SPLIT_BYTES = 128 << 20;
    private static final int TARGET_SPLIT_COUNT = 64;

    /// Tuning options of Doris and StarRocks that do not change the result.
    private static final List<String> IGNORED_NAMES =
            List.of("exec_mem_limit", "load_mem_limit", "load_parallelism", "send_batch_parallelism", "priority");

    private final Map<String, String> remaining;
    private final Duration timeout;
    private final double maxFilterRatio;
    private final OptionalLong splitBytes;
    private final boolean overwrites;
    private final long unchangedSinceIndex;

    JobProperties(Map<String, String> properties) {
        remaining = new TreeMap<>(properties);
        IGNORED_NAMES.forEach(remaining::remove);
        timeout = PushOptions.parseTimeout(
                Objects.requireNonNullElse(remaining.remove("timeout"), DEFAULT_TIMEOUT_SECONDS));
        maxFilterRatio = PushOptions.parseFilterRatio(remaining.remove("max_filter_ratio"));
        splitBytes = removePositiveNumber("split_size");
        overwrites = removeFlag("overwrite");
        boolean forces = removeFlag("overwrite_force");
        OptionalLong snapshot = removePositiveNumber("overwrite_snapshot");
        checkOption(
                overwrites || (!forces && snapshot.isEmpty()),
                "overwrite_force and overwrite_snapshot require overwrite=true");
        checkOption(!forces || snapshot.isEmpty(), "overwrite_force contradicts overwrite_snapshot");
        unchangedSinceIndex = forces ? Long.MAX_VALUE : snapshot.orElse(0);
    }

    Duration getTimeout() {
        return timeout;
    }

    double getMaxFilterRatio() {
        return maxFilterRatio;
    }

    long chooseSplitBytes(List<InputFile> files) {
        long totalBytes =
                files.stream().mapToLong(file -> file.source().sizeBytes()).sum();
        return splitBytes.orElse(
                Math.clamp(totalBytes / TARGET_SPLIT_COUNT, MIN_DEFAULT_SPLIT_BYTES, MAX_DEFAULT_SPLIT_BYTES));
    }

    /// Unlike an HTTP header, a property with an unknown name is certainly a mistake.
    Map<String, String> resolveOptions(FileLoadStatement.DataDescription description) {
        Map<String, String> options = new TreeMap<>(remaining);
        options.putAll(description.options());
        Set<String> unknownNames = new TreeSet<>(InputOptions.findUnknownNames(options));
        unknownNames.remove(FileOptions.COLUMNS_FROM_PATH);
        checkOption(unknownNames.isEmpty(), "The load properties " + unknownNames + " are not supported");
        return options;
    }

    FileLoadSpec.@Nullable Overwrite createOverwrite(
            List<FileLoadStatement.DataDescription> descriptions, @Nullable Partitioning partitioning) {
        if (!overwrites) {
            return null;
        }
        if (partitioning == null) {
            return new FileLoadSpec.Overwrite(List.of(Partitioning.DEFAULT_PARTITION_KEY), unchangedSinceIndex);
        }
        Set<Long> keys = new TreeSet<>();
        for (FileLoadStatement.DataDescription description : descriptions) {
            checkOption(
                    !description.partitionNames().isEmpty(),
                    "overwrite=true on a partitioned table requires PARTITION (...) in each data description");
            description.partitionNames().forEach(name -> keys.add(parsePartitionName(partitioning, name)));
        }
        return new FileLoadSpec.Overwrite(List.copyOf(keys), unchangedSinceIndex);
    }

    private static long parsePartitionName(Partitioning partitioning, String name) {
        long key = PartitionNames.parseName(partitioning, name);
        checkOption(
                key == Partitioning.DEFAULT_PARTITION_KEY
                        || key == Values.encodeDateTime(partitioning.unit().getPeriodStart(Values.decodeDateTime(key))),
                "Partition '%s' does not name the start of a %s".formatted(name, partitioning.unit()));
        return key;
    }

    private boolean removeFlag(String name) {
        String text = Objects.requireNonNullElse(remaining.remove(name), "false");
        checkOption(
                text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"),
                "%s must be true or false, but is '%s'".formatted(name, text));
        return Boolean.parseBoolean(text);
    }

    private OptionalLong removePositiveNumber(String name) {
        String text = remaining.remove(name);
        if (text == null) {
            return OptionalLong.empty();
        }
        long value = Objects.requireNonNullElse(Longs.tryParse(text), 0L);
        checkOption(value > 0, "%s must be a positive integer, but is '%s'".formatted(name, text));
        return OptionalLong.of(value);
    }

    private static void checkOption(boolean isValid, String message) {
        if (!isValid) {
            throw new CinderException(ErrorCode.INVALID_OPTION, message);
        }
    }
}
