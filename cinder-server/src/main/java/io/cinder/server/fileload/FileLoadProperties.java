package io.cinder.server.fileload;

import static io.cinder.format.OptionReader.checkOption;

import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import io.cinder.format.ChildTable;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.OptionReader;
import io.cinder.load.file.FileLoadPlan;
import io.cinder.load.file.FileOptions;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.sql.statement.FileLoadStatement;
import io.cinder.sql.statement.PartitionNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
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

    /// @param statedDescriptions in the order of `descriptions`
    FileLoadSpec.@Nullable Overwrite createOverwrite(
            List<FileLoadStatement.DataDescription> statedDescriptions,
            List<FileLoadPlan.DataDescription> descriptions,
            List<TableDescriptor> tables) {
        if (!overwrites) {
            return null;
        }
        List<Set<Long>> keysByTable =
                Stream.<Set<Long>>generate(TreeSet::new).limit(tables.size()).toList();
        for (int index = 0; index < descriptions.size(); index++) {
            List<Integer> tableIndexes = descriptions.get(index).tableIndexes();
            TableSchema schema = tables.get(tableIndexes.getFirst()).getSchema();
            List<Long> keys = parsePartitionNames(
                    schema.partitioning(), statedDescriptions.get(index).partitionNames());
            tableIndexes.forEach(tableIndex -> keysByTable.get(tableIndex).addAll(keys));
            List<ChildTable> children =
                    ChildTable.parseTables(descriptions.get(index).options());
            for (int childIndex = 0; childIndex < children.size(); childIndex++) {
                checkAligned(
                        children.get(childIndex),
                        tables.get(tableIndexes.get(childIndex + 1)).getSchema(),
                        schema);
            }
        }
        List<List<Long>> keyLists = keysByTable.stream().map(List::copyOf).toList();
        return new FileLoadSpec.Overwrite(
                keyLists.getFirst(), unchangedSinceIndex, keyLists.subList(1, keyLists.size()));
    }

    /// Otherwise the overwrite would remove child rows of the parent rows that it keeps, or leave those of others.
    private static void checkAligned(ChildTable child, TableSchema schema, TableSchema parentSchema) {
        Partitioning own = schema.partitioning();
        Partitioning parent = parentSchema.partitioning();
        boolean isAligned = (own == null || parent == null)
                ? own == null && parent == null
                : own.unit() == parent.unit()
                        && child.parentKeys().stream()
                                .anyMatch(key -> isPartitionColumn(key.columnName(), schema, own)
                                        && isPartitionColumn(key.parentColumnName(), parentSchema, parent));
        checkOption(
                isAligned,
                "overwrite=true requires that child table '%s' is partitioned like its parent table: by the same unit of a column in parent_keys, or neither of them"
                        .formatted(child.tableName()));
    }

    private static boolean isPartitionColumn(String name, TableSchema schema, Partitioning partitioning) {
        return schema.findColumn(name)
                .filter(column -> column.id() == partitioning.columnId())
                .isPresent();
    }

    private static List<Long> parsePartitionNames(@Nullable Partitioning partitioning, List<String> names) {
        if (partitioning == null) {
            return List.of(Partitioning.DEFAULT_PARTITION_KEY);
        }
        checkOption(
                !names.isEmpty(),
                "overwrite=true on a partitioned table requires PARTITION (...) in each data description");
        return names.stream()
                .map(name -> parsePartitionName(partitioning, name))
                .toList();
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
