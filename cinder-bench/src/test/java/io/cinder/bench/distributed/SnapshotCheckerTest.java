package io.cinder.bench.distributed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.cinder.bench.workload.Products;
import io.cinder.bench.workload.SalesBatch;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.bench.workload.SalesTotal;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// The expected answers come from the CSV text of two batches, which commit at the indexes 10 and 20.
class SnapshotCheckerTest {
    private final SalesGenerator generator = SalesGenerator.createForDay(1, 500_000, 1, LocalDate.of(2027, 1, 8));
    private final List<SnapshotChecker.Batch> batches = new ArrayList<>();
    private final List<String[]> rows = new ArrayList<>();

    SnapshotCheckerTest() {
        for (int index = 0; index < 2; index++) {
            SalesBatch batch = generator.generateBatch(index);
            batches.add(
                    new SnapshotChecker.Batch(generator, index, batch.getTotal().rowCount(), 10 * (index + 1L)));
            UTF_8.decode(batch.getBody()).toString().lines().forEach(line -> rows.add(line.split(",", -1)));
        }
    }

    @ParameterizedTest
    @EnumSource
    void acceptsOnlyTheExactAnswerAtItsSnapshot(QueryKind kind) {
        SalesQuery query = createQuery(kind);
        long[] firstAnswer =
                computeAnswer(query, rows.subList(0, (int) batches.getFirst().rowCount()));
        long[] fullAnswer = computeAnswer(query, rows);
        assertThat(findErrors(query, 19, firstAnswer)).isEmpty();
        assertThat(findErrors(query, 20, fullAnswer)).isEmpty();

        assertThat(findErrors(query, 20, firstAnswer)).as("a lost batch").hasSize(1);
        assertThat(findErrors(query, 19, fullAnswer)).as("an early batch").hasSize(1);
        for (int index = 0; index < SalesQuery.VALUES_PER_ROW; index++) {
            long[] changed = fullAnswer.clone();
            changed[index]++;
            assertThat(findErrors(query, 20, changed)).as("value %d", index).hasSize(1);
        }
        long[] shortAnswer = Arrays.copyOf(fullAnswer, fullAnswer.length - SalesQuery.VALUES_PER_ROW);
        assertThat(findErrors(query, 20, shortAnswer)).as("a missing group").hasSize(1);
    }

    @Test
    void rejectsRankingThatOmitsItsBestProduct() {
        SalesQuery query = createQuery(QueryKind.TOP_PRODUCTS);
        String bestSku = rows.stream()
                .filter(row -> Products.findRank(row[1]) == computeAnswer(query, rows)[0])
                .findFirst()
                .orElseThrow()[1];
        long[] answer = computeAnswer(
                query, rows.stream().filter(row -> !row[1].equals(bestSku)).toList());
        assertThat(answer).hasSize(SalesQuery.ROW_LIMIT * SalesQuery.VALUES_PER_ROW);
        assertThat(findErrors(query, 20, answer)).singleElement().asString().contains("products have more than");
    }

    @Test
    void rejectsRankingWithChangedLastRowOrOrder() {
        SalesQuery query = createQuery(QueryKind.TOP_PRODUCTS);
        long[] answer = computeAnswer(query, rows);
        long[] changed = answer.clone();
        changed[changed.length - 2]++;
        long[] rotated = answer.clone();
        Longs.rotate(rotated, SalesQuery.VALUES_PER_ROW, 0, 10 * SalesQuery.VALUES_PER_ROW);

        assertThat(findErrors(query, 20, changed)).singleElement().asString().contains("productRank=");
        assertThat(findErrors(query, 20, rotated)).singleElement().asString().contains("out of order");
    }

    /// The query selects a row of the largest store in the second batch.
    private SalesQuery createQuery(QueryKind kind) {
        String[] row = rows.reversed().stream()
                .filter(fields -> fields[0].equals("1"))
                .findFirst()
                .orElseThrow();
        int minute = getMinute(row);
        return switch (kind) {
            case TOP_PRODUCTS -> new SalesQuery(kind, 1, 0, 0, 0);
            case STORE_HOURS -> new SalesQuery(kind, 1, 8 * 60, 22 * 60, 0);
            case STORE_MINUTE -> new SalesQuery(kind, 1, minute, minute + 1, 0);
            case RECEIPTS -> new SalesQuery(kind, 0, 0, 0, Long.parseLong(row[4]));
            case CATEGORIES, FULL_SCANS -> new SalesQuery(kind, 0, 0, 0, 0);
        };
    }

    private List<String> findErrors(SalesQuery query, long snapshot, long[] answer) {
        return SnapshotChecker.findErrors(
                batches, List.of(RunEvent.Query.of(query, 0, 0, 0, RunEvent.Query.ANSWERED, snapshot, answer)));
    }

    private static long[] computeAnswer(SalesQuery query, List<String[]> rows) {
        Map<Integer, SalesTotal> groups = rows.stream()
                .filter(row -> query.storeId() == 0 || Integer.parseInt(row[0]) == query.storeId())
                .filter(row -> query.receiptId() == 0 || Long.parseLong(row[4]) == query.receiptId())
                .filter(row -> query.endMinute() == 0
                        || (getMinute(row) >= query.startMinute() && getMinute(row) < query.endMinute()))
                .collect(Collectors.toMap(
                        row -> switch (query.kind()) {
                            case TOP_PRODUCTS -> Products.findRank(row[1]);
                            case STORE_HOURS, STORE_MINUTE -> getMinute(row) / 60;
                            case RECEIPTS -> Integer.parseInt(row[0]);
                            case CATEGORIES, FULL_SCANS -> Products.CATEGORIES.indexOf(row[7]);
                        },
                        row -> SalesTotal.of(1, new BigDecimal(row[10])),
                        SalesTotal::plus));
        return groups.entrySet().stream()
                .sorted(Comparator.comparingLong(group -> -group.getValue().amountCents()))
                .limit(SalesQuery.ROW_LIMIT)
                .flatMapToLong(group -> LongStream.of(
                        group.getKey(),
                        group.getValue().rowCount(),
                        group.getValue().amountCents()))
                .toArray();
    }

    private static int getMinute(String[] row) {
        return LocalTime.parse(row[2].substring("2027-01-08 ".length())).toSecondOfDay() / 60;
    }
}
