package io.cinder.server.sql;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.CurrentTimeDefault;
import io.cinder.core.schema.KeyTableRules;
import io.cinder.core.schema.NestedColumnRules;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.OptionReader;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.ColumnOrder;
import io.cinder.protocol.metadata.PartitionLiveNumber;
import io.cinder.protocol.metadata.PartitionTtl;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.tiering.StoragePolicy;
import io.cinder.sql.statement.CreateTableFormatter;
import io.cinder.sql.statement.DdlStatement;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.regex.Pattern;

/// Converts between the `PROPERTIES` of `CREATE TABLE` and a [TableDefinition].
public final class TableProperties {
    private static final String REPLICATION_NUM = "replication_num";
    private static final String REPLICATION_ALLOCATION = "replication_allocation";
    private static final Pattern DEFAULT_TAG = Pattern.compile("^\\s*tag\\.location\\.default\\s*:");
    /// The smallest group in which a majority survives the loss of one replica.
    private static final int DEFAULT_REPLICA_COUNT = 3;

    /// A change of these does not affect the meaning or the location of stored rows.
    private static final List<String> ALTERABLE_KEYS = List.of(
            TableDefinition.UNLABELLED_LOADS_PROPERTY,
            TableDefinition.LABEL_RETENTION_PROPERTY,
            PartitionLiveNumber.PROPERTY,
            PartitionTtl.PROPERTY,
            StoragePolicy.PROPERTY,
            ColumnOrder.PROPERTY);

    private static final List<String> STORED_KEYS = List.of(
            TableDefinition.UNLABELLED_LOADS_PROPERTY,
            TableDefinition.TIME_ZONE_PROPERTY,
            TableDefinition.LABEL_RETENTION_PROPERTY,
            TableDefinition.SHARED_TABLETS_PROPERTY,
            PartitionLiveNumber.PROPERTY,
            PartitionTtl.PROPERTY,
            StoragePolicy.PROPERTY);

    private TableProperties() {}

    public static TableDefinition createDefinition(DdlStatement.CreateTable statement, int featureLevel) {
        Map<String, String> properties = new TreeMap<>(statement.properties());
        int replicaCount = removeReplicaCount(properties).orElse(DEFAULT_REPLICA_COUNT);
        List<String> unsupportedKeys = properties.keySet().stream()
                .filter(key -> !STORED_KEYS.contains(key))
                .toList();
        if (!unsupportedKeys.isEmpty()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Table properties %s are not supported: remove them; the supported ones are %s, %s"
                            .formatted(unsupportedKeys, REPLICATION_NUM, String.join(", ", STORED_KEYS)));
        }
        if (statement.schema().isKeyTable()) {
            Feature.KEY_TABLES.checkEnabled(featureLevel);
            OptionReader.checkOption(
                    !Boolean.parseBoolean(properties.get(TableDefinition.SHARED_TABLETS_PROPERTY)),
                    "A key table cannot have shared_tablets=true, because the rows of a key must be in one tablet");
            KeyTableRules.checkSchema(statement.schema());
        }
        if (NestedColumnRules.hasNestedColumn(statement.schema())) {
            Feature.NESTED_TYPES.checkEnabled(featureLevel);
            NestedColumnRules.checkSchema(statement.schema());
        }
        properties.remove(StoragePolicy.PROPERTY, "");
        checkStoragePolicy(properties, featureLevel);
        checkDistribution(statement.schema(), properties);
        checkFlags(properties);
        if (properties.containsKey(PartitionLiveNumber.PROPERTY)) {
            Feature.PARTITION_LIVE_NUMBER.checkEnabled(featureLevel);
        }

        properties.putAll(statement.comments());
        TableSchema schema = normalizeDefaults(statement.schema(), parseTimeZone(properties));
        return new TableDefinition(statement.table().name(), schema, replicaCount, properties);
    }

    /// Checks the properties of `ALTER TABLE ... SET`, and converts them to their stored form.
    static void normalizeChanges(Map<String, String> changes, int featureLevel) {
        checkStoragePolicy(changes, featureLevel);
        changes.replace(PartitionLiveNumber.PROPERTY, PartitionLiveNumber.UNLIMITED, "");
        changes.computeIfPresent(ColumnOrder.PROPERTY, (key, value) -> {
            OptionReader.checkOption(
                    value.equalsIgnoreCase(ColumnOrder.CONFIRMED_VALUE),
                    "Property %s must be '%s', but is '%s'".formatted(key, ColumnOrder.CONFIRMED_VALUE, value));
            return "";
        });
        for (String key : changes.keySet()) {
            if (!ALTERABLE_KEYS.contains(key)) {
                throw new CinderException(
                        ErrorCode.UNSUPPORTED,
                        "Table property '%s' cannot be set; ALTER TABLE takes replication_num, %s"
                                .formatted(key, String.join(", ", ALTERABLE_KEYS)));
            }
        }
        checkFlags(Maps.filterValues(changes, value -> !value.isEmpty()));
    }

    private static void checkStoragePolicy(Map<String, String> properties, int featureLevel) {
        if (properties.containsKey(StoragePolicy.PROPERTY)) {
            Feature.REMOTE_STORAGE.checkEnabled(featureLevel);
        }
    }

    private static void checkFlags(Map<String, String> properties) {
        var _ = new OptionReader(properties).findFlag(TableDefinition.UNLABELLED_LOADS_PROPERTY);
    }

    static String formatCreateStatement(TableDefinition definition) {
        Map<String, String> properties =
                new HashMap<>(definition.createCopy(definition.name()).properties());
        properties.put(REPLICATION_NUM, String.valueOf(definition.replicaCount()));
        return CreateTableFormatter.formatStatement(definition.name(), definition.schema(), properties);
    }

    private static void checkDistribution(TableSchema schema, Map<String, String> properties) {
        boolean isRandom = schema.hashColumnIds().isEmpty();

        String value = properties.getOrDefault(TableDefinition.SHARED_TABLETS_PROPERTY, "true");
        if (!value.equalsIgnoreCase("true") && (isRandom || !value.equalsIgnoreCase("false"))) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Property shared_tablets must be true, or false with DISTRIBUTED BY HASH, but is '%s'"
                            .formatted(value));
        }
    }

    private static ZoneId parseTimeZone(Map<String, String> properties) {
        try {
            return ZoneId.of(properties.getOrDefault(TableDefinition.TIME_ZONE_PROPERTY, "UTC"));
        } catch (DateTimeException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "Invalid property time_zone: " + failure.getMessage(), failure);
        }
    }

    private static TableSchema normalizeDefaults(TableSchema schema, ZoneId zone) {
        return schema.mapColumns(
                column -> CurrentTimeDefault.isUsedBy(column) ? column : ColumnDefaults.normalizeColumn(column, zone));
    }

    static OptionalInt removeReplicaCount(Map<String, String> properties) {
        String key = properties.containsKey(REPLICATION_NUM) ? REPLICATION_NUM : REPLICATION_ALLOCATION;
        String text = properties.remove(key);
        if (text == null) {
            return OptionalInt.empty();
        }
        if (text.isEmpty()) {
            return OptionalInt.of(DEFAULT_REPLICA_COUNT);
        }
        Integer replicaCount =
                Ints.tryParse(DEFAULT_TAG.matcher(text).replaceFirst("").strip());
        if (replicaCount == null || replicaCount < 1) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Property %s must be a replica count, but is '%s'".formatted(key, text));
        }
        return OptionalInt.of(replicaCount);
    }
}
