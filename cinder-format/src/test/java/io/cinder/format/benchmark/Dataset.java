package io.cinder.format.benchmark;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A table and a seeded generator of its rows, as text. A null element is NULL.
record Dataset(List<Column> columns, Function<Random, List<List<String>>> rowGenerator) {
    private static final List<String> CATEGORIES = List.of(
            "grocery", "produce", "dairy", "bakery", "frozen", "beverages", "household", "pharmacy", "electronics");
    private static final List<String> PAYMENT_TYPES = List.of("card", "card", "card", "cash", "mobile", "gift_card");
    private static final List<String> WORDS =
            List.of("gift ", "wrap, ", "delivery ", "\"fragile\" ", "caf\u00e9 ", "return\n", "receipt ", "customer ");

    static Dataset of(String name) {
        return switch (name) {
            case "sales" -> new Dataset(createSalesColumns(), Dataset::generateReceipt);
            case "doubles" ->
                ofUniformColumns(10, DataType.DOUBLE, random -> Double.toString(1_000 * random.nextGaussian()));
            case "decimals" ->
                ofUniformColumns(
                        10,
                        DataType.ofDecimal(38, 10),
                        random -> new BigDecimal(new BigInteger(125, random), 10).toPlainString());
            case "uuids" ->
                ofUniformColumns(
                        4, DataType.STRING, random -> new UUID(random.nextLong(), random.nextLong()).toString());
            case "texts" ->
                ofUniformColumns(
                        4,
                        DataType.STRING,
                        random -> random.ints(random.nextInt(5, 60), 0, WORDS.size())
                                .mapToObj(WORDS::get)
                                .collect(Collectors.joining()));
            case "nulls" ->
                ofUniformColumns(
                        40,
                        DataType.INT,
                        random -> random.nextInt(10) == 0 ? Integer.toString(random.nextInt(10_000)) : null);
            case "wide" ->
                ofUniformColumns(200, DataType.INT, random -> Integer.toString(random.nextInt(-1_000, 100_000)));
            default -> throw new IllegalArgumentException("Unknown dataset=" + name);
        };
    }

    private static Dataset ofUniformColumns(int count, DataType type, Function<Random, String> valueGenerator) {
        return new Dataset(
                IntStream.range(0, count)
                        .mapToObj(index -> new Column(index, "column_" + index, type, true))
                        .toList(),
                random -> List.of(Stream.generate(() -> valueGenerator.apply(random))
                        .limit(count)
                        .toList()));
    }

    private static List<Column> createSalesColumns() {
        return List.of(
                new Column(0, "store_id", DataType.INT, false), new Column(1, "sku", DataType.ofVarchar(16), false),
                new Column(2, "sold_at", DataType.DATETIME, false), new Column(3, "sale_date", DataType.DATE, false),
                new Column(4, "receipt_id", DataType.BIGINT, false), new Column(5, "line_no", DataType.SMALLINT, false),
                new Column(6, "register_id", DataType.SMALLINT, false),
                        new Column(7, "category", DataType.ofVarchar(24), false),
                new Column(8, "quantity", DataType.INT, false),
                        new Column(9, "unit_price", DataType.ofDecimal(10, 2), false),
                new Column(10, "amount", DataType.ofDecimal(12, 2), false),
                        new Column(11, "payment_type", DataType.ofVarchar(12), false),
                new Column(12, "customer_id", DataType.BIGINT, true),
                        new Column(13, "promo_code", DataType.ofVarchar(16), true));
    }

    private static List<List<String>> generateReceipt(Random random) {
        String storeId = Long.toString(sampleZipfRank(random, 4_600));
        String soldAt = Values.formatValue(LocalDateTime.of(2027, 1, 8, 8, 0).plusSeconds(random.nextInt(50_400)));
        String receiptId = Long.toString(random.nextLong(100_000_000_000L, 900_000_000_000L));
        String registerId = Integer.toString(random.nextInt(1, 25));
        String paymentType = PAYMENT_TYPES.get(random.nextInt(PAYMENT_TYPES.size()));
        String customerId = random.nextInt(100) < 60 ? Integer.toString(random.nextInt(10_000_000, 100_000_000)) : null;
        List<List<String>> rows = new ArrayList<>();
        for (int line = 1, lineCount = random.nextInt(1, 13); line <= lineCount; line++) {
            long sku = sampleZipfRank(random, 120_000) * 2_654_435_761L % 90_000_000 + 10_000_000;
            long unitCents = 49 + sku % 4_950;
            int quantity = random.nextBoolean() ? 1 : random.nextInt(2, 7);
            rows.add(Arrays.asList(
                    storeId,
                    "SKU" + sku,
                    soldAt,
                    "2027-01-08",
                    receiptId,
                    Integer.toString(line),
                    registerId,
                    CATEGORIES.get((int) (sku % CATEGORIES.size())),
                    Integer.toString(quantity),
                    BigDecimal.valueOf(unitCents, 2).toString(),
                    BigDecimal.valueOf(unitCents * quantity, 2).toString(),
                    paymentType,
                    customerId,
                    random.nextInt(100) < 15 ? "PROMO" + random.nextInt(100, 300) : null));
        }
        return rows;
    }

    private static long sampleZipfRank(Random random, int rankCount) {
        return Math.round(0.5 * Math.pow(2.0 * rankCount, random.nextDouble()));
    }
}
