package io.cinder.bench.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.history.HistoryEvent;
import io.cinder.bench.history.HistoryEvent.Answer;
import io.cinder.bench.history.HistoryEvent.Payload;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/// Gateways that retry blindly, and also send concurrent duplicates, conflicts, truncated bodies and invalid rows.
record PushWorkload(VerifyContext context) implements Workload {
    private static final int CLIENTS_PER_NODE = 2;
    private static final int MAX_IDLE_MILLIS = 200;
    private static final int MAX_CONCURRENT_ATTEMPTS = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /// Around the duration of a push, so that the client disconnects during each of its steps.
    private static final int MAX_SHORT_TIMEOUT_MILLIS = 20;

    @Override
    public void startClients(TaskGroup clients, SplittableRandom random) {
        for (NodeEndpoint node : context.getClientNodes()) {
            random.splits(CLIENTS_PER_NODE)
                    .forEach(clientRandom -> clients.startTask(() -> runClient(node, clientRandom)));
        }
    }

    /// A client retries on its own node, so that the faults of other nodes do not hold it up.
    private void runClient(NodeEndpoint node, RandomGenerator.SplittableGenerator random) {
        try (var extraAttempts = new TaskGroup()) {
            while (context.isRunning()) {
                VerifyBatch batch = VerifyBatch.generateRandom(context.allocateBatchId(), random);
                random.splits(random.nextInt(MAX_CONCURRENT_ATTEMPTS))
                        .forEach(
                                attemptRandom -> extraAttempts.startTask(() -> sendExtraAttempt(batch, attemptRandom)));
                Answer answer;
                do {
                    answer = sendBatch(node, batch, Payload.VALID, TIMEOUT, random);
                    context.sleepBetweenRequests(random.nextInt(MAX_IDLE_MILLIS));
                } while (answer == Answer.UNKNOWN && context.isRunning());
            }
        }
    }

    /// Uses the label of `batch` on any node, at the same time as its client or later.
    private void sendExtraAttempt(VerifyBatch batch, RandomGenerator random) {
        List<NodeEndpoint> nodes = context.getNodes();
        NodeEndpoint node = nodes.get(random.nextInt(nodes.size()));
        if (random.nextBoolean()) {
            Waits.pollCondition(Duration.ofMillis(random.nextLong(TIMEOUT.toMillis())), () -> !context.isRunning());
        }
        switch (random.nextInt(6)) {
            case 0 -> sendBatch(node, VerifyBatch.generateRandom(batch.id(), random), Payload.VALID, TIMEOUT, random);
            case 1 -> sendBatch(node, batch, Payload.TRUNCATED, TIMEOUT, random);
            case 2 ->
                sendBatch(
                        node,
                        batch,
                        Payload.VALID,
                        Duration.ofMillis(random.nextInt(1, MAX_SHORT_TIMEOUT_MILLIS)),
                        random);
            case 3 -> sendDefectiveThenValid(node, random);
            default -> sendBatch(node, batch, Payload.VALID, TIMEOUT, random);
        }
    }

    /// With no other attempt to race it, a defective body must load nothing and leave its label free.
    private void sendDefectiveThenValid(NodeEndpoint node, RandomGenerator random) {
        VerifyBatch batch = VerifyBatch.generateRandom(context.allocateBatchId(), random);
        sendBatch(node, batch, random.nextBoolean() ? Payload.TRUNCATED : Payload.INVALID, TIMEOUT, random);
        if (random.nextBoolean()) {
            sendBatch(node, batch, Payload.VALID, TIMEOUT, random);
        }
    }

    private Answer sendBatch(
            NodeEndpoint node, VerifyBatch batch, Payload payload, Duration timeout, RandomGenerator random) {
        String csv = batch.formatCsv(payload);
        RawRequest fixedLength = RawRequest.ofPush(
                VerifyBatch.DATABASE, batch.getTable(), VerifyBatch.formatLabel(batch.id()), UTF_8.encode(csv));
        RawRequest request = random.nextBoolean() ? fixedLength : fixedLength.withChunkedEncoding();
        long startNanos = System.nanoTime();
        RawResponse response = payload == Payload.TRUNCATED
                ? node.httpClient()
                        .sendTruncated(
                                request,
                                csv.length() - batch.csvRows().getLast().length(),
                                timeout)
                : node.httpClient().sendRequest(request, timeout);
        JsonNode body = response.parseJson();
        Answer answer = response.allowsRetry() ? Answer.UNKNOWN : classifyAnswer(body);
        context.recordEvent(
                startNanos,
                interval -> new HistoryEvent.Write(
                        interval,
                        node.name(),
                        batch.id(),
                        batch.digest(),
                        payload,
                        answer,
                        body.path("TxnId").asLong(),
                        response.body()));
        return answer;
    }

    private static Answer classifyAnswer(JsonNode body) {
        return switch (body.path("Status").asText()) {
            case "Success" -> Answer.COMMITTED;
            case "Label Already Exists" -> Answer.DUPLICATE;
            default -> body.path("ErrorCode").asText().equals("LABEL_CONFLICT") ? Answer.CONFLICT : Answer.REJECTED;
        };
    }
}
