package io.cinder.server.fileload;

import static io.cinder.format.OptionReader.checkOption;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.format.ChildTable;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.OptionReader;
import io.cinder.load.file.FileOptions;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.sql.statement.FileLoadStatement;
import io.cinder.sql.statement.PartitionNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// The `PROPERTIES` of `LOAD LABEL`. Those that do not concern the job are defaults for its input options.
final class FileLoadProperties {
    /// The default of Doris.
    private static final Duration DEFAULT_TIMEOUT = Duration.ofHours(4);

    /// Larger splits give larger staged segments and fewer log entries. Smaller ones spread a small load over all
    /// nodes, and keep what a failure repeats to a few percent.
    private static final long MIN_DEFAULT_SPLIT_BYTES = 8 << 20;
    private static final long MAX_DEFAULT_SPLIT_BYTES = 128 << 20;
    private static final int TARGET_SPLIT_COUNT = 64;

    /// Tuning options of Doris and StarRocks that do not change the result.
    private static final List<String> IGNORED_NAMES =
            List.of("exec_mem_limit", "load_mem_limit", "load_parallelism", "send_batch_parallelism", "priority");

    private final Map<String, String> inputOptions;
    private final Duration timeout;
    private final double maxFilterRatio;
    private final Optional<Long> splitBytes;
    private final boolean overwrites;
    private final long unchangedSinceIndex;

    FileLoadProperties(Map<String, String> statedProperties) {
        Map<String, String> properties = OptionReader.normalizeNames(statedProperties);
        var reader = new OptionReader(properties);
        timeout = reader.findTimeout("timeout").orElse(DEFAULT_TIMEOUT);
        maxFilterRatio = reader.findRatio("max_filter_ratio").orElse(0.0);
        splitBytes = reader.findInteger(1, Long.MAX_VALUE, "split_size");
        overwrites = reader.findFlag("overwrite").orElse(false);
        boolean forces = reader.findFlag("overwrite_force").orElse(false);
        Optional<Long> snapshot = reader.findInteger(1, Long.MAX_VALUE, "overwrite_snapshot");
        inputOptions = new TreeMap<>(properties);
        inputOptions.keySet().retainAll(reader.findUnreadNames());
        IGNORED_NAMES.forEach(inputOptions::remove);
        checkOption(
                overwrites || (!forces && snapshot.isEmpty()),
                "overwrite_force and overwrite_snapshot require overwrite=true");
        checkOption(!forces || snapshot.isEmpty(), "overwrite_force contradicts overwrite_snapshot");
        unchangedSinceIndex = forces ? FileLoadSpec.Overwrite.FORCED : snapshot.orElse(0L);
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
        Map<String, String> options = new TreeMap<>(inputOptions);
        options.putAll(OptionReader.normalizeNames(description.options()));
        // Without FORMAT AS, the extension of each file gives the format, which the plan checks.
        Map<String, String> checkedOptions = new TreeMap<>(options);
        if (!ChildTable.parseTables(options).isEmpty()) {
            checkedOptions.putIfAbsent("format", "json");
        }
        Set<String> unknownNames = new TreeSet<>(InputOptions.findUnknownNames(checkedOptions));
        unknownNames.remove(FileOptions.COLUMNS_FROM_PATH);
        checkOption(unknownNames.isEmpty(), "The load properties " + unknownNames + " are not supported");
        checkOption(
                InputOptions.parse(checkedOptions, InputDialect.NATIVE)
                                .changes()
                                .debezium()
                        == null,
                "Only a routine load supports the option envelope");
        return options;
    }

    /// Throws for an overwrite, which a load into several tables does not support.
    void checkAppends() {
        if (overwrites) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "overwrite=true requires a load into one table; load other tables, and copy them with INSERT OVERWRITE in one transaction");
        }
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
}
