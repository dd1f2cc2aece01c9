package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.query.plan.RowPredicates;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.planner.ExpressionParser;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Scans snapshots with random reverts and deletes in random order, so that cached delete vectors meet other lists of
/// removals.
class RemovalScanTest {
    private static final int LOAD_COUNT = 6;
    private static final int ROWS_PER_LOAD = 13_000;
    private static final int CUSTOMER_COUNT = 500;

    private record Row(TransactionId transactionId, long id, Long customer) {
        String getName() {
            return "name-" + id % 7;
        }
    }

    private record Removal(RowRemoval stored, Predicate<Row> condition) {}

    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);
    private final Random random = new Random(1);
    private final List<TransactionId> transactionIds = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersEachSnapshotByItsOwnRemovals(boolean mergesSegments) throws IOException {
        loadTable();
        if (mergesSegments) {
            cluster.tables.mergeSegments();
        }
        List<Removal> history = Stream.generate(this::drawRemoval).limit(24).toList();

        for (int step = 0; step < 120; step++) {
            // Mostly the latest snapshot; sometimes an earlier one, or one after a purge has released the first
            // removal.
            int end = random.nextInt(4) == 0 ? random.nextInt(1 + step / 5) : step / 5;
            List<Removal> removals = history.subList(Math.min(end, random.nextInt(8) / 7), end);
            cluster.tables.setRemovals("t", Lists.transform(removals, Removal::stored));
            long startId = random.nextBoolean() ? 0 : random.nextInt(rows.size());
            long endId = startId == 0 ? rows.size() : startId + 500;

            LongSummaryStatistics expected = rows.stream()
                    .filter(row -> row.id() >= startId && row.id() < endId)
                    .filter(row -> removals.stream()
                            .noneMatch(removal -> removal.condition().test(row)))
                    .mapToLong(Row::id)
                    .summaryStatistics();
            assertThat(cluster.queryRows("SELECT COUNT(*), COALESCE(SUM(id), 0) FROM t WHERE id >= %d AND id < %d"
                            .formatted(startId, endId)))
                    .as("step=%d", step)
                    .containsExactly(expected.getCount() + "|" + expected.getSum());
        }
    }

    private void loadTable() {
        cluster.tables.createTable(
                "CREATE TABLE t (id BIGINT, customer INT, name STRING) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1");
        for (int load = 0; load < LOAD_COUNT; load++) {
            List<List<Object>> values = new ArrayList<>();
            for (long id = load; id < LOAD_COUNT * ROWS_PER_LOAD; id += LOAD_COUNT) {
                values.add(Arrays.asList(id, id % 11 == 0 ? null : random.nextLong(CUSTOMER_COUNT), "name-" + id % 7));
            }
            TransactionId transactionId = cluster.tables.loadRows("t", values);
            transactionIds.add(transactionId);
            values.forEach(row -> rows.add(new Row(transactionId, (Long) row.get(0), (Long) row.get(1))));
        }
    }

    private Removal drawRemoval() {
        long customer = random.nextInt(3) == 0 ? 0 : random.nextInt(CUSTOMER_COUNT);
        int remainder = random.nextInt(7);
        return switch (random.nextInt(13)) {
            case 0 -> {
                TransactionId reverted = transactionIds.get(random.nextInt(LOAD_COUNT));
                yield new Removal(
                        new RowRemoval(TransactionSet.of(List.of(reverted)), null),
                        row -> row.transactionId().equals(reverted));
            }
            case 1, 2 -> createDelete("id % 97 = " + remainder, row -> row.id() % 97 == remainder);
            case 3, 4 ->
                createDelete(
                        "customer IN (%d, %d, NULL) OR customer = 7".formatted(customer, customer + 1),
                        row -> row.customer() != null
                                && (row.customer() == customer
                                        || row.customer() == customer + 1
                                        || row.customer() == 7));
            case 5, 6 ->
                createDelete(
                        "name = 'name-%d' AND customer IS NULL".formatted(remainder),
                        row -> row.getName().equals("name-" + remainder) && row.customer() == null);
            case 7, 8 ->
                createDelete(
                        "name = 'name-%d' AND customer IN (%d, %2$d, %d)".formatted(remainder, customer, customer + 1),
                        row -> row.getName().equals("name-" + remainder)
                                && (Objects.equals(row.customer(), customer)
                                        || Objects.equals(row.customer(), customer + 1)));
            case 9 ->
                createDelete(
                        "name IN ('name-%d', 'absent') AND id %% 5 = 0".formatted(remainder),
                        row -> row.getName().equals("name-" + remainder) && row.id() % 5 == 0);
            case 10 ->
                createDelete(
                        "(customer = %d AND id %% 2 = 0) OR (customer = 3 AND id %% 2 = 1)".formatted(customer),
                        row -> Objects.equals(row.customer(), row.id() % 2 == 0 ? customer : 3));
            default -> createDelete("customer = " + customer, row -> Objects.equals(row.customer(), customer));
        };
    }

    private Removal createDelete(String condition, Predicate<Row> matches) {
        List<TransactionId> earlierIds = transactionIds.subList(0, random.nextInt(1, LOAD_COUNT + 1));
        List<Column> columns = cluster.tables.getSchema("t").columns();
        var binder = new ExpressionBinder(ZoneOffset.UTC, Instant.EPOCH, ExpressionBinder.Mode.QUERY);
        RowPredicate predicate =
                RowPredicates.encodeCondition(ExpressionParser.parseExpression(condition, columns, binder), columns);
        return new Removal(
                new RowRemoval(TransactionSet.of(earlierIds), predicate),
                matches.and(row -> earlierIds.contains(row.transactionId())));
    }
}
