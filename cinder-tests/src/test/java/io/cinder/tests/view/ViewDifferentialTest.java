package io.cinder.tests.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Changes a table at random, and compares random queries with and without its materialized views after each change.
@ExtendWith(SharedCluster.class)
class ViewDifferentialTest {
    private static final int STEP_COUNT = Integer.getInteger("cinder.viewStepCount", 14);
    private static final int QUERIES_PER_STEP = 12;

    private static final List<String> VIEWS = List.of(
            "products DISTRIBUTED BY HASH(store) BUCKETS 3 AS SELECT store, sku, SUM(amount), AVG(quantity), SUM(id), SUM(wide) FROM sales GROUP BY store, sku",
            "hours AS SELECT store, date_trunc('hour', sold_at), SUM(amount), SUM(quantity * amount) FROM sales GROUP BY 1, 2",
            "extremes AS SELECT sku, MIN(amount), MAX(sold_at), MAX(sku), MIN(wide), NDV(id) FROM sales GROUP BY sku",
            "returns AS SELECT COUNT(*), SUM(amount) FROM sales WHERE quantity < 0");
    private static final List<String> KEYS = List.of(
            "s.store",
            "s.store",
            "sku",
            "s.store % 2",
            "UPPER(sku)",
            "DATE(sold_at)",
            "HOUR(sold_at)",
            "date_trunc('hour', sold_at)",
            "date_trunc('month', sold_at)",
            "MINUTE(sold_at)");
    private static final List<String> CALLS = List.of(
            "COUNT(*)",
            "COUNT(*)",
            "SUM(amount)",
            "SUM(amount)",
            "AVG(amount)",
            "COUNT(amount)",
            "AVG(quantity)",
            "SUM(id)",
            "SUM(wide)",
            "SUM(quantity * amount)",
            "MIN(amount)",
            "MAX(sold_at)",
            "MAX(sku)",
            "MIN(wide)",
            "COUNT(sku)",
            "COUNT(DISTINCT sku)",
            "MIN(s.store)",
            "NDV(id)",
            "NDV(sku)",
            "SUM(s.store)",
            "SUM(DISTINCT s.store)");
    private static final List<String> CONDITIONS = List.of(
            "s.store = 2",
            "s.store IN (1, 3)",
            "s.store = 99",
            "sku <> 'b'",
            "sku IS NULL",
            "quantity < 0",
            "quantity <= 0",
            "sold_at >= '2027-01-02'",
            "sold_at > '2027-01-02'",
            "sold_at < '2027-01-02 01:00:00'",
            "sold_at <= '2027-01-02 01:00:00'",
            "sold_at BETWEEN '2027-01-01 01:00:00' AND '2027-01-02 01:59:59'",
            "'2027-01-01 01:30:00' <= sold_at",
            "sold_at IS NULL");
    private static final List<String> JOINS = List.of(
            "sales s JOIN stores t ON s.store = t.store",
            "sales s LEFT JOIN stores t ON s.store = t.store",
            "stores t LEFT JOIN sales s ON s.store = t.store",
            "stores t JOIN sales s ON s.store > t.store",
            "stores t CROSS JOIN sales s");

    private final ViewDatabase database;
    private final List<String> labels = new ArrayList<>();
    private int rewrittenCount;

    ViewDifferentialTest(TestCluster cluster) {
        database = ViewDatabase.create(
                cluster,
                """
                CREATE TABLE sales (id BIGINT NOT NULL, sold_at DATETIME(0), store INT, sku VARCHAR(8), quantity INT NOT NULL,
                amount DECIMAL(12,2), wide DECIMAL(38,0)) PARTITION BY date_trunc('day', sold_at) DISTRIBUTED BY HASH(id) BUCKETS 2""",
                "CREATE TABLE stores (store INT, region VARCHAR(8)) DISTRIBUTED BY HASH(store) BUCKETS 1",
                "INSERT INTO stores VALUES (1, 'north'), (2, 'north'), (2, 'south'), (9, 'east'), (NULL, 'west')");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void answersLikeBaseTable(long seed, boolean flushesViews) {
        var random = new Random(seed + Long.getLong("cinder.seed", 0));
        pushRows(random);
        VIEWS.forEach(view -> database.executeSql("CREATE MATERIALIZED VIEW " + view));
        for (int step = 0; step < STEP_COUNT; step++) {
            for (int count = 0; count < QUERIES_PER_STEP; count++) {
                if (count == QUERIES_PER_STEP / 3) {
                    database.waitUntilComplete();
                }
                String query = createQuery(random);
                database.compareQuery(query);
                rewrittenCount += database.explainQuery(query).contains("' is used") ? 1 : 0;
            }
            changeTable(random, flushesViews);
        }
        assertThat(rewrittenCount).isGreaterThan(STEP_COUNT * QUERIES_PER_STEP / 8);
    }

    /// `id + 0` keeps the second operand on the base table, at the same snapshot.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalsBaseTableWhileLoadsCommit(boolean flushesViews) {
        var random = new Random(3);
        CompletableFuture<?> changes = CompletableFuture.runAsync(() -> {
            for (int step = 0; step < 3 * STEP_COUNT; step++) {
                changeTable(random, flushesViews);
                if (step == 3) {
                    database.executeSql("CREATE MATERIALIZED VIEW " + VIEWS.getFirst());
                }
            }
        });
        String totals = "SELECT store, sku, COUNT(*), SUM(amount) FROM sales %s GROUP BY store, sku";
        String difference = "(%1$s EXCEPT %2$s) UNION ALL (%2$s EXCEPT %1$s)"
                .formatted(totals.formatted(""), totals.formatted("WHERE id + 0 IS NOT NULL"));
        while (!changes.isDone()) {
            assertThat(database.cluster().queryRows(database.name(), difference))
                    .isEmpty();
        }
        changes.join();
        database.waitUntilComplete();
        assertThat(database.queryView("products", difference)).isEmpty();
    }

    /// Skewed totals let the replica answer from its cached groups, until another product overtakes them.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ranksGroupsLikeBaseTable(boolean flushesViews) {
        var random = new Random(4);
        database.executeSql("CREATE MATERIALIZED VIEW " + VIEWS.getFirst());
        String top = "SELECT sku, %s FROM sales WHERE store = 1 GROUP BY sku ORDER BY 2 DESC, 1 LIMIT 3";
        Set<Boolean> readsAllRows = new HashSet<>();
        for (int step = 0; step < 2 * STEP_COUNT; step++) {
            var csv = new StringBuilder();
            for (int count = step == 0 ? 3_000 : random.nextInt(1, 50); count > 0; count--) {
                int rank = (int) Math.pow(1_000, random.nextDouble());
                int amount = step > 2 && random.nextInt(60) == 0 ? random.nextInt(-5_000, 5_000) : random.nextInt(10);
                csv.append("%d,2027-01-01 00:00:00,1,%s,1,%s,0\n"
                        .formatted(count, addNulls(random, rank), addNulls(random, amount)));
            }
            database.pushRows("sales", "batch-" + step, csv.toString());
            if (flushesViews && step % 3 == 0) {
                database.flushViews();
            }
            if (step == STEP_COUNT) {
                database.executeSql("DELETE FROM sales WHERE sku = '1'");
                database.waitUntilComplete();
            }
            String profile = database.explainQuery("ANALYZE " + top.formatted("COUNT(*)"));
            assertThat(profile).contains("CachedTopGroups");
            readsAllRows.add(
                    Pattern.compile("scannedRows=\\d{3}").matcher(profile).find());
            List.of("COUNT(*)", "SUM(amount)").forEach(total -> database.queryView("products", top.formatted(total)));
        }
        // Without a flush, the tablet has no rows to read.
        assertThat(readsAllRows).containsAll(flushesViews ? List.of(true, false) : List.of(false));
    }

    /// The third day has other favorites, which the top groups of the days then cannot rank.
    @Test
    void ranksGroupsOfSeveralDaysLikeBaseTable() {
        var random = new Random(5);
        database.executeSql("CREATE MATERIALIZED VIEW " + VIEWS.getFirst());
        String top =
                "SELECT sku, SUM(amount), COUNT(*) FROM sales WHERE store = 1 GROUP BY sku ORDER BY 2 DESC, 1 LIMIT 20";
        for (int step = 0; step < 6; step++) {
            int day = step / 2 + 1;
            var csv = new StringBuilder();
            for (int count = 0; count < 10_000; count++) {
                int rank = (int) Math.pow(5_000, random.nextDouble());
                csv.append("%d,2027-01-0%d 00:00:00,1,%d,1,%d,0\n"
                        .formatted(count, day, day == 3 ? 5_000 - rank : rank, random.nextInt(-2, 10)));
            }
            database.pushRows("sales", "batch-" + step, csv.toString());
            if (step % 2 == 0) {
                database.flushViews();
            }
            assertThat(database.queryView("products", top)).hasSize(20);
            String profile = database.explainQuery("ANALYZE " + top);
            assertThat(profile).contains("CachedTopGroups");
            assertThat(profile.contains("TruncateGroups")).as(profile).isEqualTo(day == 3);
        }
    }

    private void changeTable(Random random, boolean flushesViews) {
        switch (labels.isEmpty() ? -1 : random.nextInt(flushesViews ? 11 : 10)) {
            case 0, 1 ->
                database.executeSql("DELETE FROM sales WHERE "
                        + drawElement(random, CONDITIONS).replace("s.", "") + " AND id % 3 <> 0");
            case 2 -> database.executeSql("DELETE FROM sales WHERE store = " + random.nextInt(4));
            case 3 -> database.sendSql("REVERT LOAD WHERE LABEL = '%s'".formatted(drawElement(random, labels)));
            case 4 -> database.executeSql("INSERT OVERWRITE TABLE sales SELECT * FROM sales WHERE id % 5 <> 0");
            case 5 -> {
                if (flushesViews) {
                    database.flushViews();
                } else {
                    pushRows(random);
                }
            }
            default -> pushRows(random);
        }
    }

    private void pushRows(Random random) {
        var csv = new StringBuilder();
        for (int count = random.nextInt(1, 60); count > 0; count--) {
            String time = "2027-01-0%d 0%d:%s"
                    .formatted(
                            random.nextInt(1, 4),
                            random.nextInt(3),
                            drawElement(random, List.of("00:00", "30:00", "59:59")));
            csv.append(String.join(
                            ",",
                            Long.toString(random.nextBoolean() ? random.nextLong() : random.nextInt(100)),
                            addNulls(random, time),
                            addNulls(random, random.nextInt(4)),
                            addNulls(random, drawElement(random, List.of("a", "b", "B", "c"))),
                            Integer.toString(random.nextInt(-2, 5)),
                            addNulls(random, BigDecimal.valueOf(random.nextInt(-500, 10_000), 2)),
                            addNulls(
                                    random,
                                    new BigInteger(110, random).multiply(BigInteger.valueOf(random.nextInt(-1, 2))))))
                    .append('\n');
        }
        labels.add("batch-" + labels.size());
        database.pushRows("sales", labels.getLast(), csv.toString());
    }

    private static String createQuery(Random random) {
        boolean hasJoin = random.nextInt(4) == 0;
        List<String> keys = drawElements(random, KEYS, random.nextInt(3));
        if (hasJoin && random.nextBoolean()) {
            keys.add("region");
        }
        List<String> calls = drawElements(random, CALLS, random.nextInt(4) == 0 ? 2 : 1);
        if (hasJoin && random.nextInt(4) == 0) {
            calls.add(drawElement(
                    random, List.of("MIN(region)", "COUNT(region)", "COUNT(DISTINCT region)", "SUM(t.store)")));
        }
        List<String> conditions = drawElements(random, CONDITIONS, random.nextInt(5) / 2);
        return "SELECT %s FROM %s%s%s"
                .formatted(
                        String.join(", ", Iterables.concat(keys, calls)),
                        hasJoin ? drawElement(random, JOINS) : "sales s",
                        conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions),
                        keys.isEmpty()
                                ? ""
                                : (random.nextInt(8) == 0 ? " GROUP BY ROLLUP (%s)" : " GROUP BY %s")
                                        .formatted(String.join(", ", keys)));
    }

    private static String addNulls(Random random, Object value) {
        return random.nextInt(8) == 0 ? "\\N" : value.toString();
    }

    private static List<String> drawElements(Random random, List<String> choices, int count) {
        return Stream.generate(() -> drawElement(random, choices))
                .limit(count)
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static String drawElement(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
