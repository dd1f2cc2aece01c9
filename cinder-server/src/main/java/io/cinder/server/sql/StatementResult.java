package io.cinder.server.sql;

import io.cinder.core.id.Label;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.query.ResultColumn;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/// The outcome of a successful statement.
public sealed interface StatementResult {
    StatementResult DONE = new Done(0, "");

    /// Returns the result of a load whose label is committed with the same payload.
    static Done ofDuplicate(Label label, CommittedLoad original) {
        return new Done(
                0,
                "Label Already Exists: label=%s txnId=%s %sdataRemoved=%s"
                        .formatted(
                                label,
                                original.transactionId(),
                                original.removalConfirmed() ? "removalConfirmed=true " : "",
                                original.dataRemoved()));
    }

    /// A statement without a result set.
    record Done(long affectedRowCount, String message) implements StatementResult {}

    /// @param rows of the objects that [Values] lists; the iterator may block, and may throw [CinderException]
    /// @param snapshotIndex the log index at which the rows were read, if they come from tables
    /// @param unchargedBytes an estimate of the memory that `rows` holds outside the budget
    record Rows(
            List<ResultColumn> columns,
            Iterator<List<@Nullable Object>> rows,
            OptionalLong snapshotIndex,
            long unchargedBytes)
            implements StatementResult {
        public Rows(List<ResultColumn> columns, Iterator<List<@Nullable Object>> rows, OptionalLong snapshotIndex) {
            this(columns, rows, snapshotIndex, 0);
        }
    }
}
