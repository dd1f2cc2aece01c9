package io.cinder.bench.distributed;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/// Sends queries with random parameters to random nodes, and records their answers. Thread-safe.
record DashboardClient(ClientContext context, LiveDays days) {
    /// A full scan takes long, and the last ones may have to wait for repairs.
    private static final Duration FULL_SCAN_TIMEOUT = Duration.ofMinutes(2);

    void sendQuery(QueryKind kind, long scheduledNanos) {
        SalesQuery query = SalesQuery.drawQuery(kind, context.recentReceiptId().get(), ThreadLocalRandom.current());
        var _ = runQuery(query, days.getLiveIndex(), scheduledNanos, context.requestTimeout());
    }

    /// Runs one full scan after another, each at most once a second.
    void repeatFullScans(long startNanos, long endNanos) {
        for (long nextNanos = startNanos; nextNanos - endNanos < 0; ) {
            Waits.sleepUntil(nextNanos);
            var _ = runQuery(SalesQuery.FULL_SCAN, days.getLiveIndex(), nextNanos, FULL_SCAN_TIMEOUT);
            nextNanos = Math.max(
                    System.nanoTime(), nextNanos + Duration.ofSeconds(1).toNanos());
        }
    }

    /// Records the totals of an ended day, and then drops its partition, even if no scan has succeeded.
    void retireDay(int dayIndex) {
        if (!Waits.pollCondition(
                FULL_SCAN_TIMEOUT,
                () -> runQuery(SalesQuery.FULL_SCAN, dayIndex, System.nanoTime(), FULL_SCAN_TIMEOUT)
                        .hasSucceeded())) {
            context.log().appendEvent(new RunEvent.Failure("No scan has checked the totals of dayIndex=" + dayIndex));
        }
        context.dropDay(context.getDay().plusDays(dayIndex));
    }

    void scanAllReplicas() {
        int dayIndex = days.getLiveIndex();
        for (int replicaNumber = 0; replicaNumber < context.database().getReplicaCount(); replicaNumber++) {
            long startNanos = System.nanoTime();
            long minSnapshot = context.newestSnapshot().get();
            RawRequest request = createRequest(SalesQuery.FULL_SCAN, dayIndex, FULL_SCAN_TIMEOUT)
                    .withReplica(replicaNumber);
            RawResponse response = sendRequest(request, FULL_SCAN_TIMEOUT);
            recordQuery(
                    SalesQuery.FULL_SCAN,
                    dayIndex,
                    startNanos,
                    minSnapshot,
                    response.requireSuccess("The scan of replica " + replicaNumber));
        }
    }

    private RawResponse runQuery(SalesQuery query, int dayIndex, long scheduledNanos, Duration timeout) {
        long minSnapshot = context.newestSnapshot().get();
        RawResponse response = sendRequest(createRequest(query, dayIndex, timeout), timeout);
        recordQuery(query, dayIndex, scheduledNanos, minSnapshot, response);
        return response;
    }

    private RawRequest createRequest(SalesQuery query, int dayIndex, Duration timeout) {
        String parameters = context.database().getName() + "&timeout=" + Math.max(1, timeout.toSeconds());
        return RawRequest.ofSql(parameters, query.formatSql(context.getDay().plusDays(dayIndex)));
    }

    /// A query whose connection fails goes to the next node, as through a load balancer. No other is repeated.
    private RawResponse sendRequest(RawRequest request, Duration timeout) {
        int nodeIndex = context.drawNodeIndex();
        RawResponse response = context.database().getNode(nodeIndex).sendRequest(request, timeout);
        // A query can time out because of other nodes.
        if (response.hasSucceeded() || getOutcome(response).equals(ClientContext.CONNECTION_FAILED)) {
            context.recordResponse(nodeIndex, response);
        }
        return getOutcome(response).equals(ClientContext.CONNECTION_FAILED)
                ? context.database().getNode(nodeIndex + 1).sendRequest(request, timeout)
                : response;
    }

    private void recordQuery(
            SalesQuery query, int dayIndex, long scheduledNanos, long minSnapshot, RawResponse response) {
        JsonNode answer = response.parseJson();
        long snapshot = answer.path("snapshot").asLong();
        context.newestSnapshot().accumulateAndGet(snapshot, Math::max);
        if (response.hasSucceeded() && snapshot < minSnapshot) {
            context.database()
                    .recordWrongAnswer("%s has snapshot=%d, but started after a response with index=%d"
                            .formatted(query, snapshot, minSnapshot));
        }
        RunLog log = context.log();
        log.appendEvent(RunEvent.Query.of(
                query,
                dayIndex,
                log.toMicros(scheduledNanos),
                log.toMicros(response.endNanos()),
                getOutcome(response),
                snapshot,
                query.encodeRows(answer.path("rows"))));
    }

    private static String getOutcome(RawResponse response) {
        return response.hasSucceeded() ? RunEvent.Query.ANSWERED : ClientContext.getErrorCode(response, "/error/code");
    }
}
