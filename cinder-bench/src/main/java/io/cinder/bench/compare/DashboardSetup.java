package io.cinder.bench.compare;

import io.cinder.bench.distributed.QueryKind;
import io.cinder.bench.distributed.SalesQuery;
import java.time.LocalDate;
import java.util.List;

/// One way in which an engine answers a store's top products and its totals by hour.
enum DashboardSetup {
    /// Queries name the table.
    CINDER_VIEWS,

    /// Queries name the table, whose parts each have their own aggregates.
    CLICKHOUSE_PROJECTIONS,

    /// Queries name tables that materialized views fill, and whose merges add up the rows of each key.
    CLICKHOUSE_SUMMING_VIEWS;

    static final String TABLE = "sales";

    /// The settings that lowered the CPU time of a query; see journal/query-cost.md.
    private static final String SETTINGS =
            "SET max_threads = 1, use_uncompressed_cache = 1, use_query_condition_cache = 0, optimize_move_to_prewhere = 0";

    /// Most stores have far fewer groups than the default granule of 8,192 rows. A projection with smaller granules
    /// than its
    /// table's would not be used.
    private static final String SMALL_GRANULES = "index_granularity = 1024";

    private static final String TOTALS = "count() AS row_count, sum(amount) AS total";
    private static final String PRODUCT_KEYS = "sale_date, store_id, sku";
    private static final String HOUR_KEYS = "sale_date, store_id, toStartOfHour(sold_at)";

    /// Returns what follows the creation of the empty table.
    List<String> listStatements() {
        return switch (this) {
            case CINDER_VIEWS -> SalesQuery.listViewStatements();
            case CLICKHOUSE_PROJECTIONS ->
                List.of(
                        SETTINGS,
                        formatProjection("store_products", PRODUCT_KEYS),
                        formatProjection("store_hours", HOUR_KEYS));
            case CLICKHOUSE_SUMMING_VIEWS ->
                List.of(
                        SETTINGS,
                        formatSummingView("store_products", PRODUCT_KEYS, PRODUCT_KEYS),
                        formatSummingView("store_hours", HOUR_KEYS + " AS hour", "sale_date, store_id, hour"));
        };
    }

    String formatQuery(SalesQuery query, LocalDate day) {
        if (this == CINDER_VIEWS) {
            return query.formatSql(day);
        }
        boolean namesView = this == CLICKHOUSE_SUMMING_VIEWS;
        boolean isRanking = query.kind() == QueryKind.TOP_PRODUCTS;
        String source = "%s FROM %s WHERE sale_date = '%s' AND store_id = %d"
                .formatted(
                        namesView ? "sum(row_count), sum(total)" : TOTALS,
                        namesView ? (isRanking ? "store_products" : "store_hours") : TABLE,
                        day,
                        query.storeId());
        return isRanking
                ? "SELECT sku, %s GROUP BY sku ORDER BY 3 DESC LIMIT 100".formatted(source)
                : "SELECT toHour(%1$s), %2$s AND %1$s >= '%3$s' AND %1$s < '%4$s' GROUP BY 1"
                        .formatted(
                                namesView ? "hour" : "toStartOfHour(sold_at)",
                                source,
                                SalesQuery.formatTime(day, query.startMinute()),
                                SalesQuery.formatTime(day, query.endMinute()));
    }

    private static String formatProjection(String name, String keys) {
        return "ALTER TABLE %s ADD PROJECTION %s (SELECT %s, %s GROUP BY %s)"
                .formatted(TABLE, name, keys, TOTALS, keys);
    }

    private static String formatSummingView(String name, String selectedKeys, String keys) {
        return "CREATE MATERIALIZED VIEW %s ENGINE = SummingMergeTree PARTITION BY sale_date ORDER BY (%s) SETTINGS %s AS SELECT %s, %s FROM %s GROUP BY %s"
                .formatted(name, keys, SMALL_GRANULES, selectedKeys, TOTALS, TABLE, keys);
    }
}
