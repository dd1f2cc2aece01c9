package io.cinder.bench.workload;

/// The queries of the workload. Each returns a row count and an amount per group, the largest amount first.
public enum DashboardQuery {
    /// The selective query: its store has 0.1% of the rows.
    SMALL_STORE,
    /// Its store has 11% of the rows.
    LARGEST_STORE,
    CATEGORY_TOTALS,
    GRAND_TOTAL;

    /// The sequence of queries repeats after this many.
    public static final int MIX_PERIOD = 100;

    static final int SMALL_STORE_ID = 100;
    static final int LARGEST_STORE_ID = 1;
    static final int ROW_LIMIT = 100;

    private static final String AGGREGATES = "COUNT(*) AS row_count, SUM(amount) AS total";

    /// Of any 100 consecutive queries, 97 are selective. With a random mix, p99 would depend on whether the slowest
    /// query happened to exceed 1%.
    static DashboardQuery selectQuery(long sequenceNumber) {
        return switch (Math.floorMod(sequenceNumber, MIX_PERIOD)) {
            case 99 -> LARGEST_STORE;
            case 66 -> CATEGORY_TOTALS;
            case 33 -> GRAND_TOTAL;
            default -> SMALL_STORE;
        };
    }

    public String formatSql(String table) {
        return switch (this) {
            case SMALL_STORE -> formatTopProducts(table, SMALL_STORE_ID);
            case LARGEST_STORE -> formatTopProducts(table, LARGEST_STORE_ID);
            case CATEGORY_TOTALS ->
                "SELECT category, %s FROM %s GROUP BY category ORDER BY total DESC".formatted(AGGREGATES, table);
            case GRAND_TOTAL -> "SELECT %s FROM %s".formatted(AGGREGATES, table);
        };
    }

    /// Returns the number that identifies the group of a result row, or -1 if there is no such group.
    int findGroupKey(String firstValue) {
        return switch (this) {
            case SMALL_STORE, LARGEST_STORE -> Products.findRank(firstValue);
            case CATEGORY_TOTALS -> Products.CATEGORIES.indexOf(firstValue);
            case GRAND_TOTAL -> 0;
        };
    }

    private static String formatTopProducts(String table, int storeId) {
        return "SELECT sku, %s FROM %s WHERE store_id = %d GROUP BY sku ORDER BY total DESC LIMIT %d"
                .formatted(AGGREGATES, table, storeId, ROW_LIMIT);
    }
}
