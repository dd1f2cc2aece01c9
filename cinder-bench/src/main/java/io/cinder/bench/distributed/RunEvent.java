package io.cinder.bench.distributed;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.bench.workload.SalesGenerator;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A line of a client's log. Times are microseconds since the epoch, on that client's clock.
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(RunEvent.Start.class),
    @JsonSubTypes.Type(RunEvent.Period.class),
    @JsonSubTypes.Type(RunEvent.Push.class),
    @JsonSubTypes.Type(RunEvent.Query.class),
    @JsonSubTypes.Type(RunEvent.Append.class),
    @JsonSubTypes.Type(RunEvent.FileProgress.class),
    @JsonSubTypes.Type(RunEvent.Metrics.class),
    @JsonSubTypes.Type(RunEvent.Failure.class)
})
sealed interface RunEvent {
    /// The first line, with all that determines the client's batches.
    ///
    /// @param runName the same for all clients of one schedule
    record Start(String runName, int clientCount, long seed, int batchBytes, double sizeSpread, long epochDay)
            implements RunEvent {
        SalesGenerator createGenerator(int dayIndex) {
            return SalesGenerator.createForDay(seed, batchBytes, sizeSpread, LocalDate.ofEpochDay(epochDay + dayIndex));
        }
    }

    /// A phase, or the time from the submission of a file load to its end.
    record Period(String name, long startMicros, long endMicros) implements RunEvent {
        boolean containsTime(long micros) {
            return micros >= startMicros && micros < endMicros;
        }

        double getSeconds() {
            return (endMicros - startMicros) / 1e6;
        }
    }

    /// An acknowledged batch. The node, the last byte and the server's times are those of its last attempt.
    ///
    /// @param errorCodes one for each failed attempt
    record Push(
            long scheduledMicros,
            long lastByteMicros,
            long endMicros,
            int dayIndex,
            long batchIndex,
            long rowCount,
            int bodyBytes,
            long commitIndex,
            String node,
            ServerMillis serverMillis,
            List<String> errorCodes)
            implements RunEvent {}

    record ServerMillis(int begin, int write, int commit) {}

    /// @param outcome [#ANSWERED] or an error code
    /// @param rows see [SalesQuery#encodeRows]; empty if there is a `ranking`
    record Query(
            SalesQuery query,
            int dayIndex,
            long scheduledMicros,
            long endMicros,
            String outcome,
            long snapshot,
            long[] rows,
            @Nullable Ranking ranking)
            implements RunEvent {
        static final String ANSWERED = "ANSWERED";

        static Query of(
                SalesQuery query,
                int dayIndex,
                long scheduledMicros,
                long endMicros,
                String outcome,
                long snapshot,
                long[] rows) {
            boolean isRanking = query.kind() == QueryKind.TOP_PRODUCTS;
            return new Query(
                    query,
                    dayIndex,
                    scheduledMicros,
                    endMicros,
                    outcome,
                    snapshot,
                    isRanking ? new long[0] : rows,
                    isRanking ? Ranking.summarizeRows(rows) : null);
        }

        boolean hasAnswer() {
            return outcome.equals(ANSWERED);
        }
    }

    /// Records for the event log, until the routine load's offsets covered them.
    ///
    /// @param appendedMicros when the broker acknowledged the last one, or `visibleMicros` if that came first
    /// @param pollMicros the start of the poll whose answer arrived at `visibleMicros`
    record Append(long scheduledMicros, long visibleMicros, int sizeBytes, long appendedMicros, long pollMicros)
            implements RunEvent {}

    /// @param details the column `JobDetails` of `SHOW LOAD`
    record FileProgress(String name, double elapsedSeconds, String state, int percent, JsonNode details)
            implements RunEvent {}

    record Metrics(String process, boolean coordinator, long micros, Map<String, Double> values) implements RunEvent {}

    /// A wrong answer that the client could recognize alone, or a load that did not commit.
    record Failure(String description) implements RunEvent {}
}
