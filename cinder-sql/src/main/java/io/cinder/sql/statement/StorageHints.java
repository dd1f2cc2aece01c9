package io.cinder.sql.statement;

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
            "enable_persistent_index",
            "enable_single_replica_compaction",
            "estimate_partition_size",
            "fast_schema_evolution",
            "group_commit_data_bytes",
            "group_commit_interval_ms",
            "in_memory",
            "inverted_index_storage_format",
            "is_being_synced",
            "light_schema_change",
            "replicated_storage",
            "storage_cooldown_time",
            "storage_format",
            "storage_medium");

    private StorageHints() {}

    static boolean isHint(String key, String value) {
        // -1 asks for a majority, which Cinder always requires.
        return PROPERTY_KEYS.contains(key) || (key.equals("min_load_replica_num") && value.equals("-1"));
    }

    /// Parses what follows `INDEX`: `name (columns) [USING type] [[PROPERTIES] (...)] [COMMENT text]`. Returns the
    /// name.
    static String skipIndex(TokenCursor tokens) {
        String name = tokens.parseIdentifier();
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
        return name;
    }
}
