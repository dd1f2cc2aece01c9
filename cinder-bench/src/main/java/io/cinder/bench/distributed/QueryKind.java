package io.cinder.bench.distributed;

import java.util.Locale;

/// The dashboard queries on the live day. Each returns a group key, a row count and an amount per row.
public enum QueryKind {
    /// The 100 products of a store with the largest amounts.
    TOP_PRODUCTS,
    /// A store's totals for each hour of a period.
    STORE_HOURS,
    /// A store's totals for one minute.
    STORE_MINUTE,
    /// The totals of one receipt, by the table's hash key.
    RECEIPTS,
    /// The totals of each category.
    CATEGORIES,
    /// The same, never from a materialized view. Its setting is the number that run at a time, and not a rate.
    FULL_SCANS;

    String getOptionName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
