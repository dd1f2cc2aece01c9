package io.cinder.bench.verify;

import com.google.common.collect.Streams;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.client.CinderClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// One client that changes a table with a materialized view, and one that compares the two at the same snapshot.
record ViewWorkload(VerifyContext context) implements Workload {
    private static final int MAX_IDLE_MILLIS = 300;
    private static final int STORE_COUNT = 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /// The view lacks `id`, so a condition on it makes an operand read the table.
    private static final String DIFFERENT_STORES =
            "(%1$s GROUP BY store EXCEPT %1$s WHERE id >= 0 GROUP BY store) UNION ALL (%1$s WHERE id >= 0 GROUP BY store EXCEPT %1$s GROUP BY store)"
                    .formatted("SELECT store, COUNT(*), SUM(amount) FROM viewed");

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        try (var client = new CinderClient(context.getClientConfig())) {
            client.executeQuery(
                    VerifyBatch.DATABASE,
                    "CREATE TABLE IF NOT EXISTS viewed (id BIGINT NOT NULL, store INT, amount INT) DISTRIBUTED BY HASH(id) BUCKETS 2");
            client.executeQuery(
                    VerifyBatch.DATABASE,
                    "CREATE MATERIALIZED VIEW IF NOT EXISTS totals DISTRIBUTED BY HASH(store) BUCKETS 2 AS SELECT store, SUM(amount) FROM viewed GROUP BY store");
        }
        SplittableRandom readerRandom = random.split();
        clients.startTask(() -> {
            for (int stepNumber = 0; context.isRunning(); stepNumber++) {
                // Any outcome must leave the view equal to its table.
                var _ = sendRequest(RawRequest.ofSql(VerifyBatch.DATABASE, createChange(stepNumber, random)), random);
            }
        });
        clients.startTask(() -> {
            while (context.isRunning()) {
                compareView(readerRandom);
            }
        });
    }

    private static String createChange(int stepNumber, RandomGenerator random) {
        return switch (random.nextInt(20)) {
            case 0 ->
                "DELETE FROM viewed WHERE id < %d AND store = %d".formatted(stepNumber, random.nextInt(STORE_COUNT));
            case 1 -> "REVERT LOAD WHERE LABEL = 'viewed_%d'".formatted(stepNumber - random.nextInt(1, 10));
            case 2 -> "FLUSH MATERIALIZED VIEW totals";
            default ->
                IntStream.range(0, random.nextInt(1, 10))
                        .mapToObj(_ ->
                                "(%d, %d, %d)".formatted(stepNumber, random.nextInt(STORE_COUNT), random.nextInt(100)))
                        .collect(Collectors.joining(
                                ", ", "INSERT INTO viewed WITH LABEL viewed_%d VALUES ".formatted(stepNumber), ""));
        };
    }

    private void compareView(RandomGenerator random) {
        long startNanos = System.nanoTime();
        RawResponse response = sendRequest(
                RawRequest.ofSql(VerifyBatch.DATABASE, DIFFERENT_STORES)
                        .withReplica(random.nextInt(ReadWorkload.REPLICA_COUNT)),
                random);
        if (response.hasSucceeded()) {
            List<Long> stores = Streams.stream(response.parseJson().path("rows"))
                    .map(row -> row.get(0).asLong())
                    .toList();
            context.recordEvent(
                    startNanos,
                    interval -> new HistoryEvent.CatalogRead(interval, DIFFERENT_STORES, List.of(), stores));
        } else if (!response.allowsRetry()) {
            String description = DIFFERENT_STORES + " failed: " + response.body();
            context.recordEvent(startNanos, interval -> new HistoryEvent.Stall(interval, description));
        }
    }

    private RawResponse sendRequest(RawRequest request, RandomGenerator random) {
        context.sleepBetweenRequests(random.nextInt(MAX_IDLE_MILLIS));
        List<NodeEndpoint> nodes = context.getClientNodes();
        return nodes.get(random.nextInt(nodes.size())).httpClient().sendRequest(request, TIMEOUT);
    }
}
