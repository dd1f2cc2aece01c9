package io.cinder.sql.statement;

import java.util.List;
import java.util.Map;
import java.util.Set;

/// The parts of a Doris or StarRocks table definition that only tune those systems, and change no result.
final class StorageHints {
    private static final Set<String> PROPERTY_KEYS = Set.of(
            "bloom_filter_columns",
            "bloom_filter_fpp",
            "bucket_size",
            "colocate_with",
            "compaction_policy",
            "compression",
            "disable_auto_compaction",
            "dynamic_partition.create_history_partition",
            "dynamic_partition.end",
            "dynamic_partition.history_partition_num",
            "dynamic_partition.hot_partition_num",
            "dynamic_partition.prefix",
            "dynamic_partition.storage_medium",
            "enable_async_write_back",
            "enable_duplicate_without_keys_by_default",
            "enable_mow_light_delete",
            "enable_persistent_index",
            "enable_single_replica_compaction",
            "enable_unique_key_merge_on_write",
            "enable_unique_key_skip_bitmap_column",
            "estimate_partition_size",
            "fast_schema_evolution",
            "file_cache_ttl_seconds",
            "group_commit_data_bytes",
            "group_commit_interval_ms",
            "in_memory",
            "inverted_index_storage_format",
            "light_schema_change",
            "persistent_index_type",
            "primary_index_cache_expire_sec",
            "replicated_storage",
            "row_store_columns",
            "row_store_page_size",
            "skip_write_index_on_load",
            "storage_cooldown_time",
            "storage_cooldown_ttl",
            "storage_format",
            "storage_medium",
            "storage_page_size",
            "store_row_column");

    private static final List<String> PROPERTY_PREFIXES = List.of("binlog.", "datacache.", "time_series_compaction_");

    /// Properties whose other values ask for behavior that Cinder lacks.
    private static final Map<String, String> NEUTRAL_VALUES = Map.of(
            "binlog.enable",
            "false",
            "dynamic_partition.reserved_history_periods",
            "NULL",
            "dynamic_partition.start_day_of_month",
            "1",
            "dynamic_partition.start_day_of_week",
            "1",
            "dynamic_partition.storage_policy",
            "",
            "is_being_synced",
            "false",
            "min_load_replica_num",
            "-1",
            "partition_live_number",
            "-1",
            "write_quorum",
            "MAJORITY");

    private StorageHints() {}

    static boolean isHint(String key, String value) {
        return NEUTRAL_VALUES.containsKey(key)
                ? value.equalsIgnoreCase(NEUTRAL_VALUES.get(key))
                : PROPERTY_KEYS.contains(key) || PROPERTY_PREFIXES.stream().anyMatch(key::startsWith);
    }

    /// Parses an element of `ROLLUP`: `name (columns) [DUPLICATE KEY (columns)] [FROM name] [PROPERTIES (...)]`.
    /// Returns the name. In a DUPLICATE KEY table, a rollup is only a copy in another sort order.
    static String skipRollup(TokenCursor tokens) {
        String name = tokens.parseIdentifier();
        do {
            tokens.parseParenthesizedList(tokens::parseIdentifier);
        } while (tokens.accept("DUPLICATE KEY"));
        if (tokens.accept("FROM")) {
            tokens.parseIdentifier();
        }
        if (tokens.accept("PROPERTIES")) {
            tokens.parseProperties();
        }
        return name;
    }

    /// Parses `(columns) [USING type] [[PROPERTIES] (...)] [COMMENT text]`.
    static void skipIndexDefinition(TokenCursor tokens) {
        tokens.parseParenthesizedList(tokens::parseIdentifier);
        if (tokens.accept("USING")) {
            tokens.parseIdentifier();
        }
        if (tokens.accept("PROPERTIES") || tokens.isAt("(")) {
            tokens.parseProperties();
        }
        if (tokens.accept("COMMENT")) {
            tokens.parseString();
        }
    }
}
