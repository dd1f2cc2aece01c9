package io.cinder.load.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.id.TransactionId;
import io.cinder.format.RejectedRow;
import io.cinder.protocol.transaction.LoadCounters;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The outcome of a push, with its counters and timings.
///
/// @param transactionId null if no transaction began
/// @param counters the rows that were parsed; they are loaded only if the outcome says so
/// @param rejectedRows the first invalid rows
public record PushReport(
        PushOutcome outcome,
        @Nullable TransactionId transactionId,
        LoadCounters counters,
        List<RejectedRow> rejectedRows,
        Timings timings) {
    /// Consecutive phases. A phase that did not run takes no time.
    ///
    /// @param begin admission, and the begin entry
    /// @param write receiving, encoding and replicating the rest of the body
    public record Timings(Duration begin, Duration write, Duration commit) {
        public Duration getTotal() {
            return begin.plus(write).plus(commit);
        }
    }

    /// Returns the result of a push that was refused before it started.
    public static PushReport ofRefusal(CinderException error) {
        return new PushReport(
                new PushOutcome.Failed(error),
                null,
                LoadCounters.ZERO,
                List.of(),
                new Timings(Duration.ZERO, Duration.ZERO, Duration.ZERO));
    }
}
