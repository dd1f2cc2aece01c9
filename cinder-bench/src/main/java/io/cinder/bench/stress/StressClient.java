package io.cinder.bench.stress;

import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/// Sends the requests of one round to one node, and records their outcomes. Every call blocks.
///
/// @param random only the thread of the round uses it; the rest is thread-safe
record StressClient(String name, LocalCluster cluster, LocalProcess node, SplittableRandom random, Outcomes outcomes) {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    /// Outlasts the kinds that hold memory for a fixed time.
    private static final Duration PUSH_RETRY_TIMEOUT = Duration.ofMinutes(3);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    static void runConcurrently(int taskCount, IntConsumer task) {
        try (var tasks = new TaskGroup()) {
            IntStream.range(0, taskCount).forEach(index -> tasks.startTask(() -> task.accept(index)));
        }
    }

    RawResponse sendSql(String sql) {
        return sendRequest(RawRequest.ofSql(StressTable.DATABASE, sql));
    }

    /// Retries as a gateway does, and returns the last response.
    RawResponse pushBody(StressTable table, PushBody body) {
        RawRequest request = RawRequest.ofPush(
                StressTable.DATABASE, table.getName(), UUID.randomUUID().toString(), body.bytes());
        for (Map.Entry<String, String> header : body.headers().entrySet()) {
            request = request.withHeader(header.getKey(), header.getValue());
        }
        long deadlineNanos = System.nanoTime() + PUSH_RETRY_TIMEOUT.toNanos();
        List<RawResponse> responses = new ArrayList<>(List.of(sendRequest(request)));
        while (responses.getLast().allowsRetry() && System.nanoTime() - deadlineNanos < 0 && node.isRunning()) {
            Waits.sleepFor(RETRY_DELAY);
            responses.add(sendRequest(request));
        }
        outcomes.recordPush(table, body.rowCount(), responses);
        return responses.getLast();
    }

    /// Uses a new connection, because a node may close an idle one while others stall.
    RawResponse sendRequest(RawRequest request) {
        RawResponse response;
        try (var http = new RawHttpClient(node.getHttpUrl(), cluster.getClientConfig())) {
            response = http.sendRequest(request, TIMEOUT);
        } catch (UncheckedIOException refused) {
            response = new RawResponse(RawResponse.NO_STATUS, refused.toString(), System.nanoTime());
        }
        outcomes.recordResponse(name, response);
        return response;
    }
}
