package io.cinder.bench.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A table of generated sales, which checks each query's answer against the batches that were pushed. Thread-safe.
public final class SalesTable {
    /// For the checks after a run, which may have to wait for repairs.
    private static final Duration CHECK_TIMEOUT = Duration.ofMinutes(2);

    private final SalesDatabase database;
    private final String name;
    private final Shape shape;
    private final SalesGenerator generator;
    private final AtomicLong batchCount = new AtomicLong();
    private final Map<DashboardQuery, AnswerChecker> checkers =
            Maps.toMap(EnumSet.allOf(DashboardQuery.class), AnswerChecker::new);
    private final List<AnswerChecker> dayCheckers;

    /// @param sizeSpread the ratio of the largest batch size, `batchBytes`, to the smallest
    /// @param dayCount the day partitions; 0 for a table without partitions
    public record Shape(int bucketCount, BodyFormat format, int batchBytes, double sizeSpread, int dayCount) {
        public Shape(int bucketCount, BodyFormat format, int batchBytes) {
            this(bucketCount, format, batchBytes, 1, 0);
        }

        public long getMeanBatchBytes() {
            return sizeSpread == 1 ? batchBytes : Math.round(batchBytes * (1 - 1 / sizeSpread) / Math.log(sizeSpread));
        }
    }

    SalesTable(SalesDatabase database, String name, Shape shape, long seed) {
        this.database = database;
        this.name = name;
        this.shape = shape;
        generator = new SalesGenerator(seed, shape.format(), shape.batchBytes(), shape.sizeSpread(), shape.dayCount());
        dayCheckers = Stream.generate(() -> new AnswerChecker(DashboardQuery.CATEGORY_TOTALS))
                .limit(shape.dayCount())
                .toList();
    }

    public SalesGenerator getGenerator() {
        return generator;
    }

    long getBatchCount() {
        return batchCount.get();
    }

    public CheckedPush prepareNextPush() {
        return preparePush(generator.generateBatch(batchCount.getAndIncrement()));
    }

    public CheckedPush preparePush(SalesBatch batch) {
        return createPush(batch, createRequest(batch, batch.getIndex()));
    }

    /// Prepares a push of `batch` under a new label, so that many pushes can share the memory of one body.
    ///
    /// @param authorization the value of the `Authorization` header
    public CheckedPush prepareCopy(SalesBatch batch, String authorization) {
        return createPush(
                batch, createRequest(batch, batchCount.getAndIncrement()).withHeader("Authorization", authorization));
    }

    private RawRequest createRequest(SalesBatch batch, long labelNumber) {
        return RawRequest.ofPush(database.getName(), name, name + "-" + labelNumber, batch.getBody())
                .withHeader("format", shape.format().getOptionValue());
    }

    private CheckedPush createPush(SalesBatch batch, RawRequest request) {
        recordSent(batch.getTotals());
        return new CheckedPush(database, batch, request, () -> recordAcknowledged(batch.getTotals()));
    }

    /// Sends a query once, and checks its answer if there is one.
    public RawResponse sendQuery(DashboardQuery query, int nodeIndex, OptionalInt replicaNumber, Duration timeout) {
        return sendCheckedSql(query.formatSql(name), getChecker(query), nodeIndex, replicaNumber, timeout);
    }

    /// Like [#sendQuery], for the category totals of one partition.
    public RawResponse sendDayQuery(int dayIndex, int nodeIndex, Duration timeout) {
        String source = "%s WHERE sale_date = '%s'".formatted(name, SalesGenerator.formatSaleDate(dayIndex));
        return sendCheckedSql(
                DashboardQuery.CATEGORY_TOTALS.formatSql(source),
                dayCheckers.get(dayIndex),
                nodeIndex,
                OptionalInt.empty(),
                timeout);
    }

    private RawResponse sendCheckedSql(
            String sql, AnswerChecker checker, int nodeIndex, OptionalInt replicaNumber, Duration timeout) {
        RawRequest request = RawRequest.ofSql(database.getName(), sql);
        AnswerChecker.GroupTotals lowerBound = checker.copyLowerBound();
        RawResponse response = database.getNode(nodeIndex)
                .sendRequest(
                        replicaNumber.isPresent() ? request.withReplica(replicaNumber.getAsInt()) : request, timeout);
        if (response.hasSucceeded()) {
            checker.findError(response.parseJson().path("rows"), lowerBound)
                    .ifPresent(error -> database.recordWrongAnswer(
                            "sql=%s, nodeIndex=%d, replica=%s: %s".formatted(sql, nodeIndex, replicaNumber, error)));
        }
        return response;
    }

    /// Looks up the first receipt of a batch that is loaded, by the table's hash key, and checks its row count.
    public RawResponse sendReceiptLookup(SalesGenerator.ReceiptSample receipt, int nodeIndex, Duration timeout) {
        String sql = "SELECT sku, quantity, amount FROM %s WHERE receipt_id = %d".formatted(name, receipt.id());
        RawResponse response =
                database.getNode(nodeIndex).sendRequest(RawRequest.ofSql(database.getName(), sql), timeout);
        if (response.hasSucceeded() && response.parseJson().path("rows").size() != receipt.rowCount()) {
            database.recordWrongAnswer(
                    "sql=%s, expectedRowCount=%d: %s".formatted(sql, receipt.rowCount(), response.body()));
        }
        return response;
    }

    /// Runs and checks every query on every replica.
    public void checkAllReplicas() {
        for (DashboardQuery query : DashboardQuery.values()) {
            IntStream.range(0, database.getReplicaCount()).forEach(replicaNumber -> queryReplica(query, replicaNumber));
        }
    }

    public SalesTotal getAcknowledgedTotal() {
        return getChecker(DashboardQuery.GRAND_TOTAL).getAcknowledgedTotal();
    }

    public SalesTotal fetchTotal(int replicaNumber) {
        return SalesTotal.parseRow(queryReplica(DashboardQuery.GRAND_TOTAL, replicaNumber)
                .parseJson()
                .at("/rows/0"));
    }

    public void drop() {
        database.getClient().executeQuery(database.getName(), "DROP TABLE IF EXISTS " + name + " FORCE");
    }

    public String getName() {
        return name;
    }

    void recordSent(BatchTotals totals) {
        checkers.values().forEach(checker -> checker.recordSent(totals));
        for (int dayIndex = 0; dayIndex < dayCheckers.size(); dayIndex++) {
            dayCheckers.get(dayIndex).recordSent(totals.getDay(dayIndex));
        }
    }

    void recordAcknowledged(BatchTotals totals) {
        checkers.values().forEach(checker -> checker.recordAcknowledged(totals));
        for (int dayIndex = 0; dayIndex < dayCheckers.size(); dayIndex++) {
            dayCheckers.get(dayIndex).recordAcknowledged(totals.getDay(dayIndex));
        }
    }

    int getBatchBytes() {
        return shape.batchBytes();
    }

    private RawResponse queryReplica(DashboardQuery query, int replicaNumber) {
        return sendQuery(query, replicaNumber, OptionalInt.of(replicaNumber), CHECK_TIMEOUT)
                .requireSuccess("Query %s on replica %d".formatted(query, replicaNumber));
    }

    private AnswerChecker getChecker(DashboardQuery query) {
        return requireNonNull(checkers.get(query));
    }
}
