package io.cinder.bench.distributed;

import static io.cinder.bench.workload.ReceiptCursor.OPENING_HOUR;
import static io.cinder.bench.workload.ReceiptCursor.OPEN_HOUR_COUNT;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import io.cinder.bench.workload.Products;
import io.cinder.bench.workload.ReceiptCursor;
import io.cinder.bench.workload.SalesTotal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/// One query with its parameters. Those that its kind does not use are 0.
///
/// @param startMinute the start of the period, as a minute of the day
/// @param endMinute exclusive
public record SalesQuery(QueryKind kind, int storeId, int startMinute, int endMinute, long receiptId) {
    static final String TABLE = "sales";
    static final int ROW_LIMIT = 100;

    /// A result row in [#encodeRows] is a group key, a row count and an amount in cents.
    static final int VALUES_PER_ROW = 3;

    /// Every row has a positive quantity, which no view knows.
    static final String BASE_ROWS_CONDITION = " AND quantity > 0";

    static final SalesQuery FULL_SCAN = new SalesQuery(QueryKind.FULL_SCANS, 0, 0, 0, 0);

    /// The keys of the materialized views that answer [QueryKind#TOP_PRODUCTS], [QueryKind#STORE_HOURS] and
    /// [QueryKind#CATEGORIES], by name.
    private static final Map<String, String> VIEW_KEYS = ImmutableMap.of(
            "store_products", "sale_date, store_id, sku",
            "store_hours", "sale_date, store_id, date_trunc('hour', sold_at)",
            "categories", "sale_date, category");

    public static List<String> listViewStatements() {
        return VIEW_KEYS.entrySet().stream()
                .map(view ->
                        "CREATE MATERIALIZED VIEW IF NOT EXISTS %s AS SELECT %s, COUNT(*), SUM(amount) FROM %s GROUP BY %2$s"
                                .formatted(view.getKey(), view.getValue(), TABLE))
                .toList();
    }

    /// Draws every store and period with equal probability.
    public static SalesQuery drawQuery(QueryKind kind, long receiptId, RandomGenerator random) {
        int storeId = 1 + random.nextInt(ReceiptCursor.STORE_COUNT);
        int firstHour = OPENING_HOUR + random.nextInt(OPEN_HOUR_COUNT);
        int secondHour = OPENING_HOUR + random.nextInt(OPEN_HOUR_COUNT);
        int minute = 60 * firstHour + random.nextInt(60);
        return switch (kind) {
            case TOP_PRODUCTS -> new SalesQuery(kind, storeId, 0, 0, 0);
            case STORE_HOURS ->
                new SalesQuery(
                        kind,
                        storeId,
                        60 * Math.min(firstHour, secondHour),
                        60 * (Math.max(firstHour, secondHour) + 1),
                        0);
            case STORE_MINUTE -> new SalesQuery(kind, storeId, minute, minute + 1, 0);
            case RECEIPTS -> new SalesQuery(kind, 0, 0, 0, receiptId);
            case CATEGORIES, FULL_SCANS -> new SalesQuery(kind, 0, 0, 0, 0);
        };
    }

    public String formatSql(LocalDate day) {
        String totals =
                "COUNT(*) AS row_count, SUM(amount) AS total FROM %s WHERE sale_date = '%s'".formatted(TABLE, day);
        return switch (kind) {
            case TOP_PRODUCTS ->
                "SELECT sku, %s AND store_id = %d GROUP BY sku ORDER BY total DESC LIMIT %d"
                        .formatted(totals, storeId, ROW_LIMIT);
            case STORE_HOURS, STORE_MINUTE ->
                "SELECT HOUR(sold_at), %s AND store_id = %d AND sold_at >= '%s' AND sold_at < '%s' GROUP BY 1"
                        .formatted(totals, storeId, formatTime(day, startMinute), formatTime(day, endMinute));
            case RECEIPTS -> "SELECT store_id, %s AND receipt_id = %d GROUP BY store_id".formatted(totals, receiptId);
            case CATEGORIES -> "SELECT category, %s GROUP BY category".formatted(totals);
            case FULL_SCANS -> "SELECT category, %s%s GROUP BY category".formatted(totals, BASE_ROWS_CONDITION);
        };
    }

    /// The group key of a product is its rank, that of a category its index, and that of an unknown text -1.
    long[] encodeRows(JsonNode rows) {
        return rows.valueStream()
                .flatMapToLong(row -> {
                    long groupKey = switch (kind) {
                        case TOP_PRODUCTS -> Products.findRank(row.path(0).asText());
                        case CATEGORIES, FULL_SCANS ->
                            Products.CATEGORIES.indexOf(row.path(0).asText());
                        case STORE_HOURS, STORE_MINUTE, RECEIPTS -> row.path(0).asLong(-1);
                    };
                    SalesTotal total = SalesTotal.parseRow(row);
                    return LongStream.of(groupKey, total.rowCount(), total.amountCents());
                })
                .toArray();
    }

    public static String formatTime(LocalDate day, int minuteOfDay) {
        return "%s %s:00".formatted(day, LocalTime.ofSecondOfDay(60L * minuteOfDay));
    }
}
