package io.cinder.protocol.metadata;

import com.google.common.primitives.Longs;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.ddl.StagingTable;
import io.cinder.protocol.membership.FeatureLevel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What `CREATE TABLE` states.
///
/// @param properties the validated table properties other than `replication_num`
public record TableDefinition(String name, TableSchema schema, int replicaCount, Map<String, String> properties) {
    public static final String TIME_ZONE_PROPERTY = "time_zone";
    public static final String SHARED_TABLETS_PROPERTY = "shared_tablets";
    public static final String LABEL_RETENTION_PROPERTY = "label_keep_max_second";

    private static final long ITEM_OVERHEAD_BYTES = 20;
    public static final String UNLABELLED_LOADS_PROPERTY = "allow_unlabelled_loads";

    /// With a lower-case name, the key of an internal property. The labels of `cinder load` depend on the table's name.
    private static final String FORMER_NAME_PREFIX = "former_name.";

    public static boolean isFormerNameKey(String key) {
        return key.startsWith(FORMER_NAME_PREFIX);
    }

    /// Returns the names that the table has lost since feature level 3, in lower case.
    public List<String> listFormerNames() {
        return properties.keySet().stream()
                .filter(TableDefinition::isFormerNameKey)
                .map(key -> key.substring(FORMER_NAME_PREFIX.length()))
                .sorted()
                .toList();
    }

    /// Returns the log index at which the table lost one of [#listFormerNames], or 0 if it has no such former name.
    public long getRenameIndex(String formerName) {
        String logIndex = properties.getOrDefault(FORMER_NAME_PREFIX + formerName, "");
        return logIndex.isEmpty() ? 0 : Long.parseLong(logIndex);
    }

    /// Like [#withName], and records the current name as a former one.
    ///
    /// @param logIndex of the rename; 0 for a restored copy, which never had the name
    public TableDefinition renameTable(String newName, int featureLevel, long logIndex) {
        if (featureLevel < FeatureLevel.LEVEL_3
                || newName.equalsIgnoreCase(name)
                || StagingTable.findTimeout(name).isPresent()) {
            return withName(newName);
        }
        Map<String, String> newProperties = new TreeMap<>(properties);
        newProperties.put(FORMER_NAME_PREFIX + name.toLowerCase(Locale.ROOT), Long.toString(logIndex));
        newProperties.remove(FORMER_NAME_PREFIX + newName.toLowerCase(Locale.ROOT));
        return new TableDefinition(newName, schema, replicaCount, newProperties);
    }

    /// Returns the definition of a new table, which has no former names or columns.
    public TableDefinition createCopy(String newName) {
        Map<String, String> newProperties = new TreeMap<>(properties);
        newProperties.keySet().removeIf(TableDefinition::isFormerNameKey);
        newProperties.remove(ColumnOrder.PROPERTY);
        return new TableDefinition(newName, schema, replicaCount, newProperties);
    }

    public TableDefinition withBucketCount(int count) {
        return new TableDefinition(name, schema.withBucketCount(count), replicaCount, properties);
    }

    public TableDefinition withName(String newName) {
        return new TableDefinition(newName, schema, replicaCount, properties);
    }

    /// Returns whether `_stream_load` may omit its label, although a retry then loads its rows again.
    public boolean allowsUnlabelledLoads() {
        return Boolean.parseBoolean(properties.get(UNLABELLED_LOADS_PROPERTY));
    }

    /// Returns the definition for feature level 2, at which tablets are shared unless the table's property says
    /// otherwise.
    public TableDefinition shareTablets() {
        boolean isShared =
                !schema.isKeyTable() && Boolean.parseBoolean(properties.getOrDefault(SHARED_TABLETS_PROPERTY, "true"));
        return new TableDefinition(name, schema.withSharedTablets(isShared), replicaCount, properties);
    }

    /// Returns the size that limits and page sizes count, which is about that of the encoded definition.
    /// Log entries depend on it, so a change needs a feature level.
    public long computeSizeBytes() {
        return computeItemBytes(name, null)
                + schema.columns().stream()
                        .flatMap(column -> Stream.iterate(column, Objects::nonNull, Column::predecessor))
                        .mapToLong(TableDefinition::computeColumnBytes)
                        .sum()
                + computePropertyBytes(properties);
    }

    public static long computeColumnBytes(Column column) {
        return computeItemBytes(column.name(), column.defaultValue())
                + column.type()
                        .streamAllFields()
                        .mapToLong(field -> computeItemBytes(field.name(), null))
                        .sum();
    }

    public static long computePropertyBytes(Map<String, String> properties) {
        return properties.entrySet().stream()
                .mapToLong(entry -> computeItemBytes(entry.getKey(), entry.getValue()))
                .sum();
    }

    /// Returns the size of one column with its default, of one field, or of one property.
    public static long computeItemBytes(String name, @Nullable String value) {
        return ITEM_OVERHEAD_BYTES
                + name.getBytes(StandardCharsets.UTF_8).length
                + (value == null ? 0 : value.getBytes(StandardCharsets.UTF_8).length);
    }

    /// Returns the zone to which input values with a UTC offset are converted.
    public ZoneId getTimeZone() {
        return ZoneId.of(properties.getOrDefault(TIME_ZONE_PROPERTY, "UTC"));
    }

    /// Returns how long committed labels stay at least. Without the property, they stay as long as the table.
    public Optional<Duration> findLabelRetention() {
        return Optional.ofNullable(properties.get(LABEL_RETENTION_PROPERTY)).map(text -> {
            Long seconds = Longs.tryParse(text);
            if (seconds == null || seconds < 1) {
                throw new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "%s must be a positive number of seconds, but is '%s'"
                                .formatted(LABEL_RETENTION_PROPERTY, text));
            }
            return Duration.ofSeconds(seconds);
        });
    }
}
