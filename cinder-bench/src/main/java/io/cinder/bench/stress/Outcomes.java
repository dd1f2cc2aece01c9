package io.cinder.bench.stress;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.TreeMultiset;
import com.google.common.util.concurrent.AtomicLongMap;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.TextTable;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// The answers that the clients of a run have received. Thread-safe.
final class Outcomes {
    private static final int MAX_QUOTED_LENGTH = 300;

    private final Map<String, Multiset<String>> outcomesByClient = new TreeMap<>();
    private final Map<String, String> internalErrorsByClient = new TreeMap<>();
    private final Map<StressTable, String> lastRefusals = new TreeMap<>();
    private final AtomicLongMap<StressTable> confirmedRowCounts = AtomicLongMap.create();
    private final AtomicLongMap<StressTable> unknownRowCounts = AtomicLongMap.create();

    synchronized void recordOutcome(String clientName, String outcome) {
        outcomesByClient.computeIfAbsent(clientName, _ -> TreeMultiset.create()).add(outcome);
    }

    synchronized void recordResponse(String clientName, RawResponse response) {
        recordOutcome(clientName, describeResponse(response));
        if (response.status() == 500) {
            internalErrorsByClient.putIfAbsent(clientName, Ascii.truncate(response.body(), MAX_QUOTED_LENGTH, "..."));
        }
    }

    /// @param responses of all attempts with one label
    synchronized void recordPush(StressTable table, long rowCount, List<RawResponse> responses) {
        if (responses.getLast().allowsRetry()) {
            lastRefusals.put(table, Ascii.truncate(responses.getLast().body(), MAX_QUOTED_LENGTH, "..."));
        }
        if (responses.getLast().hasSucceeded()) {
            confirmedRowCounts.addAndGet(table, rowCount);
        } else if (responses.stream().anyMatch(Outcomes::mayHaveCommitted)) {
            unknownRowCounts.addAndGet(table, rowCount);
        }
    }

    Range<Long> getExpectedRowCounts(StressTable table) {
        long confirmedCount = confirmedRowCounts.get(table);
        return Range.closed(confirmedCount, confirmedCount + unknownRowCounts.get(table));
    }

    synchronized List<String> describeInternalErrors() {
        return internalErrorsByClient.entrySet().stream()
                .map(error -> "%s got an internal error: %s".formatted(error.getKey(), error.getValue()))
                .toList();
    }

    synchronized List<String> describeUnloadedBatches() {
        return lastRefusals.entrySet().stream()
                .map(refusal -> "A batch for table=%s was refused until its client stopped: %s"
                        .formatted(refusal.getKey().getName(), refusal.getValue()))
                .toList();
    }

    synchronized void printTo(PrintWriter output) {
        var table = new TextTable(List.of("Requests", "Outcomes"));
        outcomesByClient.forEach((clientName, outcomes) -> table.addRow(List.of(clientName, outcomes)));
        table.printTo(output);
    }

    private static boolean mayHaveCommitted(RawResponse response) {
        return response.status() == RawResponse.NO_STATUS
                || describeResponse(response).equals("OUTCOME_UNKNOWN");
    }

    private static String describeResponse(RawResponse response) {
        if (response.hasSucceeded()) {
            return "OK";
        }
        return response.status() == RawResponse.NO_STATUS
                ? response.body().contains("Timeout") ? "timeout" : "closed"
                : response.parseJson()
                        .path("ErrorCode")
                        .asText(response.parseJson().at("/error/code").asText("HTTP " + response.status()));
    }
}
