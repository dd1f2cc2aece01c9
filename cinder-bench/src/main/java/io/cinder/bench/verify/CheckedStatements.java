package io.cinder.bench.verify;

import com.google.common.collect.Streams;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/// The statements and queries of one client that knows the rows of its tables.
record CheckedStatements(VerifyContext context, RandomGenerator random) {
    private static final int MAX_IDLE_MILLIS = 300;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    void pause() {
        context.sleepBetweenRequests(random.nextInt(MAX_IDLE_MILLIS));
    }

    /// Returns false if the statement is refused, or its outcome stays unknown.
    boolean executeStatement(String sql, boolean isRepeatable) {
        RawResponse response;
        long startNanos = System.nanoTime();
        do {
            pause();
            response = sendRequest(RawRequest.ofSql(VerifyBatch.DATABASE, sql));
        } while (response.allowsRetry() && isRepeatable && context.isRunning());
        if (!response.hasSucceeded() && !response.allowsRetry()) {
            String description = sql + " failed: " + response.body();
            context.recordEvent(startNanos, interval -> new HistoryEvent.Stall(interval, description));
        }
        return response.hasSucceeded();
    }

    /// Records the first column of the result of `query`, from a random replica.
    void readIds(String query, String lastStatement, List<Long> expectedIds) {
        long startNanos = System.nanoTime();
        RawResponse response = sendRequest(
                RawRequest.ofSql(VerifyBatch.DATABASE, query).withReplica(random.nextInt(ReadWorkload.REPLICA_COUNT)));
        if (response.hasSucceeded()) {
            List<Long> ids = Streams.stream(response.parseJson().path("rows"))
                    .map(row -> row.get(0).asLong())
                    .toList();
            context.recordEvent(
                    startNanos, interval -> new HistoryEvent.CatalogRead(interval, lastStatement, expectedIds, ids));
        }
    }

    private RawResponse sendRequest(RawRequest request) {
        List<NodeEndpoint> nodes = context.getClientNodes();
        return nodes.get(random.nextInt(nodes.size())).httpClient().sendRequest(request, TIMEOUT);
    }
}
