package io.cinder.load.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.format.RejectedRow;
import io.cinder.protocol.transaction.LoadCounters;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The outcome of a push, with its counters and timings.
///
/// @param transactionId null if no transaction began
/// @param tableIds the table and its child tables; empty if no transaction began
/// @param counters the rows that were parsed; they are loaded only if the outcome says so
/// @param rejectedRows the first invalid rows
public record PushReport(
        PushOutcome outcome,
        @Nullable TransactionId transactionId,
        List<TableId> tableIds,
        LoadCounters counters,
        List<RejectedRow> rejectedRows,
        Timings timings) {
    /// Disjoint parts of the push's duration.
    ///
    /// @param begin admission, and the begin entry
    /// @param read waiting for the client's bytes
    /// @param write encoding and replicating, while the push was not waiting for the client
    public record Timings(Duration begin, Duration read, Duration write, Duration commit) {
        public Duration getTotal() {
            return begin.plus(read).plus(write).plus(commit);
        }
    }

    /// Returns the result of a push that was refused before it started.
    public static PushReport ofRefusal(CinderException error) {
        return new PushReport(
                new PushOutcome.Failed(error),
                null,
                List.of(),
                LoadCounters.ZERO,
                List.of(),
                new Timings(Duration.ZERO, Duration.ZERO, Duration.ZERO, Duration.ZERO));
    }
}
