package io.cinder.bench.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.Interval;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/// Runs the clients of a workload that needs the outcome of every write. Each request goes to a random node.
record RetryingRequests(VerifyContext context) {
    private static final int MAX_RETRY_DELAY_MILLIS = 300;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);

    void startClient(TaskGroup clients, RandomGenerator random, int maxIdleMillis, Consumer<RandomGenerator> step) {
        clients.startTask(() -> {
            while (context.isRunning()) {
                step.accept(random);
                context.sleepBetweenRequests(random.nextInt(maxIdleMillis));
            }
        });
    }

    /// Runs `sql` on the replicas with `replicaNumber`, and records the event that `parser` makes of its response.
    void recordRead(
            String sql,
            int replicaNumber,
            Function<RawRequest, RawResponse> sender,
            BiFunction<Interval, JsonNode, HistoryEvent> parser) {
        long startNanos = System.nanoTime();
        RawResponse response =
                sender.apply(RawRequest.ofSql(VerifyBatch.DATABASE, sql).withReplica(replicaNumber));
        context.recordEvent(
                startNanos,
                interval -> response.hasSucceeded()
                        ? parser.apply(interval, response.parseJson())
                        : describeFailedRead(interval, sql, response));
    }

    /// A fault may cause a retryable failure, and no other.
    private static HistoryEvent describeFailedRead(Interval interval, String sql, RawResponse response) {
        return response.allowsRetry()
                ? new HistoryEvent.FailedRead(interval, "any", sql, response.body())
                : new HistoryEvent.Stall(interval, sql + " failed: " + response.body());
    }

    RawResponse sendUntilSuccess(RawRequest request, RandomGenerator random) {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            RawResponse response = sendRequest(request, random);
            if (!response.allowsRetry() || System.nanoTime() - deadlineNanos > 0) {
                return response.requireSuccess(request.target());
            }
            context.sleepBetweenRequests(random.nextInt(MAX_RETRY_DELAY_MILLIS));
        }
    }

    RawResponse sendRequest(RawRequest request, RandomGenerator random) {
        List<NodeEndpoint> nodes = context.getClientNodes();
        return nodes.get(random.nextInt(nodes.size())).httpClient().sendRequest(request, TIMEOUT);
    }
}
