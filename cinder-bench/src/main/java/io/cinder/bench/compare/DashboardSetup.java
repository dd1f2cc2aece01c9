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

    /// Most stores have far fewer groups than the default granule of 8,192 rows.
    private static final String SMALL_GRANULES = "index_granularity = 1024";

    private static final String TOTALS = "count() AS row_count, sum(amount) AS total";
    private static final String PRODUCT_KEYS = "sale_date, store_id, sku";
    private static final String HOUR_KEYS = "sale_date, store_id, toStartOfHour(sold_at)";

    /// Returns what follows the creation of the empty table.
    List<String> listStatements() {
        return switch (this) {
            case CINDER_VIEWS -> SalesQuery.listViewStatements();
            case CLICKHOUSE_PROJECTIONS ->
                List.of(formatProjection("store_products", PRODUCT_KEYS), formatProjection("store_hours", HOUR_KEYS));
            case CLICKHOUSE_SUMMING_VIEWS ->
                List.of(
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
        // One thread uses the least CPU time. Without the second setting, a projection that does not fit would go
        // unnoticed.
        String settings = "SETTINGS max_threads = 1" + (namesView ? "" : ", force_optimize_projection = 1");
        return isRanking
                ? "SELECT sku, %s GROUP BY sku ORDER BY 3 DESC LIMIT 100 %s".formatted(source, settings)
                : "SELECT toHour(%1$s), %2$s AND %1$s >= '%3$s' AND %1$s < '%4$s' GROUP BY 1 %5$s"
                        .formatted(
                                namesView ? "hour" : "toStartOfHour(sold_at)",
                                source,
                                SalesQuery.formatTime(day, query.startMinute()),
                                SalesQuery.formatTime(day, query.endMinute()),
                                settings);
    }

    private static String formatProjection(String name, String keys) {
        return "ALTER TABLE %s ADD PROJECTION %s (SELECT %s, %s GROUP BY %s) WITH SETTINGS (%s)"
                .formatted(TABLE, name, keys, TOTALS, keys, SMALL_GRANULES);
    }

    private static String formatSummingView(String name, String selectedKeys, String keys) {
        return "CREATE MATERIALIZED VIEW %s ENGINE = SummingMergeTree PARTITION BY sale_date ORDER BY (%s) SETTINGS %s AS SELECT %s, %s FROM %s GROUP BY %s"
                .formatted(name, keys, SMALL_GRANULES, selectedKeys, TOTALS, TABLE, keys);
    }
}
