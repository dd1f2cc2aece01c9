package io.cinder.cli.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cinder.cli.support.RawRequest;
import io.cinder.cli.support.RawResponse;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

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

    /// @param sizeSpread the ratio of the largest batch size, `batchBytes`, to the smallest
    public record Shape(int bucketCount, BodyFormat format, int batchBytes, double sizeSpread) {
        public Shape(int bucketCount, BodyFormat format, int batchBytes) {
            this(bucketCount, format, batchBytes, 1);
        }
    }

    SalesTable(SalesDatabase database, String name, Shape shape, long seed) {
        this.database = database;
        this.name = name;
        this.shape = shape;
        generator = new SalesGenerator(seed, shape.format(), shape.batchBytes(), shape.sizeSpread());
    }

    public SalesGenerator getGenerator() {
        return generator;
    }

    public CheckedPush prepareNextPush() {
        return preparePush(generator.generateBatch(batchCount.getAndIncrement()));
    }

    public CheckedPush preparePush(SalesBatch batch) {
        recordSent(batch.getTotals());
        RawRequest request = RawRequest.ofPush(database.getName(), name, name + "-" + batch.getIndex(), batch.getBody())
                .withHeader("format", shape.format().getOptionValue());
        return new CheckedPush(database, batch, request, () -> recordAcknowledged(batch.getTotals()));
    }

    /// Sends a query once, and checks its answer if there is one.
    public RawResponse sendQuery(DashboardQuery query, int nodeIndex, OptionalInt replicaNumber, Duration timeout) {
        RawRequest request = RawRequest.ofSql(database.getName(), query.formatSql(name));
        AnswerChecker.GroupTotals lowerBound = getChecker(query).copyLowerBound();
        RawResponse response = database.getNode(nodeIndex)
                .sendRequest(
                        replicaNumber.isPresent() ? request.withReplica(replicaNumber.getAsInt()) : request, timeout);
        if (response.hasSucceeded()) {
            getChecker(query)
                    .findError(response.parseJson().path("rows"), lowerBound)
                    .ifPresent(error -> database.recordWrongAnswer("query=%s, table=%s, nodeIndex=%d, replica=%s: %s"
                            .formatted(query, name, nodeIndex, replicaNumber, error)));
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

    String getName() {
        return name;
    }

    void recordSent(BatchTotals totals) {
        checkers.values().forEach(checker -> checker.recordSent(totals));
    }

    void recordAcknowledged(BatchTotals totals) {
        checkers.values().forEach(checker -> checker.recordAcknowledged(totals));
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
