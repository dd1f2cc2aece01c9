package io.cinder.bench.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.history.Digest;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.Interval;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Readers of batches, on every node and replica number, and of label states.
record ReadWorkload(VerifyContext context) implements Workload {
    static final int REPLICA_COUNT = 3;

    private static final int MAX_IDLE_MILLIS = 300;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FINAL_TIMEOUT = Duration.ofMinutes(2);

    /// Most reads cover only recent batches, so that the history does not grow with the square of the duration.
    private static final int RECENT_BATCH_COUNT = 150;

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        for (NodeEndpoint node : context.getClientNodes()) {
            startReader(
                    clients,
                    random.split(),
                    readerRandom ->
                            readLabel(node, context.getLastBatchId() - readerRandom.nextInt(RECENT_BATCH_COUNT)));
            startReader(
                    clients,
                    random.split(),
                    readerRandom -> readBatches(node, null, drawMinBatchId(readerRandom), false));
            IntStream.range(0, REPLICA_COUNT)
                    .forEach(replicaNumber -> startReader(
                            clients,
                            random.split(),
                            readerRandom -> readBatches(node, replicaNumber, drawMinBatchId(readerRandom), false)));
        }
    }

    /// Reads all batches from every node and replica number. Each read must succeed.
    void readFinalState() {
        for (NodeEndpoint node : context.getClientNodes()) {
            // Connections from before the node's last restart would fail.
            node.httpClient().close();
            for (int replicaNumber = 0; replicaNumber < REPLICA_COUNT; replicaNumber++) {
                readBatches(node, replicaNumber, 0, true)
                        .requireSuccess("The final read of replica %d on %s".formatted(replicaNumber, node.name()));
            }
        }
    }

    private void startReader(TaskGroup clients, RandomGenerator random, Consumer<RandomGenerator> read) {
        clients.startTask(() -> {
            while (context.isRunning()) {
                read.accept(random);
                context.sleepBetweenRequests(random.nextInt(MAX_IDLE_MILLIS));
            }
        });
    }

    /// Full reads become rarer as the table grows, so that their share of the history stays constant.
    private long drawMinBatchId(RandomGenerator random) {
        long lastBatchId = context.getLastBatchId();
        return random.nextLong(lastBatchId + 1) < RECENT_BATCH_COUNT ? 0 : lastBatchId - RECENT_BATCH_COUNT;
    }

    private RawResponse readBatches(
            NodeEndpoint node, @Nullable Integer replicaNumber, long minBatchId, boolean afterRecovery) {
        RawRequest request = RawRequest.ofSql(VerifyBatch.DATABASE, VerifyBatch.formatDigestQuery(minBatchId));
        return sendRead(
                node,
                replicaNumber == null ? request : request.withReplica(replicaNumber),
                afterRecovery ? FINAL_TIMEOUT : TIMEOUT,
                (interval, body) -> new HistoryEvent.Read(
                        interval,
                        node.name(),
                        replicaNumber,
                        afterRecovery,
                        minBatchId,
                        body.path("snapshot").asLong(),
                        parseDigests(body)));
    }

    private void readLabel(NodeEndpoint node, long batchId) {
        RawRequest request = RawRequest.ofGet(
                "/api/%s/get_load_state?label=%s".formatted(VerifyBatch.DATABASE, VerifyBatch.formatLabel(batchId)));
        sendRead(
                node,
                request,
                TIMEOUT,
                (interval, body) -> new HistoryEvent.LabelRead(
                        interval, node.name(), batchId, body.path("state").asText()));
    }

    private RawResponse sendRead(
            NodeEndpoint node,
            RawRequest request,
            Duration timeout,
            BiFunction<Interval, JsonNode, HistoryEvent> createEvent) {
        long startNanos = System.nanoTime();
        RawResponse response = node.httpClient().sendRequest(request, timeout);
        context.recordEvent(
                startNanos,
                interval -> response.hasSucceeded()
                        ? createEvent.apply(interval, response.parseJson())
                        : new HistoryEvent.FailedRead(interval, node.name(), request.target(), response.body()));
        return response;
    }

    /// A repeated group is added up, so that the checker sees its rows twice.
    static Map<Long, Digest> parseDigests(JsonNode body) {
        return body.path("rows")
                .valueStream()
                .collect(Collectors.toMap(
                        row -> row.path(0).asLong(),
                        row -> new Digest(row.path(1).asLong(), row.path(2).asLong()),
                        (first, second) -> new Digest(
                                first.rowCount() + second.rowCount(), first.checksum() + second.checksum())));
    }
}
