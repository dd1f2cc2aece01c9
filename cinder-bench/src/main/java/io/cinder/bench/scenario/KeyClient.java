package io.cinder.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.history.ChangeGenerator;
import io.cinder.bench.history.KeyModel;
import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.SalesDatabase;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/// Sends the requests of one client, and keeps their commit indexes and answers for [#checkAnswers]. Thread-safe.
final class KeyClient {
    static final String TABLE = "orders";

    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);

    /// @param keyIndex null for the totals
    private record Answer(long snapshot, @Nullable Integer keyIndex, String text) {}

    private final SalesDatabase database;
    private final ChangeGenerator generator;
    private final Duration requestTimeout;
    private final NavigableMap<Long, Queue<Integer>> batchesByCommitIndex = new ConcurrentSkipListMap<>();
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

    KeyClient(SalesDatabase database, ChangeGenerator generator, Duration requestTimeout) {
        this.database = database;
        this.generator = generator;
        this.requestTimeout = requestTimeout;
    }

    /// Retries blindly on random nodes, and returns once the batch is visible.
    RequestSample pushBatch(int batchIndex, long scheduledNanos) {
        RawRequest push = generator.createPush(database.getName(), TABLE, batchIndex);
        Waits.sleepUntil(scheduledNanos);
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        for (int failureCount = 0; ; failureCount++) {
            long attemptNanos = System.nanoTime();
            RawResponse response = sendRequest(push, requestTimeout);
            if (!response.allowsRetry() || attemptNanos - deadlineNanos > 0) {
                long commitIndex = response.requireSuccess(push.target())
                        .parseJson()
                        .required("CommitIndex")
                        .asLong();
                batchesByCommitIndex
                        .computeIfAbsent(commitIndex, _ -> new ConcurrentLinkedQueue<>())
                        .add(batchIndex);
                return new RequestSample(
                        scheduledNanos,
                        attemptNanos,
                        response.endNanos(),
                        failureCount,
                        push.body().remaining());
            }
            Waits.sleepFor(RETRY_DELAY.multipliedBy(Math.min(failureCount + 1, 20)));
        }
    }

    RequestSample lookUpKey(long scheduledNanos) {
        int keyIndex = generator.drawKeyIndex(ThreadLocalRandom.current());
        String sql = "SELECT %s FROM %s WHERE id = %d"
                .formatted(ChangeGenerator.COLUMNS, TABLE, generator.firstKey() + keyIndex);
        return sendQuery(RawRequest.ofSql(database.getName(), sql), keyIndex, scheduledNanos, requestTimeout);
    }

    /// @param replicaNumber null to let the cluster choose
    RequestSample scanKeys(@Nullable Integer replicaNumber, long scheduledNanos) {
        RawRequest query = RawRequest.ofSql(
                database.getName(),
                "SELECT %s FROM %s WHERE id >= %d AND id < %d"
                        .formatted(
                                KeyModel.TOTALS,
                                TABLE,
                                generator.firstKey(),
                                generator.firstKey() + generator.keyCount()));
        return sendQuery(
                replicaNumber == null ? query : query.withReplica(replicaNumber), null, scheduledNanos, RETRY_TIMEOUT);
    }

    /// Compares each answer with the batches at its snapshot, once all pushes have returned. Returns the number of
    /// answers.
    int checkAnswers() {
        var model = new KeyModel(generator);
        long appliedIndex = -1;
        for (Answer answer : answers.stream()
                .sorted(Comparator.comparingLong(Answer::snapshot))
                .toList()) {
            batchesByCommitIndex
                    .subMap(appliedIndex, false, answer.snapshot(), true)
                    .values()
                    .forEach(batchIndexes -> batchIndexes.forEach(model::applyBatch));
            appliedIndex = answer.snapshot();
            String expected = answer.keyIndex() == null ? model.formatTotals() : model.formatRow(answer.keyIndex());
            if (!answer.text().equals(expected)) {
                database.recordWrongAnswer("%s, but expected '%s'".formatted(answer, expected));
            }
        }
        return answers.size();
    }

    private RequestSample sendQuery(
            RawRequest query, @Nullable Integer keyIndex, long scheduledNanos, Duration timeout) {
        Waits.sleepUntil(scheduledNanos);
        long minSnapshot = batchesByCommitIndex.isEmpty() ? 0 : batchesByCommitIndex.lastKey();
        RawResponse response = sendRequest(query, timeout);
        if (!response.allowsRetry()) {
            JsonNode body = response.requireSuccess("A query").parseJson();
            var answer = new Answer(body.required("snapshot").asLong(), keyIndex, KeyModel.formatAnswer(body));
            answers.add(answer);
            if (answer.snapshot() < minSnapshot) {
                database.recordWrongAnswer(
                        "%s precedes the acknowledged commitIndex=%d".formatted(answer, minSnapshot));
            }
        }
        return new RequestSample(
                scheduledNanos, scheduledNanos, response.endNanos(), response.allowsRetry() ? 1 : 0, 0);
    }

    private RawResponse sendRequest(RawRequest request, Duration timeout) {
        return database.getNode(ThreadLocalRandom.current().nextInt(database.getNodeCount()))
                .sendRequest(request, timeout);
    }
}
